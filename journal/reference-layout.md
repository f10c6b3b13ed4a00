# The reference layout, stage by stage

## Problem

The headline is now measured on `tessera` with 25 eight-core machines for the validators, five in each region, and one more in each
region for a gateway and a generator. The MTU is 1,500 and all settings are defaults. The round trips alone cost 211 ms at the median and
266 at p99, which is the wait of the farthest region, ap-northeast. A fifth of the load comes from there, so the system's p99 is about that
region's p95. [Datagrams](datagrams.md) took TCP out of the way. This page is about what was left.

Times are p50/p99 or p50/p99/p99.9 in ms, for `holiday` at 25,000/s unless another workload is named. The machines are virtual, their
processors differ, and all their traffic goes through a tunnel that runs on their own cores. A hop within a region takes about 1.5 ms.
Every set of machines is different, so only runs of one table can be compared. *The probe* is `experiments/path-probe`.

## First set: the transport and the pace

The probe gave 234/299. Three crowded machines were replaced after the first figures of the product had been seen, so these runs
guided the work and are no headline.

| Build | Loss | Runs |
|---|---|---|
| 0.1.0 | none | 262/333 |
| The first datagrams | none | 275/348, 278/355, 283/359 |
| The same build on TCP | none | 264/344, 270/346 |
| Standbys leave 1% of the weight to spare near each region | 0.1% | p99 389, 344, 396, 337 |
| They leave 7% (chosen) | 0.1% | p99 329, 327, 324 |
| The same | 1%, and 5 ms of jitter | 270/356, 269/363, 265/360, 274/364; the probe 241/317 |

A first trace showed blocks 46 ms apart, because the leader took each hop's delay for a queue, and 45,000 messages a second for rounds
of reads. The pace now counts only a standing queue, and a gateway asks at most five times in the network's longest round trip.

With each machine capped at 200 Mbit/s, 6c54f22 collapsed and sent 76 times the bytes that it ordered. After the changes to
[the controller](datagrams.md#the-controller) it sent 1.9 times, but the generators couldn't stock in the time allowed.

## Second set: beside 0.1.0

The probe gave 231/292 with no loss and 235/293 with 0.1%. Hosts took back 10 to 32% of the worst machine. None was replaced.

| Build | Loss | Runs |
|---|---|---|
| 0.1.0, in turn with the next | none | 280/487/1,911 with CUBIC, 273/954/2,845 with BBR |
| 337f312 | none | 255/361/441 with CUBIC, 259/348/414 with BBR |
| A block every 12 ms (chosen) | none | 251/333, 262/341 |
| Every 18 ms | none | 260/354, 254/322 |
| Every 24 ms | none | 262/371, 258/327 |
| Before and with private gateways | none | 265/349; 267/350, 262/340 |

Faults on 58c7804 with 0.1% loss, one run each: the leader killed 269/360/470, paused 265/366/535, its region cut off 342/536/735,
and 32.9% of each ledger cut off 343/1,147/1,559. `rush` gave 286/479/559. Nothing was missed, and every history passed.

## The critical path

A temporary build logged when each replica of `hotel+rail` received, made and sent each message. For each block, a script
started at the far gateway's decision, went back through the last vote that each aggregator needed, and ended at the leader. Clocks were
aligned by the fastest messages in each direction. Cells are means in ms, beyond the genesis's round trips, over 560 to 800 blocks of one
run each with 0.1% loss. Columns 1 and 2 are from one set of machines, and 3 and 4 from another, with cheaper extracts.

| Stage | Before | Syncs into written pages | The same | And a host for each partition |
|---|--:|--:|--:|--:|
| The batch's way to the leader (p95) | 12.6 | 9.1 | 11.4 | 2.4 |
| Time between blocks | 17.3 | 15.3 | 13.7 | 12.2 |
| The leader's turn | 4.8 | 3.3 | 4.0 | 1.6 |
| The block's two or three hops | 4.8 | 5.8 | 10.1 | 5.0 |
| Execution and the 1b's signature | 2.8 | 2.0 | 2.4 | 1.9 |
| The 1b's sync | 5.3 | 1.8 | 3.1 | 2.1 |
| The 1b's way, and the sum | 2.0 | 2.9 | 1.5 | 1.3 |
| The polka's way, and the 2a's signature | 4.0 | 5.3 | 2.2 | 2.1 |
| The 2a's sync | 6.0 | 3.8 | 1.5 | 1.3 |
| The 2a's way, the sum and the decision's way | 3.6 | 2.8 | 1.2 | 1.4 |
| The gateway's pairing | 1.9 | 1.9 | 1.7 | 1.7 |
| From proposal to decision, in all | 30.5 | 26.4 | 23.9 | 16.9 |

### Syncs

A sync took several times as long as on the machine where [the log](log.md) was tuned, whose ext4 has no journal. These have one, as most
do. Six threads wrote 4 or 16 KiB every 6 ms or so, with direct IO, on two machines:

| | p50 | p99 |
|---|--:|--:|
| Reserved space, `O_SYNC` (as it was) | 1.67, 1.98 | 3.1, 4.2 |
| Reserved space, `O_DSYNC` | 1.38, 1.14 | 3.7, 3.0 |
| Written space, `O_SYNC` | 1.61, 1.61 | 2.8, 2.9 |
| Written space, `O_DSYNC` (chosen) | 0.51, 0.57 | 1.1, 1.5 |
| Written space, `fdatasync` | 0.59, 0.64 | 1.3, 1.7 |

Either a new extent or a new modification time commits the journal, so only both changes together help. In turn, runs of 15 s gave 270/352
and 266/350 before, and 271/347 and 257/331 after.

### A host for each partition

Each partition began at the member that its number chose among a region's four or five heaviest. With seven partitions, that put both
busy ones and two base chains on one aggregator in most regions, and a base chain on each busy leader. Such a machine took all votes of
four partitions, and its tunnel's one thread was 90% busy. Partitions are now dealt to hosts in turn.

The table shows the gain of 7 ms, and of 9 more in the batch's tail. Whole runs gave 261/484 and 250/326 before, and 258/330 and 259/369
after. They don't show it, because of the next cause, and because a leader changed just before the first.

### The client's pairings

The trace ends at the gateway, and left about 10 ms unexplained. One region had a p99 of 340 to 416 ms over a floor of 206, and only on
its slower machine. Five partitions decide 350 blocks a second, the client's stream checked each block's proof on its own thread, and that
thread was 64 to 90% busy. It now hands them to others. On the next set of machines, the generators' p99 from due to sent was 1.5 to 1.8 ms, where it
had been 2.0 to 4.6, and no region stood out.

### Giving way

The three base chains carry 8% of the bookings, and made a block every 19 ms, so they caused over a third of all votes and syncs. With
their blocks about 25 ms apart, three pairs of runs gave 256/322, 250/318 and 250/326, for 258/330, 259/369 and 251/338. The validators used
3 to 7 fewer cores, and one-ledger bookings waited up to 9 ms longer.

The first rule stretched the gap after any small block. It failed the scenarios that bound a lightly loaded network's waits, and rightly: there
nothing is gained. Now a partition gives way only while another in its leader's process is busy.

### What gained nothing

One run each, of 15 s and with the base chains giving way, beside 256/322 and 250/318.

| Change | Runs | |
|---|---|---|
| Batches every 4 ms in place of 2 | 258/334 | A third of a block's bytes are batches' heads, but the wait costs more. |
| 11% of the weight to spare in place of 7% | 252/325 | |
| Every sync on the log's thread | 255/325 | |
| No longer gaps after small blocks | 264/340, 264/351, beside 271/347, 257/331 | It used six more cores. This was before partitions had hosts of their own. |

## 1,000 validators

The [ring of twelve ledgers](separate-machines.md#1000-validators) ran once on 64e646b, on 50 eight-core machines and ten more for the gateways, with an MTU of 1,500,
0.1% loss and 60 ms between blocks. It was offered 60,000 bookings a second, and five machines were cut off after 15 s. **It collapsed, and did so before the fault.**
The two groups of partitions whose generators all reported had medians of 5.0 and 6.9 s, and missed 20 and 29% of their bookings. Seven of 30 generators couldn't stock in time, and eight
were stopped before they had written a history. The other 22 histories passed.

Half of the machines were over 70% busy, which is where their tunnels saturate. By arithmetic, each took about 26,000 packets of blocks a second, where an MTU of 60,000 had made that a few
thousand. Leaders were then called silent, and some links fell back on TCP. A lower rate, or more machines, was not tried.

## Where it ended

[Performance](../docs/performance.md) has the last series, of bf03260 on two sets of machines at once. Between 64e646b and that commit, `rush` went from a p99 of 408 to 474 down to 335 to 338.
Those runs were on different machines, so the gain can't be divided. Its likely cause is that a snapshot's block no longer stalls for 35 to 51 ms when many holds are open.

A random third of the machines, with the leader's among them, had cost 3,203 at p99.9 on 64e646b, because the successor was called silent too. The same set cost 1,089 after that was mended.

Two switches were tried for `rush`, in single runs beside 455 and 487 at p99. A wide tree for large blocks too gave 414, and 474 with the allocator's purging off. With a quarter of the pause for a queue as well, it gave 408. That is within the noise, so neither was kept.

One more run with 1% loss is missing from the table of faults. Its cut was timed wrongly and came after the load, and a generator was stopped before it had reported. The probe wasn't run at that loss on these machines, nor with none.

A repair was timed there too, with no added loss. A heavy voter was killed and restarted in the middle of 20 s, in turn with and without a zeroed page in each old log file and in each partition's largest piece.
The scrub ran in both. The p99 was 363, 316 and 313 without the damage, and 324, 327 and 308 with it, so the medians differ by 2.5%.
