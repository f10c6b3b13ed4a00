# What a gateway takes on

## The problem

Above about half of its capacity, Chimera made everybody wait instead of turning work away. There were four causes.

1. A gateway sent the leader all that it had admitted, up to 40,000 bookings, and narrowed its gate only once they had waited. By then nothing could be taken back, and payments queued with the rest.
2. A gateway that was short of CPU had its queue in the socket, ahead of admission.
3. Any second account dropped the first to the throttle's floor, and so did each change of leader.
4. A leader dropped batches in silence, so their gateway took them for ignored.

## The queue belongs in the gateway

`crates/admission` sends the validators a window of work, which is what they finish in a target time. The rest queues in the gateway, where it can still be turned away with no effect.
I first thought of deciding only at the gate. But a burst and the start of an overload look alike there, so it must either refuse bursts or admit seconds of backlog.

These are single runs of `chimera-wansim sale --transport datagrams --noisy`, which offer one partition of `tessera` 230,000 and 1,150,000 bookings a second. Each cell has what committed in a second, and p99 in ms.

| Target under overload | 230,000/s | 1,150,000/s |
|---|--:|--:|
| No admission | 139,000, 5,247 | not run |
| The quickest batch and 200 ms | 104,000, 663 | 94,000, 700 |
| The same, paced | 104,000, 682 | 104,000, 725 |
| **And 300 ms, up to 600** | 118,000, 776 | 120,000, 882 |
| The same, paced | 119,000, 930 | 124,000, 849 |
| And 400 ms, up to 700 | 128,000, 1,003 | 117,000, 1,039 |

No leader was replaced, and with admission p99 was about 330 ms from 2 s after the sale. The choice commits 85% of what these machines do when waits have no limit, which misses the aim of 90%.
Where links are the limit it commits more than before: 34,700 against 31,400, with a p99 of 0.94 s against 16.7. That run is a test.
I expected much from pacing the window, since blocks refill it in lumps. It gained no more than the runs' scatter, so it isn't in the code.

Two first versions failed their tests. The queue's clock advanced only with arrivals, so a closed gate froze it and bookings waited 2.3 s. And bulky bookings filled the window of the ordinary ones.

## Unread input

Its age can't be measured, since most of it may be at the client. The time for which a stream has had input without a break bounds it, and needs nothing from the kernel or from HTTP/2.
A development build of a gateway on one core, at twice its capacity, answered everything, and accepted bookings took 0.16 s at the median. Beside a flood of reads all bookings committed, and waited 1.1 times as long.
No read was turned away in that run, so it shows little.

## Accounts

The throttle now begins only once polkas are late. At 77,000 bookings a second, p99 was 46, 46 and 143 ms alone, and 46, 143 and 112 beside a second account's trickle.
The price is that a flood gets one round trip of full blocks before anybody can know. These are p99s of the other account in the simulator, over the run and from 3 s after the flood began. Without a flood it is 295 ms.

| Validators count as behind | Flood of bookings | Flood of work |
|---|--:|--:|
| Always, at first (0.3.0) | 339, 339 | 351, 353 |
| By the pace's measure, which excuses a block's size | 1,062, 913 | 498, 427 |
| When four polkas are 35 ms late | 413, 401 | 501, 436 |
| 22 ms | 367, 367 | 498, 401 |
| **15 ms** | 359, 358 | 498, 379 |

## Refused blocks

I guessed that a lagging successor builds below its voters' locks. The traces showed something else, also within one term. A validator that lags locks on a later polka before it has looked at earlier
proposals, and then reported each as breaking its lock. Those blocks had their polkas, so it cost nothing. Skipping them took a run with a lost region and stalls of 200 ms from 150 refusals to none.

## Real processes

These are single runs of `benchmarks/overload`, on a machine with other work. The seven validators had two cores in all. Waits include retries for 3 s. The payments' own lane wasn't built yet, and no history was checked.

| Offered | Attempts | Committed | Accepted attempts under 1 s | p99, ms | New leaders |
|--:|--:|--:|--:|--:|--:|
| 10,000 | 10,000 | 10,000 | all | 356 | 0 |
| 30,000 | 30,000 | 30,000 | all | 460 | 0 |
| 100,000 | 245,000 | 44,700 | 44% | 3,672 | 0 |
| 300,000 | 698,000 | 46,400 | 59% | 3,967 | 0 |

In one later run at 100,000/s, under other background load, 0.3.0 committed 67,800, had 73% under 1 s, and changed one leader. So this may be a regression; the two haven't been run in turn.
With all gateways on one core and the validators on eight, 20,000/s offered committed 9,000, and 100,000/s only 3,700, with 28% and 20% under 1 s. That is a collapse, and it wasn't traced.

## What is left

- Trace that collapse, and run 0.3.0 in turn on a quiet machine.
- With full validators, accepted bookings miss the aim of 1 s. The likely cause is `GAP_MAX_MS`: starved validators commit less often than every 250 ms, and the window takes the rest of each gap for a stall. Try letting a gap count for twice the one before.
- `flash-sale` and `checkout` haven't been measured, and the manual has no plot.
- With a region lost at 92,000/s in one partition, the simulator commits 74,000. The quickest batch isn't learned anew during overload, which may be why.
- Why a far gateway falls seconds behind wasn't traced. It is still sent every record of its account.
- Single requests aren't turned away for lack of CPU, and `queries/queue.rs` still has its own limit of 2 s.
- One partition's overload still takes validators' CPU from the others.
