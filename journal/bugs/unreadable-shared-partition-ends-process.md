# A listed shared partition that couldn't be read ended the whole process

**Found** by a model, while it mended the same for partitions that open by themselves.

**How it showed.** One unreadable folder took a validator out of all of its ledgers' base chains too.

**Cause.** Only an opened partition's failure to open was tried again.

**Fix.** A listed shared partition whose read the system refuses is now `stalled` too, and is tried again.

**What still ends the process, and why.** Only the administrator or the disk can bring these about, and each needs a human at once.

- A base chain that can't be opened. The ledger's sides are started from it, so the process would be down for that ledger and not know which partitions it misses.
- A folder of another key or network, or a log of a later version. The set-up is wrong, and a refusal to start says so best.
- Any failure during an upgrade of the directory, so that the earlier program can still use it.
- A folder that can't be completed from the journal, or marked in a backup. Going on would discard the journal or the mark, and the log could later pass for whole.

**Test.** `a_shared_partition_that_cannot_be_read_stops_no_other_and_is_tried_again` in `node/tests/unread.rs`.

The first and the last of those were [mended later](unusable-folder-ends-process.md).
