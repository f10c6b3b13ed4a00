# A disk that failed at a last vote ended the process with the wrong code

**Found by** `a_failed_write_ends_the_process_with_a_code_that_the_units_do_not_restart`, which failed in 6 of 24 runs. The bug came with this release's last votes, and was never released.

**How it showed.** A validator on a failing disk exited with 1 in place of 74, so systemd would have started it again on a page cache that may show what never reached the disk.

**Cause.** A failed write of the last votes now ends the process, and its error was a plain one. Only the store's errors counted as a failure of the disk. Which write failed first was a race.

**Fix.** The store's one classifier judges that write too. It costs nothing.

**Tests.** That test, and `a_write_that_the_disk_fails_is_a_failure_of_the_disk` in `crates/node/src/last_votes.rs`.
