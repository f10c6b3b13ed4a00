# Beside Mysticeti

Both systems ran in turn on 16 cores of one AMD EPYC (Zen 5) virtual machine, whose other cores were busy, with 45 validators
and 50 ms one way between any two processes. Runs were short: 20 s for Mysticeti (`asonnino/mysticeti` at 885ae9f, its local
testbed, bound to loopback, with the delay added at the receiver) and 12 s for Chimera.

The work differs. Mysticeti orders opaque 512-byte transactions that each validator makes itself, with no sync and no
encryption. Chimera ran `holiday` without reads on three ledgers that all have the same 45 validators: it executes, syncs and
encrypts, checks one signature for a batch, and shared its 16 cores with five gateways and the load generator.

| System | Offered/s | Done/s | p50, ms | Validators' CPU for an operation, µs |
|---|--:|--:|--:|--:|
| Mysticeti | 25,000 | 17,500 / 23,300 / 22,500 | 557 / 551 / 544 | 15.4 / 13.5 / 13.9 |
| Mysticeti | 35,000 | 26,300 | 634 | 11.8 |
| Mysticeti | 50,000 | 26,900 | 1,414 | 12.2 |
| Chimera | 25,000 and 2,700 cancellations | all, three times | 478 / 445 / 469 | 8.1 / 7.2 / 7.7 |
| Chimera | 40,000 and 4,400 | all | 567 (p99 737) | 4.9 |
| Chimera | 50,000 and 5,500 | 54,800; 1.2% turned away | 715 | 4.3 |

Mysticeti's CPU is that of its whole process, start and shutdown included, and its rates are averages from a cold start, so both
flatter Chimera somewhat. Chimera's first run, and two overloaded ones with retries that reached only 41,000 and 45,000 operations
a second, were on a build from before blocks and pauses were capped.

The aim was twice the highest rate at half the CPU. With nothing turned away Chimera reached 1.65 times Mysticeti's best, and 2.0
times while shedding load. At equal load it uses 0.5 to 0.6 of the CPU, and at each one's best 0.4. So the aim is not clearly met.

Chimera's latency here is poor for the delay, because this network charges 50 ms even within a region, and a bundle makes seven
hops through gateways and hubs.
