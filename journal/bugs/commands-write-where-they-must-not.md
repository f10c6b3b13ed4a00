# Backups and recoveries wrote where they must not

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** `validator backup` failed on a read-only snapshot. Run by root after a kill, it left files that the validator couldn't open. `recover plan` failed in the shipped pod, which has no `/tmp`.

**Cause.** The backup completed the logs from their journals in the source, and the plan used the system's temporary directory.

**Fix.** The backup copies the journals, and completes the copy. The plan's scratch space is in the data directory. Commands that must write to that directory refuse root unless it is root's, and say how to run as the owner.

**Cost.** Root needs `sudo -u` for a recovery.

**Test.** The last two tests in `node/tests/backups.rs`, and `a_recovery_keeps_the_bundles_with_a_partner_whose_consent_is_lost` in `chimera/tests/service/charters.rs`, whose commands have no temporary directory.
