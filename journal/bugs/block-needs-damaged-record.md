# A block that needed a damaged old record ended the process

**Found** by a model that tested disks. [The first fix](bad-old-record.md) covered only a client's read.

**How it showed.** A piece of a snapshot was damaged, and an old booking in it was cancelled before a read or the scrub came by. The process aborted with all its partitions, and stayed down
without a supervisor. A gateway's look-up for a write did the same.

**Cause.** A failed read of old records panicked. Execution can't go on without the record, and can't undo a half-done block either, since undoing a pruning reads the disk too.

| Way | |
|---|---|
| Let the record seem pruned, as for a client's read, and throw the block away | Execution would run on a false state. Every way out, to the log, to peers and to clients, would need a check, and one that was missed would book a key twice. |
| A `Result` from each access | It runs through all of execution, undoing and deciding, and no caller could do more than pass it up. |
| Wait for a peer's copy | The thread that would fetch it is the one that waits. |
| **Unwind to the partition's loop, drop the replica and open it again** | Chosen. Nothing runs on the false state. For the partition it is a crash at that point, after which a start already repairs the piece. |

A request that the thread had in hand is dropped on the way, and nobody can say what became of it. Its connection is broken off, as it would be in a crash. The others get `pending` or `behind`.

**Cost.** Release builds now have tables for unwinding; the effect on speed wasn't measured. The panic hook aborts, so a true panic still ends the process at once. The partition is away while it replays its log.

**Tests.** `a_block_that_needs_a_damaged_piece_does_not_end_the_process` in `inventory/tests/inventory/cold.rs`, `a_validator_that_cannot_do_without_a_damaged_record_repairs_it_and_goes_on` in `node/tests/damage.rs`,
and `a_client_does_not_wait_for_a_request_that_was_cut_short` in `gateway/src/reply.rs`.
