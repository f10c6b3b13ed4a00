# Why long runs were worse than short ones

## Problem

Twelve ledgers carried 400 bundles a second for 12 s at a p99 of 449 to 495 ms, but [turned 801 away in five minutes](the-common-worker.md#five-minutes). The syncs' tail had grown, so the logs' own writes and snapshots were the suspects.

A run of 12x40 at 350 a second for 208 s sampled the machine and its disk beside each second's p99. All runs here have the `quick` profile and a quiet machine, and waits are the p99 of popular and rare bundles in ms.

| Seconds | The worst second's p99 | Computing, kernel, disk, % | Writes a second | Snapshots a second | Votes for another leader |
|---|--:|--:|--:|--:|---|
| 0 to 8 | 669 | 52, 14, 0 | 15,800 | 2 | |
| 24 to 88 | 705 to 1,063 | 57, 16, 5 | 23,800 | 61 | 44 for handoffs |
| 88 to 128 | 1,572 to none | 62, 15, 6 | 23,300 | 75 | 94 for handoffs, and 47 as a tenure was over |
| 128 to 208 | 715 to 948 | 58, 16, 6 | 24,200 | 72 | 44 for handoffs |

So there were two causes. The stall was the election of a large captain that hadn't handed off in time, which [is mended apart](many-stalls.md). The steady cost was snapshots, 13,287 of them.

## Snapshots

An opened partition takes a snapshot soon after it has done 250,000 units of work, which was meant as some 18,000 bookings. But an import's pairing counts 5,000, so fifty pulls were enough. A snapshot of a nearly empty partition is still 31 to 53 synced files, on each of its validators.

| Option | Verdict |
|---|---|
| Put small pieces in one file | It changes the store's format and its repairs, and the snapshots would still be needless. |
| Count no pairings | A restart repeats none. But a validator that catches up does, and could have 18,000 since a base chain's last snapshot. |
| **Count a sixteenth of them, from rules 6 on** | Chosen. Catching up has at most about 7,000, and 450 in an opened partition. |

The price is at a restart: a partition that only pulls now replays up to about 450 blocks, where it had 50. One that only books could always have 670. That wasn't timed.

## What each change gained

These are 64 s at 350 a second, in this order.

| | Waits | Cores | Waiting for the disk, % | Snapshots | Taken by the host, % |
|---|--:|--:|--:|--:|--:|
| Before | 518, 776 | 22.9 | 5 | 2,773 | 0 |
| A sixteenth | 535, 802 | 22.2 | 2 | 182 | 2 |
| Before | 598, 872 | 22.5 | 5 | 2,959 | 2 |
| A sixteenth | 460, 716 | 21.9 | 1 | 182 | 0 |
| And zeros ahead of the journal on one host too | 450, 694 | 21.4 | 1 | 182 | 0 |

Between runs that the host treated alike, the first gains about 60 ms. The second gained 0.5 cores in one more pair, at 300 a second, with waits of 473 and 715 against 494 and 731. Two pairs hardly show that, but it also removes a difference between a localnet and a real network.

## What gained nothing

| Tried, once each | Result |
|---|---|
| Logs write their own files after 60 s, and not 5 | The same CPU, and waits of 793 and 1,080 at 350 a second. Their writes then came in bursts. |
| A longest beat of 48 ms, and not 96 | 24.5 cores against 22.3 at 300 a second, and waits of 727 and 969 against 494 and 731. |

## What was to be deleted, and stays

The design expected convoys to replace these. Each still serves something that convoys don't.

| | Without it | Why |
|---|---|---|
| The special cases for one host | Twelve ledgers are as before, at 514 and 748. But `tessera` on one machine commits 16,698 and 15,963 of 25,000 a second, against 21,559 and 25,000. | Very busy partitions leave the convoys, and 145 validators then share 32 cores. |
| The common delay | Nothing changes at 300 and 350 a second. Offered 1,000 for 12 s, twelve ledgers commit 663 and 669 a second, against 733 and 731. | It sets the margins of replicas that are awake too briefly to measure their own. |
| The lobby | It wasn't tried. | It now holds the imports and bookings that go in [a first use's one leaf](a-rare-bundles-way.md). |

## A flood's first seconds

In the `tessera` run that turned nothing away, the first four seconds had a p99 of 1.4 to 2.1 s, and each later one 0.50 to 0.83. So its longer tail is all in the election by which a very busy partition leaves the convoys, and in working off that backlog on a full machine.

Separate machines then showed that one such election in three [chose a far region](full-size-runs-of-0.6.0.md#tessera-in-turn-with-050), since it took the next term whoever led that. It now takes the first term whose leader is in the best region.
Keeping a once busy partition out of the convoys for minutes would save later floods their election. It wasn't built, since a large import would then do the same to any popular partition.

## Five minutes on the release

These are one run each of a release build of 4bb96e70, which also hands off before a tenure is over. All three histories passed, and nothing was turned away. [The manual](../docs/performance.md#many-ledgers) has the waits.
The limit for 300 a second is 5.2 cores, by `models/convoy_costs.py` at the least prices, and the round trips alone take 211 / 266 ms.

| Stage, ms: p50 / p99 | 300 a second | 350 | 400 |
|---|--:|--:|--:|
| Admitted and pulled, for a fifth of the bundles | 146 / 254 | 149 / 256 | 152 / 285 |
| Back in a decided block | 314 / 460 | 337 / 509 | 355 / 575 |
| - waiting for the beat | 43 / 188 | 48 / 196 | 48 / 200 |
| - on its way to a validator | 47 / 94 | 50 / 101 | 52 / 111 |
| - executed | 2.8 / 23 | 4 / 35 | 5.2 / 44 |
| - 1b synced | 1.7 / 15 | 1.9 / 20 | 2.2 / 21 |
| - polka | 68 / 134 | 72 / 152 | 76 / 168 |
| The machine, %: computing, kernel, disk, idle | 55, 14, 2, 30 | 60, 14, 2, 25 | 63, 15, 2, 21 |
| A validator's cores: half, 90%, the last | 0.25, 0.77, 1.1 | 0.27, 0.82, 1.2 | 0.27, 0.86, 1.3 |
| The busiest worker, %: running, waiting for a core | 37, 12 | 40, 17 | 43, 22 |
| CPU for each bundle, ms | 71 | 66 | 60 |
| Votes for another leader: handoffs, others | 417, 0 | 419, 0 | 412, 14 |

The last validator is the host with the most ledgers. At 400 the syncs' p99 fell from 153 ms to 21, and no tenure ran out, but one partition still stood for 5.4 s.
[What stands in the way](the-common-worker.md#what-stands-in-the-way) of 1,000 a second is as before: the machine is full at four times the limit's CPU, half of that doesn't depend on the rate, and the profile is flat.
