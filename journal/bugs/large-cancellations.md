# Cancelling large holds cost more than was counted

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`mass-cancel-stalls-rivals`).

**How it showed.** Even once gateways fetched long extracts in slices, a rival's 3,000 cancellations held up bookings for about 4 s.

**Cause.** A cancellation counted as reading its booking's record, where 16 units of a pool take no more room than one. Every follower is told each unit's deadline, so a block could cancel over four times as many units as one could book.

**Fix.** Under rules 3, ending or confirming a booking counts as much as taking its units did, beyond a month's stay. Admission estimates that from the record's size.

**Cost.** Such cancellations take more blocks.

**Test.** `a_block_cancels_no_more_units_than_one_can_book` in `crates/inventory/tests/inventory/stalls.rs`.
