# An invalid block or extract cost more than any valid one

**Found** by a model that read the code of 0.2.0.

**How it showed.** Only in the tests below. A faulty leader could fill a block with 20,000 empty batches, whose signatures every validator checked before it found the block too costly. An extract of a few hundred bytes could make a gateway append four million empty records.

**Cause.** A block's work was counted only as its batches ran. The limit on an extract's records was a round number, far above what a block can append. Three checks of an extract also compared each of its parts with all others.

**Fix.** Each batch's signature, and each carried entry, is counted as the block is opened. No valid block becomes invalid by that. The limit on records follows from a block's limits, and is about 350,000 for two ledgers. The three checks use sets, or look only at the gateway's own parts.

**Cost.** None. Under rules 2 a merge's child can end any number of lapsed holds, so that one block keeps the old limit.

**Tests.** `a_block_with_more_batches_than_it_can_pay_for_has_no_signature_checked` and the one after it, in `crates/inventory/tests/inventory/stalls.rs`.
