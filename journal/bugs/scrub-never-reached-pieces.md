# The scrub never reached the pieces of a busy partition

**Found** on 2027-01-07 by a model that tested disks and wrote none of the code.

**How it showed.** At 160 KB of log a second, bits that were flipped in the files of old records were not found in the time that a pass over all files takes.

**Cause.** A pass checked every segment of the log before the first piece, at 64 KiB a second. A log that grew faster always had another segment.

**Fix.** A pass takes only the segments that were there when it began. It costs nothing.

**Test.** `the_scrub_reaches_the_pieces_of_a_log_that_outruns_it` in `store/tests/log.rs`.
