# A proposal that was open during a recovery needed a second one

**Found by** a tester (a model), with `proposal-finished-after-recovery-never-opens`. A first fix only made the status say so.

**Cause.** The new disks began after the approval, so they couldn't rule out that their keys had voted in the added partition.

**Fix.** No validator votes before it has heard from a quorum. In the roll call, one on its key's first disk says which partitions it has never run. A signer of a recovery records those answers.
If every quorum of the partition's first set has such a validator, the signer's log there begins as intact. A key that serves two of the partition's ledgers needs that for both.

**What can't be fixed.** With too few such disks, a partition that never ran looks the same as one that ran and sold units before everybody went back to an older directory. Only a recovery that includes it is safe.

**Cost.** A list of identities in the disk's record of additions.

**Test.** `a_proposal_that_was_open_in_a_recovery_with_witnesses_needs_no_other` in `chimera/tests/service/recovery/additions.rs`. The test beside it asserted the opposite of the same steps until this fix.
