# One round of reads for all partitions

**Problem.** Each replica asked its own validators for a read index, and each question woke a replica there. A `latest` lookup by key at 2,000 partitions took 21,000 messages, and a second of the CPU of five validators.

**Choice.** A process has one `Reads`, in `consensus/src/reads`. Each replica gives it a row with its locks' heights. A round sends each validator one question, and the validator answers from the rows. The rule in `safety/read_index.rs` is unchanged. These options were weighed on paper.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who writes the row | The driver looks at the replica after each turn, as the lookout does | A 2a can leave in the middle of a turn, and six drivers would have to get the order right. | The row is an output, and comes first among those with the vote. |
| | A cell that the replica and the table share | It can't be late, but the core would have a lock. | |
| Which links | The lookout's | Its thread dozes for up to 125 ms, and a flood of questions would make peers seem dead. | A trunk and a thread of their own |
| | A common trunk | A question would wait for the worker that it was meant to spare. | |
| Who may ask | The question carries credentials | The table would need every partition's accounts, and validators would see keys that a gateway holds for other ledgers. | The row lists the followers that its replica knows. |
| A missing row | The validator wakes its replica, which says `Unknown` | A stranger could wake thousands with one frame, and learn which exist. | The answer just lacks it. The asker's replica then sends its credentials, `Reading` and a status. |
| A question that overtakes the credentials | Ask again | A first visit would take another round trip, or a timeout. | The validator keeps the name for 3 s, whether or not the partition exists, and adds to its answer. |
| Heights of another line of handovers | A status before the answer, as before | That travels on another link now. | Each height has eight bytes of its line. The asker takes its latest set's and the one before. |
| Numbers of rounds | A counter | It would tell a validator how many rounds went to others. | The asker's clock |
| Pace | One interval for the process | A chain of reads through idle partitions would wait an interval at each. | Each partition keeps its interval, on multiples of the clock. The process rests 250 µs for each validator that it has asked. |

A validator that fails to answer is now noticed once for all partitions, and a broken connection has the round repeated at once, where each partition used to wait half a second.

## What it gains

Four validators served 24 ledgers, and a fifth the hub, all on six cores of a machine with a load average above 100. So times are inflated, and each figure is the mean of one run. The new program was a debug build with `opt-level = 1`, and the old one an optimized build. Messages are those of all processes, and wake-ups are voluntary context switches less those at rest. This is the change alone, before [synopses](synopses.md).

| For one request | Partitions | Messages | Validators' wake-ups | Validators' CPU, ms |
|---|--:|--:|--:|--:|
| A read of one partition | 4 | 12.8 to 10.2 | 5.7 to 4.6 | 1.3 to 0.4 |
| | 2,000 | 10.7 to 13.2 | 4.1 to 3.7 | 0.9 to 0.7 |
| Reads of 100 partitions at once | 2,000 | 837 to 116 | 161 to 31 | 49 to 11 |
| A `latest` lookup by key, which also reads 24 base chains | 4 | 193 to 41 | 78 to 7 | 9.2 to under 1 |
| | 2,000 | 21,350 to 795 | 3,825 to 585 | 1,069 to 129 |

The gateway gained nothing by this alone, since it still woke each of its own replicas, and began some 80 rounds while it did. A single read costs it two more wake-ups, for the way through the thread.

## A wrong guess

The simulator's new judge, that no row is behind a 2a that has left, failed 20 of 192 seeds at first. Each was an adversary that had been shown its own forged vote of a higher rank, and had taken that for its lock. The judge now covers correct validators, as those of votes do.

## What is left

- One lock guards the table. A question holds it for at most 1,024 names, but a base chain's vote can wait for that.
- Askers share the thread by the transport's turns, for each connection and not for each party.
- A follower still shows its credentials once in each partition, to each validator that it asks.
