# What the fixes of 0.3.0 cost the main job

`benchmarks/measure --patience-ms 8000 --rate 25000 --seconds 15 --check` runs `holiday` on `tessera` with WAN delay. These runs alternated on one 32-core EPYC on 2027-01-08. Every history passed its check.

| Commit | p50 and p99, in ms | CPU stolen by the host | Timeouts |
|---|---|---|---|
| 9b82b72 | 788, 3,348 | 4% | 131 |
| 442739f | 343, 561 | 2% | 187 |
| 9b82b72 | 313, 437 | 4% | 76 |
| 442739f | 540, 942 | 11% | 233 |
| 9b82b72 | 426, 841 | 12% | 113 |
| 442739f | 500, 828 | 10% | 194 |

The median CPU time differs by 0.2%. The host was too noisy to compare the waits closely. The new code had more timeouts in each pair, as it had in the quietest pair of a day earlier, and the cause isn't known.

The same runs were made again after the fixes of starvation, replays and faulty leaders. Every history passed again.

| Commit | p50 and p99, in ms | Missed | CPU stolen by the host | Timeouts |
|---|---|---|---|---|
| 9b82b72 | 1,318, 5,059 | 18 | 4% | 33 |
| ea629d2 | 1,072, 3,813 | 8 | 21% | 29 |
| 9b82b72 | 315, 462 | 0 | 4% | 209 |
| ea629d2 | 354, 539 | 0 | 2% | 107 |
| 9b82b72 | 302, 461 | 0 | 1% | 325 |
| ea629d2 | 1,029, 2,517 | 0 | 24% | 236 |

The new code now has fewer timeouts in each pair. Only one of its runs had a quiet host. That one used 2 to 3% more CPU than the two quiet runs of 9b82b72, and its p50 and p99 were about 15 and 17% longer.
The quiet run of 442739f above was as slow, so the fixes probably do cost that much. Which of them does isn't known.

A third set followed the fixes of overload, heavy batches and damaged records, with which release builds unwind. Every history passed.

| Commit | p50 and p99, in ms | Missed | CPU stolen by the host | Timeouts |
|---|---|---|---|---|
| 9b82b72 | 2,515, beyond the patience | 6,411 | 7% | 85 |
| 8fc27ef | 557, 1,733 | 0 | 3% | 120 |
| 9b82b72 | 297, 501 | 0 | 1% | 405 |
| 8fc27ef | 473, 994 | 0 | 3% | 426 |
| 9b82b72 | 338, 1,568 | 0 | 3% | 174 |
| 8fc27ef | 554, 1,201 | 0 | 2% | 242 |

The new code turned nothing away, and the median CPU time differs by 0.9%. But its p50 was 473 to 557 ms in all three runs, well above the 354 ms of ea629d2 on a host that was as quiet. Bookings on one ledger slowed far less. The cause isn't known.

Three more pairs compared fec3ed5, from before those fixes, with 8ad5820. The first run of fec3ed5 was overloaded, and its others had 351 and 414 ms at the median, with a longest gap between answers of under 180 ms.
The later code had 398 to 509 ms, and in all six of its runs a gap of over 370 ms.

The last set came after the fixes of admissions, handoffs and lost tokens, and had one warm-up of each. Every history passed.

| Commit | p50 and p99, in ms | Missed | CPU stolen by the host | Timeouts |
|---|---|---|---|---|
| 9b82b72 | 2,107, 7,533 | 1,246 | 29% | 361 |
| 252cf9b | 3,580, beyond the patience | 13,797 | 25% | 1,000 |
| 9b82b72 | 320, 801 | 0 | 2% | 177 |
| 252cf9b | 4,006, beyond the patience | 24,171 | 33% | 638 |
| 9b82b72 | 2,372, beyond the patience | 6,904 | 29% | 719 |
| 252cf9b | 462, 1,249 | 0 | 0% | 108 |

Only one run of each had its cores. In those, the fixes cost 140 ms at the median for the same CPU, and the longest gaps were 231 and 277 ms.
