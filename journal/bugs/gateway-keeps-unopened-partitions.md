# Failed writes barred a gateway's first bookings

**Found by** a tester (a model), with `gateway-keeps-unopened-partitions`. After 1,024 cancels to combinations that weren't allowed, each first booking at the idle gateway was `overloaded`.

**Cause.** A gateway follows a write's partition before it has opened, which saves a round trip. It does so for at most 1,024 that haven't, and turned away every write beyond that.

Giving a place back when the gateway stops following would have passed the script. But each leaves a route and a folder, so a client could then grow both without end, and could still keep all places taken.

**Fix.** Beyond that bound the write waits while the base chains open the partition, as a read does, and is then taken as usual. It gets a ledger's refusal if there is one.

**Test.** `writes_to_a_thousand_combinations_that_never_open_keep_no_first_booking_out` in `chimera/tests/openings/refusals.rs`.

**Cost.** At such a gateway a first booking takes one more round trip to the base chains, until it restarts.
