# One folder that couldn't be used ended the whole process

**Found** by a model, as what [an earlier fix](unreadable-shared-partition-ends-process.md) had left.

**How it showed.** A validator of two ledgers that couldn't read one base chain's folder was down for both. After a crash, or on a backup, so was one that couldn't read any shared partition's folder.

**Cause.** A base chain's failure to open wasn't tried again. And a start had to complete every log from the journals, and mark every doubtful log, before it could discard the journals or the backup's mark.

**Fix.** A base chain is now a setback like any other, and gets a new endpoint at each attempt. Its ledger's sides then wait as they do during a slow replay.
What a start can't give a folder is put beside it: hard links to the journal's files, or an empty mark. Every use of the folder pays those *arrears* first. A backup and a recovery's reader take them along.

| Option | Why not |
|---|---|
| Only mark the log as lacking votes | A lone validator would lose confirmed bookings that only the journal has. |
| Keep the journal in place until all folders have had it | A second pass would rewrite the ends of logs that have gone on since. |
| Copy the journal | A wrong `chown` can hit thousands of folders at once. |

**What still ends a start.** A folder of another key or network, a log of a later version, a failed write, any failure during an upgrade, a base chain's last votes that can't be written, and the lack of every base chain. The set-up or the disk is then wrong as a whole. On a file system without hard links, a folder that can't be completed still does.

**What failed.** The first version also went on without a base chain whose last votes couldn't be written, which an older test caught. And on real processes a first booking that visited the unopened base chain never got an answer, since it lay in that partition's inbox. That could happen with any stalled partition. Such jobs are now handed back, as from a partition that has stopped. A tester then found that a restored backup still ended at an unreadable folder of the genesis, since the check of whether a disk is its key's first opened every such log. It now heeds the arrears, which `a_backup_with_a_folder_that_cannot_be_read_starts_and_marks_that_later` shows.

**Tests.** `a_base_chain_that_cannot_be_read_stops_no_other_ledger_and_is_tried_again` in `node/tests/unread.rs`, and `a_folder_that_cannot_be_completed_after_a_crash_stops_no_other_and_gets_its_due_later` in `damage.rs`, and `a_gateway_answers_a_first_booking_that_needs_a_base_chain_which_it_cannot_open` in `service/setbacks.rs`. The older `a_small_file_that_cannot_be_read_ends_the_start_and_is_not_replaced` demanded the exit for one of two base chains, and now breaks both.

**Cost.** Two more looks at the directory for each opening of a log. A write that is refused for lack of permission no longer counts as a failed disk, so the process exits with 1 in place of 74.
