# A validator that had left one ledger hid the other's new partitions

**Found** by a model that tested 0.4.0. Its `latest` reads there failed for good, and its `local` ones said `unknown`.

**Cause.** It asked its frozen copy of the old ledger's base chain whether the partition had opened.

**Fix.** A read never goes to the base chain of a ledger that the process has left.

**Test.** `a_validator_that_has_left_one_member_reads_a_partition_that_opens_later` in `chimera/tests/openings/reads.rs`.

**Cost.** None.
