# Commands overlooked partitions

**Found by** a model testing 0.4.0, and the chartered partner by a model testing the fixes.

**How it showed.** A marketplace's `pool` omitted stock that it could book. `bookings`, `amend` and `stock import` missed a partition with a chartered partner, so withdrawn rooms went on sale again.
`rebalance` never served a partition that opened later, and emptied one that the partner hadn't used yet.

**Cause.** The status named only the partitions that knew the account. A command didn't ask at all if its own files listed every combination. `rebalance` asked once, and took a half-opened
partition for one in an outage.

**Fix.** The status also names the partitions that the operator has stocked. Commands always ask the base chain. An operator's command fails if any partition stays hidden, and an account's says how many
it leaves out. `rebalance` takes the list from each status, and tells unused partitions from idle ones.

**Tests.** `a_marketplaces_pool_command_shows_stock_that_it_has_not_used_and_a_barred_move_is_refused`, `rebalance_serves_a_partition_that_opens_later_and_does_not_empty_an_unused_one` and
`an_operators_command_does_not_overlook_a_partner_whose_charter_it_lacks`.

**Cost.** One more read and status for each such command on a network of up to three ledgers.
