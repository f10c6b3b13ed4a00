# A plan for one lost partition was always stale

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** Only the shared partition had lost its quorum. Each restart for a plan or a signature added blocks to the base chain, so no validator could sign.

**Cause.** A restarted validator rejoins with a marker and 64 more blocks. So did the replica inside the commands, and a signer that could never vote in that epoch again.

**Fix.** Neither of those rejoins now. The planner is told to stay stopped until it has signed. If the chain has moved all the same, a validator that is asked to sign halts there, so every failed try brings the chain nearer to rest. It halts only on an approved plan whose stopped partition is still where the plan saw it, so an old plan can't harm a ledger that has come back by itself. Halting only withholds votes, and keeps the lock.

Leaving the base chain out of the plan fails: the shared partition would use up the number of the base chain's next set.

**Cost.** A halted validator is out of that partition until a recovery or another handover ends the epoch.

**Test.** `a_partition_that_still_has_a_quorum_comes_to_rest` in `chimera/tests/service/recovery/mishaps.rs`.
