# A validator that was two seconds late never rejoined some partitions

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** A validator with 120 opened partitions stood still for 2.1 s after a restart. It then never voted in some of them, and `status --stop` held up the rolling restart.

**Cause.** The lookout calls sixteen replicas at a time, and gives a turn to the next after two seconds. A replica began to rejoin only if its worker came while it still had the turn, and was never called again.

**Fix.** A replica begins once it has been called, however late its visit is. The turn only limits how many are called.

**Cost.** After a pause, more than sixteen may rejoin at once.

**Test.** `a_replica_that_is_visited_long_after_its_call_still_rejoins` in `consensus/tests/scenarios/dormancy.rs`.
