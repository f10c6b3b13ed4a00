# A list of bookings skipped a partition that had just opened

**Found** by a model that tested 0.4.0. It ended without a certified bundle, when a page came from a node that was cut off.

**Cause.** Each page took the next partition from what its own node had heard, and only a page of the base chain made that fresh.

**Fix.** The cursor carries how many of the ledger's partitions were known, which only grows. A node that knows of fewer, or lacks one that is cited, answers `behind`. A barrier on the base chain for each page would not have helped `local` pages.

**Test.** `a_node_that_has_not_heard_of_a_partition_ends_no_list_that_cites_it_or_began_with_it` in `chimera/tests/openings/reads.rs`.

**Cost.** A list's cursor has a third number. Those of 0.4.0 are still taken.
