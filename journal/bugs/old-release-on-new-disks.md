# An older program opened an upgraded directory

**Found** on 2027-01-07 by a model that tested backups and upgrades and wrote none of the code.

**How it showed.** 0.1.0 was started once more on directories that 0.2.0 had upgraded. It logged their votes as lost, and the ledger never committed again.

**Cause.** 0.2.0 wrote new kinds of records, and left the format in `node.toml` at 1.

**Fix.** The format is now 2, which both released programs refuse before they write anything. Raising it at once would have left a log that the new program can't reproduce with no program to open it. So at the first
start on format 1, every partition opens its log and waits for the others. The label is raised after the last, and only then does any of them write.

Nothing can keep 0.1.0 from a directory that only 0.2.0 has opened, since both are released.

**Cost.** That one start is as slow as its slowest partition, and there is no way back to 0.2.0 but an empty directory or a backup.

**Test.** `the_format_is_raised_only_once_every_log_has_opened_and_before_any_is_written` in `node/tests/directories.rs`.
