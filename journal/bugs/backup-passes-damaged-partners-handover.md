# A copy passed a partner's damaged handover

**Found** on real processes by a tester (a model), with `backup-passes-damaged-partners-handover`.

**How it showed.** One byte of a file in `partners/` was flipped. `validator backup` copied it and exited with 0.

**Cause.** It and `archive copy` read back only each partition's handovers.

**Fix.** Both read back every file in `partners/`, and name a damaged one. An absent file isn't damage there: a process keeps only a part of a partner's handovers.

**Cost.** One more read of that folder.

**Test.** `a_partners_damaged_handover_fails_every_copy` in `node/tests/backups.rs`. The test of a running validator's snapshot had put arbitrary bytes in `partners/`, and now puts a real handover there.
