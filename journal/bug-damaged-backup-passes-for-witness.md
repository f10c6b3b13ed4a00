# A backup with a damaged end passed for an intact disk

**Found** on 2027-01-08 by a model that tested recoveries, and had written none of the code.

**How it showed.** Twelve bytes of a backup's last log file were zeroed, and all machines were lost with their last votes. The plan counted the backup as a witness, and a room was sold twice.

**Cause.** A backup's only mark was its log's last write. With that and the closing frame unreadable, the log looked like one that a crash had torn before the mark.

**Fix.** The mark is written in two files, so the first isn't in the last write, and damage there is a gap. A mark outside the log would also cover a copy that lacks both files and their headers; that was not built.

**Cost.** One more small file in each log of a backup. Older backups have one mark.

**Tests.** `a_backup_whose_last_write_looks_torn_still_says_that_it_may_lack_votes`.
