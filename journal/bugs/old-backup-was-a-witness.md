# A damaged backup of 0.2.0 passed for an intact disk

**How it showed.** Two such backups, with the ends of their logs zeroed, counted as witnesses. The plan said that nothing was lost, and a room was sold twice.

**Cause.** 0.2.0 marked a backup only in each log's last record, and damage there looks like a crash.

**Fix.** No backup of any release has the file `additions`, and every live directory since 0.2.0 has. Those of 0.1.0 lack it too, but 0.1.0 made no backups, and its folders name no owner.
So an older directory whose folders name one, and which lacks that file, is a backup. Counting a disk as a witness only after a vote under this release was the other option. It would still let damaged backups vote, and would take all units off sale
for a ledger that upgrades in order to recover.

**Test.** `so_does_such_a_backup_of_0_2_0_which_has_no_mark_and_its_live_directory_does_not` in `crates/node/tests/directories.rs`.
