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
