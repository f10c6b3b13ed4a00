# A decision at a false height was never forgotten

**Found** by a model that read release 0.2.0. The test came first here.

**How it showed.** A Byzantine partner signed a decision of a real block, at a height of 2^40. Every replica that saw it lagged for good on that ledger, and
a leader that lags opens no ballot. So one message ended the partition's bundles at the next change of leader.

**Cause.** A ledger's highest decision and polka were raised by the height that the quorum named, and never lowered.

**The fix.** A quorum raises nothing if its block is executed and has another height. If the block comes later, the highest decision falls back on the best one left.

**That was half of it.** A decision on a block that doesn't exist stayed for good. Scenarios showed two harms. A retired set's keys kept a new validator from ever starting, if they reached it before the handover did. And a
partner that had gone on voting left every replica fetching, so that no gateway gave local reads.

**The second fix.** A quorum whose block is missing goes when something signed disproves it: its set's handover at a lower height, or a polka of the same ledger with a higher rank and a lower height. Every later polka extends a decided block, so
a ledger within its bound never signs both. A validator doesn't apply the second rule to its own ledgers, since that decision is what shows validators with old disks that they were rolled back.

| Not chosen | Why |
|---|---|
| Drop a decision whose block is refused or never comes | A replica that has diverged, is out of quota or is cut off sees the same for a true block. It must not take itself for caught up when it rejoins or signs a recovery. |
| Let leaders open their ballots without a partner's missing block | The first test wanted that, and showed it useless. The partner's correct validators stop voting once they are shown what their keys have signed. |

**What is left.** A ledger beyond its bound can stop bundles this way until it signs something later, as it can by not voting. The other ledgers' own business doesn't wait for it.

**Cost.** A pass over the waiting quorums in each turn.

**Tests.** In the scenarios of `consensus`: `a_decision_at_a_false_height_is_forgotten_once_its_block_shows_that`, the one after it, and `a_retired_sets_decision_at_a_false_height_is_forgotten_at_its_handover`. The simulator's saboteurs sign such quorums.
