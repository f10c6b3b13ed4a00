# One machine, after 0.1.0

**The problem.** The pacemaker, the tempo and the transport were tuned on separate machines, and private gateways weren't measured end to end.
The aim was that `holiday` on `tessera` at 25,000/s, on one 32-core machine, be no slower than 0.1.0 (207feaa). **It was narrowly missed.** The system
was somewhat slower before private gateways, and much slower with them. Cheaper extracts and a new pace took back most of that, and
[the last section](#where-it-stands) has the result.

Each table is from a fresh virtual machine with 32 AMD EPYC cores, with the builds in turn. Times are in ms. *Cores* are those of the validators,
and *GiB* their memory at the end. *Blocks* are those of the busy partitions in a second. *Timeouts* count log lines of all validators since the
start, handoffs included, so one change of leader makes about a hundred.

## Before private gateways

`benchmarks/measure --patience-ms 8000 --rate 25000 --seconds 15 --check`. Nothing was missed, and every history passed.

| Build | p50 | p99 | Cores | GiB | Blocks | Timeouts | CPU that the host took |
|---|--:|--:|--:|--:|--:|--:|--:|
| 207feaa | 336, 277, 306 | 713, 383, 498 | 17.8, 18.4, 17.8 | 11 | 18, 22, 19 | 1,526, 1,227, 1,255 | 9%, 0, 6% |
| ad7bd2c | 339, 321, 308 | 593, 494, 1,013 | 19.9, 20.1, 20.2 | 12 to 13 | 19 | 959, 283, 685 | 0 |

The ranges overlap only because the host disturbed two runs of 207feaa. The newer build uses two more cores for no more blocks, nearly all on the
partitions' own threads. In each of its runs one validator also warned that its disk was stuck.

The next runs had 45 validators of equal weight, all in three ledgers, with `--rate 70000 --seconds 10 --reads-per-booking 0 --patience-ms 0`. Their histories weren't checked.

| Build | Committed/s | p50 | Cores | Timeouts |
|---|--:|--:|--:|--:|
| 207feaa | 63,900, 69,900, 67,500 | 531, 464, 504 | 18.2, 19.1, 18.8 | 8, 0, 4 |
| ad7bd2c | 60,900, 59,600, 60,700 | 625, 595, 555 | 19.6, 20.0, 19.7 | 111, 137, 125 |

So the [lower rate](booking-cost.md) is real, but it is a tenth and not a quarter. Nearly all of the timeouts called the leader silent, which takes 150 ms at the least.

One run of ad7bd2c on `tessera` with `localnet up --loss 1`, for 12 s, gave 421 and 898 with nothing missed. It doesn't measure the datagram transport: processes logged 33,409 times
that they couldn't open a UDP socket, as the address was in use. Since fbc80e0 a dialer's datagrams use the port of its stream.

## With private gateways

The same load for 10 s, unchecked. Both sides were built with 16 code generation units. No run lost CPU to the host.

| Build | p50 | p99 | Committed/s | Cores | GiB | Timeouts |
|---|--:|--:|--:|--:|--:|--:|
| 207feaa | 281, 281, 274 | 394, 563, 369 | all | 18.9, 19.1, 18.8 | 9 to 10 | 1,147, 1,708, not kept |
| a70444b | 759, 1,258 | 1,667, 2,746 | all, 23,450 | 22.5, 23.5 | 26, 24 | 1,393, 295 |
| a70444b with fewer heartbeats | 536, 678, 555 | 1,210, 3,617, 1,928 | all, 23,100, 24,000 | 21.8, 23.1, 22.5 | 25, 24, 24 | 578, 371, not kept |

The third run of the first and last rows was profiled. The two large partitions fall from 22 blocks a second to between 9 and 12.

## After two changes

Since 7454977 a resting standby on one host gets four heartbeats a second. Since 19e6058 only a validator that feeds a gateway keeps 48 MB of recent outcomes, and the
others keep 3 MB or 1.5 s. These runs have both changes, on ab6ea6c, and the command of the first table. Every history passed.

| Build | CPU that the host took | p50 | p99 | Committed/s | Missed | GiB | Timeouts |
|---|--:|--:|--:|--:|--:|--:|--:|
| 207feaa | 8% | 308 | 475 | 25,000 | 0 | 11 | 1,572 |
| Both changes | 14% | 2,976 | missed | 18,850 | 18,963 | 19 | 1,194 |
| 207feaa | 38% | 1,428 | 4,854 | 23,500 | 0 | 12 | 2,927 |
| Both changes | 37% | 8,667 | missed | 10,400 | 136,869 | 14 | 2,009 |
| 207feaa | 32% | 1,333 | 4,538 | 24,900 | 0 | 12 | 2,065 |
| Both changes | 17% | 3,342 | missed | 17,550 | 28,828 | 18 | 1,275 |
| Both changes, 15,000/s for 12 s, unchecked | 15% | 589 | 1,859 | 15,000 | 0 | 16 | 880 |

All that was missed was turned away as overload. The host was crowded, so these runs don't show what the changes gain: memory was lower, but fewer bookings had been made.
They do show that 207feaa keeps up with a third of its CPU gone, and that the newer build doesn't with a seventh gone. This build has no run on a quiet host.

## The causes

- **Every validator makes every block's extracts**, since the header commits to them. That adds [about 2 µs](private-gateways.md) to a booking. On separate machines it is a twentieth of
  a core at most at this rate. Here over a hundred validators pay it for each booking, and they use about three cores more, on a machine that was already over 80% busy. The profile shows it as records that are
  decoded and encoded again just after they were written (`Answer`, `Held`, `Units`), and as the sorting and packing of effects. None of those lines takes over 1% of the machine.
- **Every validator kept up to 48 MB of recent parts and outcomes for each partition**, although only a few feed a gateway. That fits the 15 GiB more.
  The store is bounded, and the runs of 10 s spent much of their time filling it.
- **Heartbeats woke the standbys.** On one host their blocks are held back so that they wake three times a second, but the leader sent them twenty heartbeats in that second. 0.1.0 had none.
  Sending a resting standby four saved 0.7 and 0.4 cores in the two pairs of runs of a70444b. The median was lower in both and p99 in one.
  The price is that a standby on one host notices a silent leader up to 225 ms later. Failover there wasn't timed again.

No single cause was found for the rest of the two cores. [A block's profile](block-roofline.md) is flat, and follows the number of wake-ups.

## The pace

With cheaper extracts the machine was only a little busier than under 0.1.0, yet waits were far longer. Counting each partition's blocks showed why.
The base chains kept 19 blocks a second, on 6.7 cores, while the two shared partitions paused until they had 11 to 16. That saved little, since most of
their cost is the bookings': they used 10.4 cores at 11 blocks a second, and 12.0 at 20. The base chains' polkas were hardly late, probably because the
scheduler runs threads with little work first. So the partitions that could have freed cores never saw the shortage.

These runs are of 4ba838a with switches, on Zen 3, for 11 s at 25,000/s. Cells are p50/p99, and the histories weren't checked.

| After a small block | `tessera` | Blocks, shared and base | `tessera-flat` |
|---|---|---|---|
| up to 1.6 intervals, as it was | 509/2,681, 361/661 | 11 and 18, 16 and 19 | 864/2,126 |
| up to 2.2 or 2.5, which blocks of this size didn't reach | 397/718, 422/758, 366/704, 335/545 | 13 to 18, and 19 | 1,083/5,145 |
| the same, with the polkas' baseline held to 8 ms | 355/568 | 15 and 19 | |
| twice the stretch for its size | 345/545, 311/447 | 18 and 16, 20 and 17 | 667/1,810 |

The second row is in effect the first again, and shows the noise. Those runs were also meant to vary the least interval, but the localnet sets that itself,
and the switch did nothing. Only the last row slowed the base chains, and it was the best. Four changes followed:

- **A much quieter partition leaves two and a half times the busiest one's real gaps.** It so slows down when that one does. With 8% of the bookings it can wait about
  100 ms before it sets the whole network's p99. Its own clients pay: their median is about 30 ms above 0.1.0's.
- **A leader pauses for less of the queue after a large block**, down to 40% of it. A pause makes the next block larger, and later still.
- **The window is at least 2 MiB.** It guards links, and one host has none. Lateness from a lack of CPU kept it small, and blocks with it.
- **The localnet's interval counts voters.** A block of 45 equal validators costs 93 ms of CPU, nearly as much as one of `tessera`'s, and they had 13 ms where that has 32. They now
  have 23, and `tessera-flat` 51.

They were measured only together, and with later changes to execution.

## Where it stands

bce3f39 and 207feaa, in turn on Zen 3, with `benchmarks/measure --patience-ms 8000 --rate 25000 --seconds 15 --check`. Nothing was missed, and every history passed.

| Build | p50 | p99 | Base chains' p99 | Cores | Gateways' cores | GiB | Timeouts | CPU that the host took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 207feaa | 284, 284, 278 | 413, 527, 370 | 368, 425, 345 | 18.4 | 4.8 | 11 | 1,406, 1,633, 813 | 2%, 0, 1% |
| bce3f39 | 310, 289, 419 | 480, 408, 749 | 416, 400, 531 | 19.5, 19.5, 18.4 | 4.3, 4.4, 3.7 | 18 to 19 | 27, 237, 337 | 1%, 0, 12% |

In the two undisturbed runs p99 is within 0.1.0's range, and the median is 5 to 30 ms higher. The shared partitions make 22 to 24 blocks a second, and the base chains 9 or 10.
Two more settings had one run each. With 3.2 times the gaps, up to 167 ms, it was 287/408. With a third of every pause it was 374/861, while the host took 5%.

The other runs of bce3f39 were on the same machine, for 15 s and unchecked. *Before* is one run of 4ba838a on another such machine, for 11 s.

| | Aim | p50/p99 | CPU that the host took | Cores | Before |
|---|---|---|--:|--:|---|
| 45 of equal weight, 25,000/s | p99 320 on 7 cores | 264/349, 262/354, 300/416 | 1%, 0, 14% | 17.7, 17.4, 15.9 | 308/494 on 19.3 cores |
| The same, 90,000/s offered, no reads | 150,000/s | 1,016/4,723 at 83,500/s | 0 | 19.8 | 61,100/s, with a switch on |
| `tessera-flat`, 25,000/s | p99 335 | 569/1,198, 475/827 | 7%, 2% | 19.5, 20.0 | 864/2,126 |
| `rush` on `tessera`, 25,000/s | p99 400 | overloaded: 17,900/s, and 18,686 turned away | 0 | | 14,100/s, with a switch on |

All four aims are missed. Seven cores can't go with a p99 of 320: at 93 ms for a block, they would pay for 15 blocks a second in each partition and for no booking. Mysticeti
wasn't run again.

## What to try next

- Memory is 7 GiB above 0.1.0's, and `rush` ends at 27 GiB with 95 snapshots begun. First touches of memory are slow in these virtual machines.
- The pace spends whatever CPU there is on more blocks. With 45 validators, `--block-interval-ms 32` or more should save cores for a few milliseconds.
