# A light connection lost a fifth of its bookings in an overload

**Found by** a tester (a model), with `light-connection-is-turned-away`.

**Cause.** A gateway turned away whatever had queued for 250 ms, before connections took their turns. Full validators commit in lumps that are further apart than that, so a booking could be late without having had a turn.

**Fix.** Only a connection that has its even share of the window loses late bookings. That is the test by which the gate already admits. All the others together fit in one window, so their wait stays bounded.

**Test.** `so_it_does_a_light_client_while_the_validators_commit_in_lumps` in `admission/src/backlog.rs`.

**Cost.** A light connection's booking can wait for the next lump, where it was answered after 250 ms.
