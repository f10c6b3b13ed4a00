# A validator that hadn't signed barred a recovery that gave up blocks

**Found by** a tester (a model), with `finish-refused-by-validator-that-did-not-sign`. [The fix before](bug-plan-needs-block-that-nobody-has.md) was incomplete.

**How it showed.** `recover finish` said that a machine had come back with blocks, for every new plan.

**Cause.** The validator had been shown its own lost vote, and objected because of that lock, although it lacked the block.

**Fix.** A validator objects only for a block that its own plan would keep. One that hasn't signed reports a decision that it lacks as signers do, and `finish` compares that with what the plan gives up.

**Cost.** None.

**Test.** `a_recalled_vote_for_a_block_that_is_gone_overtakes_nothing` in `consensus/src/salvage.rs`.
