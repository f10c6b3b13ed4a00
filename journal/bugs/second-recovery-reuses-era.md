# Two recoveries from one backup began the same era

**Found by** a tester (a model), with `second-recovery-reuses-era`.

**How it showed.** A booking of `Single` was pending at a paused gateway during a second recovery from the same backup. It later committed, and held a unit of `Penthouse`.

**Cause.** A base chain's new era was the height of the recovery's block. That block was the same both times, so batches of the first recovered chain were valid on the second, where their numbers meant other pools.

**Fix.** The block after the recovery begins another era, which is named by its time. A batch of the short era in between has only numbers that the backup had.

**Shared partitions.** The tester then showed the same with `recovered-partition-reuses-era`: a lost merge had the height of the one after the recoveries. Gateways compare that era with heights, so it keeps its name.
A recovered partition notes when each era began, and a batch with an earlier date has no effect. A batch that was signed under rules 2 has no date, and isn't covered.

**A lead that reading didn't confirm.** A write keeps its pools' numbers when it is signed again in a new era. But a gateway that has numbers from lost blocks gets to the recovered chain only by a snapshot,
after which it answers its waiting writes `pending`, or through the recovery's solo block, which fails them.

**Cost.** Gateways sign their waiting writes once more, and each batch of a recovered base chain is up to five bytes longer.

**Tests.** `a_batch_from_after_one_recovery_takes_nothing_after_another_from_the_same_backup` and `a_batch_from_after_a_lost_merge_takes_nothing_after_another_at_the_same_height` in `inventory/tests/inventory/rewinding.rs`.
