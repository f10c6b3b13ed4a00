# The store for bookings and keys

## Problem

With 100 million bookings and 15 million pools, a validator should need at most 6 GiB, restart within 30 s, and keep 80% of
its empty-state rate. With every record in memory, at 107 bytes each, the records alone would take 11 GB.

**On a network of four validators all three are met**: 5.3 GiB, 17 to 25 s, and 96%. [Over an hour](#an-hour-beside-a-young-twin) p99 followed
that of a young network on the same machines, and didn't drift with the state. With traffic that is spread over all the pools and cancels bookings of any age, execution alone keeps only 50 to 60%.

## Options

| Store | µs a booking | Disk |
|---|---|---|
| redb 5.0.1 with a 1 GiB cache, records only (`experiments/booking-store`) | 14.5 in the first million, 21.1 in the fifth | a file of 2,281 MB at 5 million |
| the same with a 64 MiB cache | 18.0 and 26.2 | the same |
| own records, old ones read from the snapshot (chosen), whole execution, at the time | 3.4 in the first 4 million, 4.2 at 20 million, 4.9 at 100 million | about 110 bytes a booking |

redb pays a copied B-tree path for each random key, and would still need undo and certified snapshots on top. fjall wasn't
tried. Smaller records were ruled out by arithmetic: a key and an operation's digest alone are 33 bytes.

Full chunks of 8,192 records never change and are already pieces of the snapshot. Once a snapshot is on disk, a replica drops
the chunks that it holds, but for the newest 160. What stays is the key index, and a checksum and an offset for every 16
records. A lookup reads one such group, of about 1.7 KB. A failed read or checksum stops the node. Later snapshots name cold
pieces by their hashes without reading them.

## On a network

Four validators in all three ledgers, so with seven partitions each, ran on four-core Zen 5 virtual machines whose disks read 2.7 to
5.2 GB/s. Two eight-core machines each had a gateway and a generator. There was no added delay, and the least round trip was 2 ms.
The build was 7f1613f without link-time optimization. `deploy/generate.sh` made the network, and `chimera stock import` loaded 7.5
million pools for each of hotel and rail into `hotel+rail`, in 140 s. Every figure is from one run. Certificates were verified, but
no history was kept.

```sh
chimera bench --gateway here=URL --genesis genesis.json --workload holiday --rate 25000 --seconds 3600 --generator 1/2 --start-at TIME
```

| Minutes | Bookings at the end | p99 by minute, ms: least, median, most | Memory, GiB | Disk, GB | Cores used by each validator |
|---|--:|---|--:|--:|---|
| 1 to 10 | 20 million | 30, 33, 33 | 3.36 | 3.35 | 0.60, 0.55, 1.04, 0.55 |
| 11 to 20 | 35 | 33, 34, 60 | 3.71 | 4.96 | 0.67, 0.59, 1.14, 0.56 |
| 21 to 30 | 50 | 31, 32, 35 | 3.98 | 6.59 | 0.65, 0.69, 1.03, 0.50 |
| 31 to 40 | 65 | 32, 34, 38 | 4.26 | 8.26 | 0.75, 0.65, 1.00, 0.55 |
| 41 to 50 | 80 | 36, 44, 54 | 4.52 | 9.89 | 0.96, 0.78, 1.09, 0.68 |
| 51 to 60 | 95 | 39, 43, 48 | 4.67 | 11.60 | 1.00, 0.83, 1.11, 0.65 |

None of 90 million bookings was missed; p50 was 23 ms, p99 40 ms and the longest gap 141 ms. Memory grew by 19 bytes a booking and
the disk by 110. Cancelled bookings count too, since a key stays until its pools are retired.

p99 was flat for 35 minutes and then 10 ms higher. A smaller test then showed one cause that grows with the state: whenever a shard of the key index
grew, a partition stood still for 15 to 50 ms. Each shard is now 32 tables. The second hour had that, at a6badf5 with link-time optimization:

| Minutes | p50, ms | p99 by minute, ms: least, median, most | Memory, GiB | Disk, GiB |
|---|--:|---|--:|--:|
| 1 to 10 | 15.8 | 23.8, 24.1, 24.2 | 3.22 | 2.4 |
| 11 to 20 | 16.2 | 24.0, 24.5, 24.9 | 3.56 | 3.9 |
| 21 to 30 | 16.6 | 24.7, 25.1, 26.6 | 3.87 | 5.5 |
| 31 to 40 | 18.3 | 26.3, 27.4, 32.3 | 4.18 | 7.0 |
| 41 to 50 | 19.9 | 28.1, 29.2, 33.2 | 4.47 | 8.5 |
| 51 to 60 | 20.8 | 30.0, 30.5, 31.7 | 4.69 | 10.0 |

Again none was missed, and the longest gap was 118 ms. The spikes were gone, but the rise was not. Every machine's CPU use had grown by half or
more, and the simulator, on other machines from the same pool, had slowed by over a third in that hour. So I started an empty network beside the full one, and
offered each 25,000/s for 30 s in turn:

| Minutes after the hour, on the same machines | p50, ms | p99, ms |
|---|--:|--:|
| Empty, in new processes | 21.2, 21.0, 21.5 | 31.1, 30.4, 31.7 |
| 91 million bookings; the validators restarted, and the gateways not | 21.7, 21.8 | 32.6, 35.5 |

**The hosts had slowed, and the state costs about 0.5 ms at the median and 1 to 5 at p99.** The empty network was as slow as the hour's last minutes. I gave the machines
up before the full one's third run had ended. No hour has been run on machines that nobody else uses.

| 15 s, no reads, one attempt | Empty | 96 to 101 million bookings, 15 million pools |
|---|--:|--:|
| 150,000/s: p50/p99, none missed | 42/116 ms | 54/142 ms |
| 300,000/s: committed, the rest turned away | 215,755/s | 207,569/s |
| A validator's peak memory | | 5.27 GiB |

This comparison is kind to the store. `holiday` books about 100,000 pools of its own and cancels only fresh bookings, and the machines of
the gateways and generators were short of CPU, so the validators may not have been the limit.

A restart is from `kill -9`, with the page cache dropped, until `/readyz` answers, at 101 to 105 million bookings:

| Pieces are read | The four validators, s | Peak memory |
|---|---|--:|
| through the page cache, under 25,000/s | 45.0, 45.0, 50.7, 45.3 | 5.42 GiB |
| the same with no load, once | over 40 | |
| directly (chosen), with no load | 25.1, 21.5, 22.3, 21.3 | 4.70 GiB |
| the same after the second hour, at 91 million, all four at once | 24.3, 17.2, 17.0, 17.2 | 4.81 GiB |

Through the page cache the pieces came at 340 MB/s, with a third of the CPU in the kernel. The first four restarts were started 38 s apart,
so at times two validators were down and the network stood still for up to 15 s. No booking was missed. The chosen
form was not timed under load, where catching up added 3 to 5 s before. A disk that reads under 1 GB/s will take longer.

## An hour beside a young twin

The two hours above couldn't tell the hosts from the state while they ran, so the third had a control. **p99 moved with the hosts, and not with the state.**

Six eight-core Zen 5 machines ran two networks of edbc702, each held to four cores of every machine, and each laid out as above. One had the 15 million pools
and ran the hour. Its twin started empty every five minutes, and got the same 25,000/s for the first four of them. Latencies are the median of those
four minutes' figures. Memory and disk are a validator's, at the end of the five; they began at 2.46 and 0.87 GiB.

| Minutes | p50, ms: the hour; the twin | p99, ms: the hour; the twin | Ratio of p99 | p99 in the fifth minute, without the twin's load | Memory, GiB | Disk, GiB | Most that a host took back |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 to 5 | 30.1; 31.5 | 58; 62 | 0.94 | 49 | 2.73 | 1.8 | 6% |
| 6 to 10 | 33.2; 35.6 | 72; 77 | 0.94 | 49 | 2.99 | 2.6 | 3% |
| 11 to 15 | 31.7; 33.9 | 57; 68 | 0.83 | 44 | 3.45 | 3.4 | 9% |
| 16 to 20 | 32.9; 34.0 | 60; 59 | 1.01 | 42 | 3.58 | 4.1 | 5% |
| 21 to 25 | 30.4; 32.8 | 53; 59 | 0.90 | 35 | 3.78 | 4.9 | 4% |
| 26 to 30 | 27.0; 28.4 | 46; 49 | 0.94 | 38 | 3.94 | 5.7 | 2% |
| 31 to 35 | 31.6; 34.1 | 80; 98 | 0.81 | 40 | 4.02 | 6.4 | 2% |
| 36 to 40 | 31.1; 33.5 | 61; 71 | 0.86 | 58 | 4.12 | 7.1 | 1% |
| 41 to 45 | 38.3; 44.0 | 91; 105 | 0.86 | 52 | 4.27 | 7.9 | 11% |
| 46 to 50 | 34.7; 37.0 | 73; 92 | 0.79 | 50 | 4.27 | 8.6 | 7% |
| 51 to 55 | 32.7; 34.0 | 62; 69 | 0.90 | 46 | 4.32 | 9.4 | 11% |
| 56 to 60 | 32.2; 33.3 | 62; 60 | 1.05 | 43 | 4.54 | 10.2 | 6% |

None of 90 million bookings was missed, and no leader changed. Over the hour p50 was 31 ms, p99 69 and the longest gap 136; the worst minute's p99 was 94.
In every window each validator used 1 to 5% less CPU than its twin, which is a measure that the hosts' noise hardly touches. The gateways used 5 to 8% more
than theirs, from first to last. The disk grew by 112 bytes a booking. Memory grew by 17 after the first 20 minutes, and its highest sample was 4.75 GiB. Both
count the 12% of bookings that were cancelled.

Before and after the hour the two networks took turns at 25,000/s, the large one first. The twin was not restarted between turns, so it reached 4.5 million
bookings. Nothing was missed.

| | p50, ms | p99, ms |
|---|--:|--:|
| Before, 25 s each: 15 million pools | 28.3, 28.6, 28.0 | 97, 79, 56 |
| The twin | 29.9, 29.5, 27.2 | 79, 56, 53 |
| After, 45 s each: 92 to 96 million bookings, with no process restarted | 24.9, 32.5, 29.9, 29.3 | 37, 65, 55, 50 |
| The twin | 28.3, 38.1, 30.2, 31.1 | 46, 77, 51, 58 |

These machines were slower and noisier than the second hour's, and with both loads the gateways' machines were about 85% busy. The ratio ranges from
0.79 to 1.05, so **a drift of under about 10 ms at p99 could hide in it**; the ratio of p50 stayed within 0.87 to 0.97. The networks shared disks and
tunnels, so whatever the large one did to those would slow both. The turns after the hour don't have that weakness. Certificates were verified, but no history was kept.

The validators' machines were the second set. On the first, hosts took back up to 61% of one, and turns had a p99 of 88 to 135 ms on either network. So
before the hour I kept four of six new machines, by a short test of their speed and of the time taken back.

## Execution alone

`cargo run --release -p chimera-inventory --example measure -- 7500000 100000000 2500`: one thread's CPU time, in one process
that holds a joint partition and both base chains, so each pool twice. A booking takes five scattered pools, and cancellations
pick any earlier booking alike, which is the worst case. Unless the row says otherwise, files were on tmpfs, whose memory isn't
counted, on a 32-core AMD EPYC with a load average of 15 to 120 from other work. With 400,000 pools and a million bookings, a
booking takes 2.3 to 3.1 µs there, in blocks of 250.

| Attempt | Before | After |
|---|--:|--:|
| A pool in 32 bytes and not 64; its other sets in 4 each and not 16; names as differences. Memory for each pool | 170 bytes | 77 bytes |
| With that, 32 bits of tag in the key index and not 24, and one read for an old record and not two. µs a booking | 4.5 to 5.4 | 3.9 to 4.3 |
| The same: peak memory | 9,516 MB | 5,013 MB |
| Each leaf of the catalog keeps its first name. µs to stock a pool at its destination | 7.1 | 2.1 |
| Huge pages, at 10 million bookings. µs a booking; not kept, for 280 MB more and a gain near the noise | 2.4 to 3.5 | 2.1 to 3.0 |
| A block's old records are fetched at once. µs a booking by the clock, with 400,000 pools and 8 million bookings on the real disk, two runs | 11.2, 12.7 | 5.0, 5.9 |
| The same, if the page cache has most of them: CPU time | 3.6 | 4.0 |

With all that was kept, on eight-core Zen 5 machines, a booking rose from 4.2 to 6.1 µs on tmpfs, against about 3 in a small state. The peak
was 4,987 MB, and restoring 11.2 GB took 9.4 s. On the real disk it rose from 5.0 to 6.4 µs by 80 million bookings, where that run was
stopped. Fetching ahead is wasted on tmpfs, and is probably some of the rise.

So execution at full size keeps 50 to 60% of its rate, against 40% before. What is left is the misses of five pools in half a
gigabyte, and the system calls of each cancellation.

A small state is no faster and no slower than before, as far as the noise lets one tell. Four runs of each side by side gave means of 3.13
and 3.14 µs with 48,000 pools, and 3.15 and 3.04 with 400,000. Three alternating runs beside the large one, on an eight-core machine, gave
2.6 before and 3.3 after, with single rounds from 2.3 to 4.4.

`chimera faults --rate 1500 --wide` on `small` passed, with kills, wipes and a rollback, in a build that kept no stored chunk in
memory and wrote 10,644 snapshots.

## What is never pruned

Anybody who saw a signed batch can submit it again, and only its keys stop it from running twice. Pruning operators' keys after seven
days, like bookings', therefore let an old admission of an account run again, which the simulator found. Those keys stay, and so do keys
that named a pool before it existed. A retired pool stays too, in about 90 bytes: it is what refuses an old stocking or booking
once its key has gone. A preemption whose booking never arrives goes after 366 days, since its pools are unknown. Batches that expire
would let all of these go.

## What failed

- Restoring first put each key in the index as it came, with prefetching, which took 350 ns a record. It now sorts them into shards.
- Restoring on up to eight threads was expected to be enough for the restart. It took 45 s until the page cache was left out.
- Fragmented sets of units were first found by a search among their neighbors', which was 6% of a booking. A pool now has their slot.
