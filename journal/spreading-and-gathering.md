# Spreading blocks and gathering votes

**Problem.** A block must reach about 100 validators in five regions, and two rounds of their votes must be added up. Doing
both at the leader is simplest. It costs extra trips to and from the leader's region, and the leader sends each block 100 times.

**Options.** The losers are [patches](../experiments/README.md) to 4ae3316. Each ran `benchmarks/measure --seconds 15
--patience-ms 8000`, which is `holiday` at 25,000/s on `tessera`, in turn on one quiet 32-core AMD EPYC (Zen 3). Cells list every
run. Nothing was missed; histories weren't checked.

| Blocks | Votes | p50, ms | p99, ms | One-ledger p50, ms | Validators' cores |
|---|---|--:|--:|--:|--:|
| through hubs | at every hub, sealed (chosen) | 339, 336, 334 | 495, 498, 518 | 289, 288, 290 | 19.1, 19.1, 19.1 |
| through hubs | at the leader, sealed | 380, 367 | 649, 524 | 318, 323 | 18.1, 18.4 |
| from the leader | at the leader, sealed | 351, 352 | 543, 485 | 312, 315 | 18.2, 18.3 |
| through hubs | at every hub, a pairing on each validator | 414, 403 | 975, 606 | 320, 310 | 20.0, 20.2 |

**Choice.** Hubs with seals.

- Gathering at every hub saves 28 to 46 ms at the median against gathering at the leader, close to the 41 ms that the round trips
  predict. It costs about one core, for five copies of each vote.
- Seals save 64 to 80 ms, because the machine is short of CPU.
- Without relays the median is only 12 to 18 ms worse, and p99 can't be told apart. Relaying blocks is in itself a small loss
  here: of the two forms that gather at the leader, the one without relays is faster. Loopback has no limit on bandwidth, which
  is what relays are for: they cut the busiest validator's bytes from 104 blocks to 24.

Erasure coding, a tree, and spreading from gateways were measured on the transport alone, in
[experiments/spreading](../experiments/spreading/README.md).

**Limits.** There are two runs of each loser. The machine was saturated in all of them, and the pace of blocks adapts to load, so
the core counts understate the differences in cost.

## The tree

**Problem.** On [separate machines](separate-machines.md) the busiest validator sent 14 times the bytes that it ordered, and its machine
saturated first. The target is 4.

**Options.** Shares and stripes multiply the messages, which [cost 25 times the CPU](../experiments/spreading/README.md). A tree sends
as many messages as hubs do, and its only prices are hops and relays that can fail. A threshold on a block's size can't tell where it
pays: blocks on separate machines are no larger than on one. So the tree is used unless all cards name one host.

| `benchmarks/measure --seconds 10 --rate 25000`, 64c0e50, Zen 5, in turn | p50, ms | p99, ms | Validators' cores |
|---|--:|--:|--:|
| no tree (chosen for one host) | 248, 247, 247 | 315, 313, 314 | 15.9, 15.1, 15.2 |
| the tree forced on | 259, 256, 252 | 331, 326, 320 | 18.3, 18.2, 17.5 |

Part of that cost is that hubs can't send resting validators several blocks at a time through a tree.

**Repair.** The receiver asks for it, by subscribing to the hub after a fetch. If the hub watched for late votes instead, it would miss
those who rest, and under overload it would send everything twice. At worst every validator subscribes, which is the old cost plus
the tree's copies.

With the tree forced on (2e50bb6, 16 s), the two heaviest relays of the leader's region were hit after 6 s. Killed, p50 and p99 were 271
and 368 ms; paused, 276 and 403. The longest gap stayed at 168 ms, and both histories passed. Relays that vote and withhold blocks are
tested in virtual time only. One that delays blocks by less than a hub may is not noticed.

**Result.** The busiest of 145 validators sends 2.9 to 3.1 times its ordered bytes in a steady run, and up to 4.3 in a disturbed one.

**Wrong guesses**, all in ed2f287 and found on separate machines:

- *Light validators make the best relays, since they rest.* They were on the crowded machines, and every heavy voter waited behind
  them. Voters now come first, in an order that changes with the hub.
- *Five copies from a leader are few enough, as it orders other partitions too.* One validator led both busy partitions, and sent 5.0
  times its bytes. Now a hub feeds the one beyond it when that way is at most 10% longer, which leaves three.
- *A polka that overtakes its block means a lost block.* Under load it means a queue. The fetch that followed after 10 ms returned up to
  2 MiB from the asker's root, nearly all of it executed already, and the subscription doubled the rest. One hub sent 200 MB/s.
