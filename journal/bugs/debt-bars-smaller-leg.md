# A pool's debt barred an amendment to fewer of its units

**Found by** a tester (a model). Three rooms were booked and the count was two. Amending the leg to two rooms was refused as `sold_out`.

**Cause.** An amendment frees its leg's units and takes the new ones, and a pool that owes units hides all of its free ones.

**Fix.** The debt no longer hides the leg's own units. Closures still do, and it gets no other unit, not even one that the same block has freed. A gateway plans by the same rule. A replacement is a sale, and still has to `keep` them.

**The judges** took every amendment for a sale, and so would have failed a leg that shrinks and leaves the pool above its count. The simulator and the checker now leave out an amendment that has only units which its leg had just before.

**Tests.** `an_amendment_gets_its_own_rooms_again_while_the_pool_owes_some_and_no_others` in `inventory/tests/inventory/capacity.rs`, and `an_amendment_that_gets_only_its_own_units_again_sells_nothing` in `check/tests/violations/capacity.rs`.
