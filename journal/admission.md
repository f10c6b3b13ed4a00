# What a gateway takes on

## The problem

Above about half of its capacity, 0.3.0 made everybody wait instead of turning work away.

1. A gateway sent the leader up to 40,000 bookings, and narrowed its gate only once they had waited. By then nothing could be taken back.
2. A gateway that was short of CPU had its queue in the socket, ahead of admission.
3. Any second account dropped the first to the throttle's floor, and so did each change of leader.
4. A leader dropped batches in silence, so their gateway took them for ignored.

The aim was that 90% of capacity commits at a p99 under 1 s. Figures are single runs, and waits are in ms.

## The queue belongs in the gateway

`crates/admission` sends the validators a window of work, which is what they finish in a target time. The rest queues in the gateway, where it can still be turned away with no effect.
I first thought of deciding only at the gate. But a burst and the start of an overload look alike there.

These are runs of `chimera-wansim sale`, with what committed in a second, and p99. No leader was replaced.

| Design | `tessera` | `small` at 100 Mbit/s | `small` on one core | All its partitions on two |
|---|--:|--:|--:|--:|
| No admission | 124,900, 13,004 | 31,400, 16,735 | 25,100, 19,206 | 40,600, 16,436 |
| A target of 600, and a queue of 1/4 window | 104,600, 715 | 34,700, 943 | 22,400, 2,563 | 33,100, 2,254 |
| And gaps count under overload | 102,400, 740 | 34,200, 887 | 19,600, 796 | 22,900, 906 |
| And a target of 650, and a queue of 1/8 | 116,400, 851 | 35,400, 966 | 18,000, 879 | 24,900, 941 |
| That, paced | 129,400, 917 | 32,100, 1,127 | 20,300, 1,017 | 28,300, 1,008 |
| That, with a window of at least 3,000 bookings | 128,200, 809 | 34,500, 1,050 | 22,200, 1,409 | 31,500, 1,160 |
| **That floor only without a crowd, and a queue of 1/16** | 129,800, 823 | 32,800, 943 | 18,900, 858 | 24,900, 867 |

Runs on `tessera` scatter between 116,000 and 130,000, at two to nine times its capacity.

Validators that lack CPU commit in lumps. The window took the gaps for stalls, and so kept growing. With that mended, the two aims conflict there: only large, slow blocks spread a block's fixed cost.
Pacing, longer targets and the floor all moved along the same curve. I chose the prompt end, which commits 61 to 75%.

The floor is for a network that is slow below its capacity. With `tessera` on 12 cores at 25,000/s, a window without it turned 7,391 away and only brought the median from 872 to 803. Now it turns none away.

A cold start at 69,000/s in a partition turns about 6,000 away while the window grows, and one at 46,000/s none. Letting a surge wait longer cured that, but took p99 at the start of a sale to 1,100.

## Unread input

Its age can't be measured, since most of it may be at the client. The time for which a stream has had input without a break bounds it, and needs nothing from the kernel or from HTTP/2.
A real gateway on one core, with a capacity of 80,000 bookings a second, did this:

| Offered, times capacity | 1 | 2 | 4 | 10 |
|---|--:|--:|--:|--:|
| Committed | 76,000 | 74,000 | 44,000 | 27,000 |
| p99 | 120 | 240 | 330 | 1,050 |

Refusing a line cost 0.9 µs and serving it 12.5, so at ten times capacity refusals took two thirds of the core, and 8% of lines went unanswered. Finding quotes a word at a time has since saved about 0.14 µs.
To keep 90% a refusal would have to cost 0.14 µs in all, so clients must send less instead.
Five gateways on one core fell from over 8,000/s to 4,200 when offered 100,000. A third of that core went to the API, and a third to three quiet base chains.

## Accounts

These are p99s of the other account at 25,000/s, over the run and from 3 s after a flood began. Without a flood it is 295.

| The throttle | Flood of bookings | Flood of work |
|---|--:|--:|
| One rate, from the floor (0.3.0) | 339, 339 | 351, 353 |
| One rate, once the pace sees a queue | 1,062, 913 | 498, 427 |
| One rate, once polkas are 15 ms late | 359, 358 | 498, 379 |
| **Twice each account's usual rate**; three seeds | 324 to 329, 322 | 349 to 356, 356 |
| The same, with floods held from 10 ms of lateness instead of 4 | 330, 331 | 354 to 360, 364 |

A throttle that waits for late polkas gives a flood a round trip of full blocks. An account's own past tells a flood from steady traffic at once.
At 69,000/s in one partition, a second account's trickle leaves p99 at 357. On real processes at 64,000/s it was 224, 417 and 238 alone, and 350, 137 and 234 beside one.

The price is that a sale looks like a flood. Beside a trickle it commits 34,000/s instead of 120,000 on noisy machines, with either threshold.

## Failures under load

These have `--noisy --admission --transport datagrams --seconds 12 --settle-seconds 8`. `--rate 200000` is 92,000/s in the partition, or three quarters of its capacity.
Cells have p99.9, and p99 from 8 s later. The last column leaves out the 25,000 of the cold start.

| Fault | `--rate 25000` | `--rate 200000` | Turned away |
|---|--:|--:|--:|
| `none` | 335, 329 | 475, 411 | 0 |
| `kill-leader` | 445, 333 | 732, 410 | 0 |
| `kill-gateway` | 438, 299 | 685, 373 | 6,000 |
| `silent-leader` | 571, 334 | 1,148, 460 | 55,000 |
| `cut-region` | 681, 439 | 1,428, 617 | 89,000 |
| `wipe-leader` | 437, 330 | 1,315, 423 | 82,000 |
| `rolling-restart`, which goes on | 462, 341 | 916, 798 | 74,000 |

None collapses or costs a further term, but the last four cost two to three times as much. Without admission, p99 was still 1,344 from 3 s after the region was lost.
A silent leader is noticed after 400 ms instead of 150, probably since large blocks ask for patience. The others weren't traced to one cause.

The many refused blocks after a change of leader cost nothing. A lagging validator locked on a later polka, and then reported earlier proposals as breaking its lock. It now skips them.

## Real validators

With seven validators on two cores of a busy machine, `benchmarks/overload 100000` committed 43,000 to 45,000/s under the first design, with 45% under 1 s. One run of 0.3.0 under other background load committed 67,800.

A development build on two such cores was full at about twice `flash-sale`'s usual 8,000/s. From before the sale to during it, p99 of bystanders went from 544 to 1,021, and that of payments from 648 to 1,968.
Three quarters of the crowd's neighbours were turned away, since a connection was sure of only a 64th of the gate. It now has an even share among those that are busy.
`checkout` at 10,000/s on three cores committed everything, at a p99 of 2,603. No history was checked.

## What is left

- The chosen design hasn't been run on real processes in turn with 0.3.0, and the manual has no plot.
- Why a far gateway falls seconds behind wasn't traced. It is still sent every record of its account.
- Single requests aren't turned away for lack of CPU, and `queries/queue.rs` still has its own limit of 2 s.
- One partition's overload still takes validators' CPU from the others.
