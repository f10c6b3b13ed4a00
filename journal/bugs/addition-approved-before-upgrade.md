# A ledger that was approved under 0.2.0 never started after the upgrade

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code. **It is fixed in part.**

**How it showed.** An addition was approved, the validators were upgraded, and the directory was installed. Every upgraded validator had "lost its latest votes" in the new ledger.

**Cause.** It is the cost of [an earlier fix](late-additions.md). A disk of 0.2.0 doesn't say since when its key has had it, so it may have replaced one that voted in the new partition.

| Tried on paper | Why not |
|---|---|
| Trust every disk of 0.2.0 | That brings back the double sale. |
| Compare the time of the disk's files with that of the approval | Safety would rest on a clock, and on how files were copied. |

**Fix.** Only `init` begins a log of one of the genesis's partitions with the record that the key has never voted. A backup adds to every log that it may lack votes. So a disk is the key's first if
one such log still has that first record, no gap, and no word of lost votes. That holds for every validator that was set up with `init` and has a partition which it doesn't run, or which is quiet.

**Still so.** A disk that replaced another under 0.2.0, or whose logs have all been cut at snapshots, shows nothing. Its own votes would date it only while the log reaches back before the approval.
The manual gives the order that avoids it.

**Cost.** The first start after the upgrade reads some logs twice.

**Test.** `a_disk_of_0_2_0_that_is_upgraded_after_the_approval_has_never_voted_there` and `a_backup_of_the_first_disk_is_not_taken_for_that` in `chimera/tests/service/late_directory.rs`.
`a_disk_that_replaced_another_under_0_2_0_before_the_approval_has_never_voted_there` is expected to fail.
