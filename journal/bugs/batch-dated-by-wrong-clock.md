# A gateway whose clock was ahead signed writes that outlived their keys

**Found** by a model that read [the fix that gave batches dates](old-write-acts-again.md), and shown by a test.

**How it showed.** A cancellation was repeated at a gateway whose clock was ahead. Its keys were pruned, the booking's key was used again, and a validator that had kept the batch ended the new booking with it.
That takes a clock which is ahead by the time from the repeat to the new booking: a minute in the test.

**Cause.** The date was the gateway's clock.

**Fix.** The date is the time of the last committed block that the gateway knows. No clock of its own comes into it. A batch is put off as `busy` once it is ten minutes old and a block from its date on has pruned,
and also if it is dated after its block. Its gateway signs the writes anew if their clients still wait.

| Way | |
|---|---|
| Refuse a date that is ahead of the block | Not enough. Whoever has the batch keeps it until its date has come. |
| Cap the clock at a day beyond the chain's time | A repeat of the last day before the pruning still gets through. |
| The chain's time, and an old batch is stale | On a quiet partition every batch is old, and its client would get `pending`. |
| **The chain's time, and a batch is put off only after a pruning** | Chosen. The gateway learns of it from the outcome, so it needn't know when that was. |

**Cost.** A write that races the first pruning after ten quiet minutes takes one more block. An old batch is now ordered and put off, where a leader used to refuse it.
A gateway whose clock is behind no longer gets `pending` for its first write on a quiet partition.

**Tests.** `however_far_ahead_the_clock_of_its_gateway_is` and `a_batch_that_is_dated_after_its_block_is_put_off` in `inventory/tests/inventory/pruning.rs`.
