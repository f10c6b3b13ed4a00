# A copy passed a partition that had lost all its files

**Found** on real processes by a tester (a model), with `copy-passes-emptied-partition`.

**How it showed.** A partition's folder was emptied. `archive copy` and `validator backup` exited with 0, and the copy lacked its bookings.

**Cause.** They asked only whether the folder was there, and an empty log has no gap.

**Fix.** Every folder is made with an `owner.toml`, so both now refuse an empty one. Asking for a log would be wrong, since an archive may have none for an idle partition.

**What is left.** A folder that keeps its `owner.toml` and loses everything else still looks like an idle partition's.

**Cost.** One listing for each folder.

**Test.** `a_folder_that_has_lost_its_files_fails_every_copy` in `node/tests/backups.rs`.
