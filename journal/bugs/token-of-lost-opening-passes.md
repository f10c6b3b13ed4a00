# The token of a lost write passed if its partition's opening was lost too

**Found by** a tester (a model), with `cursor-outlives-lost-opening`. [An earlier fix](cursor-outlives-lost-opening.md) mended only the cursors.

**Cause.** A side that no plan knew of begins again with no cut, so its places look like the lost ones. Until then its base chain answered that there is nothing.

**Fix.** Under rules 5 a side records the epoch of its first block. A recovery raises that, so any but the first counts in tokens as a cut below the side's first block. And a recovered base chain whose latest state hasn't opened the side refuses a read that cites a block of it.

**Not chosen.** Giving the side real cuts would change its eras and extracts, and what a later plan takes as lost.

**What stays.** An operator's read with such a token waits until the side opens again, and is refused then. Two recoveries from one backup give the same epoch, which [a later fix](token-of-opening-between-recoveries-passes.md) has dealt with.

**Cost.** A token of a partition that opened after any change of validators is about 20 characters longer.

**Test.** `the_token_of_a_bundle_is_refused_once_a_recovery_has_lost_its_partition` in `chimera/tests/service/recovery/sides.rs`.
