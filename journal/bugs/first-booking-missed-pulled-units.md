# A pool's first booking was `sold_out` beside a rival's unused units

**Found** by a model. 0.4.0 had it too.

**How it showed.** A rival had pulled both suites into a partition of the genesis that was closed to the account, and had cancelled. The account's booking was refused if its own partition had never had the pool.

**Cause.** One inquiry proves that a partition is closed, and asks it about pulled units. It names only the pools that the booking's partition knows as shared. The booking then fetched the pool's rules, and was refused on the proof from before.

**Fix.** A proof counts only if it was asked for after the partition had learned the last of the booking's shared pools. A round during which another booking brings such a pool can't refuse either.

**What was not chosen** (reasoned, not built). Naming the lacking pools at once: a validator surveys nothing of an inquiry that names a pool which it doesn't know as shared, so that would have blinded the other bookings in it.

**Cost.** Beside a closed partition, the refusal of a pool's first booking takes one more inquiry, which waits up to 250 ms for its turn.

**Test.** `a_pools_first_booking_gets_the_room_that_a_rival_has_pulled_into_a_closed_partition` in `chimera/tests/openings/recalls.rs`. No test forces a pool to come in the middle of a round.
