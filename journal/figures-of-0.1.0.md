# The figures of 0.1.0

These are what 0.1.0 measured, nearly all on one machine. [Performance](../docs/performance.md) has the current ones.

With all 145 validators of `tessera` on one 32-core machine, and delay between five regions, 25,000 bookings a second take about
260 ms at the median and 330 to 355 ms at p99. The round trips alone cost 211 ms, and 266 ms from the farthest region. The machine is then
over 80% busy, so the figures follow the speed of its cores.

```sh
cargo build --release -p chimera
benchmarks/touch-memory     # once, in a fresh virtual machine
benchmarks/measure --patience-ms 8000 --rate 25000 --seed $RANDOM     # and each row's flags
```

`measure` starts a fresh localnet and runs [`chimera bench`](../docs/bench.md) on it. Signatures, encryption, syncs and execution are on,
and every certificate is verified. Each booking brings three reads. A rate is *sustained* if for 60 s nothing is missed and p99
stays under 1 s. Times are in ms, and cells list every run. ✓ marks a history that was checked; all of those passed.

The hardware is a virtual machine with 32 AMD EPYC cores and one disk, shared by the validators, five gateways and the load
generator. All runs are of 1968fa4. Both hosts had other tenants, which took up to 6% of the CPU time in these runs. At other times they took
15% or more, and p99 was then [several seconds](baseline.md#on-a-crowded-host).

## Steady load

Nothing was missed.

| Flags | Cores | p50 | p99 | p99 of reads | Of local reads | |
|---|---|--:|--:|--:|--:|---|
| `--seconds 60` | Zen 5 | 257 ✓, 260 | 331, 341 | 241, 246 | 8, 10 | base chains' p99 326, 330 |
| `--seconds 15` | Zen 5 | 271, 256 | 354, 329 | 252, 241 | 14, 8 | |
| `--seconds 60` | Zen 3 | 274 ✓, 284 ✓, 280 ✓ | 366, 379, 542 | 258 to 306 | 16 to 19 | in turn with these, [the baseline](baseline.md) commits 20,000/s |
| `--seconds 15 --rate 10000` | Zen 3 | 253, 255, 253 | 323, 325, 322 | 238 to 240 | 6 to 7 | the baseline's p99 is 4,123, 1,460, 1,674 |
| `--seconds 30 --network tessera-flat` | Zen 5 | 297 | 407 | 277 | 28 | |
| the same for 20 s | Zen 3 | 404, 429, 368 | 903, 998, 615 | 359 to 540 | 63 to 89 | |
| `--seconds 15 --workload hot-city` | Zen 5 | 264 | 345 | 249 | 11 | hot bundles 265 and 347; 3,768 refused a second |
| `--seconds 15 --workload moves` | Zen 5 | 265 | 348 | 250 | 13 | a move takes 726 |

![Latency rises slowly up to 40,000 bookings a second, and then steeply](figures-of-0.1.0.png)

The points are in `benchmarks/latency.csv`. They are of bbeb643 on Zen 5, and those at other rates than 25,000/s are single runs of 12 s.

## Faults

At 25,000/s, with nothing missed. The fault comes 6 s into a run of 12 s (`--seconds 12 --fault-at 6`), so it sets p99. The gap is the
longest time without a commit in a partition. [Fault runs](fault-runs.md) has outages and lost disks, with their histories checked.

| `--fault` | Cores | p50 | p99 | Gap | |
|---|---|--:|--:|--:|---|
| `kill-leader` | Zen 5 | 264 | 384 | 273 | |
| | Zen 3 | 285, 289, 289 | 502, 496, 483 | 245, 257, 196 | |
| `pause-leader` | Zen 5 | 261 | 714 | 568 | |
| | Zen 3 | 285, 292, 284 | 830, 852, 860 | 339, 514, 624 | |
| `slow-leader` | Zen 5 | 257 | 568 | 314 | replaced after 0.8 s |
| `cut-region` | Zen 5 | 316 | 1,111 | 978 | the leader's region, but not its gateway |
| | Zen 3 | 338, 358, 343 | 1,138, 1,359, 1,268 | 771, 848, 874 | |
| `kill-other` | Zen 5 | 270 | 381 | 223 | the heaviest validator |

## Targets

The linked pages have their own commands, commits and hardware, and the attempts that were made.

| Target | Result | |
|---|---|---|
| [At 25,000/s, p50 265 and p99 335](block-cost.md) | met in two runs of four on `tessera` with Zen 5; missed on Zen 3, and on `tessera-flat` | While the host was quiet, 15 s of a6badf5 on `tessera-flat` gave 255 and 331. |
| Base chains no slower | met | Except by 5 ms at 10,000/s. |
| [Reads' p99 250, and local reads' 5](gateway-cost.md) | met in three runs of four on `tessera` with Zen 5; missed | On separate machines local reads took 2.3 to 4.8. |
| `hot-city` and `moves` within 10% of `holiday`'s p99 | met | Both are within its range, and 6% above its best. |
| Gap of 600 ms for a killed leader, and 1 s for a paused one | met | |
| [Gap of 1.5 s for its region](changing-leaders.md) | met | |
| A slow leader is replaced; [another validator's loss](losing-a-validator.md) doesn't show | met; missed | Losing the heaviest adds 9 to 15% to p99, since more standbys must vote. |
| [At twice the highest rate](gateway-cost.md#overload), throughput holds and memory is flat | met | 65,500/s of 130,000/s commit, and 62,400/s of 65,000/s. Memory grows only with the bookings. Reads' p99 is 1,053. |
| [A flood](gateway-cost.md#floods) leaves other partitions' p99 within 20% | met | The base chains' p99 rises by 11 to 17%, and not with the largest bundles. The other shared partition wasn't read apart. Over all partitions p99 was 5,001, and 282 bookings were turned away. |
| [A higher rate than Mysticeti's](mysticeti.md) | missed | With 45 validators on one machine and transactions of like size, Mysticeti commits 100,000 a second and Chimera 73,000. At 25,000/s Chimera's p99 is 362 to 414 against 607 to 668, on 17 to 19 cores against 14. These runs are of 207feaa. A later build committed [52,000 to 61,000](booking-cost.md) on another host. Chimera checks one signature for a batch, and also executes, syncs and encrypts. |
| [Half the latency of two-phase commit](two-phase-commit.md) | met against the textbook form; missed against the fastest | 0.29 to 0.31, and 0.53 to 0.55. |
| 100 times its locking form's rate on a hot pool | met, unless aborts count | 660 times. |
| [Separate machines](separate-machines.md): 25,000/s with 10 reads each | met | p50 256 and p99 339, for 150 s. |
| There, 250,000/s | met in three runs of five | On 60 eight-core machines, with p99 513, 587 and 639. The other two turned away 0.1%. |
| No validator sends over 4 times the operations' bytes | met in steady runs of 145 | About 3. It was 4.3 across a killed leader. Among 1,000 validators it was 2.8 to 3.3, and up to 31 in an earlier build. |
| 1,000 validators: throughput grows with partitions, at p99 under 500 | met; met in three runs of four | With 12 partitions at 5,000/s each, p99 was 439 to 508 on 50 eight-core machines, and 839 on 187 small ones. |
| [100 million bookings](booking-store.md): 6 GiB, restart in 30 s, 80% of the rate | met | 5.3 GiB, 17 to 25 s and 96%. Execution alone keeps 50 to 60% on the worst traffic. |
| [An hour without drift](booking-store.md) | met, within noise | p99 was 58 ms at first and 62 at last, beside 62 and 60 for an always young network on the same machines. Noise could hide 10 ms. A booking, even if cancelled, adds 17 bytes of memory and 112 of disk. |

## What limits it

- **CPU, on one machine.** Most of it is [a fixed cost for each block and validator](block-cost.md): the validators use
  16 cores at 10,000/s and 18 at 25,000/s. So blocks are at least 32 ms apart, and waiting for one is the largest part of p99 above the
  floor. Gateways take 5 more cores and the generator 2. With equal weights fewer validators can rest.
- **Memory, on one machine.** The validators together hold 12, 17 and 24 GiB after 20, 40 and 60 s. Each keeps its newest 1.3 million
  records of a partition in memory. Only on separate machines has `tessera` crossed [snapshots](snapshot-stall.md) of full size.
- **The leader's thread, on separate machines.** It is up to 85% busy at 250,000/s, and blocks are over 80% full. So after a change of
  leader the backlog drains slowly, and gateways turn bookings away meanwhile.

## Recovery

These come from the [fault runs](fault-runs.md), and have not been measured again. Recovery slows down when validators lack CPU, and live leaders may then be replaced.

| Network | Event | Seconds |
|---|---|---|
| 145 validators on one 32-core machine | A unit comes home from a dark partner | 3 to 6, and once 11 |
| | Bundles resume after its return | 2 to 6; after a rush 18, and once about 30 |
| | A restarted validator is ready | 4 to 9; up to 14 when all restart, and 17 when 50 lose their disks |
| Five machines with eight or four cores | Bundles stop after a power loss on all | 9 to 11 |
| The same with half the cores | | 16 to 33 |
| | One machine's loss stops a partition | up to 17 |
