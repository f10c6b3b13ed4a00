# A recovery refused an archive's copy that had passed

**Found by** a model that tested the operator's tools.

**How it showed.** The archive's disk had lost its `node.toml`. `archive copy` passed, and `recover plan` then asked for the data directory, which is what it had been given.

**Cause.** A recovery knows a data directory by that label. A validator's backup writes a label that is missing or damaged, and an archive's copy didn't.

**Fix.** It now does, at no cost.

**Test.** `every_copy_gets_the_label_that_its_source_has_lost` in `crates/node/tests/backups.rs`.
