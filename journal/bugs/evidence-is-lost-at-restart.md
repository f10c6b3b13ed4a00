# A double signer stayed in a ledger that was down while its witnesses restarted

**Found by** a model that tested the core on real processes.

**How it showed.** The ferry dropped a validator that had signed twice, while the hotel was down. The ferry's validators were restarted one at a time. The hotel returned, and kept the offender for good.

**Cause.** The open cases were only in memory. The ferry's chain had the evidence too, but only until its next snapshot, so a replay couldn't be relied on.

**Fix.** They are written to `accusations` in the data directory whenever one opens or ends, and verified again at a start. A case from that file isn't closed before some known set has named its offender, since the partitions that know the sets open later.

**Cost.** One small file, at a validator that has seen evidence. A damaged one counts as empty.

**Test.** `so_it_is_by_one_that_is_down_until_the_witness_has_restarted` in `crates/node/tests/partners.rs`.
