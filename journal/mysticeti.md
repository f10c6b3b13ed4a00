# Beside Mysticeti

## What went wrong in the first comparison

The first comparison, below, concluded that Chimera had twice Mysticeti's rate, and the docs said so. That was wrong. It gave
Mysticeti transactions of 512 bytes, which is its benchmark's default, while a bundle takes about 70 bytes in a block. Mysticeti
sends every block to every validator, so its cost on one machine is mostly bytes copied and hashed: it was doing seven times the
work for each operation. The size was stated beside the figures, but nobody asked what it did to them. Its CPU for an operation
hardly changed with the load, which should have shown that it wasn't paying for consensus at all.

The comparison was repeated with 96-byte transactions, in turn on one 32-core machine: Mysticeti at 885ae9f and Chimera at 207feaa,
45 validators of equal weight in the five regions, 20 s, no reads. Mysticeti's transactions were timed from their making to their
commit at the same validator. It has no client, execution, sync or encryption, while Chimera's gateways and generator share its
cores. Cells are p50/p99 in ms.

| Offered/s | Chimera | Mysticeti |
|--:|---|---|
| 25,000 | 273/362, 303/414, 275/373 | 430/668, 429/607, 428/637 |
| 60,000 | 396/675, 557/1,481 | 484/796 |
| 70,000 | 511/1,570 | 459/948 |
| 85,000 | commits 72,000 | 644/1,233 |
| 100,000 | commits 73,000, 70,000 | 580/1,109, 609/1,054, 589/1,010 |
| 150,000 | | commits 102,000 |

So at like sizes Chimera had 0.7 of Mysticeti's rate, and at 25,000/s its validators used 17 to 19 cores against 14. Its latency at
that load was the lower. With 512 bytes on the same machine Mysticeti committed 28,000 of 70,000, which accounts for the earlier
result. The host took back 17% and 12% of the CPU in Chimera's second runs at 25,000 and 60,000, and at most 5% otherwise.

The lesson: before comparing, vary each parameter in which the two workloads differ, and see whether the result depends on it.

## The first comparison, with 512-byte transactions

Its conclusions don't hold, for the reason above.

Both systems ran in turn on 16 cores of one AMD EPYC (Zen 5) virtual machine, whose other cores were busy, with 45 validators
and 50 ms one way between any two processes. Runs were short: 20 s for Mysticeti (`asonnino/mysticeti` at 885ae9f, its local
testbed, bound to loopback, with the delay added at the receiver) and 12 s for Chimera.

The work differs. Mysticeti orders opaque 512-byte transactions that each validator makes itself, with no sync and no
encryption. Chimera ran `holiday` without reads on three ledgers that all have the same 45 validators: it executes, syncs and
encrypts, checks one signature for a batch, and shared its 16 cores with five gateways and the load generator.

Cells list every run, in order. The host's speed changed by about a third during these runs, with its other tenants.

| System | Offered/s | Done/s | p50, ms | Validators' CPU for an operation, µs |
|---|--:|--:|--:|--:|
| Mysticeti | 25,000 | 23,200 / 22,900 | 535 / 531 | 13.5 / 14.0 |
| Mysticeti | 35,000 | 26,700 / 25,700 / 24,500 | 965 / 736 / 986 | 13.0 / 11.9 / 12.6 |
| Mysticeti | 50,000 | 24,200 | 1,993 | 13.1 |
| Chimera, in turn with those | 25,000 and 2,700 cancellations | all, twice | 447 / 455 | 7.8 / 7.9 |
| the same | 55,000 / 60,000 / 62,000 / 68,000 bookings | 57,500 / 51,800 / 53,100 / 56,300, turning the rest away | 638 to 842 | 4.2 to 4.7 |
| Chimera alone, on the faster host | 25,000 and 2,700; 60,000 and 6,600 | all | 413; 455 | 5.6; 3.1 |
| the same | 75,000 and 8,200 | 80,400, turning 3% away | 595 | 2.7 |
| Chimera alone, on the slower host | 25,000 and 2,700; 55,000 and 6,000 | all; 49,400 | 464; 814 | 8.3; 5.0 |

Chimera's builds were 83508c8 and one from half an hour before, without LTO. Mysticeti's CPU is that of its whole process, start and
shutdown included, and its rates are averages from a cold start, so both flatter Chimera somewhat.

The aim was twice the highest rate at half the CPU. In turn with Mysticeti, Chimera's best was 2.15 times its best, at 0.35 of
the CPU, but counting cancellations and while shedding load. Bookings alone were 1.94 times. At equal load it uses 0.57 of the CPU.
So the aim is met only narrowly, and not by every measure.

Later builds with link-time optimization ran for 20 s, again in turn with Mysticeti, while the other 16 cores were nearly idle. Only bookings are counted.

| | System | Offered/s | Done/s | p50, ms | CPU for an operation, µs |
|---|---|--:|--:|--:|--:|
| Quiet host | Mysticeti | 35,000 / 45,000 / 60,000 | 33,400 / 41,800 / 37,900 | 607 / 488 / 1,644 | 9.2 / 7.3 / 8.1 |
| | Chimera, a6badf5 | 70,000 / 90,000 / 105,000 | all / all / 82,900 | 453 / 579 / 1,402 | 2.8 / 2.5 / 2.8 |
| Busy host, 75 minutes later | Mysticeti | 45,000 / 40,000 | 33,600 / 32,100 | 895 / 689 | 8.5 / 9.8 |
| | Chimera, a7a1356 | 80,000 / 90,000 | 52,000 / 53,900 | 2,779 / 3,215 | 4.6 / 4.5 |

That is 2.15 times the rate with nothing turned away, at 0.34 of the CPU; and then 1.6 times, at 0.53. Chimera was overloaded in both later runs, with clients
retrying for 5 s, and no lower rate was tried. a6badf5 and 6dd2246, which is three small changes before a7a1356, were level on `tessera-flat` when run in turn.

Two earlier versions gave 1.5 to 1.7 times, with blocks of any size, and 2.0 times with their size capped (1.65 with nothing turned away).

Chimera's latency here is poor for the delay, because this network charges 50 ms even within a region, and a bundle makes seven
hops through gateways and hubs.
