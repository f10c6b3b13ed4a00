# A client's read of a damaged old record ended the process

**Found** while the repair of damage was built ([damaged-disks.md](../damaged-disks.md)), and shown on real processes on 2027-01-07 by a model that wrote none of the code.

**How it showed.** The first blocks of some snapshot pieces were zeroed at one validator. A read of an old booking aborted it, with all its partitions.

**Cause.** Old records are read from the pieces, and every failure there panicked. Execution has no other way, but a client's read shares the code.

**Fix.** A client's read runs as an *attempt*. Within one, records that can't be read seem pruned, the result is thrown away, and the client gets `behind`, so it can ask another node. The piece is
checked and reported, and the replica repairs it as it does after the scrub. The one index that reads build, of overdue holds, is dropped after a failed attempt.

A `Result` from each access would have run through all of execution, which can't use it. Release builds abort on a panic, so catching that was no option.

A block or a write that needs such a record was [mended later](block-needs-damaged-record.md).

**Cost.** Three accesses to a thread-local flag for each read.

**Test.** `a_clients_read_of_a_damaged_piece_fails_and_has_it_repaired` in `inventory/tests/inventory/cold.rs`.
