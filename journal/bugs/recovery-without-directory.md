# A recovery without the latest directory sold a room twice

**Found by** a tester (a model), with `recovery-without-directory-sells-twice`.

**How it showed.** Machines were set up again without `directory.json`, one from a backup that had an added partition. Every step succeeded. The plan listed a room that a bundle from before the backup held there, and it was restocked and sold.

**Cause.** A backup leaves out the file that records its additions, since that would also vouch for the disk's age. No start looked at the partitions' folders. The plan then took the units of the unknown partition for vanished.

**Fix.** A start makes the check that a backup already made: the network must know every partition that has a folder. A validator that has copied its state from a peer has no such folder,
so the planner and the signers also refuse a side with an open channel to a partition that they lack.

**Cost.** A stray folder whose name ends in `.store` keeps a process from starting, and is named.

**Test.** `nothing_is_recovered_without_a_partition_that_the_ledger_has_had` in `chimera/tests/service/recovery/additions.rs`.
