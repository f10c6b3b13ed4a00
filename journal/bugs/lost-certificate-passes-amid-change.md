# A lost write's certificate passed in a partition that was kept an epoch behind

**Found by** a tester (a model), in the fix of `lost-writes-token-passes.md`.

**How it showed.** A backup had a change of validators on the base chain, but not yet in a shared partition. After a recovery, a read with a lost booking's certificate answered `ok`, with the booking `unknown`.

**Cause.** A certificate counted as lost only up to the epoch in which its partition was kept. The lost blocks had gone on to the base chain's.

**Fix.** The plan tells every partition the last epoch of any of them, and the record of the recovery has that one, for blocks and transfers alike.

**Cost.** Such a partition passes through the missed epoch again before it takes the base chain's new one. A certificate from those few blocks has an epoch and a height that a lost one could have, so it gets `cursor_pruned`
though its write stands. Its token works. Amends under rules 3 have one more field, and the record has one epoch in place of many.

**What stayed.** See `token-passes-at-planned-handover.md`.

**Test.** `a_partition_that_is_kept_an_epoch_behind_may_have_lost_blocks_and_transfers_of_the_next` in `inventory/tests/inventory/rewinding.rs`.
