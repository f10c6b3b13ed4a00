# A proposal that was open during a recovery needed a second one

**Found by** a tester (a model), with `proposal-finished-after-recovery-never-opens`. A first fix only made the status say so.

**Cause.** The new disks began after the approval, so they couldn't rule out that their keys had voted in the added partition.

**Fix.** In the roll call, a validator on its key's first disk says which partitions it has never run. A signer of a recovery records those answers, from the base chain's witnesses alone.
If every quorum of the partition's first set has such a validator, the signer's log there begins as intact. A key that serves two of the partition's ledgers needs that for both.

**Why it is safe.** No validator votes before it has heard from a quorum, or seen one decide. The answers are given after the new disk began, so no quorum had run the partition while the key had an earlier disk.
A witness that lies, or whose whole machine was rolled back, counts as faulty, as it does for the recovery itself. A backup has no such record.

**What failed.** It was first one change with [an attempt that lost bookings](bug-plan-needs-block-that-nobody-has.md), and was undone with that. It then also took the word of validators that were no witnesses,
such as one that was known to run on an old copy of its first disk.

**What can't be fixed.** With too few such disks, a partition that never ran looks the same as one that ran and sold units before everybody went back to an older directory. Only a recovery that includes it is safe.

**Cost.** A list of identities in the disk's record of additions.

**Tests.** `a_proposal_that_was_open_in_a_recovery_with_witnesses_needs_no_other` in `chimera/tests/service/recovery/additions.rs`. Those beside it show that a disk stays lost with no witness, or with too few.
