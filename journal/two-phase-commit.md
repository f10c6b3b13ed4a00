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

**Figures.** Chimera at bbeb643, 20 validators in five regions on a 32-core AMD EPYC that ran nothing else. Each cell has every round, of 6 s
a run, with seeds from 11. [The experiment's README](../experiments/two-phase-commit/README.md) has the method and the commands.

`holiday`, at 1,000 bookings/s:

| | p50, ms | p99, ms | Decided, p50, ms | Committed/s | Aborted/s |
|---|--:|--:|--:|--:|--:|
| Chimera's bundle | 234 / 232 / 228 | 295 / 292 / 287 | 234 / 232 / 228 | 911 / 911 / 904 | 0 / 0 / 0 |
| `direct`, escrow | 434 / 435 / 411 | 527 / 531 / 496 | 252 / 252 / 240 | 906 / 904 / 899 | 0 / 0 / 0 |
| `direct`, locks | 443 / 437 / 411 | 554 / 534 / 496 | 257 / 254 / 240 | 598 / 604 / 602 | 303 / 295 / 286 |
| `coordinated`, escrow | 793 / 751 / 749 | 926 / 843 / 837 | 611 / 579 / 578 | 897 / 906 / 898 | 0 / 0 / 0 |
| `coordinated`, locks | 803 / 746 / 746 | 927 / 834 / 835 | 618 / 576 / 576 | 498 / 519 / 503 | 408 / 383 / 388 |

One hot pool, at 4,000 trips/s:

| | Committed/s | Aborted/s | Answered/s, aborts included | p50, ms |
|---|--:|--:|--:|--:|
| Chimera's bundle | 3,923 | 0 | 3,923 | 228 |
| `direct`, escrow | 3,900 | 0 | 3,900 | 408 |
| `direct`, locks | 5.9 | 3,899 | 3,905 | 410 |
| `coordinated`, escrow | 3,895 | 0 | 3,895 | 748 |
| `coordinated`, locks | 2.9 | 3,892 | 3,895 | 749 |

**Result.**

- *Half the latency* holds against the coordinator's form, at 0.29 to 0.31 of its median. **Against `direct` it is missed, at 0.53 to 0.55.**
  One commit against two can't do much better, and a well-placed relayer makes the second commit the cheaper one: a bundle at the
  network's floor of 211 ms would still take 0.49 to 0.51 of these times. Whatever makes a block faster helps `direct` twice. So an earlier
  build (7c0f86d, on a busy machine), before the savings of [What a block costs](block-cost.md#twice-as-many-blocks), had 0.48 to 0.62.
- *100 times the rate* holds for trips that get a real answer, booked or sold out: 660 times against `direct`, and 1,350 times against
  `coordinated`. The earlier build had 820 to 1,180 against `direct`. The ratio grows with the offered rate, which was not the bundles' limit. It
  does not hold if aborts count as answers, because a fast chain aborts as quickly as it commits.
- Locks hurt without any hot spot too: ordinary `holiday` traffic at this rate lost 32% to 45% of its trips to them.
- Escrow removes the contention altogether. Against it, what bundles gain is nearly half the wait, a quarter of the operations, no
  relayer whose crash strands units, and no moment at which a reader sees one leg without the other. What they pay is that
  both ledgers' validators execute every bundle, and that stock must be placed in the shared partition.

Nothing was measured on 145 validators.
