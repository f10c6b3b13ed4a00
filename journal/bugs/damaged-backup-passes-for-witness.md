# A backup with a damaged end passed for an intact disk

**Found** on 2027-01-08 by a model that tested recoveries, and had written none of the code.

**How it showed.** Twelve bytes of a backup's last log file were zeroed, and all machines were lost with their last votes. The plan counted the backup as a witness, and a room was sold twice.

**Cause.** A backup's only mark was its log's last write. With that and the closing frame unreadable, the log looked like one that a crash had torn before the mark.

**Fix.** The mark is written in two files, so the first isn't in the last write, and damage there is a gap. That left a copy which lacks both files and their headers.
So a backup also has an empty file, `backup`. A start that finds it marks every log again, and then removes it.

**What stays.** Backups that 0.2.0 made have one mark, and keep the bug. That they lack `additions` can't serve as another, since a disk of 0.1.0 lacks it too, and a disk that loses it must go on voting.
A new backup of a directory that only 0.2.0 or 0.1.0 has run on has the two marks and not the file, which 0.2.0 would leave in place.

**Cost.** One more small file in each log of a backup, and another when it is restored.

**Tests.** `a_backup_whose_last_write_looks_torn_still_says_that_it_may_lack_votes` and `a_backup_whose_logs_have_lost_their_last_files_still_counts_as_lost`.
