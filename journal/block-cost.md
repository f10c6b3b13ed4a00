# What a block costs

**Problem.** The first whole system needed 26 of 32 cores for 10,000 bookings/s on `tessera`, at a p99 of two seconds. The base
chains, with 8% of the traffic, took as much CPU as the two bundle partitions. So the cost was fixed for each block and
validator, about 2.5 ms, and five busy partitions have 395 validators between them.

All figures are single runs of `holiday` on `tessera` with WAN delay, 15 to 30 s long, on a 32-core machine that was also
compiling. They show the steps, not the result; `docs/performance.md` has that.

| Step | Rate | p50, ms | p99, ms |
|---|--:|--:|--:|
| first run | 10,000 | 1,123 | 2,018 |
| read rounds at the pace of blocks, to the fewest validators (the `baseline` tag) | 10,000 | 677 | 1,480 |
| seals in place of a pairing for each polka | 10,000 | 396 | 563 |
| light validators rest; syncs waited for in place; fewer timer wake-ups | 25,000 | 420 | 666 |
| no pairings for routine statuses; 60 ms between blocks | 25,000 | 323 | 482 |
| pace set by the polkas' lateness, with huge pages | 25,000 | 326 | 572 |
| the same without | 25,000 | 321 | 444 |
| shorter pauses and blocks (two runs) | 25,000 | 314, 316 | 417, 420 |
| read rounds and quiet partitions slow down more (two runs, alternating with those; reads' p99 rose from 263 to 283) | 25,000 | 310, 306 | 409, 404 |

## Believing a polka

A pairing takes about 1.4 ms on a busy core. BLS was a third of all CPU.

- *Ed25519 votes:* 60 of them in a batch cost as much as the pairing. Not built.
- *Precomputed lines for a fixed signer set:* estimated to save a fifth. Not built.
- *One signature as the 1b of one block and the 2a of an earlier one:* halves the cost, but the 2a then waits for a block to
  arrive, which by the round trips costs the farthest clients 42 ms, about what doubling the interval costs. Not built.
- *Sums of pairwise authentication codes:* a few microseconds. Chosen.

The price of seals is a lock that its holder can't prove, if a hub passes on good seals with a bad signature. The first polka of
each ballot is always verified, so such a lock has a provable polka of its own rank below it, and new leaders try the reported
locks in turn. The simulator's lying adversary does exactly this. `experiments/` has the patch that turns seals off.

## Resting

Half of `tessera`'s validators hold 13% of the weight. A quorum needs four of the five regions with or without them, so letting
them rest costs no round trip. It does nothing for `tessera-flat`, which is why that network is slower on one machine. Letting the
farthest region rest too looked free, but its own clients need its votes: their floor would go from 266 to 289 ms.

A review found that a resting validator took any proposal for progress, so a faulty leader could keep it from ever asking for
another. It now waits for decisions, and the 13% is enforced by the receiver.

## Pace

A fixed interval is either slow when idle or collapses when busy: at 40 ms the machine saturated, and with all seven partitions
busy an outage fed on itself through leader changes. The leader now adds to the interval whatever its polkas take beyond the
network's time. My first version measured against the best time seen, which crept up under steady load until the pace never
moved. The next let the pause grow with the timeout: at 90,000 offered, blocks fell to one a second, were huge, and looked like a
silent leader (41,600/s, with leader changes). With the pause and the block size capped it was 48,300/s, with none.

## Snapshots

Every replica takes the same snapshot at the same height. With 190 of them on one disk, the first one took p99 to 1.8 s. They are
now four times rarer, and written at 2.5 times the log's rate.

## Twice as many blocks

At 57 ms between blocks p99 was still about 380 ms in short runs, and 400 in long ones. A trace of every message showed where
Tokyo's 110 ms above the floor went: up to 64 waiting for a block, about 40 in queues for a core, and the rest in the gateway. So
the interval had to halve without more CPU. A profile by role gave the fixed cost of one block of a base chain: 0.7 ms for each of
the resting, 2.0 ms for a voter and 7.4 ms for a hub.

| Change | What it saves |
|---|---|
| Reserves are chosen by the round trips, not by a flat 13% | By a model of the round trips, `tessera` needs about 29 voters in place of 41 to 45, at the same floor. `tessera-flat` had none resting, and now has over a quarter: the two farthest regions have weight to spare. |
| Hubs hold the reserves' blocks for up to 300 ms | Wake-ups and cold caches, and they no longer run in the same instant as the voters. |
| Hubs pass on sums without a pairing | Nine of ten pairings at hubs, and two from each bundle's path. |
| A verdict every 28 blocks, not 16 | Keeps validators' pairings at about one a second. |
| Hubs relay before they execute | 2 ms |

They landed together, so I have no figure for each. Single runs of 14 s at 25,000/s on Zen 5, with the gateway's savings included:

| | Least interval | p50, ms | p99, ms | Validators' cores |
|---|--:|--:|--:|--:|
| before | 57 | 286 | 379 | 18.0 |
| after | 45 | 266 | 338 | 17.7 |
| after | 32 | 251 | 320 | 17.7 |
| `tessera-flat`, after | 45 | 275 | 357 | 20.2 |
| `tessera-flat`, after | 32 | 275 | 354 | 21.5 |

Not built: adding votes up in their own region first, which by the message counts saves a twentieth; and a fast path on one round
of votes, which needs every validator's vote and gains Tokyo 30 ms.

The price is slack. With few voters to spare, a lost validator sends the quorum to the fifth region until the leader wakes the
reserves. And they learn late that a leader is silent, so they join their hub's wish.

## Short time slices

A trace of one block put Tokyo's decision 18 ms above the network's time at the median, and 33 ms at p90. Executing, signing and
syncing account for 7; the rest is the slowest of a dozen voters waiting for a core. Since Linux 6.12 a thread with short slices
takes the core from one with long slices, so I gave short ones to all but the resting. On one running network, 4 s for each row:

| | Proposal to Tokyo's gateway, p50/p90 in ms |
|---|---|
| as it was | 210/225, 218/245, 216/237, 212/228 |
| slices of 0.3 to 0.5 ms | 203/216, 210/224, 208/222 |
| of 0.1 ms; of 1.2 ms; of 0.5 ms for the resting too | 218/232; 212/227; 216/233 |
| the resting at idle priority | 209/228 |
| threads pinned to groups of 8 cores; of 4 | 208/221; 213/224 |

That looked like 6 ms. Whole builds in turn on Zen 3, for 20 s each, said otherwise. The second also had the changes to
[changing leaders](changing-leaders.md) and curve25519-dalek's AVX-512 code, which Zen 3 can't use.

| p99, ms | Before | With short slices |
|---|---|---|
| `tessera` | 351, 403, 402 | 390, 354, 359 |
| `tessera-flat` | 568, 513, 535 | 649, 621, 600 |

Where cores are short, more preemption seems to cost more than it saves, and the call needs `unsafe`. It is now
[a patch](../experiments/README.md).

## Wrong guesses

- **Huge pages.** I credited them with a gain that came from resting, in the same commit. Measured alone they saved no CPU, and the
  first touch of each stalled a thread for about 10 ms in this virtual machine.
- **Priorities.** Lowering the resting validators' priority changed p99 from 490 to 479 ms, which is noise.
- **Not returning freed memory** to the kernel: 491 against 482 ms.
- **Halving the block rate** first saved almost nothing. That is how I found that the statuses exchanged every second each carried
  a newer quorum, and so cost a pairing.
