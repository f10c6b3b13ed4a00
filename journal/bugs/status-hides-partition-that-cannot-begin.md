# The status hid an added partition that could never begin

**Found by** a tester (a model), with `proposal-finished-after-recovery-never-opens`.

**How it showed.** A proposal was approved, half of the disks were lost, and it was installed after the recovery. Stock for the partition stayed `overloaded`, while the status gave the ledger its whole weight.

**Cause.** Disks that began after the approval count as lost there. The status left out any added partition that had not begun, because that usually only waits for the companies to install it.

**Fix.** Such a partition counts once those who have lost their votes leave it no quorum. The status then calls for a recovery, which opens it, and the manual says so.

Letting the first recovery vouch for the new disks was rejected on paper. Witnesses that never ran the partition show that it decided nothing, but not that the lost keys cast no vote. Those votes and new ones could make two polkas in one view.

**Cost.** Such a proposal still takes a second recovery.

**Test.** `the_status_calls_for_the_recovery_of_a_partition_that_was_approved_before_the_disks_were_lost` in `chimera/tests/service/recovery/additions.rs`.
