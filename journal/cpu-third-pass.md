# A third pass over the validators' CPU

**The problem.** After two passes over [a booking's cost](booking-cost.md) and one over [a block's](block-roofline.md), `tessera` on
[one machine](one-machine.md) was still slower than 0.1.0 and used 7 GiB more, `rush` overloaded the machine, and [Mysticeti](mysticeti.md) committed more. This pass
looked for what is large in the whole system, and not in execution alone. It found nothing large. The changes below take a few percent off a validator.

## Method

The machine had 32 Zen 5 cores, no counters, and a load of 40 to 300 from other work. One build's time for a booking varied by a quarter from run to run, even
with the builds running at once. **Pinning the builds to one core, where they take turns every few milliseconds,** brought the difference between them down to
about 1%. Figures for execution are from the inventory's `measure` example with `20000 250000 500 --warm`, three times in that way. It prints its last block's
hash, which was the same for every build. Figures for networks are from localnets that ran at the same time with a fixed interval between blocks.

## Where the time goes

These are shares of the validators' CPU at 7fc4a5a, from call graphs. The roofline's columns are those of the two earlier pages.

| | 20 equal validators, 3,000/s | Beside the roofline |
|---|--:|---|
| Waiting, receiving and sending, with TLS and the kernel | 33% | The localnet's delay wakes a thread twice for a message: when it arrives, and when it is due. |
| BLS shares | 11% | at it |
| Writing the log | 9% | at it |
| Execution, with extracts | 8% | 3 times; it is half of a shared partition's thread at 30,000/s |
| Pairings | 6% | a tenth above; see below |
| Ed25519 | 6% | at it |
| The replica and its driver | the rest | No function of theirs has over 1%. |

Beside 0.1.0, with 20 validators at 8,000/s, validators took 2.16 cores against 1.86. Of the 0.30, page faults were 0.11 and extracts about 0.05. The rest was
spread over the failure detector, the pacemaker and the transport. Partitions without traffic cost 1.7 times as much as they did.

**A first touch of memory costs about 5 µs a page here, at any time.** The virtual machine reports its free pages to the host, which takes them back, so
`benchmarks/touch-memory` helps only for seconds. At 200,000/s on separate machines, faults took as long as the loop that runs the bookings.

A validator keeps about 190 bytes for each booking, where 0.1.0 kept 140. By the sizes of its buffers it kept 700 more until the booking's block left the tree, about
two seconds later, where 0.1.0 kept about 250. On `tessera` the differences come to 1.6 and 2.4 GB. Stocking leaves another 10 MB in each validator, mostly the pools' names in the blocks' public parts.

## Each change

| Change | Its own gain |
|---|---|
| A hold that no later record of its block names is read from its bytes, and deadlines are sorted as runs, by radix | With `--holds`, 6.43, 5.39 and 5.83 µs a booking became 5.91, 5.09 and 5.44. |
| An answer is decoded into a box, and a hold of one run without a loop | Those became 5.81, 4.92 and 5.28. Without holds nothing changed. |
| A sum of votes is checked with one Miller loop for both factors | At best of 300, 1,222, 1,051 and 1,072 µs became 1,106, 961 and 964. Gateways spend a sixth of their time on pairings. |
| The allocator returns free memory after 60 s, not 4 | With 5 validators at 20,000/s, the gateways' faults fell from 9,900 a second to 4,200 and the validators' from 10,800 to 9,100, with no more memory. The CPU didn't differ measurably. |
| An extract reads the accounts' records from the book, a validator that feeds no gateway drops the tree over its outcomes, and pages of outcomes are filled by bytes | 700 bytes became 410. The example's memory fell from 118 MB to 104, and its time by 0 to 2%. |
| A standby on one host sleeps until its next heartbeat, and not for 75 ms | On a base chain it wakes 23 to 32 times a second, where it woke 31 to 37 times. With the row above, 49 validators took 3.20 and 3.54 cores against 3.24 and 3.63. |
| The records that a batch cancels or confirms, and those of the holds that are due, are found in a tight loop and prefetched | With 5 validators under `rush`, finding and decoding records took 5.3% of the shared partitions' threads where it took 7.1%, in one pair of runs. |
| A side's journal shrinks after a burst | Not measured apart. |

## What didn't help, or wasn't kept

- **Looking pools and keys up while a batch is decoded**, and prefetching the records that it cancels or confirms. It saved a pass and was meant to hide the misses.
  3.04, 3.37 and 3.18 µs became 3.11, 3.47 and 3.21. With holds it gained 0 to 3%, and on flushed caches nothing. The prefetch alone was then kept, as above.
- **Huge pages for the heap.** They removed 94% of the faults, and validators took 1.10 and 1.31 cores against 1.08 and 1.24, with half as much memory again.
- **Profile-guided optimization** gained the most: 20 validators took 3.70 and 3.93 cores against 3.98 and 4.27, five at 25,000/s took 1.63 against 1.71, and gateways 5 to 9% less.
  It takes two builds, a run between them and a matching `llvm-profdata`, so `cargo install` can't do it, and no published figure uses it. The first build had `-Cprofile-generate`,
  ran `holiday` and `rush` on a localnet for 10 s each, and the second had `-Cprofile-use`.
- **Standbys that hash nothing.** They are two thirds of `tessera`'s executions, and outcomes, extracts and signatures are about 0.9 µs of each. But a standby needs the extracts' root
  for its exports and snapshots, and a gateway may turn to it at any moment. Not built.
- **Keeping no outcomes, and executing a block again when a gateway asks.** That undoes and redoes every later block, just when a gateway has lost its source. Not built.

## Wrong guesses

- **Moves were thought to be dear in `rush`.** They walk a pool's unsettled effects, which took an eighth of execution in an overloaded run. On separate machines it isn't among the largest functions.
- **Standbys were thought to wake mostly for their timer.** Most of their wake-ups are probes, statuses and roll calls, each twice because of the localnet's delay.

## Where it stands

f1b3384, 207feaa and Mysticeti ran in turn on the quiet machine. [The manual](figures-up-to-0.5.0.md#on-one-machine) has the runs. Mysticeti was 885ae9f, bound to loopback, with
the reference round trips added at the receiver. Each transaction was timed only by the validator that made it, over 10 s that began 2 s into the load. With 130,000/s offered it
committed 139,400 in that time, since it was working off a backlog. Its limit wasn't looked for.

| Aim | Result | |
|---|---|---|
| `tessera` no slower than 0.1.0 | a p99 of 335 to 346 against 322 to 366, and a median 2 to 3 ms higher in two pairs of three | missed by 9 and 21 ms in those two |
| Half of Mysticeti's p99 at 25,000/s | 0.56 to 0.58 of it | missed |
| Half of its cores | 1.3 times; 0.83 with a block every 80 ms, at 0.63 of its p99 | missed |
| 1.5 times its rate | 0.78 at most | missed |
| `tessera-flat` at a p99 of 335 | 502 | missed |
| `rush` on `tessera` under 400 | 5,001 | missed |

At 101,600/s the validators spent 200 µs on a booking, or 4.4 each. The roofline for execution is 0.9, and about 3 are spent on it.

The gap to 0.1.0 lies in the base chains. Their bookings had 275 and 365 to 369 ms, where 0.1.0's had 251 to 264 and 320 to 344. [They leave two and a half times the busiest partition's
gaps](one-machine.md#the-pace) even when a quarter of the machine is idle.

A change that lets them give way only as far as the busiest partition's gaps have stretched, from 1.15 to 1.4 intervals, was built and **not kept, since it couldn't be judged**. Other work
shared the machine during its runs, which gave 605/1,153, 310/550 and 739/1,576, in turn with 307/1,512, 882/2,081 and an overload for 207feaa. Three more runs of 207feaa alone, beside a
build, gave 280/391, 263/341 and 263/339. It is the next thing to measure.
