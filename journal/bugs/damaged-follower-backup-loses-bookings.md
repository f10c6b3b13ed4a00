# A recovery dropped the blocks beyond the damage in a follower's backup

**Found by** a tester (a model), with `damaged-follower-backup-loses-bookings`. [An earlier fix](damaged-backup-loses-later-bookings.md) had missed it.

**How it showed.** A follower was backed up right after 20 bookings, and a bit flipped in the twelfth. The validator whose backup had that block was down. The recovery went through, and kept no booking.

**Cause.** Only a logged decision told a plan of blocks beyond a hole. The tail of a follower's log has none, but only blocks and authenticated polkas.

**Fix.** The recovery looks at the blocks themselves. While a log has unrepaired damage, and blocks beyond it that are higher than the last decided one, its validator makes and signs no plan, and names the damage. It also tells `recover finish` that the plan would drop blocks.

**Cost.** Such a disk is of no use until some other has the damaged block, even if the blocks beyond it were never decided.

**Test.** `no_recovery_drops_blocks_beyond_damage_even_if_they_have_no_quorums` in `chimera/tests/service/recovery/backups.rs`.
