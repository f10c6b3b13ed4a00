# A backup with an undecided handover left sold units on sale

**Found by** a model that listed the limits which the manual admitted.

**How it showed.** The backup ended in a handover that was never decided, and lost blocks had replaced it. The plan decided that handover. The new validators had intact disks, so they went on selling the units of those blocks.

**Cause.** A newcomer's log is intact from birth, so it passed for a witness of a chain that it had never been sent. With a third of the weight it also made a second plan say that nothing was lost.

**Fix.** Where such a plan has too few witnesses, the new validators sign it too, and so give up their standing. `finish` waits for a quorum of them. The second plan then has no witnesses, and takes every unit off sale.

Building the repairs on the handover's parent would have taken one plan. But the handover may have been decided after all, and a second one would be its rival.

**Cost.** Such a ledger always needs two plans.

**Test.** `newcomers_are_no_witnesses_after_a_handover_that_lost_blocks_may_have_replaced` in `chimera/tests/service/recovery/mishaps.rs`.
