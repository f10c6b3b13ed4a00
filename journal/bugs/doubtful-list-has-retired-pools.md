# The doubtful list had units of retired pools

**Found by** a model that tested recoveries.

**How it showed.** `stock import --restock` of that list exited with 1, since a pool was retired. The other rows loaded.

**Cause.** The audit left retired pools out of its own lists, but the doubtful one is made from the bookings.

**Fix.** The audit notes the retired pools, and the doubtful list leaves them out. That costs nothing, since their units can't be sold.

**Test.** `no_list_has_the_doubtful_units_of_a_retired_pool` in `inventory/tests/inventory/lost_changes.rs`.
