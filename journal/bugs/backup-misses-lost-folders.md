# A backup didn't notice that whole folders were gone

**Found by** testers (models), by reading.

**How it showed.** `validator backup` exited with 0 although an added partition or a chartered base chain had no folder, a folder had only its `owner.toml`, or an opened partition had lost the handovers below its snapshot.

**Cause.** A disk recorded only the opened partitions in which it had voted, and an idle partition may have no log. The check of handovers knew no first set for an opened partition.

**Fix.** The disk records every partition in which it has voted, and the copy must have a log of each. The first set comes from the opening in the log.

**What stays.** A partition counts from the first vote under this release. An archive casts none, so its copy still passes a folder that has only its owner's name, and prints height 0 for it. Handovers that the log still has are not missed, since nothing is lost.

**Cost.** One small write for each partition's first vote.

**Tests.** `a_folder_that_has_kept_only_its_owners_name_fails_the_backup` in `node/tests/backups.rs`, and `a_backup_fails_if_an_opened_partition_has_lost_the_handovers_before_its_snapshot` in `chimera/tests/service/recovery/sides.rs`.
