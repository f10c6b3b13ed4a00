# The judge of disks withheld handovers that a replica had started from

**Who found it.** A model found it in a sweep of seeds.

**How it showed.** At 50a93d0b, seed 4500001683 failed with "Seat { process: 7, partition: 0 }'s disk gives height 0 of 170: []".

**Cause.** The judge was wrong. A node always starts from its log and its archive of handovers. The simulator withholds the archive's newest handovers from a process whose disks were tampered with, since they would give a rollback away.
Validator 7 was wiped at 59.1 s, which leaves the simulated archive alone and doesn't count as tampering. So it started in epoch 4, and had no reason to log the first four handovers. It made no snapshot afterwards, which would have logged the last one.
At 61.1 s, damage to its votes in partition 3 marked the whole process as tampered with. It never restarted. The judge then opened the log of partition 0 in epoch 0, where none of its quorums could be read.

That log had every block and no gap, so the bit that was flipped in it at 60.8 s played no part. Neither did the handling of backups: only `back_up` writes the record that marks one, and the simulator never calls it.
The mistake dates from f22ecd21, which first started simulated processes from their archives.

**Fix.** For a process that was tampered with, the judge opens the log with the handovers that the running replica was given at its start. That is still none if it started after the tampering.

**Test.** `a_log_is_judged_with_the_handovers_that_its_replica_started_from` in `crates/sim/src/decay.rs` fails in the same way without the fix. It also shows that a log which lacks the blocks is still refused. The seed passes.

**Cost.** The product is unchanged, and replicas in a run start as they did before.
