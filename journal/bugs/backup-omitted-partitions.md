# A backup left out added partitions

**Found** on 2027-01-07 by a model that tested backups and wrote none of the code.

**How it showed.** With `directory.json` missing or old beside its genesis, `validator backup` exited with 0, and the copy lacked the added ledger.

**Cause.** It copied the partitions that the directory named, and never looked at what the disk had.

**Fix.** It goes by the disk's folders, and fails before it writes anything if the directory lacks one. It costs nothing.

**Test.** `a_backup_leaves_out_no_partition_that_the_directory_lacks` in `node/tests/directories.rs`.
