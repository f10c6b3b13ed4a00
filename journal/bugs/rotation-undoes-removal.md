# A rotation put back a validator that had just been removed

**Found by** a tester (a model), with `rotate-undoes-removal`.

**How it showed.** `validators set d=0` and `validators rotate` of d ran together. Both exited with 0, and d ended up with its full weight.

**Cause.** The command reads the weight and sends it with the new card. To the ledger that is an addition if the validator has gone meanwhile.

**Fix.** The command sets `same_weights`. The gateway then checks the weights against the latest set, and the change takes effect only on that set.
Naming the set that the command had read would also have failed two rotations of different validators.

**Cost.** `set_validators` has one more optional field, which isn't stored. Through a gateway of 0.2.0 the race remains, and under rules 2 it does between two gateways.

**Test.** `a_rotation_undoes_no_change_that_came_first` in `crates/gateway/tests/api/validators.rs`.
