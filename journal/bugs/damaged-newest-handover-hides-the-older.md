# One damaged handover made a start forget all the others

**Found by** a model, by reading.

**Cause.** A start takes each ledger's newest stored step as its checkpoint. If that was damaged it took none, and trusted older sets than the disk could prove retired.

**Fix.** It takes the newest that is whole.

**Cost.** None.

**Test.** `the_newest_whole_step_stands_in_for_damaged_ones` in `node/src/handover_store.rs`.
