# A plan didn't name a double booking in a retired pool

**Found by** a tester (a model), with `recovery-hides-double-booking-of-retired-pool`.

**How it showed.** Two bookings stood on one unit after a recovery, and the plan said nothing.

**Cause.** The comparison passed over retired pools before it looked for such units.

**Fix.** It looks first.

**Cost.** None.

**Test.** `a_unit_that_is_booked_twice_is_named_although_its_pool_is_retired` in `inventory/tests/inventory/reconciling.rs`.
