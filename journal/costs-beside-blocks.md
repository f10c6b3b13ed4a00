# Costs that larger blocks don't spread

## Problem

`holiday` on `tessera` at 25,000/s filled a 32-core machine and turned work away. The aim was to turn nothing away, at a p99 of 360 ms or 0.6 of 0.3.0's, on 15 cores.
**The first now holds unless the host takes much of the CPU. The other two were missed.**

A full machine did make larger blocks: each busy partition went from 14 a second to 4. But that saves only the blocks' own cost. These stayed:

- Executing each booking on about a hundred validators, at 3 to 4 µs against a [roofline](booking-cost.md) of 0.9.
- 16,000 pulses a second, by the count of pairs of processes.
- A batch at least every 5 ms from each gateway in each partition, which every validator checks and remembers.
- 8,000 questions for reads a second, and their answers.
- The base chains' blocks. They give way only to 125 ms, and so made three quarters of all blocks for 8% of the bookings.

Waits then passed the 650 ms by which [admission](admission.md) sizes its window, and it turned the rest away.

## What each change gained

Shares are of the validators' samples in `perf record -a -g`, on `tessera` at 12,500/s with `--block-interval-ms 64` and no LTO. The machine was busy with other work, and the two
profiles weren't taken together, so the shares are rough.

| Change | Before | After |
|---|---|---|
| After pulses, the lookout leaves its sockets alone for 2 ms a peer, and 125 ms at most. | 14.8%, or 2.1 cores | 4.9%, over half of it in sending |
| Batches may be half a block interval apart, and not just 5 ms. | 27,761 batches in the whole job, with blocks 150 ms apart | 20,004, with blocks 70 ms apart |
| Batches that have run are in two sorted lists, and not in a persistent tree. 0.3.0 added that tree. | 550 samples at 680 batches a second | 280 at 1,030 |
| Releases are indexed only when somebody asks. 0.3.0 added that index. | about 7% of execution | not profiled again |
| A proposal is tagged once, and not for each standby. | 0.5% | not measured apart |
| A poll allocates no sets and visits no idle connection. | about 1% | not measured apart |
| A visit clones no span, and maps of peers use `foldhash`. | about 1% | not measured apart |

The first delays the news of a dead peer, and a partner's tidings, by up to a quarter of a second in a large network. The second adds up to 11 ms to a booking on `tessera`'s localnet, and nothing
where blocks may be 10 ms apart.

## The whole job

`benchmarks/measure --patience-ms 8000 --rate 25000 --seconds 15 --check --audit-after 0` ran in turn on 32 EPYC cores of family 25, without LTO. Every history passed.
Cells have p50/p99 in ms, and in brackets the CPU that the host took.

| Build | Runs | Turned away | Validators' cores |
|---|---|---|---|
| 19a3d511 | none (25%), 1,849/none (12%), 927/none (1%) | 218,763, 55,514, 7,807 | 19.0, 20.6, 21.5 |
| Without the fourth and the last change | 1,860/none (14%), 1,083/2,183 (8%), 428/749 (0) | 34,185, 0, 0 | 20.6, 19.5, 20.3 |
| 48ebcae1, which is 0.3.0 | 2,867/none (9%), 2,834/none (21%), 471/953 (1%), 560/1,215 (3%) | 20,774, 13,551, 0, 0 | 23.0, 20.5, 19.8, 19.8 |
| All changes | 726/2,814 (4%), 468/1,002 (1%), 448/827 (1%), 631/1,399 (8%) | none | 19.0, 19.7, 19.6, 18.7 |

The first two rows shared a machine, and so did the last two. On a quiet host this build and 0.3.0 can't be told apart. The cores hardly fell, since leaders spend what is saved on more blocks.

## The tenth that three ledgers had lost

Two networks of `small` ran at once under one profile, at 8,000/s with `--block-interval-ms 20`. Validators and gateways took 3.3 + 3.8 cores at cfd10999, and 3.5 + 4.2 at 19a3d511.
No function had grown by more than 1%. The growth was in what surrounds each wake-up: the span, clocks, the lookout's lock, the maps of a common trunk, and in gateways more checks of each request.
After the changes, one such pair took 3.1 + 3.7 at cfd10999 and 3.1 + 3.9. So gateways still pay about a twentieth more.

## Wrong guesses

- **Wider ids and larger operations** were the suspects. Execution had grown by 3%, which is within the noise.
- **`small` was taken to stand for `tessera`.** Pulses grow with the square of the processes, and were 0.1% there.
- **Three batches for a block in place of five** showed no gain in one pair of runs on `small`, in which blocks were so far apart that both were near the limit. It wasn't kept.

## What is left

- Questions and answers for reads are 42% of all messages, and votes 25%.
- Base chains could follow an overloaded partition's pace beyond 125 ms. By arithmetic that frees about one core, and their own clients would pay for it.
- Sleeping, waking and reading take an eighth of a validator. The localnet's delay often wakes a thread twice for one message.
- Queues grow while a sixth of the machine is idle. Whether the scheduler or the shared disk causes that wasn't traced.
