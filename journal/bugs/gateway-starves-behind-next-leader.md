# A gateway starved behind the next leader

**Found** by a model that tested release 0.2.0.

**How it showed.** The leader lost its links to one gateway and to the next leader. Two of that gateway's 20 bookings a second got through, for as long as that lasted.

**Cause.** A gateway that suspects the leader sent its batches only to the next one, which couldn't pass them on. The leader still had its quorum and stayed. So only
complaints reached it, and a gateway makes two a second.

**The fix.** Whenever a batch has waited a timeout while the leader is suspected, the gateway draws another validator, and sends its batches there too. Every validator passes
a gateway's batch on, with no more of an account's bytes and work outstanding than its complaints may have.

**What failed.** At first the gateway tried the next six leaders, who passed batches on already. The scenario passed and the script didn't: the cycle favours the best
regions, so with four validators all six turns can be those of the leader and the next.

**What it cost.** One more copy of each batch meanwhile. A validator of 0.2.0 passes a batch on only if it is one of the next six leaders.

**Test.** `a_gateway_finds_a_way_to_a_leader_that_has_lost_it_and_any_one_validator` in the scenarios of `consensus`.
