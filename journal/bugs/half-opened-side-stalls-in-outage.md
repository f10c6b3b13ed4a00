# A side of a half-opened partition stalled in an outage (open)

**Found by** seed 1650020109 of the simulator at 3d3e9021. It fails on e8b75ed9 too, and wasn't tried on real processes.

**How it showed.** Two of a partition's three ledgers were cut off while it was opening. The third had both of its validators up, but its operator's move out of that partition got no answer in 90 s. That breaks P6 until the partners return.

**What is known.** The side's leader stayed `Starting` there, and knew neither partner's side. The other validator, which also serves a partner, was ready, and knew one of them. The cause isn't traced, and no fix was tried.

**Test.** `a_side_of_a_half_opened_partition_does_its_own_business_in_an_outage` in `crates/sim/tests/seeds.rs` is expected to fail.
