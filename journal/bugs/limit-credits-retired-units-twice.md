# A change from a retired pool was refused although an option was within `max_units`

**Found by** a tester (a model), with `limit-refuses-change-from-retired-pool`, in the fix of [an earlier bug](limit-tries-no-other-option.md).

**How it showed.** An account could hold two rooms, and had two of a pool that was then retired. It changed them for three rooms or else one, and was refused as `account_limit`.

**Cause.** The second attempt added all of the old booking's units to the limit's room, though those of retired pools had stopped counting. So it chose the large option again.

**Fix.** A block adds only the units that still count, as its check of the limit does. So does its test of whether any pull could help, which had the same mistake.
A gateway isn't told how far the recount has come. It plans without the retired units, unless even the smallest choice needs their room.

**Cost.** Between a retirement and its recount, a gateway may pull for a smaller option than the block would allow. If none of those has units, it lets the change be refused. That was [fixed later](gateway-plans-without-retired-units.md).

**Tests.** `replaced_units_that_no_longer_count_make_no_room_for_a_larger_option` in `inventory/tests/inventory/competing.rs`, and `a_change_from_a_retired_pool_pulls_the_option_that_is_within_the_limit` in `gateway/tests/api/capped_pulls.rs`.
