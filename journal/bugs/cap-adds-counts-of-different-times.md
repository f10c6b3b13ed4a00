# A cap was judged on counts from different times

**Found** by a model that tested the newest code on real processes and had written none of it.

**How it showed.** Under a cap of 2 a booking waited for a slow source. Meanwhile the account cancelled its one room and booked another in a second partition. The booking was refused for good as `max_per_account`.

**Cause.** Each source counted the account's units at its own time, and the block added its own present count. Both rooms counted, though they were never held together.

**Fix.** A refusal rests on units that were all held at one moment. Before a gateway asks any source, it begins to watch the account's bookings of those pools in all of them, and it takes what was booked since off each count. It also sends the count of the booking's own partition. The block takes whatever the account has gained there since off the count for the others.

**What was not chosen.** Counting twice and taking the lower is fooled by an account that goes back and forth. Watching releases in place of bookings needs a look-up for each.

**Cost.** A refusal takes another round if the account books that pool meanwhile. While it counts, a gateway decodes the account's outcomes on the partition's thread.

**Tests.** `a_unit_that_was_booked_after_the_count_is_not_added_to_those_that_were_counted_elsewhere` in `crates/inventory/tests/inventory/capping.rs` fails without the block's part. `clients_that_never_pass_a_cap_together_are_never_refused_as_they_change_partitions` in `crates/gateway/tests/api/capped_pulls.rs` runs the gateway's part, but passes without it too: that matters only with three partitions, one of them slow. The test in `crates/gateway/src/pulls/gains.rs` checks the watch itself on executed blocks.
