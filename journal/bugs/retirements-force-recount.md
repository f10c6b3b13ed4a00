# Retirements took every unit off sale in a recovery that lost nothing

**Found by** a tester (a model), by reading. A test of the state machine showed it with retirements on their way. Pools that only the base chain has pruned take the same branch.

**Cause.** The plan listed each retirement that a side lacked, and so many didn't fit its block.

**Fix.** A plan that loses nothing lists none. A base chain that has lost nothing isn't told of retired pools that it doesn't have, since it has pruned those.

**Cost.** None.

**Test.** `retirements_take_nothing_off_sale_in_a_recovery_that_loses_nothing` in `inventory/tests/inventory/mending.rs`.
