# A damaged last block made a recovery drop the blocks that were fetched with it

**Found by** a tester (a model), with `damaged-last-block-loses-fetched-blocks`. It came from [another fix](lagging-backup-bars-recovery.md).

**How it showed.** A validator caught up with 20 bookings and was backed up. A bit flipped in the backup's last block, and all disks were lost. The recovery went through, kept no booking, and didn't mention the damage.

**Cause.** Fetched blocks have one quorum, on the last. Without that block nothing proves the others. A plan looked for whole blocks only beyond damage, and not before it.

**Fix.** One check covers both sides. A validator makes and signs no plan, and objects to finishing one, while a gap follows blocks that the plan would drop. It names their heights.
The check needs no surviving quorum, since the damage may have taken that too.

**What was not chosen.** Keeping every executed block by default would also decide the proposals of a leader that was cut off, and their units may have been sold in lost blocks.
A header's `settled` would show which ancestors were decided, but leaders record it too seldom.

**Cost.** A plan is also refused if those blocks were never decided, and the gap held something else, unless [witnesses show that](repaired-witness-bars-recovery.md).

**Test.** `damage_to_the_last_of_some_fetched_blocks_drops_none_of_the_others` in `chimera/tests/service/recovery/damage.rs`.
