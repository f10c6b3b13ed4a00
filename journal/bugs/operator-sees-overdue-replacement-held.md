# An operator's gateway showed a replacement as held after its original's deadline

**Found by** a tester (a model), with `operator-sees-overdue-replacement-held`.

**How it showed.** A validator read the replacement as `pending`. The operator's gateway, at the same height, read and listed it as `held`, although it could no longer be confirmed.

**Cause.** A read finds the original through the record that links the two, and ledgers weren't told of that record.

**Fix.** Under rules 3 a link has a time, and ledgers are told of links that have one. Older links must stay untold, since snapshots have committed to what ledgers get.
The units' deadlines, which every gateway has, would have served only to within a second.

**Cost.** 12 bytes for each held replacement, and two more records in each ledger's part. An operator learns which booking a held one would replace. Replacements made before rules 3 still read wrongly there until a block ends them.

**Test.** `an_operators_gateway_reads_a_held_replacement_as_pending_once_its_original_is_overdue` in `crates/inventory/tests/inventory/privacy.rs`.
