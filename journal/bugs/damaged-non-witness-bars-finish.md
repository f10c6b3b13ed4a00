# A validator that was no witness barred `recover finish`

**Found by** a tester (a model), with `damaged-non-witness-bars-finish`. [An earlier fix](damaged-last-block-of-own-disk.md) had missed it.

**How it showed.** Damage took the block that a validator was locked on, and the other disks were lost. The plan named no witness, and the others signed. `recover finish` then asked for a plan that keeps a block which nobody had.

**Cause.** Such a lock was left out when the validator planned or signed, but not when it was asked whether a handover fits.

**Fix.** All three ask the same question. The validator still objects for its polkas, its decisions, and whole blocks on either side of the damage.

**Cost.** None. The outcome is that of its signing.

**Test.** `a_lock_whose_block_is_damaged_bars_only_a_plan_that_drops_whole_blocks` in `consensus/tests/scenarios/missing_blocks.rs`.
