# A recovery's lists put withdrawn, closed and nonexistent units on sale

**Seen.** A model testing 0.4.0 found it. They restocked a withdrawal that a partner had kept, stocked 260 seats that lay between scattered holds, lifted an operator's closure, and left a room in two partitions. A later tester's list was refused, since it named a partition that the ledger didn't allow.

**Cause.** Only withdrawals in an outbox were spared. One doubtful list served two commands that need different units. Bookings in the last kept blocks weren't counted as giving up a copy.

**Fix.** The plan reads withdrawals from the side's own records, counts those bookings too, and lists a disallowed partition's units for the base chain. A row of the doubtful list can be for only one command. A fifth list would have broken the manual's steps.

**Test.** The last three in `recovered_units.rs`, and `a_row_that_is_only_for_one_command_is_passed_over_by_the_other`.

**Cost.** A plan reads all of the operator's records in shared partitions. Inventory files have a new optional column.
