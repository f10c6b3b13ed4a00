# An undecided block or an old witness overruled a certificate

**Seen.** A model testing 0.4.0 found it. Kept blocks that were never decided gave some keys other rooms than their certificates, and 2 or 3 of 400 bookings were revoked. With one rolled-back witness, the plan said that nothing was lost, and revoked the booking whose certificate it had.

**Cause.** The plan chose its last block and its witnesses before it read any evidence.

**Fix.** The evidence now refutes kept blocks, by a decided rival or by another answer to one of their keys, and witnesses, by a decided block that they lack. The planner then begins again without those. A signer checks the refutation itself before it disregards its lock.
The model `refuted-block` shows that no decided block is dropped so, and that such a plan can't claim witnesses. `block-refuted-by-a-polka` shows that less than a decision won't do.
Two other designs weren't built. Always cutting at the last known decision loses blocks that were decided. Overriding single answers needs a second answer for a key, which no record can hold.

**Test.** `refuting.rs` in the tests of `inventory` and of `chimera`, and `a_plan_can_drop_refuted_blocks_that_a_signer_is_locked_on_but_no_decided_one`.

**Cost.** Such a plan reads its evidence twice, and takes every unit off sale. A validator's answer to `finish` has a new form. A plan's file can have a new last part, and older files still read.
