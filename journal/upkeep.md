# Upkeep: one queue for what partitions do of their own accord

## The problem

With 2,000 partitions and fifteen bundles a second, one pool's rule stopped two unrelated ledgers for 66 s on six cores. A change of weight stopped them for 83 s, a restart of all processes for 79 s, and a dark ledger for 839 s.
`benchmarks/many-partitions` shows it. With 500 partitions on two cores, 0.5.0 took 70 s, and one validator saw 2,719 changes of leader although nothing had failed. Every partition woke at once, took the queue for a dead leader, and added its timeout votes to that queue.

## The design

A replica at rest waits for a *shift* before it does anything about news, a handover, a due block, a merge, a doubt or its start (`consensus/src/upkeep.rs` and `replica/shifts.rs`).

- **The gate is before the work, and not in the pacemaker.** A parcel stays in the relayer, a due block is hidden from leader and voters alike, and a returned ledger still counts as dark. So no deadline has begun, and none has to be paused.
- **Only what a process would begin is put off.** A write, or any validator's message, begins the shift at once. So a leader's word never makes anybody wait. The price is that a faulty validator can undo the pacing in its partitions.
- **Lanes** keep P6 and P7: one for each operator's news, each account's holds and each dark ledger. A wait is bounded by the lane's own backlog, since every shift gives way after 2 s. A fixed bound was rejected: 2,000 holds that end together cost more CPU than six cores have in 5 s, so it would bring the storm back.
- It replaces the lookout's 16 rejoining replicas.

## What was tried

The laboratory was `tests/scenarios/storms.rs`: 300 partitions, six processes of one core each, and a price for every turn and signature. It runs in seconds, where opening 2,000 real partitions took six minutes. The figures are the bystander's longest wait in seconds, and each row adds to the one above.

| | News | Handover | Restart of all | Dark ledger | Its return | A ledger that is heard and never votes |
|---|--:|--:|--:|--:|--:|--:|
| A queue whose room follows the process's own workers | 14.2 | | 51.9 | 1.4 | | 11.7 |
| The room also follows the leader's answer, and a starting replica holds its messages back | 0.30 | 0.24 | 1.1 | 2.0 | | 13.3 |
| Stuck partitions run their timers in slices; workers count as late from 5 ms, not 15 | 0.31 | 0.42 | 1.1 | 0.82 | 5.0 | 2.6 |
| One more validator is asked, and a solo shift ends when its work does | 0.32 | 0.21 | 1.4 | 0.26 | 1.9 | |
| A backlog begins with 8 shifts, not 16 | 0.14 | 0.12 | 0.56 | 0.22 | 1.1 | |
| Workers let other replicas go before those on shift | 0.34 | 0.88 | 0.67 | 0.88 | 3.0 | |
| And before those that have just had one | 0.05 | 0.05 | 0.38 | 0.60 | 0.49 | |

The wrong guesses:

- **That a process can pace itself.** The least busy process had room to spare, began shifts, and so forced them on the busiest. The room must follow the peers' queues. The leader's alone isn't enough either, since an idle leader says that all is well.
- **That a queued replica is silent.** Opening a log sends a status to the leader, and a gateway its subscriptions. Each of those woke a peer. That is why the old limit of 16 paced a single restart, but not one of all processes.
- **That slowing stuck partitions down makes a budget.** Up to 16 times longer pauses left 300 of them with all of five cores, since heartbeats, fetches and probes each have a floor. With slices by the wall clock they take half a core together.
- **That a shift's end is the end of its cost.** Heartbeats, statuses and the last decision follow for two seconds. When only replicas on shift had their own queue on the worker, that queue was the shorter one, so the room grew and the bystander waited behind the rest.

That a dark ledger is learned once, from the pulses, was there from the first row, so its gain alone isn't known. With it, going solo takes 1.2 to 1.3 timeout votes for each validator and partition.

## On real processes

These are single runs of `benchmarks/many-partitions --partitions 2000`, with the profile `quick`. The six cores were shared with compilers and tests at a load average of 180 to 770, and the network got about three of them.

| Event | `apart`: p99 and longest wait, s | 0.5.0's longest, on a less busy machine | The event's length, s | Changes of leader at one validator | Load average |
|---|--:|--:|--:|--:|--:|
| A rule, with the first row's build | 0.56, 1.1 | 66 | 70 | 12 | 201 |
| A rule, behind the sweep of an upgrade | 0.31, 0.41 | | 157 | 640 | 386 |
| A change of weight, with the first row's build | 8.4, 9.3 | 83 | over 180 | 15,294 | 177 |
| A change of weight | 3.6, 4.5 | | 239, and not over | 341 | 652 |
| A restart of all, with the first row's build | 179, 183 | 79 | 391, and not over | 30,113 | 132 |
| A restart of all | 68, 71 | | 251, and not over | 3,935 | 407 |
| A dark ledger | 0.60, 1.6 | | 45 | 588 | 337 |
| Its return | 3.8, 5.0 | | 387 | 8,047 | 885 |

A new set counts as a change of leader for each of its partition's ledgers. The two last rows don't compare with 0.5.0's 839 s: making the holds took longer than they lasted, so most had ended before the ledger went dark.

After the return, a booking in an idle partition waited up to 205 s. A gateway turns bundles away while a partition is solo, so its validators saw no client, and may have paused it as stuck. The gateway now tells them. That has not been measured.

The restart was also an upgrade to rules 6, which adds a snapshot to each partition. Its base chains were ready after 7 s, and the bystander's partition first voted after 40. Ninety-six threads were opening logs, and its own is long. So logs that nobody waits for now leave half of the cores, and wait while another is being opened. That has not been measured.

## What is left

[Sweeps](sweeps.md) has the figures with convoys.

- Measure all of it on a quiet machine, and with 5,000 partitions.
- Partitions that are at work take their news and handovers at once.
- An operator's write waits for the whole sweep.
