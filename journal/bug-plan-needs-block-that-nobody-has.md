# A recovery's plan needed a block that nobody had

**Found** on 2027-01-08, when the set-up of a model's script failed in 2 of 27 runs.

**How it showed.** `recover plan` said that the disk lacks blocks which a quorum has signed. Waiting and restarting every validator didn't change that.

**Cause.** The ledger went solo just before it lost its disk. A partner had got the quorum of the last block, and not the block. The plan waited for the highest decision that it was shown.
The partner also showed only that one, so the restored validator didn't fetch the blocks that the partner did have.

**Fix.** A validator that lacks blocks shows a planner its last executed decision too, and says how far it has come. The plan gives the rest up if no validator that answers has more, and all of the partners' do answer.
It then counts as losing any block, so every unit there goes off sale. Signers and `finish` accept a missing decision only up to the height that the approved plan gives up.

**Cost.** Such a plan takes eight seconds longer. A partner on 0.2.0 doesn't say how far it has come, so it must be named in `--without`.

**Test.** `a_ledger_is_recovered_although_a_partner_knows_of_decisions_whose_blocks_nobody_has` in `consensus/tests/scenarios/disks.rs`.
