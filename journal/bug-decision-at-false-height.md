# A decision at a false height was never forgotten

**Found** by a model that read release 0.2.0. The test came first here.

**How it showed.** A Byzantine partner signed a decision of a real block, at a height of 2^40. Every replica that saw it lagged for good on that ledger, and
a leader that lags opens no ballot. So one message ended the partition's bundles at the next change of leader.

**Cause.** A ledger's highest decision and polka were raised by the height that the quorum named, and never lowered.

**The fix.** A quorum raises nothing if its block is executed and has another height. If the block comes later, the highest decision falls back on the best one left.

**What is left.** A decision isn't dropped merely because its block was refused or never comes. A replica that has diverged, or is out of quota, refuses true
blocks too, and must not then take itself for caught up when it rejoins or signs a recovery. So a Byzantine ledger can still stop bundles with a decision on a block that doesn't
exist, as it can by not voting. The other ledgers' own business doesn't wait for it.

**Test.** `a_decision_at_a_false_height_is_forgotten_once_its_block_shows_that` in the scenarios of `consensus`. The simulator's saboteurs sign such quorums.
