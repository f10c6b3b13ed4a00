# A folder named `backup` made an intact disk count as lost

**Found by** a tester (a model), with `folder-named-backup-loses-standing`. It came from [another fix](damaged-backup-passes-for-witness.md).

**How it showed.** With such a folder in its data directory, a validator marked every log as lost, and then failed to start.

**Cause.** Any entry of that name passed for the mark of a backup.

**Fix.** Only an empty file does. A backup gets it after the directory's files are copied, so that an operator's file of that name can't replace it.

**Cost.** A backup leaves out the contents of such a file.

**Test.** `an_operators_own_folder_or_file_is_not_the_mark_of_a_backup` in `node/tests/directories.rs`.
