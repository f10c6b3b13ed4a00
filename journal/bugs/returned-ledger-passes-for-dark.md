# A gateway called a ledger dark that had just committed its booking

**Found by** `another_recovery_starts_a_partition_that_the_last_votes_have_stalled`, which failed in half of its runs. The bug was never released.

**How it showed.** The test's one bundle was refused with `partition_unavailable`, about a second after a validator's restart. So its partition never opened or stalled, and the next plan rightly found nothing to recover.
In five restarts of five, a gateway refused bundles after it had committed a booking of that ledger alone, until about 2 s after the start.

**Cause.** The gateway judged by pulses alone, which come once a second on a connection of their own.

**Fix.** A silent validator counts as present there if the base chain's replica has lately had a message from it, on a connection that hasn't broken since. The flag is set at every turn.

**Test.** `crates/chimera/tests/service/returning.rs`.
