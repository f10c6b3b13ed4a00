# Where the time goes

## Questions for many machines

One machine can't answer these, since its validators, gateways and generator take each other's cores, and its peers speak TCP over loopback.

1. On the reference layout, how does a booking's wait divide into stages, on 24 ledgers and on three, both at a rate that is carried and at one that isn't?
2. Why does `tessera` turn work away at 100,000 a second with 30% of its CPU idle, amid hundreds of calls for another leader?

The smallest cluster that answers them is the reference layout itself: 30 machines of eight cores, for about half an hour.

The first set of machines left a third question, for a second set of the same size: does 7fc4a5a, which once carried 100,000 a second, still do so on machines where 0.5.0 doesn't?

## Method

The program is 0.5.0 with [its own times for the stages](../docs/internals/benchmarks.md#stages), built with `--profile quick`, so without link-time optimization. `benchmarks/machines` ran it on the reference layout, with an MTU of 1,500, 0.1% loss
and one marketplace, and `benchmarks/table` printed the tables below. Generators gave up after 8 s. The machines are virtual AMD EPYC ones, whose traffic goes through a tunnel on their own cores, and hosts took back up to half of single ones.
v01 to v05 are the validators' machines in us-east, and eu-west, us-west, eu-central and ap-northeast follow with five each. g1 to g5 are the gateways', in that order. Runs last 20 s unless it says otherwise.

There are two limits. *Round trips alone* is `benchmarks/floors.py`, in which nothing takes any time. *At the least prices* is `models/convoy_costs.py NETWORK RATE prices=least`. That counts every signature, sync, message and write
of the same traffic under convoys, each at the least CPU that it could take. Both limits give p50 / p99.

## The table

Waits are p50 / p99 in ms. *None* means that over 1% got no answer. Where a row has two runs, the machines' figures are of the second. Every history that was recorded passed its check. The new network of 24 ledgers recorded none.

| Run | Committed a second | Waits | Round trips alone | At the least prices | Cores, and at the least prices | Validators' machines, %: computing, kernel, tunnel, disk, idle | Threads waiting on each |
|---|--:|---|---|---|---|---|--:|
| 24x160 at 100, new, for 60 s | all | popular 283 / 1,175, first-used 738 / 2,531 | 211 / 266; 360 / 414 with a pull | 234 / 297; 410 / 472 | 98, and 5.4 | 35, 9.5, 18, 5.5, 28 | 4.5 |
| 24x160 at 100, warm | all | popular 242 / 391, rare 449 / 592, first-used 465 / 685 | the same | the same | 79, and 5.4 | 29, 7.2, 15, 5.1, 40 | 1.9 |
| 24x160 at 300, warm | 225 | 1,205 / none | the same | the same | 130, and 10.4 | 46, 12, 21, 2.8, 14 | 10 |
| `tessera` at 25,000, new | all | 287 / 1,171 | 211 / 266 | 235 / 297 | 82, and 18 | 25, 8.8, 15, 8, 40 | 1.4 |
| `tessera` at 25,000, warm | all | 253 / 330 | the same | the same | 90, and 18 | 29, 8.2, 17, 8.5, 35 | 1.5 |
| `tessera` at 100,000 | 72,433 and 86,590 | 482 / none, and 472 / none | the same | 238 / 300 | 114 and 116, and 39 | 36, 9.9, 16, 7.4, 26 | 2.7 |
| The same without reads | 94,230 | 561 / none | the same | | 115 | 36, 13, 16, 6.7, 27 | 2.6 |

- **With many ledgers the machines are busy, so each needs less to do.** At 100 a second a bundle takes 791 ms of CPU, 2.4 blocks, 1,338 messages, 162 BLS signatures, 122 checks of one and 213 syncs. That is 15 times the CPU of the limit, while the waits are near theirs.
- **At 300 no one stage fails: every hop waits for a core.** From 100 to 300 a second the median of executing a block goes from 0.84 to 1.2 ms. The leader's queue goes from 0.44 to 27, the block's way from 36 to 75, a vote's sync from 1.6 to 6.5, and the polka from 68 to 146.
  The delays then look like failures. There were 3,072 calls for a silent leader and 3,131 for handoffs, and heartbeats rose from 6% of the messages to 18%.
- **Gateways are next.** Their busiest thread ran for 61% of the time at 300 a second, though each gateway was offered only 60. Each checks every block of every partition.
- **The slowest 1% on a healthy network** are the farthest regions' pulls. On `tessera` they are those of the farthest region, and of the one gateway whose host took 23% of its CPU.
- **A new `tessera` is slow for its first five seconds**, with medians of 360 to 970 ms in all regions. That is not traced.

## `tessera` at 100,000 a second

**The calls for another leader are no cause.** In each of three runs, 455 of them were votes for three handoffs, at the end of a tenure of 60 s. An idle partition hands off only once it has work, so that fell 2 s into each load. Calls for a silent leader were 48, 1 and 1.

**Two single threads are full, and the idle time is on other machines.** A thread that runs for 55% of the time and waits for a core for 35% has none to spare.

| Thread | Ran, % | Waited for a core, % | Its machine was idle, % | What shows |
|---|--:|--:|--:|---|
| A busy partition's leader, with 46,000 bookings a second | 42 to 70 | 19 to 46 | 15 to 25 | Batches wait unread. The gateways' `order` has a mean of 342 ms, of which the leader's queue, the block's way and the batch's explain about 170. Every region turns some away. |
| A gateway's, for each busy partition | 45 to 65 | 30 to 47 | 4 to 21 | Its socket overflows by up to 8,900 packets a second, it fetches what it has missed, and blocks wait up to 1.5 s for their parents. Only that region turns work away. |

The leader's machine has five or six other validators, which execute each block at the same moment, and some of them lead base chains. The gateway's has the generator, which takes two cores, and more once it must repeat what was turned away.
The two gateways that fell behind were those whose hosts took 15 to 25% of their CPU. The machines that neither lead nor aggregate were idle for up to 57%.

**It is a regression, of about a fifth in the validators' CPU, at a rate that had no slack.** 7fc4a5a ran in turn with 0.5.0 on a second set of machines, with the same profile. Each had three new networks, and on each two loads of 15 s. Every history passed.

| Build | Reads | Waits | Turned away, of 1.5 million | Validators' cores | Gateways' |
|---|---|---|---|---|---|
| 7fc4a5a | none | 308 / 3,080, 296 / 2,658, 296 / 474 | 0, 0, 0 | 80, 80, 79 | 9.7, 9.9, 10 |
| 0.5.0 | none | void*, 348 / 625, 423 / 813 | 0, 93 | 93, 90 | 10, 11 |
| 7fc4a5a | three for a booking | 382 / 5,444, 317 / 817, 321 / 563 | 2,784, 0, 0 | 82, 80, 76 | 13, 13, 13 |
| 0.5.0 | three for a booking | 457 / none, 379 / 1,229, 427 / none | 38,616, 696, 73,863 | 96, 97, 93 | 14, 15, 15 |

\* Its generators hadn't stocked by the time of the start.

So the old figure of 292 / 460 had no reads, and the old build matches it in one run of three. Its leaders' threads ran for 67 to 74% of the time and waited for 11 to 27%, so they were all but full too.

The profiles below are in cores of all validators. They come from different sets of machines, and count only each machine's 400 largest entries, so they show where to look and no more.

| Work | 7fc4a5a | 0.5.0 |
|---|--:|--:|
| Executing a booking: `Market::run`, `prepare`, `record` and `take_option` | 5.3 | 9.6 |
| SHA-256 | 0.3 | 1.5 |
| Zeroing new pages, and growing the index | 0.9 | 2.7 |

A busy partition also takes two threads now. It has its own worker, while the common one still used 25 to 40% of a core, probably for the peers that hadn't moved. And a partition moves only once its worker has *run* for half of the time, which one that is short of a core never does.

**No fix was made.** Neither thread has one hot spot. These would help, in this order:

1. Take work off the leader's thread: decoding and checking batches, adding up votes, and extracts for gateways. Convoys' helper threads do that.
2. Let no host that leads a busy partition also lead a base chain or aggregate, and let a leader whose thread waits for a core hand off to an idler host.
3. Win back the doubled cost of executing a plain booking.
4. Check a gateway's decisions off its worker, and send it only the outcomes of its own batches, which are a fifth of its account's.

## Twelve ledgers on one machine

This is the ladder of [the manual](../docs/internals/benchmarks.md#standard-runs) with `--patience-ms 8000`, on 32 quiet cores and without link-time optimization. 970b2166 and d3f85e15, which times its stages and has no convoys yet, ran in turn three times.
Both are prompt at 75 a second, and neither at 100. So the timing costs nothing that shows. Every history passed, though with no wait for pulled units to come home.

| Offered a second | Build | Popular, p50 / p99 | Rare | Validators' and gateways' cores |
|---|---|---|---|---|
| 50 | 970b2166 | 226 to 228 / 286 to 289 | 413 to 414 / 473 to 491 | 13.3 to 14.5 |
| | d3f85e15 | 226 to 227 / 286 to 288 | 412 / 487 to 495 | 13.1 to 13.8 |
| 75 | 970b2166 | 230 to 233 / 312 to 330 | 433 to 436 / 541 to 547 | 20.1 to 20.7 |
| | d3f85e15 | 230 to 232 / 303 to 317 | 431 to 434 / 495 to 547 | 19.4 to 20.3 |
| 100 | 970b2166 | 258 to 284 / 514 to 1,018 | 469 to 518 / 813 to 1,541 | 24.5 to 24.9 |
| | d3f85e15 | 252 to 260 / 464 to 525 | 450 to 477 / 732 to 737 | 24.1 to 24.6 |
| 125 | 970b2166 | 460 to 743 / 1,517 to 4,727 | 706 to 958 / 1,690 to 5,411 | 25.6 to 26.1 |
| | d3f85e15 | 531 to 720 / 1,938 to 2,865 | 809 to 1,046 / 2,427 to 3,762 | 25.6 to 26.2 |

## Twelve ledgers with convoys

This is the middle one of [the manual's](../docs/performance.md#many-ledgers) runs at 300 a second, of 1df05339. Popular bundles waited 378 / 803 ms and rare ones 622 / 1,200, on 25 cores. At the least prices that would be 234 / 297 and 409 / 472, on 5.2.
The machine computed for 62% of the time, was in the kernel for 15, and waited for its disk for 3. Only these figures of the table were kept, so it lacks the spread over processes.

| Stage, ms | p50 | p99 |
|---|--:|--:|
| Admitted at the gateway | 1.4 | 145 |
| Or admitted and pulled | 170 | 575 |
| Back in a block, which in a convoy is already decided | 382 | 798 |
| - the leader's queue, which is mostly half a beat | 45 | 208 |
| - block built and sent | 8.5 | 43 |
| - taken up by a validator | 57 | 130 |
| - executed, and 1b signed | 6.7 | 55 |
| - 1b synced | 2.3 | 23 |
| - polka, and 2a signed | 80 | 201 |
| - 2a synced | 1.9 | 20 |

The machine is busy, so each process needs less to do. The last ones are last for more work: the worker of the host in seven ledgers ran for 67% of the time and waited for a core for 16. The captains' handoff fell in the run, and its share of the tail wasn't measured.
[Filling convoys](filling-convoys.md) has the profiles.

## The stages' design

- A stage is timed on one process's clock, since machines' clocks agree only roughly. Only a block's way compares two. Following single bookings across machines would need an id in every message, and would tell validators more than they need.
- The times are taken where the driver hands a replica its inputs and takes its outputs, so consensus has no code for them. Another engine need only report the same steps.
- At first a relay that had fetched a block was taken for its builder. That is why some machines below show a `build` of a second.
- The client's share is a difference of means. Under overload it is mostly its retries.

## In full

### 24x160 at 100 a second, warm

| Bookings | Offered a second | Committed | Missed | p50, ms | p99 | Round trips alone |
| --- | --: | --: | --: | --: | --: | --: |
| All | 100 | 100 | 0 | 276 | 581 | 211 / 266 |
| `first-used` | 18 | 18 | 0 | 465 | 685 | 360 / 414 |
| `popular` | 79 | 79 | 0 | 242 | 391 | 211 / 266 |
| `rare` | 2.9 | 2.9 | 0 | 449 | 592 | 360 / 414 |

| Stage, ms | Count | Mean | p50 | p90 | p99 | Machines' p50: half, 90%, last |
| --- | --: | --: | --: | --: | --: | --: |
| Admitted at the gateway | 1,575 | 1.7 | 0.37 | 2.4 | 26 | 0.39, 1.9, 1.9 (g4) |
| Or admitted and pulled | 425 | 109 | 91 | 182 | 254 | 83, 174, 174 (g5) |
| Batch sent | 2,000 | 0.11 | 0.13 | 0.23 | 0.83 | 0.13, 0.14, 0.14 (g4) |
| Back in a block | 2,000 | 114 | 108 | 196 | 273 | 79, 172, 172 (g5) |
| - the leader's queue | 4,703 | 13 | 0.44 | 23 | 181 | 0.35, 11, 11 (v12) |
| - block built and sent | 4,500 | 1.4 | 0.88 | 1.9 | 7.2 | 0.9, 1.7, 1.7 (v12) |
| - taken up by a validator | 148,223 | 40 | 36 | 84 | 116 | 28, 77, 102 (v25) |
| - executed, and 1b signed | 148,223 | 1.4 | 0.84 | 3.1 | 10 | 0.88, 1.1, 1.1 (v12) |
| - taken up by a gateway, since it was begun | 24,282 | 39 | 38 | 77 | 107 | 39, 76, 76 (g5) |
| - checked there | 24,282 | 0.76 | 0.41 | 0.66 | 3.7 | 0.44, 0.51, 0.51 (g1) |
| Decided and verified at the gateway | 2,000 | 153 | 154 | 179 | 222 | 156, 169, 169 (g1) |
| - 1b synced | 152,497 | 3.2 | 1.6 | 7 | 25 | 1.5, 4.8, 7.1 (v15) |
| - polka, and 2a signed | 151,765 | 72 | 68 | 99 | 126 | 63, 97, 97 (v02) |
| - 2a synced | 151,587 | 3 | 1.5 | 6.6 | 22 | 1.4, 4.7, 7.2 (v20) |
| Answered | 2,000 | 0.53 | 0.16 | 0.87 | 7.3 | 0.14, 0.73, 0.73 (g4) |
| The client: sending, retries and verifying |  | 6.4 |  |  |  |  |

| Machines | Validators' mean | Half, 90%, most | Gateways' mean | Half, 90%, most |
| --- | --: | --: | --: | --: |
| Computing, % | 29 | 30, 33, 37 (v11) | 18 | 19, 21, 21 (g3) |
| In the kernel, % | 7.2 | 7.1, 8.9, 10 (v01) | 3.3 | 2.9, 6.5, 6.5 (g4) |
| Other programs, mostly the tunnel, % | 15 | 14, 18, 18 (v07) | 6.4 | 7, 7.7, 7.7 (g3) |
| Waiting for the disk, % | 5.1 | 4.6, 7.5, 8.3 (v23) | 0.77 | 0.72, 1.4, 1.4 (g4) |
| Idle, % | 40 | 40, 54, 61 (v25) | 61 | 68, 79, 79 (g2) |
| Taken by the host, % | 4.7 | 0.15, 17, 35 (v15) | 11 | 1.1, 49, 49 (g4) |
| Threads waiting for a core | 1.9 | 1.6, 4.4, 6.3 (v01) | 0.66 | 0.17, 2.8, 2.8 (g4) |
| The busiest thread, % of a core | 28 | 30, 33, 36 (v24) | 28 | 29, 32, 32 (g3) |
| Sent, Mbit/s | 25 | 24, 30, 46 (v01) | 3 | 3, 3.2, 3.2 (g5) |
| Sent, packets a ms | 9.5 | 9.5, 11, 14 (v02) | 3.3 | 3.3, 3.4, 3.4 (g5) |
| Packets dropped for want of room, a second | 0 | 0, 0, 0 (v10) | 0 | 0, 0, 0 (g5) |

| Cost | A second | For each booking | Of which |
| --- | --: | --: | --: |
| CPU, ms | 79,055 | 791 | validators 89%, gateways 10%, generators 0.72% |
| Blocks | 242 | 2.4 | joint batch 53%, base batch 28%, joint import 9.2%, joint empty 5.1%, base import 2.7%, base empty 1.9% |
| Messages | 133,787 | 1,338 | vote 60%, quorum 9%, proposal 6.9%, heartbeat 6.4%, authenticated_polka 5.2%, answer 3.4% |
| Signatures | 45,108 | 451 | bls_signed 36%, ed25519_checked 35%, bls_checked 27%, ed25519_signed 0.98% |
| Syncs | 21,300 | 213 |  |
| Messages' kB | 37,945 | 379 |  |

- **The slowest.** The 20 bookings that waited over 581 ms or got no answer came from eu-central 60%, ap-northeast 40%. They were first-used 95%, rare 5%. They were due in second 9 15%, second 10 15%, second 11 15%, second 13 15%.
- **Validators** used 71 cores. Half, 90% and the last used 0.25, 1.1, 1.8 (host-01). The busiest thread was `worker 0` of host-20, which ran for 36% of the time, and waited for a core for 7%.
- **Gateways** used 8 cores. Half, 90% and the last used 1.8, 1.8, 1.8 (gateway-eu-central). The busiest thread was `worker 0` of gateway-us-west, which ran for 32% of the time, and waited for a core for 1%.
- **Calls for another leader:** the leader hands off 197, the leader is silent 4.
- **Histories:** check ok; check ok; check ok; check ok; check ok.

### 24x160 at 300 a second, warm

| Bookings | Offered a second | Committed | Missed | p50, ms | p99 | Round trips alone |
| --- | --: | --: | --: | --: | --: | --: |
| All | 300 | 225 | 559 | 1,205 | none | 211 / 266 |
| `first-used` | 41 | 30 | 111 | 1,592 | none | 360 / 414 |
| `popular` | 240 | 183 | 387 | 1,104 | none | 211 / 266 |
| `rare` | 19 | 13 | 61 | 2,451 | none | 360 / 414 |

| Stage, ms | Count | Mean | p50 | p90 | p99 | Machines' p50: half, 90%, last |
| --- | --: | --: | --: | --: | --: | --: |
| Admitted at the gateway | 4,297 | 1.9 | 0.49 | 3.9 | 25 | 0.56, 1.7, 1.7 (g4) |
| Or admitted and pulled | 941 | 291 | 153 | 405 | 3,499 | 127, 206, 206 (g5) |
| Batch sent | 5,238 | 0.093 | 0.13 | 0.23 | 1.1 | 0.13, 0.14, 0.14 (g4) |
| Back in a block | 5,238 | 353 | 263 | 719 | 1,865 | 244, 333, 333 (g4) |
| - the leader's queue | 11,673 | 124 | 27 | 326 | 1,476 | 19, 64, 158 (v13) |
| - block built and sent | 8,181 | 4.5 | 0.97 | 4.5 | 20 | 1.8, 559, 1,536 (v19) |
| - taken up by a validator | 235,748 | 129 | 75 | 276 | 1,011 | 59, 116, 119 (v17) |
| - executed, and 1b signed | 235,748 | 15 | 1.2 | 7.9 | 44 | 1.2, 1.6, 2.8 (v11) |
| - taken up by a gateway, since it was begun | 45,408 | 93 | 59 | 208 | 674 | 58, 90, 90 (g5) |
| - checked there | 45,408 | 1.9 | 0.41 | 0.73 | 4.1 | 0.45, 0.5, 0.5 (g1) |
| Decided and verified at the gateway | 5,238 | 415 | 320 | 778 | 1,955 | 322, 343, 343 (g1) |
| - 1b synced | 237,896 | 37 | 6.5 | 79 | 504 | 7.4, 15, 17 (v11) |
| - polka, and 2a signed | 229,493 | 207 | 146 | 425 | 1,239 | 141, 202, 214 (v05) |
| - 2a synced | 224,387 | 26 | 5.5 | 57 | 332 | 6.4, 10, 14 (v15) |
| Answered | 5,238 | 0.39 | 0.18 | 0.81 | 4 | 0.18, 0.33, 0.33 (g4) |
| The client: sending, retries and verifying |  | 1,185 |  |  |  |  |

| Machines | Validators' mean | Half, 90%, most | Gateways' mean | Half, 90%, most |
| --- | --: | --: | --: | --: |
| Computing, % | 46 | 47, 50, 54 (v11) | 35 | 34, 40, 40 (g1) |
| In the kernel, % | 12 | 12, 13, 13 (v02) | 6.2 | 6.6, 7.9, 7.9 (g4) |
| Other programs, mostly the tunnel, % | 21 | 21, 25, 26 (v17) | 14 | 14, 15, 15 (g3) |
| Waiting for the disk, % | 2.8 | 2.7, 4.1, 4.9 (v20) | 0.79 | 0.78, 1.1, 1.1 (g4) |
| Idle, % | 14 | 12, 23, 35 (v25) | 38 | 37, 56, 56 (g2) |
| Taken by the host, % | 5 | 2.5, 14, 26 (v15) | 5.8 | 2.5, 21, 21 (g4) |
| Threads waiting for a core | 10 | 11, 15, 19 (v11) | 1.6 | 1.3, 3.5, 3.5 (g4) |
| The busiest thread, % of a core | 37 | 38, 42, 49 (v04) | 54 | 53, 61, 61 (g1) |
| Sent, Mbit/s | 59 | 44, 118, 177 (v02) | 8.1 | 8, 8.8, 8.8 (g5) |
| Sent, packets a ms | 18 | 16, 27, 39 (v02) | 7.7 | 7.8, 8, 8 (g5) |
| Packets dropped for want of room, a second | 0 | 0, 0, 0 (v10) | 0 | 0, 0, 0 (g5) |

| Cost | A second | For each booking | Of which |
| --- | --: | --: | --: |
| CPU, ms | 130,491 | 480 | validators 88%, gateways 12%, generators 0.85% |
| Blocks | 457 | 1.7 | joint batch 49%, base batch 30%, joint import 7.9%, joint empty 7.2%, base import 3.6%, base empty 2.2% |
| Messages | 363,050 | 1,334 | vote 42%, heartbeat 18%, quorum 9.6%, proposal 4.5%, ask 4.1%, answer 4.1% |
| Signatures | 85,628 | 315 | bls_signed 35%, ed25519_checked 34%, bls_checked 30%, ed25519_signed 1.1% |
| Syncs | 25,784 | 95 |  |
| Messages' kB | 99,405 | 365 |  |

- **The slowest.** The 559 bookings that got no answer came from eu-central 26%, us-east 24%, ap-northeast 23%, us-west 15%. They were popular 69%, first-used 20%, rare 11%. They were due in second 9 16%, second 8 16%, second 10 15%, second 11 12%.
- **Missed:** overloaded 559.
- **Validators** used 114 cores. Half, 90% and the last used 0.51, 1.6, 2.2 (host-01). The busiest thread was `worker 1` of host-16, which ran for 49% of the time, and waited for a core for 32%.
- **Gateways** used 15 cores. Half, 90% and the last used 3.1, 3.4, 3.4 (gateway-us-east). The busiest thread was `worker 0` of gateway-us-east, which ran for 61% of the time, and waited for a core for 10%.
- **Calls for another leader:** the leader hands off 3,131, the leader is silent 3,072, nothing is decided 244, a partner has no quorum present 16, an entry is ignored 10, a partner has left the ballot 7.
- **Histories:** check ok; check ok; check ok; check ok; check ok.

### `tessera` at 25,000 a second, warm

| Bookings | Offered a second | Committed | Missed | p50, ms | p99 | Round trips alone |
| --- | --: | --: | --: | --: | --: | --: |
| All | 25,000 | 25,000 | 0 | 253 | 330 | 211 / 266 |
| `flight-hotel` | 11,481 | 11,481 | 0 | 251 | 327 | 211 / 266 |
| `single` | 1,998 | 1,998 | 0 | 254 | 325 | 211 / 266 |
| `train-hotel` | 11,521 | 11,521 | 0 | 254 | 333 | 211 / 266 |

| Stage, ms | Count | Mean | p50 | p90 | p99 | Machines' p50: half, 90%, last |
| --- | --: | --: | --: | --: | --: | --: |
| Admitted at the gateway | 500,000 | 1.5 | 0.95 | 3.2 | 10 | 0.9, 1.7, 1.7 (g4) |
| Batch sent | 500,000 | 0.5 | 0.18 | 1.5 | 4.7 | 0.18, 0.21, 0.21 (g4) |
| Back in a block | 500,000 | 105 | 99 | 176 | 201 | 94, 176, 176 (g5) |
| - the leader's queue | 103,469 | 8.9 | 7.4 | 21 | 31 | 7, 14, 14 (v03) |
| - block built and sent | 4,774 | 2 | 1.5 | 3.8 | 7.9 | 1.6, 1.9, 1.9 (v04) |
| - taken up by a validator | 395,376 | 39 | 32 | 81 | 98 | 32, 79, 95 (v25) |
| - executed, and 1b signed | 395,376 | 1.8 | 1.5 | 3.3 | 7.5 | 1.5, 1.8, 1.9 (v04) |
| - taken up by a gateway, since it was begun | 23,895 | 40 | 38 | 82 | 93 | 35, 82, 82 (g5) |
| - checked there | 23,895 | 0.93 | 0.72 | 1.5 | 5 | 0.84, 0.97, 0.97 (g1) |
| Decided and verified at the gateway | 500,000 | 143 | 147 | 160 | 179 | 149, 156, 156 (g1) |
| - 1b synced | 253,245 | 2.4 | 1.6 | 4.9 | 14 | 1.5, 3.8, 6.5 (v18) |
| - polka, and 2a signed | 248,335 | 75 | 71 | 100 | 114 | 60, 97, 98 (v02) |
| - 2a synced | 248,333 | 2.3 | 1.4 | 4.9 | 14 | 1.3, 3.9, 6.4 (v18) |
| Answered | 500,000 | 0.8 | 0.42 | 1.8 | 6.7 | 0.47, 1.1, 1.1 (g4) |
| The client: sending, retries and verifying |  | 6.4 |  |  |  |  |

| Machines | Validators' mean | Half, 90%, most | Gateways' mean | Half, 90%, most |
| --- | --: | --: | --: | --: |
| Computing, % | 29 | 30, 34, 36 (v04) | 36 | 35, 43, 43 (g1) |
| In the kernel, % | 8.2 | 8.2, 10, 13 (v07) | 8.4 | 8.9, 9.5, 9.5 (g1) |
| Other programs, mostly the tunnel, % | 17 | 16, 24, 28 (v07) | 9.1 | 8.8, 11, 11 (g3) |
| Waiting for the disk, % | 8.5 | 8.5, 12, 13 (v06) | 0.79 | 0.76, 1.2, 1.2 (g4) |
| Idle, % | 35 | 31, 48, 64 (v25) | 39 | 36, 56, 56 (g2) |
| Taken by the host, % | 3.3 | 0.42, 15, 27 (v18) | 6.2 | 3.3, 23, 23 (g4) |
| Threads waiting for a core | 1.5 | 1.4, 3.3, 3.5 (v04) | 1.1 | 1.2, 2.4, 2.4 (g4) |
| The busiest thread, % of a core | 36 | 31, 54, 57 (v04) | 48 | 46, 56, 56 (g3) |
| Sent, Mbit/s | 69 | 62, 127, 140 (v07) | 13 | 14, 15, 15 (g5) |
| Sent, packets a ms | 13 | 11, 20, 22 (v02) | 6.4 | 6.6, 7, 7 (g5) |
| Packets dropped for want of room, a second | 0 | 0, 0, 0 (v10) | 0 | 0, 0, 0 (g5) |

| Cost | A second | For each booking | Of which |
| --- | --: | --: | --: |
| CPU, ms | 89,855 | 3.6 | validators 81%, gateways 13%, generators 6.4% |
| Blocks | 239 | 0.0096 | joint batch 58%, base batch 42%, base empty 0.063%, joint empty 0.042% |
| Messages | 207,963 | 8.3 | vote 60%, proposal 10%, answer 7.3%, ask 7.3%, authenticated_polka 5.5%, heartbeat 3.1% |
| Signatures | 156,262 | 6.3 | ed25519_checked 79%, bls_signed 16%, ed25519_signed 3.5%, bls_checked 1.5% |
| Syncs | 25,441 | 1 |  |
| Messages' kB | 322,597 | 13 |  |

- **The slowest.** The 4,931 bookings that waited over 330 ms or got no answer came from eu-central 57%, ap-northeast 43%. They were train-hotel 61%, flight-hotel 35%, single 3.1%. They were due in second 4 18%, second 6 13%, second 17 13%, second 9 9.5%.
- **Validators** used 72 cores. Half, 90% and the last used 0.37, 1.1, 1.6 (core-16). The busiest thread was `hotel+rail` of core-16, which ran for 57% of the time, and waited for a core for 22%.
- **Gateways** used 12 cores. Half, 90% and the last used 2.3, 2.8, 2.8 (gateway-us-east). The busiest thread was `worker 1` of gateway-us-west, which ran for 56% of the time, and waited for a core for 13%.
- **Calls for another leader:** the leader is silent 2.
- **Histories:** check ok; check ok; check ok; check ok; check ok.

### `tessera` at 100,000 a second, the second run

| Bookings | Offered a second | Committed | Missed | p50, ms | p99 | Round trips alone |
| --- | --: | --: | --: | --: | --: | --: |
| All | 100,000 | 86,590 | 142,130 | 472 | none | 211 / 266 |
| `flight-hotel` | 45,961 | 38,625 | 90,201 | 444 | none | 211 / 266 |
| `single` | 7,982 | 7,468 | 62 | 313 | 2,259 | 211 / 266 |
| `train-hotel` | 46,057 | 40,497 | 51,867 | 526 | none | 211 / 266 |

| Stage, ms | Count | Mean | p50 | p90 | p99 | Machines' p50: half, 90%, last |
| --- | --: | --: | --: | --: | --: | --: |
| Admitted at the gateway | 1,857,870 | 8.8 | 2.7 | 19 | 96 | 2.6, 11, 11 (g4) |
| Batch sent | 1,857,870 | 25 | 0.94 | 54 | 288 | 0.82, 3.8, 3.8 (g4) |
| Back in a block | 1,857,870 | 288 | 232 | 533 | 1,451 | 247, 388, 388 (g4) |
| - the leader's queue | 68,559 | 23 | 12 | 33 | 244 | 12, 15, 15 (v03) |
| - block built and sent | 3,333 | 5.7 | 2 | 14 | 43 | 3.9, 5.8, 5.8 (v02) |
| - taken up by a validator | 265,522 | 68 | 56 | 135 | 252 | 51, 104, 121 (v25) |
| - executed, and 1b signed | 265,522 | 6.3 | 2.8 | 15 | 49 | 2.7, 3.9, 4.6 (v15) |
| - taken up by a gateway, since it was begun | 16,320 | 89 | 62 | 184 | 639 | 57, 106, 106 (g5) |
| - checked there | 16,320 | 9.6 | 1.1 | 10 | 106 | 1.3, 1.5, 1.5 (g3) |
| Decided and verified at the gateway | 1,857,870 | 163 | 156 | 261 | 394 | 141, 231, 231 (g1) |
| - 1b synced | 201,433 | 4.9 | 2.4 | 10 | 42 | 2.1, 6.6, 15 (v15) |
| - polka, and 2a signed | 194,040 | 87 | 80 | 137 | 246 | 73, 107, 109 (v05) |
| - 2a synced | 194,023 | 4.3 | 2 | 9.6 | 35 | 1.9, 6.1, 14 (v15) |
| Answered | 1,857,870 | 8.8 | 4.8 | 21 | 61 | 5, 13, 13 (g4) |
| The client: sending, retries and verifying |  | 253 |  |  |  |  |

| Machines | Validators' mean | Half, 90%, most | Gateways' mean | Half, 90%, most |
| --- | --: | --: | --: | --: |
| Computing, % | 36 | 38, 43, 46 (v11) | 53 | 52, 61, 61 (g1) |
| In the kernel, % | 9.9 | 10, 13, 13 (v01) | 11 | 11, 11, 11 (g4) |
| Other programs, mostly the tunnel, % | 16 | 16, 21, 22 (v01) | 12 | 12, 14, 14 (g1) |
| Waiting for the disk, % | 7.4 | 7.1, 9.8, 11 (v23) | 0.84 | 0.89, 0.97, 0.97 (g5) |
| Idle, % | 26 | 25, 37, 55 (v25) | 18 | 15, 32, 32 (g2) |
| Taken by the host, % | 4 | 0.25, 15, 36 (v15) | 5.1 | 4.2, 16, 16 (g4) |
| Threads waiting for a core | 2.7 | 2.4, 5, 6.5 (v01) | 4.9 | 4.8, 7, 7 (g4) |
| The busiest thread, % of a core | 36 | 36, 42, 47 (v02) | 49 | 49, 56, 56 (g1) |
| Sent, Mbit/s | 140 | 133, 245, 302 (v16) | 22 | 22, 27, 27 (g2) |
| Sent, packets a ms | 18 | 18, 30, 34 (v16) | 7.1 | 7.1, 8.1, 8.1 (g2) |
| Packets dropped for want of room, a second | 0 | 0, 0, 0 (v10) | 69 | 0, 320, 320 (g4) |

| Cost | A second | For each booking | Of which |
| --- | --: | --: | --: |
| CPU, ms | 116,321 | 1.3 | validators 78%, gateways 13%, generators 9% |
| Blocks | 167 | 0.0018 | base batch 55%, joint batch 45%, base empty 0.09%, joint empty 0.06% |
| Messages | 170,534 | 1.8 | vote 59%, proposal 8.3%, ask 7.7%, answer 7.7%, authenticated_polka 5.4%, heartbeat 4.1% |
| Signatures | 103,421 | 1.1 | ed25519_checked 75%, bls_signed 20%, ed25519_signed 3.5%, bls_checked 1.8% |
| Syncs | 18,787 | 0.2 |  |
| Messages' kB | 844,253 | 9.1 |  |

- **The slowest.** The 142,130 bookings that got no answer came from eu-central 73%, us-west 7.6%, us-east 7.6%, ap-northeast 7.1%. They were flight-hotel 63%, train-hotel 36%, single 0.044%. They were due in second 16 12%, second 17 12%, second 18 10%, second 19 8.7%.
- **Missed:** overloaded 138,642, behind 3,054, pending 434.
- **Validators** used 91 cores. Half, 90% and the last used 0.49, 1.1, 1.5 (railhotel-05). The busiest thread was `air+hotel` of core-06, which ran for 47% of the time, and waited for a core for 23%.
- **Gateways** used 15 cores. Half, 90% and the last used 2.9, 3.4, 3.4 (gateway-us-east). The busiest thread was `air+hotel` of gateway-us-east, which ran for 56% of the time, and waited for a core for 26%.
- **Calls for another leader:** the leader hands off 455, the leader is silent 1.
- **Histories:** check ok; check ok; check ok; check ok; check ok.
