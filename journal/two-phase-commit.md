# Bundles beside relayed two-phase commit

**Problem.** The usual way to book across ledgers is two-phase commit with a relayer. The targets were at most half its
latency in `holiday`, and 100 times the answered rate of its locking form on a hot pool. A baseline of our own making is easy
to beat, so the work was to make it as fast as it can honestly be.

**Options.**

1. *Steps.* The textbook form has four commits in sequence: begin, prepare, decision, commit. Where votes are certified, the
   begin and the decision are redundant, since the votes prove the decision to anyone. That leaves two. Both were built, as
   `coordinated` and `direct`. Forms with three commits lie between them, and were not built.
2. *The relayer's place.* In a trial of `direct` (one run of 2 s each, 200 trips/s, a busy machine) the median was 810 ms
   with a relayer in each traveler's region, 986 ms with one in eu-west, and 630 ms with one beside the leaders in us-east.
   The figures use us-east. Relaying from the traveler's region would have flattered bundles.
3. *Isolation.* Holds are escrow as they stand. A lock is a one-unit pool in the same hold, and `replaces` keeps the units and
   frees the locks in one operation, so locks cost no extra commit.

**Figures.** Chimera at 7c0f86d, 20 validators in five regions on a shared 32-core AMD EPYC (load average 40 to 480), under
`nice -n -10`. Each cell has rounds 1, 2 and 3, with that seed, 6 s a run. The method is in
[the experiment's README](../experiments/two-phase-commit/README.md).

```sh
cargo build --release -p chimera
target/release/chimera localnet up --dir net --network experiments/two-phase-commit/network.csv --wan &
# Once net/localnet.json exists. The arguments are the traffic, its rate, the seed and the relayer's region.
experiments/two-phase-commit/compare net holiday 1000 1 us-east
experiments/two-phase-commit/compare net hot-pool 4000 1 us-east
```

`holiday`:

| | p50, ms | p99, ms | Decided, p50, ms | Committed/s | Aborted/s |
|---|--:|--:|--:|--:|--:|
| Chimera's bundle | 287 / 480 / 232 | 441 / 967 / 318 | 287 / 480 / 232 | 900 / 895 / 904 | 0 / 0 / 0 |
| `direct`, escrow | 538 / 991 / 456 | 675 / 1,797 / 649 | 308 / 536 / 267 | 911 / 918 / 904 | 0 / 0 / 0 |
| `direct`, locks | 567 / 778 / 430 | 760 / 1,107 / 588 | 322 / 441 / 251 | 553 / 483 / 586 | 342 / 410 / 297 |
| `coordinated`, escrow | 939 / 1,303 / 896 | 1,120 / 1,715 / 1,128 | 719 / 983 / 682 | 889 / 900 / 869 | 0 / 0 / 0 |
| `coordinated`, locks | 1,229 / 1,314 / 835 | 1,641 / 1,792 / 1,142 | 926 / 1,005 / 642 | 434 / 411 / 470 | 436 / 489 / 410 |

One hot pool, at 4,000 trips/s:

| | Committed/s | Aborted/s | Answered/s, aborts included | p50, ms |
|---|--:|--:|--:|--:|
| Chimera's bundle | 3,897 / 3,901 / 3,872 | 0 / 0 / 0 | 3,897 / 3,901 / 3,872 | 361 / 362 / 236 |
| `direct`, escrow | 3,988 / 3,965 / 3,906 | 0 / 0 / 0 | 3,988 / 3,965 / 3,906 | 651 / 671 / 473 |
| `direct`, locks | 3.9 / 3.3 / 4.7 | 3,906 / 3,938 / 3,894 | 3,910 / 3,941 / 3,898 | 612 / 664 / 473 |
| `coordinated`, escrow | 3,975 / 4,000 / 3,954 | 0 / 0 / 0 | 3,975 / 4,000 / 3,954 | 1,055 / 1,292 / 852 |
| `coordinated`, locks | 2.1 / 2.8 / 2.9 | 3,805 / 3,996 / 3,878 | 3,807 / 3,999 / 3,881 | 885 / 860 / 761 |

**Result.**

- *Half the latency* holds against the coordinator's form (0.31, 0.37 and 0.26 of its median, with escrow). Against `direct` it
  is a draw with the target: 0.53, 0.48 and 0.51 with escrow, and 0.51, 0.62 and 0.54 with locks. One commit against two can't
  do much better, and a well-placed relayer makes the second commit the cheaper one.
- *100 times the rate* holds for trips that get a real answer, booked or sold out: 820 to 1,180 times against `direct`. It
  does not hold if aborts count as answers, because a fast chain aborts as quickly as it commits.
- Locks hurt without any hot spot too: ordinary `holiday` traffic at this rate lost 34% to 54% of its trips to them.
- Escrow removes the contention altogether. Against it, what bundles gain is half the wait, a quarter of the operations, no
  relayer whose crash strands units, and no moment at which a reader sees one leg without the other. What they pay is that
  both ledgers' validators execute every bundle, and that stock must be placed in the shared partition.

Round 2 was disturbed by other work on the machine; it is reported as it ran. Nothing was measured on 145 validators.
