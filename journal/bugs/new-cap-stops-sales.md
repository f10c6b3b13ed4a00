# A new cap stopped a partition, or in an outage its ledger's sales

**Found** on 2027-01-07 by models that tested large states and partitions, and had written none of the code.

**How it showed.** After a cap was set on 217 pools with 32,000 bookings, the partition committed nothing for minutes. And after a cap changed while
a partner was dark, the base chain sold nothing of that pool until the partner returned.

**Cause.** Both are the pass that finds whose the older bookings are. It read a whole chunk of records in a block, and copied a pool's list of owned units for
each unit. It ran only in joint blocks, and until it ends every account is charged for all units.

**Fix.** A step merges what it has found into each pool's list once, which gives the same state under rules 2. Under rules 3 it ends after 50,000 runs of units, and a solo
block goes on with it on a copy of the owners, which the next joint block drops. An idle partition makes blocks for the pass.

**What failed.** Bounding an account's charge by its units on the whole ledger needs no pass, but helps only an account that has next to nothing there.

**Cost.** The pass takes more blocks. What solo blocks have found is found again after the merge.

**Tests.** `the_owners_of_many_units_are_found_in_steps` and `a_partition_whose_partner_is_dark_finds_out_whose_units_count_against_a_new_cap` in `inventory/tests/inventory/capping.rs`.
