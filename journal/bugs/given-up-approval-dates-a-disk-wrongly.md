# An approval that was given up let lost disks begin a partition again

**Found by** a tester (a model), with `given-up-approval-lets-lost-disks-sell-twice`, which breaks [an earlier fix](repeated-approval-dates-a-disk-wrongly.md).

**How it showed.** An added ledger had sold its cabin. An operator that lacked the addition approved the one before again, with `--replace`. Two machines were then rebuilt, installed the addition, began the ledger at height 0 and sold the cabin twice.

**Cause.** A disk is dated by the last place in the directory that its base chain has approved, and `--replace` can lower that.

**Fix.** Under rules 3 the base chain keeps the highest place that it has given up, and the disk notes the higher of the two. Rules 2 can't keep that, so there a disk assumes the worst once the ledger has approved anything.
Refusing to go back would strand a ledger that had followed a rival proposal.

**Cost.** One more value in a snapshot. A disk that is replaced under rules 2, on a network that has grown, counts as lost in the additions of that epoch.

**What was left.** A ledger that went back under rules 2 had no record of it after its consent. [A list of approvals](place-dates-a-disk-wrongly.md) has replaced the highest place.

**Test.** `it_does_so_even_if_the_ledgers_had_gone_back_to_the_addition_before` in `chimera/tests/service/late_directory.rs`.
