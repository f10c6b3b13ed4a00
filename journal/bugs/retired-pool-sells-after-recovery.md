# A pool that was retired after a recovery went on selling

**Found by** a tester (a model), with `retired-pool-sells-after-recovery`.

**How it showed.** Pools were retired while their units moved between two shared partitions. About a quarter of them took bookings after the retirement was `committed`.

**Cause.** The base chain's count of fences went back with its backup. The shared partitions had heard higher numbers, so the next fence seemed to have passed at once. They forgot the retirement, and the arriving units made the pool anew.

**Fix.** Under rules 3 the base chain's amends have the highest number that any side knows.

**Cost.** Eight bytes in a repair.

**Test.** `a_pool_that_is_retired_after_a_recovery_sells_none_of_the_units_that_were_on_their_way` in `inventory/tests/inventory/amending.rs`.
