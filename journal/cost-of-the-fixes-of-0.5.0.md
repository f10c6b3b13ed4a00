# What the fixes of 0.5.0 cost

Each bug's file in `bugs/` has its own cost. This one has what they cost together.

## Formats and protocol

Rules 5 are the floor, the wire protocol is 4, and a data directory's label has format 4. So the upgrade stops the network once. By consent alone, a side with a dark or unopened partner would never have got the fixes. Before anything was changed, the fixtures and stopped networks of all four releases were opened by 2e19c514, and passed.

Networks that bugs of 0.4.0 had left stuck were made with that program and upgraded, and came right: those with falsely lost disks, diverged validators and a name that was too long. They were not kept as fixtures.

## The main job

2e19c514 and 7188fbc9 ran in turn on 32 AMD EPYC cores that ran nothing else. Both were release builds without link-time optimization, and with 16 code units:
`benchmarks/measure --network tessera --workload holiday --rate 25000 --seconds 20 --check`. All six histories passed.

| Run, in order | p50 / p99, ms | Turned away | Validators' cores | CPU that the host took back |
|---|--:|--:|--:|--:|
| 2e19c514 | 1,640 / none | 32,066 | 21.4 | 0% |
| 7188fbc9 | 461 / 788 | 0 | 20.3 | 0% |
| 2e19c514 | 461 / 868 | 0 | 20.3 | 1% |
| 7188fbc9 | 474 / 863 | 0 | 20.4 | 1% |
| 2e19c514 | 772 / 2,214 | 0 | 19.2 | 6% |
| 7188fbc9 | 517 / 1,038 | 0 | 20.1 | 0% |

They show neither a cost nor a gain. The machine is nearly full at that rate, so a run can fall behind with either program. Twelve ledgers have not been timed. A cost is likelier there, since a validator now opens the file of its last votes for each vote.

The same runs were made with 38c8484d, which has the fixes of pulls, budgets, the solo quota and recoveries. It still had the silence to strangers, which was undone afterwards, and lacked the timed snapshots and the return of freed memory. All six histories passed.

| Run, in order | p50 / p99, ms | Turned away | Validators' cores | CPU that the host took back |
|---|--:|--:|--:|--:|
| 2e19c514 | 1,768 / none | 89,395 | 20.6 | 4% |
| 38c8484d | 1,143 / 3,641 | 141 | 19.8 | 11% |
| 2e19c514 | 1,271 / 2,683 | 508 | 18.9 | 13% |
| 38c8484d | 556 / 1,120 | 0 | 19.6 | 1% |
| 2e19c514 | 399 / 766 | 0 | 19.8 | 0% |
| 38c8484d | 452 / 862 | 0 | 20.2 | 1% |

The median CPU time is 2.5% higher, which is within the old program's range. In the one quiet pair the new program's waits are 13% longer, so a small cost is possible. This load has no shared pools.
