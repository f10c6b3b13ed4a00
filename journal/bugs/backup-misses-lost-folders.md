# A backup didn't notice that whole folders were gone

**Found by** testers (models), by reading and with `backup-after-repair-passes-emptied-partition`.

**How it showed.** `validator backup` exited with 0 although an added partition or a chartered base chain had no folder, a folder had only its `owner.toml`, or an opened partition had lost the handovers below its snapshot. On a repaired disk any quiet opened partition could be missing.

**Cause.** A disk recorded only the opened partitions in which it had voted, and an idle partition may have no log. The check of handovers knew no first set for an opened partition.

**Fix.** A validator or an archive records every partition whose log has a vote or a decided block, and the copy must have a log of each. A damaged record fails the copy too. The first set comes from the opening in the log.
My first version counted only votes, which a repaired validator doesn't cast in a quiet partition.

**What stays.** The record fills at the first start of this release. Handovers that the log still has are not missed, since nothing is lost.

**Cost.** One small write for each partition's first block. A side whose folder is removed counts as lost even if the disk had only followed it.

**Tests.** `a_folder_that_has_kept_only_its_owners_name_fails_every_copy` and the next two in `node/tests/backups.rs`, and `a_backup_fails_if_an_opened_partition_has_lost_the_handovers_before_its_snapshot` in `chimera/tests/service/recovery/sides.rs`.
