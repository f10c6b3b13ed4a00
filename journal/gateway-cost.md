# What a request costs in the gateway

**Problem.** At 25,000 bookings and 75,000 reads a second, five gateways took over 5 of the 32 cores and the generator about 2. The
aim was half of that. **It was missed:** gateways use a third less, and the generator a fifth less.

All figures are from `holiday` on `tessera` with WAN delay, on 32 AMD EPYC cores in a virtual machine, built without LTO. Runs last 7
to 21 s, so none shows a sustained rate. Waits are p50/p99 in ms.

## The profile

API threads took 2.1 cores, the two busy shared partitions 2.0, and the three base chains 1.35, though those carry 8% of the load.
Parsing was the expected culprit, and was small. Two other things were large:

- **Wake-ups.** Each millisecond's requests woke up to five partition threads, and their answers woke the API thread again.
- **A cold allocator.** A quarter of the API's time was one load in `malloc`, of the next free block. What waits 300 ms for a block
  shares size classes with what lives for a microsecond, so every allocation missed the cache.

## Attempts

| Attempt | Cores, gateways + generator | |
|---|---|---|
| Before | 5.1 + 1.8, 5.2 + 1.8, 5.3 + 1.8 | p99 354, 356, 356 |
| 1. Fewer wake-ups and allocations (kept) | 3.3 + 1.4, 3.4 + 1.5, 3.5 + 1.5 | p99 350, 351, 365 |
| 2. jemalloc, against mimalloc | 4.9 + 1.9, against 4.9 + 1.9 | one run each, with blocks 32 ms apart |
| 3. Seven cores for gateways and generator, 25 for validators | 4.3 + 1.6 and 4.2 + 1.5, against 4.4 + 1.8 and 4.5 + 1.8 | p99 354 and 493, against 350 and 365 |
| 4. Scheduler slices of 0.3 ms for them | 4.7 + 1.9, 4.7 + 1.8 | p99 358, 376 |
| 5. Validators at nice 10 | 4.6 + 1.8, 4.6 + 1.8 | p99 357, 375; local reads 4 and 5, against 6 and 12 |

The first two rows alternated, with `benchmarks/measure --seconds 10 --block-interval-ms 70`. Three more runs among them met other work on
the machine, and had p99 6,250 (before), 622 and 2,451 (after). Attempts 3 to 5 took turns on one network, at its default pace.

Attempt 1 was several changes, not measured apart:

- A gateway's partition thread lets go of its replica while it sleeps, and API threads answer local reads of pools from it. If the lock is
  taken, they queue the read. A table of counts that the partition publishes was rejected on paper: a block changes more pools than
  are read before the next. Validators don't lend their replica, since a reader that lost its core would delay their votes.
- While a desk has its timer set for the next batch, writes and linearizable reads don't wake it. It collects them just before the
  replica may ask for a barrier, so they miss no round.
- A waiting write holds two allocations instead of about fifteen, and a waiting read of a pool none.
- With `op` first, a request is parsed in one pass. Anything else, and any error, goes to the old parser, which names the field.

Later a gateway stopped verifying its own batches' signatures, which had taken about 0.15 cores.

With blocks 32 ms apart, gateways use 4.2 to 4.9 cores. Of those the kernel takes 1.4, mostly in waking threads, and one pairing for
each block takes 0.75. Both follow the rate of blocks and the generator's millisecond tick more than the rate of requests.

## After private gateways

The aim was again half: about 2.25 cores for five gateways, where 0.1.0 took about 4.5. **It was missed.** Gateways no longer execute, but that
was never their cost, and with one marketplace each still applies every booking. On `tessera` with 50 ms blocks and a saturated Zen 3 they took 4.1, 4.2 and 4.1 cores, and 5.1 in a run that collapsed:

| Threads | Cores | The largest parts |
|---|--:|---|
| API | 1.7 to 2.0 | the kernel 0.6 to 0.7; parsing and admitting 0.34; writing answers 0.24; local reads 0.11 |
| Two shared partitions | 1.1 | applying extracts 0.2; batches 0.13; pairings 0.12; the kernel 0.3 to 0.4 |
| Three base chains | 0.9 to 1.2 | pairings 0.33; the kernel 0.2 to 0.4; batches 0.08 |

Without any reads they took 3.3. Read rounds were expected to dominate the kernel's share, but with only local reads the total was 4.0.
So the attempts were aimed at the API's threads. They are switches in [a patch](../experiments/README.md), and ran in turn with
`benchmarks/measure --network small --block-interval-ms 32 --seconds 6`, at 25,000/s on 32 EPYC cores that were 30% busy, without LTO.

| Attempt | Gateways' cores | p99 | Local reads, p50/p99 |
|---|---|---|---|
| As before | 4.7, 4.7, 4.8 | 311, 311, 312 | 1/4 |
| 1. A pool's counts are written from a template for each block, and not by serde | 4.7, 4.9, 4.7 | 311, 311, 311 | 1/4 |
| 2. That, and one API thread, so that a client's streams share wake-ups | 4.4, 4.8, 4.6 | 311, 311, 313 | 1/4 |
| 3. The template, and an API thread wakes at most every 2 ms | 4.0, 4.1, 4.1 | 312, 315, 313 | 3/9 |

None was kept. The first two are within the noise, and a single thread would cap a gateway's rate. The third saves 14%, but adds 2 ms to every
booking and breaks the target for local reads. Precomputing a pairing's lines was not built: it could save a tenth of the pairings' 0.5 cores.
The profile is flat, and what is left follows the count of wake-ups, so halving it means making requests wait.

Local reads meet their p99 of 5 ms where cores are free, as above. On `tessera` at 10,000/s, which keeps 16 to 18 cores busy with validators, it was
5.9, 6.1 and 10.3.

One change was for latency: a block's certificates now go to the API's threads before the replica's tick, and not after it. It was not measured apart.

## Where a bundle's time goes

| Stage | Mean | p99 | The same while the machine was saturated |
|---|--:|--:|--:|
| Due, until sent | 0.4 (p50) | 2.6 | 0.5, 8 |
| Received, until its batch leaves | 2.6 | under 8 | 3.8, over 20 |
| Decided, until its answer is written | 0.5 | under 3 | 2.0, 12 |

The second is the 5 ms between batches. The client's share was not timed; its pairing takes about a millisecond. Answers leave in slices
of 32 KiB, so that the pairing overlaps the writing of the rest. Writing them before the decision could save at most the third row, so
it was not built.

## Floods

| Workload, 15 s | Bookings | `train-hotel` | `flight-hotel` | |
|---|---|---|---|---|
| `holiday` | 246/312 | 246/312 | 246/312 | reads 151/233, local reads 1/3 |
| `moves` | 248/316 | 248/316 | 248/316 | |
| `giants`, with one bound for all (7 s) | 311/5,177 | 254/329 | 976/infinite | 50 giants a second are ordered |
| `giants`, with a bound of their own (kept) | 248/315 | 247/314 | 249/317 | 19 a second are ordered, and the rest turned away |
| `flood` | 320/954 | 265/349 | 614/1,006 | 77,000 of 100,000 a second commit |

A flood of ordinary bundles raises the other partitions' p99 by 8 to 12%. Clients of the flooded partition share its queue, since
admission knows accounts and not connections: in two shorter runs their p99 was 2.5 s, with retries.

## Overload

With `--patience-ms 0`, 65,000/s missed nothing for 7 s (p99 500), and 70,000/s had 2% turned away in 21 s. At 140,000/s, 76,000/s
committed and the rest got `overloaded`. After 7, 14 and 21 s the gateways held 1.2, 1.6 and 1.9 GiB, against 0.9, 1.3 and 1.6 at
70,000/s: memory grows with the bookings made, and not with the excess.

Reads still slow down there, to a p99 of 753, and 347 for local ones. Aiming admission at 400 ms instead of 750 took the former from 965 to
673 at 130,000/s, but cost 13% of the throughput, so it was not kept.
