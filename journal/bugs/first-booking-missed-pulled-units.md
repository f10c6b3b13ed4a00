# A pool's first booking was `sold_out` beside a rival's unused units

**Found** by a model. 0.4.0 had it too.

**How it showed.** A rival had pulled both suites into a partition of the genesis that was closed to the account, and had cancelled. The account's booking was refused if its own partition had never had the pool. So were 24 or more of 30 different weeks that it booked at once.

**Cause.** One inquiry proves that a partition is closed, and asks it about pulled units. It names only the pools that the booking's partition knows as shared. The booking then fetched the pool's rules, and was refused on the proof from before. An inquiry also names only 100 pools, but proved the closure to every booking.

**Fix.** A proof counts only if it is no older than inquiries that have named each of the booking's shared pools since it began. A round during which another booking brings such a pool can't refuse either.

**What failed.** A first fix dated the proof by when the partition had learned the pools. That mended only the first case.

**What was not chosen** (reasoned, not built). Naming the lacking pools at once: a validator surveys nothing of an inquiry that names a pool which it doesn't know as shared, so that would have blinded the other bookings in it.

**Cost.** Beside a closed partition, the refusal of a pool's first booking takes one more inquiry, which waits up to 250 ms for its turn. Where a closed partition has held the pools, one partition's refusals cover at most 400 different pools a second: 150 different sold-out weeks took 6.4 s in one run on a busy machine. A word about pulled units can still be lost on its way.

**Tests.** `a_pools_first_booking_gets_the_room_that_a_rival_has_pulled_into_a_closed_partition` and the last one in `chimera/tests/openings/recalls.rs`. No test forces a pool to come in the middle of a round.
