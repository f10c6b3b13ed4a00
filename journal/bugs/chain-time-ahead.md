# Holds don't expire on a chain whose time is ahead

**Found** by a model that listed what the documents admit. It is shown by a test, and still open.

**How it shows.** A quorum of every ledger has clocks that are an hour ahead, and a block is decided. Once the clocks are right again, the chain's time stands still for an hour, and no hold expires.
No validator within the fault bound can bring that about.

**Cause.** A block's time never goes back, and while it is ahead voters accept only the least that it can be.

**Built, and not kept.** Each replica that sees a decided time ahead of its clock starts a stopwatch there, runs it at nine tenths of the true rate, and takes that for its clock until the true one has caught up. In the scenarios:

| | As it is | With stopwatches |
|---|---|---|
| The test below | fails | passes |
| When the hold ends, by correct clocks | at its `expires_ms` | 3,578 s before its `expires_ms` |
| A bundle after all validators were restarted in turn | commits | commits |
| A bundle after the partner was restarted during an outage of a minute | commits | isn't committed in 120 s |

Stopwatches that start at different times from one block differ by more than the tolerance, which is the likely cause of the last row.

**No rule for the chain's time can do better.** A hold's certificate names `expires_ms`, and its client relies on that by a correct clock. Take a long hold from before the fault and a short one from after it, with the same `expires_ms`.
Both end in the first block that reaches that time. So either the short one lasts too long, or the long one is lost before the time that was certified for it. Today's rule chooses the stall: every hold ends exactly when its certificate says.

Only giving the short hold another deadline would help, and that takes a time which goes back. That wasn't built. The dates of batches, which keep a pruned key from booking twice, rely on its order, as do eras, lapses and pruning.
Accepting steps from the parent's time is [the rule of 0.1.0](../block-time.md), under which one leader ended a day's hold in 48 s.

**Test.** `a_hold_ends_on_time_on_a_chain_whose_time_is_ahead` in `consensus/tests/scenarios/powers.rs` is expected to fail.
