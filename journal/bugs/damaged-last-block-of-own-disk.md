# A damaged last block on a validator's own disk barred a recovery, or cost the whole tail

**Found by** a tester (a model), with `damaged-last-block-of-own-disk-loses-tail`. [An earlier fix](damaged-last-block-drops-earlier-ones.md) covered only backups.

**How it showed.** A follower stopped after 20 bookings, a bit flipped in its last block, and the other disks were lost. The plan kept no booking, and named that validator as a witness.
It couldn't sign, and no plan could be finished while it ran.

**Cause.** The polkas below the damage were recalled only from a backup. And a witness signs nothing that drops the block on which it is locked, even if nobody has that block.

**Fix.** Any damaged log has those polkas recalled. A validator whose log has a gap, and that lacks the undecided block of its lock, counts as lost until it has that block or a later one.
It is then no witness, and signs as a restored backup does. The signing rule is unchanged, and fewer witnesses only take more units off sale.

**Cost.** The status reports lost votes for such a validator until its peers have repaired it. It votes as before.

**Test.** `damage_to_the_block_that_a_follower_is_locked_on_costs_none_before_it` in `chimera/tests/service/recovery/damage.rs`.
