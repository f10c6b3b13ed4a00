# The judges wrongly accused two seeds of the release's sweep

**Found by** the simulator, on 50a93d0b, and traced by a model. The product is unchanged, and so is each seed's run. Any later commit may give these seeds other runs, so neither is a test.
The runs below are of ecba4d35 with faults planted in the product, and some also had the heavy newcomer's fix.

## The judge of charges

**How it showed.** In seed 4500001798 a replica charged a ledger 3,249,119 bytes for its solo blocks, over the judge's bound.

**Cause.** The charge adds up exactly. About 840,000 bytes of it are for the validator sets that its many handovers copied, which `SideSummary::copied_from` charges on purpose and the judge omitted.

**Fix.** The judge works the copies out from the blocks, and doesn't ask the product. A block is due one for each partition whose handover is news to its chain. That agreed with the product on all but 28 of the seed's 2,266 blocks,
with 14 too high and 14 too low, probably since a handover that comes too early copies only when it comes again.

**What failed.** Adding all copies to the bound let two of the planted runs below pass, since the margin for quorums had been covering them. So only those beyond half of that margin count, and below that the bound is as it was.

| Planted, in 24 seeds from 4500001784, judged after the first calm | Failed before | With all copies added | Fail now |
|---|--:|--:|--:|
| Nothing | 1 | not run | 0 |
| Every block is charged for a copy | 2 | 1 | 2 |
| Every block is charged three times | 4 | 3 | 4 |

Seed 4500001798 also still fails if each copy is charged twice.

**Test.** `only_a_handover_that_is_news_is_due_a_copy_of_sets` in `crates/sim/src/exhaustion.rs`.

## The judge of floods

**How it showed.** In seed 4500001924 a batch seemed to wait for three of another account's. That is the case that [the last correction had left](flood-judge-misreads-the-queue.md).

**Cause.** A merge had outdated all four, so none could book, and a leader may drop such a batch. Once it was sealed again it went first in the next block.

**Fix.** A block is excused if its maker had decided a later era than that of any copy of the victim that it was offered. The excuse ends when a fresh copy comes, and a leader that orders the old one after all loses it.

| Planted | Failed before | Fail now |
|---|--:|--:|
| Nothing, in seed 4500001924 | 1 | 0 |
| In that seed, the fresh copy waits for the flood | 1, at the stale one | 1, at the next block |
| Leaders are first come, first served, in 48 seeds that go straight to the floods | 19 | the same 19 |
| Costly batches go first, in those seeds | 35 | the same 35 |

**Tests.** The last two in `crates/sim/src/queueing.rs`.
