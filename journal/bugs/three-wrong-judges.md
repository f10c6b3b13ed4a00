# Three seeds of the simulator failed on 0.4.0, and their judges were wrong

**Found** by a model testing 0.4.0 (2e19c514). Each was traced on that commit, and passes there once its judge is mended. Later changes give these seeds other runs.

| Seed | The judge said | What had happened | Now |
|---|---|---|---|
| 1750000000 | An amendment was refused as `not_allowed` beside two free units. | Two moves earlier in the same block had taken them. The judge forgot moved units only after each block. | It also asks where each unit is placed. |
| 1200000488 | A validator that left at height 2 was sent block 9. | It had left one ledger at 2 and the other at 9. The judge walked the sender's handovers from their openings, and damage had taken the second opening. | It looks at each retired set. |
| 1750000141 | A batch waited for three of another account's. | It stood behind its own gateway's backlog, and that account was at its limit of work a second. The leader had nothing of it that was due in those three blocks. | Blocks don't count while the last batch of the backlog is being paid for at the lowest limit, here for 126 ms. |

The third judge is less strict for that time, in the floods that meet a backlog. The other floods are judged as before.
