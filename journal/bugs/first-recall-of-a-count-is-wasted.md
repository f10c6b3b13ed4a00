# With the default wait, a cap that was used up in a closed partition still left bookings pending

**Found by** a tester (a model), with `capped-option-hangs-with-default-wait`.

**How it showed.** [The earlier fix](cap-used-up-where-account-is-removed.md) answered after 11 s. With the default wait of 10 s, every attempt ended as `pending`.

**Cause.** In an attempt's first round no quorum has yet said that the partition is closed, so that round dated no count. Its pull still used up the base chain's recall, and the next was due only as the attempt ended.

**Fix.** A round also dates the counts of partitions that only seem closed, unless they answer its pull. As before, a count is used only once a quorum has called its partition closed.

**What is left.** An attempt that begins within 10 s of a recall waits for the next, and may have to be repeated.

**Cost.** Such a first round makes one more read of the base chain.

**Test.** `one_attempt_counts_the_units_in_a_partition_that_has_removed_the_account_without_a_second_recall` in `gateway/tests/api/capped_pulls.rs`.
