# A ledger that was approved under 0.2.0 never started after the upgrade

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code. **It is not fixed.**

**How it showed.** An addition was approved, the validators were upgraded, and the directory was installed. Every upgraded validator had "lost its latest votes" in the new ledger.

**Cause.** It is the cost of [an earlier fix](bug-late-additions.md). A disk of 0.2.0 doesn't say since when its key has had it, so it may have replaced one that voted in the new partition.

| Tried on paper | Why not |
|---|---|
| Trust every disk of 0.2.0 | That brings back the double sale. |
| Compare the time of the disk's files with that of the approval | Safety would rest on a clock, and on how files were copied. |

The manual now gives the order that avoids it.

**Test.** `a_disk_of_0_2_0_that_is_upgraded_after_the_approval_has_never_voted_there` in `chimera/tests/service/late_directory.rs` is expected to fail.
