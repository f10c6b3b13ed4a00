# Losing a validator that doesn't lead

**Problem.** That loss shouldn't show in p99. I had taken it as met from single runs. In turn with steady runs of 15 s at 25,000/s, killing the heaviest
validator that led nothing (5.8% of every ledger) took p99 from 333, 392 and 379 ms to 356, 443 and 474.

Latencies by half-second and region showed two causes. Where the victim was a hub, bundles of that moment took up to 640 ms. And from then on the median was
35 ms higher. The leaders' own counts explained that: voters in the two bundle partitions went from 26 and 27 to 58 and 51, on a machine with no CPU to spare.

| Attempt | Effect |
|---|---|
| A dead hub's successor is sent the last blocks, so that its region needn't fetch them over the WAN | Not measured alone |
| Proposals name who rests. They used to give a count, so everyone behind the first reserve that was needed woke too. | 43 and 40 voters |
| A loss first uses up the spare weight (`experiments/spend-the-spare.patch`) | 39 and 37 voters |

The builds in turn on Zen 3, for 20 s with the kill after 6 (`--fault kill-other --fault-at 6`), p50/p99 in ms. Nothing was missed. In the first two rounds
the host took back up to 19% of the CPU.

| Build | | 1 | 2 | 3 | 4 | 5 |
|---|---|--:|--:|--:|--:|--:|
| Before, 1bb4868 | steady | 280/406 | 284/516 | 276/368 | 278/386 | 278/382 |
| | killed | 418/719 | 365/643 | 290/414 | 296/430 | 292/406 |
| The first two, 3bfdcb5 | steady | 320/759 | 291/393 | 271/356 | 278/369 | 272/354 |
| | killed | 315/594 | 297/672 | 285/393 | 294/424 | 284/386 |
| All three | killed | 336/708 | 484/1,629 | 284/391 | 310/453 | 283/382 |

**The target is missed: the loss still adds 32 to 55 ms**, or 9 to 15%. In the last three rounds the first two attempts took 6 to 21 ms off p99 with the loss, and 12 to 28
without it; I suppose that a voter who is merely late now wakes fewer reserves too. That is about the size of the noise. The third was no better there, and leaves nothing for a second loss,
so it isn't used. On Zen 5 and without link-time optimization, two rounds gave 456 and 428 before, 432 and 419 with two attempts, and 326 and 383 with all three, beside steady runs of 324 and 363.
The host was at its quietest for the 326 and the 324.

Somebody has to vote in the victim's place, and the reserves are light, so it takes a dozen or more. That costs nothing where each has its own cores, but I
haven't measured this loss on separate machines beside a steady run.
