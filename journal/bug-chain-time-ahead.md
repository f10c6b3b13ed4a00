# Holds don't expire on a chain whose time is ahead

**Found** by a model that listed what the documents admit. It is shown by a test, and still open.

**How it shows.** A quorum of every ledger has clocks that are an hour ahead, and a block is decided. Once the clocks are right again, the chain's time stands still for an hour, and no hold expires.
No validator within the fault bound can bring that about.

**Cause.** A block's time never goes back, and while it is ahead voters accept only the least that it can be.

**Weighed, and not built.**

| Way | Against |
|---|---|
| Let the time go back | Pruning, lapses, the dates of batches and reads of overdue holds all rely on its order. |
| Accept steps from the parent's time | That is [the rule of 0.1.0](block-time.md), under which one leader ended a day's hold in 48 s. |
| Let it run on at part of the true rate, by each voter's own stopwatch | It changes a voting rule, so it needs a model first. Restarted voters have no common start, and holds would still end late. |

**Test.** `a_hold_ends_on_time_on_a_chain_whose_time_is_ahead` in `consensus/tests/scenarios/powers.rs` is expected to fail.
