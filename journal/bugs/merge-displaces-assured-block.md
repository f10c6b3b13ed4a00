# Overlap reads forgot bundles after a partner came and went

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`overlap-reads-forget-bundles-after-a-flap`).

**How it showed.** `booked` turned back into `pending`, and the feed lost a change.

**Cause.** A merge that one ledger had decided became the highest block with overlap assurance. It is no block of the book, so readers fell back to the committed one.

**Fix.** A merge gets no such assurance, so the block before it stays, and its proof goes on being passed around.

**Cost.** None.

**Test.** `a_merge_does_not_displace_the_block_that_has_overlap_assurance` in `crates/consensus/src/safety/chain.rs`.
