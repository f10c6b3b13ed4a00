# A rush on shared rooms in an outage shut out unrelated bookings

**Found by** a tester (a model), with `rush-in-outage-shuts-out-bookings`.

**How it showed.** Air went dark while 2,000 bundles a second wanted 200 shared rooms. From 13 s later, 86 of 102 unrelated bundles of hotel and rail got `overloaded`.

**Cause.** A few rooms awaited air's verdict, so no booking of the rush could be refused. Each waited for 6 s with its share of the gate that all writes must pass.

**Fix.** While a booking seeks units or quota, its share counts against a second bound of the same size. It is `overloaded` if that is reached, or `pending` if a block has put it off.
It counts against the gate again once it is sent, so an overloaded partition still turns writes away.

**Cost.** A gateway can hold twice as many bookings. While the second bound is reached, other bookings that need a pull in that partition are turned away too.

**Test.** `bookings_that_wait_for_another_partition_crowd_out_no_others` in `crates/gateway/tests/api/floods.rs`.
