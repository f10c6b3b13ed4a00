# The common worker

## Problem

[Convoys](filling-convoys.md) left twelve ledgers prompt at 150 bundles a second, and the busiest captain's one thread full at 300. On separate machines that thread was full at every large host, while a third of each machine was idle.
A profile of 12x40 at 300 a second had 10.0 cores in the validators' common workers, for 3,850 voters' blocks a second:

| Cores | For |
|--:|---|
| 3.0 | BLS |
| 2.6 | Visits to partitions |
| 1.0 | Executing blocks |
| 0.8 | Casting votes, and taking quorums |
| 2.6 | Signals, sockets and the journal |

## What each change gained

The counts are of single runs with the `quick` profile, on a machine that compilers kept full. Counters that were put in for the purpose gave each turn's reason.

| Change | Counted | Before | After |
|---|---|--:|--:|
| Lists are signed and sums are paired on other threads | Cores of BLS that left the workers | | 2.1 to 3.3 |
| A lent replica takes no busy steps for the entries that it carries | Such turns a second | 3,057 | 804 |
| A voter sleeps through a due block until it could hold that against the captain | Turns for shifts, and pings, a second | 1,281 and 1,230 | 0 and 331 |
| A voter logs its votes again right after a decision, and doesn't poll for a second until then | Such turns, and stale timers, a second | 3,716 | 0 |
| A captain sends no routine status while its blocks are decided | Statuses a second | 70 | 51 |
| A batch gets no turn at a dormant captain | Not counted alone. The busiest thread ran for 50 to 53% before it and 51 to 54% after, at 400 a second. | | |

The second and third rows' earlier run had 500 bundles a second and some openings, and the later one 300 and none, so they overstate the gain. Together the rows took a voter's block from 3.3 turns to 1.1.

**The polling had hidden something.** With votes logged at once at gateways too, two storms made a bystander wait for 1.1 and 2.2 s. A gateway's extra steps after each decision evidently shorten its way back from a lost source. Gateways keep those steps, and the cause isn't traced.

What is left is flat. No function has 3% but the allocator, whose time is cache misses: each process has about 100 MB, and a replica is cold at each visit. A voter's block costs about 650 µs in the engine and 300 in visits, of which executing it is 200. The aim was 110.

## The crew

A convoy's leaves, and the partitions that are ready for a visit, are independent, so up to four threads share them. The worker takes its share and waits for the rest, which keeps the engine, the links and the journal as they were.

| Option | Against |
|---|---|
| A worker for each few anchors | The largest anchor has 60% of the blocks, and each further worker has its own syncs and wake-ups. |
| Always use the crew | Without idle cores the worker waits for a helper that waits for a core. |
| **Use it unless the worker waits for a core for half as long as it runs** | It reads `/proc` once a second, and elsewhere than on Linux is always on. |

These are three runs of each in turn on a quiet machine, for 12 s each, as p50 / p99 of popular bundles in ms. Neither form beat a worker alone at 500 a second while the gateways were still the bottleneck, and that wasn't measured again.

| | 400 a second | 650 a second |
|---|---|---|
| Always | 343 / 525, 720 / none, 330 / 478 | 686 / 3,041, not run, 690 / 2,421 |
| **Unless cores are short** | 348 / 495, 339 / 489, 323 / 449 | 653 / 2,576, 594 / 1,426, 511 / 1,133 |

## A window for the beat

In an overload a captain went on sending at its longest beat, so the queues grew at the voters, where they look like failures. It now leaves out beats while two are overdue at its own ledger, and the longest beat is 96 ms in place of 192. This wasn't measured alone.

## What gained nothing, or too little

| Tried | Result |
|---|---|
| jemalloc, in half of the processes of one run | Validators with equal loads took about a tenth more CPU for a block than with mimalloc. |
| Huge pages for the heap | 6% less CPU in three runs of each, but 10 to 12 GiB for 45 processes in place of 5. It is left off. |
| All workers at nice -8 | At 400 a second, p99s of 605 to 1,060 ms against 500 to 569. The threads that they pushed aside were taken for silent leaders. |
| Dealing the captains over the hosts | Not built. A handoff each minute gives every host of the best region its turn anyway, and on 12x40 all three of those are hosts. |

## What stands in the way

**This machine gives about 22 cores, and not 32.** In every overloaded run it was 13 to 17% idle while 40 to 50 threads waited for a core. That fits Linux's rule of no longer seeking an idle core for a waking thread once 85% are in use, which wasn't checked.
From about 22 cores the busiest captain's worker gets only half of a core, and is then always behind. At 400 a second it needs half.

**About half of the CPU doesn't depend on the rate.** With the longest beat, 500 a second took these cores:

| Cores | For | Grows with |
|--:|---|---|
| 6.9 | Validators' common workers | Blocks, and about a quarter of it with convoys |
| 4.7 and 1.8 | Base chains, at validators and at gateways | Ledgers |
| 1.9 | Signing and checking lists | Anchors and their partners |
| 2.7 | The gateways' other threads | Blocks |
| 1.1 | The journal, and reads | Beats |

So 1,000 a second needs about 30 cores at these prices. It would take a base chain's block at a third of its 33 ms, and a voter's block at half of its price.

## Five minutes

These are a release build of 2375584b on a quiet machine, one run each. [The manual](../docs/performance.md#many-ledgers) has the waits. The limit for 300 a second is 5.2 cores, by `models/convoy_costs.py` at the least prices, and the round trips alone take 211 / 266 ms.

| Stage, ms: mean / p50 / p99 | 300 a second | 400 a second |
|---|---|---|
| Admitted at the gateway | 1.3 / 0.28 / 16 | 7.3 / 0.71 / 110 |
| Or admitted and pulled | 149 / 150 / 257 | 182 / 166 / 587 |
| Back in a decided block | 321 / 332 / 511 | 464 / 417 / 1,775 |
| - waiting for the beat | 54 / 48 / 198 | 59 / 50 / 294 |
| - built and sent | 4 / 3.2 / 21 | 8.2 / 5.9 / 44 |
| - on its way to a validator | 51 / 49 / 103 | 63 / 57 / 182 |
| - executed | 5.4 / 3.6 / 32 | 11 / 6.7 / 79 |
| - 1b synced | 4.3 / 2.4 / 35 | 15 / 3.8 / 153 |
| - polka | 77 / 71 / 150 | 96 / 86 / 293 |
| - 2a synced | 3.9 / 2.1 / 33 | 15 / 3.4 / 151 |
| The machine, %: computing, kernel, disk, idle | 56, 15, 6, 23 | 63, 15, 8, 13 |
| Threads waiting for a core | 23 | 34 |
| A validator's cores: half, 90%, the last | 0.27, 0.78, 1.2 | 0.3, 0.87, 1.2 |
| For each bundle: ms of CPU, blocks, messages, signatures | 74, 1.5, 145, 76 | 62, 1.2, 125, 69 |

- **The machine is busy**, at four times the limit's CPU. The last validator is the host with the most ledgers and the largest captain.
- At 300 the slowest 1% are pulls, half of them from the farthest region. The beat was near its longest, which alone takes half of the 184 ms that the target leaves above the round trips.
- At 400 the slowest came together, around second 170, and the syncs' tail is five times as long. The cause isn't traced. Snapshots and the logs' own writes are the first suspects.
- Each run had about 320 votes for handoffs, and 90 to end a tenure that had lasted twice its time. So some captains don't hand off by themselves, probably those that have no equally well placed successor.

`tessera` at 25,000 a second ran in turn with 970b2166, both as release builds, for 25 s:

| | p50 / p99, ms | Turned away | Validators' and gateways' cores |
|---|---|---|---|
| 970b2166 | 1,656 / none, 434 / 1,277, 418 / 845 | 20,365, 0, 0 | 25.6, 25.2, 25.0 |
| 2375584b | 566 / 1,565, 444 / 1,419, 423 / 2,084 | 0, 0, 0 | 24.4, 24.9, 25.5 |

It is no dearer, but its tail is longer in two pairs of three. The election with which a flood leaves the convoys is the likely cause.
