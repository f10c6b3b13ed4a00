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

They show neither a cost nor a gain. The machine is nearly full at that rate, so a run can fall behind with either program.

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

## Before the release

2e19c514 and b259ffff ran in turn in the same way, each time on three ledgers and then on twelve. b259ffff lacks the last fixes of surveys, closures, recoveries and early answers. All twelve histories passed. [The manual](figures-up-to-0.5.0.md#on-one-machine) has the runs on three ledgers, which show no cost.

On twelve the command was `benchmarks/measure --workload combinations --seconds 20 --check --audit-after 0 --network 12x40 --rate 30 --marketplaces 1`. Waits are p50 / p99 in ms.

| Run, in order | All bundles | First-used | `latest` reads | Validators' cores | Blocks |
|---|--:|--:|--:|--:|--:|
| 2e19c514 | 250 / 704 | 541 / 847 | 124 / 208 | 10.3 | 1,790 |
| b259ffff | 251 / 836 | 549 / 1,017 | 124 / 404 | 11.2 | 1,855 |
| 2e19c514 | 250 / 1,120 | 546 / 1,200 | 124 / 208 | 10.2 | 1,781 |
| b259ffff | 251 / 1,170 | 553 / 1,170 | 124 / 404 | 10.9 | 1,840 |
| 2e19c514 | 251 / 866 | 562 / 948 | 124 / 208 | 10.7 | 1,805 |
| b259ffff | 251 / 637 | 551 / 723 | 125 / 404 | 11.0 | 1,833 |

Bookings wait as long as before. Validators take about 7% more CPU, and make 3% more blocks. The slowest `latest` reads take twice as long, most likely since some now ask the base chain too. The fixes are kept at that price.

## Availability

A read that can't tell now fails or waits where it used to guess, and a command that hasn't seen everything refuses. [The changelog](../CHANGELOG.md#what-may-break) lists each case. Refusals beside a partition that is closed to the account come for at most 400 different pools a second.

## The runs of 0.4.0 that the manual had

They ran for 15 s, with `--patience-ms 8000 --audit-after 0`. The first two rows ran in turn, and the third on another machine.

| Build | p50 | p99 | Turned away, of 375,000 | Validators' cores | CPU that the host took, % |
|---|--:|--:|--:|--:|--:|
| 0.4.0 at 7640045b | 607, 370, 399 | 1,245, 626, 1,108 | none | 19.7 to 20.3 | 5, 0, 1 |
| 0.3.0 | 1,153, 409, 367 | 6,484, 715, 664 | 789, 0, 0 | 19.8 to 21.4 | 1, 2, 0 |
| 0.4.0 at 78c59958 | 1,973, 1,221, 449 | none, 4,755, 944 | 58,810, 2,040, 0 | 18.9 to 21.2 | 3, 11, 1 |
