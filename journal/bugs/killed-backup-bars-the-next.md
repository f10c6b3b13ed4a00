# A killed backup barred every later one of that name

**Found by** a model, by reading.

**Cause.** `NAME.partial` stayed, and the command couldn't tell it from a running copy, or from the operator's own folder.

**Fix.** An unfinished copy has a file that its command keeps locked. A folder with that file and no lock is emptied and used again. Any other is left alone.

**Cost.** None.

**Test.** `what_a_killed_backup_has_left_bars_no_other_and_nothing_else_is_removed` in `node/tests/backups.rs`.
