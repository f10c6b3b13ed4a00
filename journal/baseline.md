# The baseline

The tag `baseline` is 915a0c41e559e73141f920ce09d7ada8a43b12a7. Later versions are measured against it.

```sh
git worktree add ../baseline baseline && (cd ../baseline && cargo build --release -p chimera)
benchmarks/measure --chimera ../baseline/target/release/chimera --rate 10000 --seconds 15 --patience-ms 8000 --seed $RANDOM
```

For the other rows, change `--chimera`, `--rate` and `--seconds`, and add `--network tessera-flat` or `--check`.

The workload is `holiday` with WAN delay, on a quiet virtual machine with 32 AMD EPYC cores (Zen 3) and 125 GiB, after
`benchmarks/touch-memory`. The stolen share of CPU time was 0% in every run. The two commits alternated, three runs each with fresh
seeds. Cells list every run, or give one figure where all three agree.

| Commit | Network | Offered/s | Seconds | Committed/s | p50, ms | p99, ms | Missed | Validators' cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `baseline` | `tessera` | 10,000 | 15 | all | 676, 727, 760 | 1,124, 1,603, 1,519 | 0 | 22.3, 22.4, 22.5 |
| 688c757 | `tessera` | 10,000 | 15 | all | 252 | 319, 321, 319 | 0 | 15.6, 15.7, 15.3 |
| `baseline` | `tessera` | 25,000 | 20 | 20,038, 19,662, 21,476 | 2,953, 3,594, 2,943 | infinite | 27,869, 43,036, 14,830 | 25.0, 24.9, 24.0 |
| 688c757 | `tessera` | 25,000 | 60 | all | 269, 273, 267 | 350, 360, 348 | 0 | 18.5, 18.5, 18.4 |
| 688c757 | `tessera-flat` | 25,000 | 30 | all | 343, 342, 340 | 494, 515, 535 | 0 | 20.1 |

A missed operation got no final answer, and counts as an infinite wait. Only the three 60-second runs had their histories checked,
and all three passed. In those runs the validators' memory, all together, was 10, 16 and 22 to 23 GiB after 20, 40 and 60 seconds:
it was still growing.

| Commit | Network | Offered/s | Linearizable reads: p50, ms | p99, ms | Longest gap in answers, ms | Gateways' cores |
|---|---|--:|--:|--:|--:|--:|
| `baseline` | `tessera` | 10,000 | 314, 316, 354 | 938, 1,032, 1,758 | 319, 393, 357 | 3.0 |
| 688c757 | `tessera` | 10,000 | 148, 149, 148 | 237, 238, 237 | 190, 185, 177 | 4.2, 4.2, 4.1 |
| `baseline` | `tessera` | 25,000 | 917, 912, 932 | 2,992, 6,078, 3,660 | 2,913, 1,618, 2,536 | 4.1, 4.2, 4.0 |
| 688c757 | `tessera` | 25,000 | 156, 157, 155 | 251, 255, 250 | 179, 180, 181 | 4.9 |
| 688c757 | `tessera-flat` | 25,000 | 183, 182, 182 | 308, 307, 318 | 215, 220, 179 | 4.4 |

On this machine the baseline misses its own aim of 10,000/s with p99 under 600 ms. [What a block costs](block-cost.md) tells what
changed since.

## The last comparison

The same method, on a Zen 3 machine whose host took back up to 7% of the CPU time in these runs.

| Commit | Offered/s | Seconds | Committed/s | p50, ms | p99, ms | Missed |
|---|--:|--:|--:|--:|--:|--:|
| `baseline` | 10,000 | 15 | all | 831, 1,056, 1,048 | 1,646, 2,894, 3,858 | 0 |
| a7a1356 | 10,000 | 15 | all | 259, 259, 257 | 332, 332, 328 | 0 |
| `baseline` | 25,000 | 20 | 18,530, 19,492, 16,642 | 4,243, 3,901, 5,763 | infinite | 56,699, 39,137, 71,141 |

[Performance](../docs/performance.md) has a7a1356's runs at 25,000/s, which took turns with these. They are slower than 688c757's above, but
so are the baseline's, and the two newer commits were not run in turn.

## Between the two

Each commit ran on another machine of the same kind, so the rows weren't measured in turn. Cells are p50 / p99 in ms, for every run
at the default pace. Histories weren't checked.

| Commit | `tessera`, 10,000/s | `tessera`, 25,000/s | `tessera-flat`, 25,000/s |
|---|---|---|---|
| 29aa131 | | 292 / 391, 285 / 373 | 452 / 774 |
| 4ae3316 | 274 / 359, 275 / 356, 275 / 356 | 339 / 495, 336 / 498, 334 / 518 | |
| 5651234 | 262 / 337, 252 / 320, 252 / 321 | 285 / 398, 275 / 362, 270 / 350 | 374 / 593, 336 / 493, 357 / 509 |

4ae3316 was slower than 29aa131 before it: its blocks came more often, at a pace that was tuned on the faster Zen 5. In the first
runs of 5651234, 1% to 6% of CPU time was stolen, and at most 1% in the others.

## On a crowded host

[Performance](../docs/performance.md) has 1968fa4 in turn with `baseline`. Half an hour earlier 8ee2f18 ran the same way on Zen 3, while the host took back up to 35% of the CPU time.
Cells are p50/p99 in ms, and that share.

| | 1 | 2 | 3 |
|---|---|---|---|
| `baseline`, 10,000/s | 3,082/6,263, 25% | 1,027/2,814, 0% | 837/1,697, 0% |
| 8ee2f18, 10,000/s | 253/320, 0% | 253/322, 0% | 321/706, 20% |
| 25,000/s for 60 s; 582, 309 and none missed | 398/3,408, 16% | 634/4,133, 18% | 292/1,059, 5% |
| `tessera-flat`; none, 2,193 and 2,656 missed | 395/607, 1% | 1,369/8,286, 17% | 1,730/8,135, 27% |
| Leader killed; 706, none and none missed | 2,146/7,676, 35% | 302/803, 2% | 279/532, 0% |
| Leader paused | 285/745, 0% | 293/924, 0% | 284/812, 0% |
| Its region cut off | 338/1,421, 0% | 339/1,418, 0% | 361/1,095, 1% |

At 25,000/s the machine has about a sixth of its CPU to spare. Once the host takes that, queues grow and gateways turn bookings away.
