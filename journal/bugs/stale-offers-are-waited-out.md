# A validator waited 25 s after each snapshot that it couldn't take

**Found by** the simulator, in seed 90007385 of e22a5ff6, just after it had learned to replace most of a set and wipe a disk.

**How it showed.** A validator with an empty disk was still at height 0 after 90 s of calm. It had asked only three peers in that time.

**Cause.** While it reached only a peer that answered probes and withheld blocks, its allowance for a transfer grew to the most, 24 s. Then it asked validators that had left. Each at once offered an old snapshot, for which
nobody in office vouched. The question was closed, but the next still waited for the whole transfer.

**Fix.** An answer that comes in place of blocks takes that allowance off the wait. The next question gets it again, so a narrow link loses nothing.

**Cost.** None. A peer that withholds its answer can still cost 25 s each time that it is asked.

**Test.** `an_offer_in_place_of_blocks_ends_the_wait_for_a_long_transfer` in `consensus/src/sync/fetcher.rs`.
