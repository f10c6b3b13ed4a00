# The baseline

The tag `baseline` is 915a0c41e559e73141f920ce09d7ada8a43b12a7. Later versions are measured against it.

```sh
git worktree add ../baseline baseline && (cd ../baseline && cargo build --release -p chimera)
benchmarks/measure --chimera ../baseline/target/release/chimera --rate 10000 --seconds 15 --patience-ms 8000
```

`holiday` on `tessera` with WAN delay, on a quiet 32-core AMD EPYC (Zen 3). The two commits alternated, three runs each, and
cells list every run. Histories weren't checked.

| Commit | Offered/s | Committed/s | p50, ms | p99, ms | Missed | Validators' cores |
|---|--:|--:|--:|--:|--:|--:|
| `baseline` | 10,000 | all | 940, 729, 761 | 2,505, 1,371, 1,789 | 0 | 21.8 to 22.5 |
| 4ae3316 | 10,000 | all | 274, 275, 275 | 359, 356, 356 | 0 | 19.2 to 19.3 |
| `baseline` | 25,000 | 20,138, 19,968, 21,392 | 3,326, 2,476, 2,084 | infinite | 9,549, 7,113, 4,370 | 25.2 to 26.6 |
| 4ae3316 | 25,000 | all | 339, 336, 334 | 495, 498, 518 | 0 | 19.1 |

On this machine the baseline misses its own aim of 10,000/s with p99 under 600 ms. [What a block costs](block-cost.md) tells what
changed since.

## Between the two

29aa131 ran on another machine of the same kind, once for each cell, at 25,000/s. Its least time between blocks was 59 ms by default.

| `--block-interval-ms` | `tessera`, p50 / p99 | `tessera-flat`, p50 / p99 |
|--:|--:|--:|
| 40 | 330 / 474 | 529 / 824 |
| 59 | 292 / 391, and 285 / 373 | 452 / 774 |
| 80 | 300 / 383 | 334 / 462 |

So on Zen 3, 4ae3316 was slower at 25,000/s than 29aa131 before it. Its blocks come more often, at a pace that was tuned on the
faster Zen 5. The two weren't run in turn.
