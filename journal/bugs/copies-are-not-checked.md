# A damaged copy was called whole

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** With one flipped bit in a snapshot, `archive copy` reported "every block", and the ledger came back empty from that copy. `validator backup` also left out the partners' handovers.

**Cause.** The first looked only at the pieces' names, and the second checked nothing.

**Fix.** Both read the copy back: the log for unrepaired gaps, every piece of the snapshot, and the handovers. They fail on damage or a missing folder, and leave nothing. A recovery can need a copy of a damaged disk, so `--with-damage` makes one. Both copy `partners/`.

**Still so.** `validator backup` doesn't notice that an added partition's or a chartered base chain's whole folder is gone, since that may have been installed while the validator was stopped.

**Cost.** Each copy is read once more. A stopped validator is down for that much longer, which wasn't measured.

**Test.** `node/tests/backups.rs`, and the first test in `chimera/tests/service/recovery/archives.rs`.
