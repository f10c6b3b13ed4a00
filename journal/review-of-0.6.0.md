# Review of the tests and promises that changed for 0.6.0

A model that wrote none of these changes read those from 7ff1fc9e to dff46613, one later change to `exhaustion.rs`, and three edits that [the last review](review-of-counts-and-lazy-gateways.md) hadn't seen. It built and ran nothing. A looser test is *justified* if the old one was wrong or the manual has changed, and the new one is as strict as the promise allows.

## The checker

| File in `crates/check` | What changed | Verdict |
|---|---|---|
| `src/sharing/capacity.rs` | An amendment that gets only units which its leg had just before is no sale beyond a count. | **Looser**, and justified by `capacity.md`. Bookings can't grow by it, and a new test shows that one further unit fails. |
| `src/standing.rs` | A removed account's allowance ends 30 s after its last step, or with its intent. | Stricter. Each condition of the old one is still demanded. |
| `src/changing.rs` | A constant is public. | As strict. |

## The simulator

| File in `crates/sim` | What changed | Verdict |
|---|---|---|
| `src/amending.rs` | Units that the booking already had aren't held to the count. | **Looser**, and justified as in the checker. |
| `src/exhaustion.rs` | After a seed failed, a solo block may also be charged its batches' declared work. | **Looser** by that work, and justified: the old judge lacked a charge that `execute.rs` makes. The sum comes from the block and not from the replica, and the slack is the same. |
| `src/pulling.rs`, `counting.rs` | Placed or closed units go home only up to the pool's debt. | Stricter. The bound is for each block, and not for their sum. Pools without a count are judged as before. |
| `src/rules/deeds.rs` | A removed account's keys are excused only while a change needs them. | Stricter. |
| `src/rules/mod.rs` | After two seeds failed, an open intent shows that its account is known in the partition. | As strict: still an equality, which now demands what `changes.md` promises. |
| `src/books/` | `books.rs` is split, and feeds the new judges. | As strict. Apart from imports and comments, the split lost no line of it or of `rules.rs`. |
| `src/changing.rs`, `script.rs` | Some runs remove an account that goes on sending. | Stricter. Seeds with changes draw once more, so their last phase differs. |
| `src/coverage.rs`, `turn.rs`, `tests/seeds.rs` | One more path is demanded, of the same seeds. | Stricter. |

`crates/faults` and `crates/wansim` have no changed code, and no test in a `#[cfg(test)]` module was changed.

## The record

| File in `record` | What changed | Verdict |
|---|---|---|
| `lib/model/reads.py` | After a run failed, a gateway whose clock is over 5 s ahead may offer a pool until its sale truly ends. | **Looser**, and justified: the old judge demanded a wrong answer of a clock beyond the assumption. An offer after the true end still fails. |
| `many` | In runs with power cuts, a node may log that it failed with error 5 or 30. There are six more default scenarios. | **Looser** only in those runs, which are new, but more than they need: the excuse holds for the whole run, and not just at a cut. An old seed now draws other faults. |
| `lib/verdict.py` | After a control failed, one lie is planted on a refusal as `unit_unavailable`, and not on any. | As strict: no check has changed, and the same one must notice it. |
| `lib/many/checker.py`, `bookings.py` | Two classes are split. | As strict. `Checker` inherits every judge. |
| `lib/many/lies.py` | The report has moved to `report.py`. | As strict, with the same lies. |
| `lib/many/history.py`, `load.py` | Kept legs don't name a partition, and the audit is split. | As strict. The old load keeps no leg, and its audit has the same steps. |
| `lib/many/faults.py` | A rush can be wider, and there are power cuts. | As strict at the old width. |
| `lib/faults.py`, `operations.py`, `run` | Power cuts have a file of their own, and a rollback can cross file systems. | As strict. |
| `changes`, `lib/trips/` | Only imports. | As strict. |

## Other tests

| File | What changed | Verdict |
|---|---|---|
| `chimera/.../upgrading.rs` | The census skips pools with counts, and a change that was stopped midway may end either way. | As strict for older fixtures, which have neither. Both of that change's bookings must agree with its one answer, and refusals show the counts. |
| `chimera/.../fixtures.rs`, `fixtures/make`, `make-stopped` | New fixtures hold more, and are checked for it. | Stricter. No older fixture was touched. |
| `chimera/.../convoys.rs` | Two helpers are taken out of `Voyage`. | As strict. |
| `consensus/.../convoys/sea.rs` | A packet can be sent late. | As strict: each packet gets the jitter that it had. |
| `consensus/src/fakes/tape.rs` | It can have idle units, and calls imports housekeeping. | As strict in what is asserted. Its imports may now wait, as pulls' do. |
| `consensus/.../convoys/captains.rs`, `stalls.rs`, `inventory/.../lapsing.rs` | Only imports and new cases. | As strict. |
| `gateway/tests/api/changes.rs`, `inventory/.../changing.rs` | More is asserted. | Stricter. |
| `benchmarks/machines` | The history has its final name from the start. | As strict. |

## The scripts of bugs

The first four are ports, and were compared with their originals. Each has its old last condition.

| File in `known-issues/scripts` | What changed | Verdict |
|---|---|---|
| `verify-current-fails-for-pending-booking` | The set-up waits up to 10 s longer for `pending`. | As strict. That wait is no part of the verdict. |
| `saved-sets-cannot-follow-late-handover` | A flood first takes the partition out of the convoys. | As strict. It still demands the handover in the old ballot, and so says nothing of one that a convoy decides. |
| `own-api-never-safe-to-stop` | It has two networks, and the addition comes before the handovers. | As strict: both questions are asked in both. The other order goes untried, since 0.3.0 can't read a convoy's proof. |
| `solo-partition-raises-no-alert` | The alert must fire whether the partition stays joint or goes solo. | Stricter. |
| `shared-rush-gets-no-answers`, `witnessed-recovery-withdraws-units-of-new-partition`, `lib/record_net.py`, `lib/stress_crowd.py` | They use the record's localnet, and not a copy. | As strict, with the same load, waits and exit codes. |
| The three `late-*`, `next-recovery-undoes-late-recovery`, `partial-copy-passes-for-witness`, `lib/late_recovery.py`, `restore_steps.py`, `upgrade_site.py` | They import `sites.py`, and its copy is deleted. | As strict. |

## Three older edits

| Test | What changed | Verdict |
|---|---|---|
| `storms.rs`, stuck partitions with convoys | The 30 s that had been left out may take two cores. | Stricter than at the last review, and **still looser** than at first, when one core was allowed from 90 s on. No promise justifies that. But the first bound is back as a test that must fail, and is [a known issue](../docs/known-issues.md#slow-answers). |
| `storms.rs`, `book_out_of_turn` with convoys | It is back, and counts the other partitions as soon as the booking has committed. | **Looser** than the variant that was deleted: 1.5 s, not 0.5. Justified, since that is the bound without convoys, and a booking that waited its turn would still find over half of the others done. What missed the 0.5 s is still unrecorded. The variant without convoys is as it first was. |
| `gateway/tests/api/removals.rs`, the race | It has 16 clients that pause for 0 to 15 ms, and not 8 that never do, and the removal comes 50 ms later. | Another workload, and as strict. It still fails unless a booking is overtaken, and each such answer must have a reason. |

## Promises

P1 to P8 have the words that they had in 0.5.0. The changelog's table of weaker promises lacked three things, which it now has:

- `replaces` ends the old booking together with the new one only within one partition, and a kept leg's deadline can become earlier. Both concern only the new kinds of replacement.
- A faulty captain can put its partitions' elections off by about 11 s.
- Pulled units that wait for a dark partner show in no read.

`guarantees.md` still says that a busy partition doesn't hold up a quiet one, and that all replicas know an answer within a second. Neither always holds. The changelog and the known issues admit both.
