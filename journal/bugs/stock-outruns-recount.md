# After a large recovery, a booked unit could be stocked again

**Found by** the model that wrote [the recount](too-many-pools-bar-recovery.md), which left a warning. A test of the state machine then showed it.

**How it showed.** The base chain accepted a `stock` of a unit that was booked in a shared partition. Retirements and rules beyond the block's room were lost for good, so a retired pool could be stocked at any later time.

**Cause.** The base chain forgot the units that are elsewhere, and acted on that before the other partitions had told it which they keep. Nothing told it when they had.

**Fix.** Each shared partition ends its news with a mark that names the plan. Until the base chain has every mark, it puts off the operations that change pools. It needs only its own imports for that,
so a dark partner holds nothing up. Waiting for acknowledgements instead would have needed no new item, but a restricted solo chain may give none until its merge.

With that, channels can carry the rest too. Every side tells its retirements, the one that has heard the most tells its policies, and the base chain tells all of it back. A recovery in the midst of that recounts again, with the same informant.
The first version kept everything closed that an earlier recovery had closed, although the informant knew of its reopening. The base chain now sets that record aside until the end.
`stock import` now reads the withdrawals of pools that the base chain doesn't know, since it may hear of them before the import's stock is ordered. No test covers that.

**Cost.** Those operations wait until `recover finish` has reached every partition. Too many differing rules now take all units off sale. An import of only new pools reads the ledger's feeds, and waits like any other for a partition that doesn't answer.

**Tests.** `a_base_chain_that_counts_anew_stocks_no_unit_that_is_booked_elsewhere` and `every_partition_gets_the_retirements_rules_and_closures_that_no_block_can_list` in `inventory/tests/inventory/mending.rs`.
