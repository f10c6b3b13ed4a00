# A move lost every unit that travelled with one that had been booked twice

**Found by** a tester (a model), with `move-after-booked-twice-loses-pool`.

**How it showed.** The operator ended one of the two bookings, and later moved the pool's free units to the other partition. None arrived.

**Cause.** A side dropped a whole lot if it had any of its units, since only a faulty ledger could send such. After a recovery a correct one can.

**Fix.** Under rules 3 the twins are taken out of the lot, which leaves one copy of each. An import does that for 32,768 runs, so that a faulty ledger can't make it slow. Lots beyond that are still dropped.

**Cost.** One more look-up for each arriving lot.

**Test.** `units_that_travel_with_the_twin_of_a_booked_one_arrive` in `inventory/tests/inventory/reconciling.rs`.
