# The figures of 0.2.0 to 0.5.0

These are what the manual gave for three ledgers until 0.5.0. Each section names its build, and none was measured with convoys. [Performance](../docs/performance.md) has the current figures, and [another page](timings-up-to-0.5.0.md) those of single features.

## Method

The *reference layout* runs the 145 validators of `tessera` on 25 eight-core machines, five in each region. One more machine in each region has a gateway and a
[load generator](../docs/bench.md). The machines have the [reference round trips](../reference/round-trips-ms.csv) between them and an MTU of 1,500. The product's settings and the kernel's
are their defaults. Signatures, encryption, syncs and execution are on, each booking brings three reads, and every certificate is verified.

To repeat it, add a `host` column to `reference/tessera.csv` that deals each region's validators to its machines in turn, and
[start that network](../docs/deployment.md#a-test-network-on-many-machines) with `ROUND_TRIPS` set. Then run this beside each gateway, with one start time for all:

```sh
chimera bench --genesis genesis.json --gateway REGION=http://127.0.0.1:8400 --workload holiday --rate 25000 --seconds 30 \
    --generator I/5 --start-at UNIX_S --patience-ms 8000 --history I.jsonl --report I.json
chimera check --scope all I.jsonl
chimera bench --merge 1.json 2.json 3.json 4.json 5.json
```

The figures are of 8f3b3eb on virtual AMD EPYC machines, whose traffic goes through a tunnel on their own cores. Times are in ms, and cells list every run that reported. Nothing was
missed, and every history passed. Hosts took back 1 to 7% of the CPU on average, and up to 27% of one machine. No machine was replaced.
[The probe](../experiments/path-probe), which sends the same messages with no consensus logic, gave a p50 of 231 and a p99 of 294 on these machines with 0.1% loss.

## Steady load

Runs last 30 s. Of three, the second had BBR as the system's congestion control, and the others CUBIC.

| Between regions | Workload | p50 | p99 | Target |
|---|---|--:|--:|--:|
| No added loss | `holiday` | 246, 245, 248 | 315, 313, 314 | 240 and 305 |
| | `rush` | 251 | 322 | |
| 0.1% loss | `holiday` | 245, 243, 248 | 316, 315, 319 | 245 and 320 |
| | `rush` | 251, 252, 255 | 339, 349, 346 | |
| 1% loss, and up to 5 ms of jitter | `holiday` | 263, 261, 257 | 328, 324, 326 | 260 and 350 |
| | `rush` | 263 | 410 | |

The targets are the same for both workloads. So `holiday` meets those for p99 wherever there is loss, and is up to 3 ms over for p50. The others are missed.
With 0.1% loss and BBR, 0.1.0 gave 295 and 959 on these machines. On another set, in turn with three runs of 0.2.0, its p99 was 773, 1,832 and 2,057.

With `holiday` and 0.1% loss, linearizable reads have a p99 of 252 to 257, and local ones of 4.5 to 6.2. The busiest validator sends 5.8 to 6.4 times the bytes that it orders, where the target is five.

The next runs are of `holiday` with 0.1% loss, one each, on other machines of the same kind.

| Condition | p50 | p99 |
|---|--:|--:|
| Ten minutes, across snapshots and handoffs | 247 | 364 |
| Each of those minutes but one | | 307 to 351 |
| That one, in which a heavy validator in each region lost its disk and copied a snapshot | | 840 |
| Each machine is capped at 200 Mbit/s | 257 | 354 |
| The leader's machine loses three quarters of its CPU, from 10 s later | | 319 |
| The leader's machine sends 10 ms late, from 10 s later | | 322 |
| Every sync takes 5 ms, on an earlier build | 259 | 330 |
| The first second after an idle minute, on two earlier builds | | 413, 336 |

## Faults

These are runs of `holiday` for 20 s with 0.1% loss. The fault comes in the middle and stays, so p99.9 is close to the longest wait. *The leader* is that of `hotel+rail`.

| Fault | p99.9 | Target | p99 from 3 s later |
|---|--:|--:|--:|
| The leader gets SIGTERM* | 382, 403, 404 | 450 | 337, 327, 362 |
| It is killed* | 519, 602 | 600 | 335, 325 |
| It is paused* | 522, 534, 508 | 600 | 335, 330, 400 |
| Its machine is cut off* | 593, 644 | 600 | 413, 331 |
| The same, with 1% loss and jitter | 700 | 650 | 377 |
| Its machine's disk does 200 operations a second* | 414 | 700 | 334 |
| Its machine loses 5% of what it sends* | 369 | 700 | 351 |
| Its machine can send, but not receive† | 584 | 700 | 411 |
| An aggregator's machine can send, but not receive† | 422 | 700 | 340 |
| The validators of the leader's region are cut off* | 932, 925 | 850 | 436, 448 |
| Eight machines with 32.9% of the weight are cut off† | 1,314, 1,197, 1,054 | 1,500 | 496, 506, 487 |
| Three random sets of machines with just under a third† | 962, 707, 624 | 1,500 | 470, 464, 452 |

\* These count four regions. The report from the fifth, which is nearest to the leader and waits least, was lost.

† These are of 166730d, which [sent some copies of votes late](packets.md#copies-that-found-no-room).

After the last three faults a quorum needs farther validators, which adds about 100 ms whatever the protocol.

## Restarts and outages

| Event | Wait | Measured on |
|---|---|---|
| One validator with about a million bookings restarts | It votes again after 2.2 s. | the reference layout |
| Every process is killed | Bookings stop for 5.0 s, or for 6.3 s amid moves. The target is 3 s. | the reference layout |
| A partner goes dark | A unit is home and sold after 2.6 s, and bundles resume 2.3 s after the partner returns. Without load those take 2.0 and 1.2 s. | the reference layout |
| One validator restarts with a damaged disk | It is away about 0.8 s longer, which adds up to 4% to that minute's p99. | 7 validators at 25,000 a second ([3 runs](damaged-disks.md#what-it-costs-holiday)) |
| The same in a large network | The p99 of a 20 s run rises by 2.5%, by the medians. | 145 validators on 25 machines, at 25,000 a second ([3 runs](reference-layout.md#where-it-ended)) |
| Six or seven nearly empty disks are damaged at once | All is repaired after 2.6 to 5.2 s. | 7 validators under light load ([3 rounds](damaged-disks.md#under-load)) |
| One or four disks with 900,000 bookings are damaged | All is repaired after 9 to 22 s, and bookings stop for up to 19 s. | 7 validators under light load, short of CPU ([2 rounds](damaged-disks.md#under-load)) |
| A partner goes dark five times in a row | Each time a unit is home and sold after 1.6 to 2.2 s, and bundles resume 0.8 to 1.4 s after each return. | 7 validators under light load ([3 runs](dark-partners.md#on-real-processes)) |
| All of a ledger's validators are replaced at once | Bundles stop for 1.1 to 2.3 s, or for 3.3 to 7.4 s when CPU is short. The wait grows with the state that the newcomers must copy. | 7 validators at 2,000 a second ([3 runs and 2 runs](pacemaker.md#overload-tenure-and-new-validators)) |
| A validator with 100 million bookings starts | It is ready after 17 to 25 s. | 4 idle validators with four cores each ([8 starts](booking-store.md#on-a-network)) |

The networks of seven validators ran on one 32-core machine, mostly beside other programs. With 24 validators on one core, most bookings took 2 s and the slowest 17 s. When CPU is short, a restart can take [5 to 9 s](replay-time.md#where-it-stands), and a [power loss](figures-of-0.1.0.md#recovery) or bringing units home half a minute.

## Larger loads

These are single runs on builds shortly before 8f3b3eb. [The journal](packets.md) has their layouts and what was tried.

| Run | Result |
|---|---|
| The reference layout at 100,000/s | With no reads, p50 is 292 and p99 460. With the leader killed, p99.9 is 658, and no booking is turned away. With 0.5.0 and three reads for each booking, p50 is 379 to 482, and [many are turned away](where-the-time-goes.md#tessera-at-100000-a-second). |
| 15 validators with an MTU of 60,000, offered 400,000/s | They commit 296,000/s. The target of 500,000/s is missed. |
| The same at 200,000/s for a minute | p50 is 356 and p99 1,938, and 91 of 12 million bookings are turned away. |
| 1,000 validators in twelve ledgers at 25,200/s, while a tenth of the machines fail | p50 is 417 and p99 2,482, with nothing missed. The target of 500 is missed, and at 60,000/s this network collapses. |

## On one machine

`benchmarks/measure` starts a localnet with WAN delay and loads it. Validators, gateways and the generator then share the cores, so CPU sets the figures.

```sh
cargo build --release -p chimera
benchmarks/measure --rate 25000 --seconds 20 --check
```

That is `holiday` on `tessera`, which nearly fills 32 virtual AMD EPYC cores. So runs differ widely, and a poor one turns bookings away. Every history passed.
The two builds ran in turn, without link-time optimization. That of 0.5.0 lacks only its last fixes.

| Build | p50 | p99 | Turned away, of 500,000 | Validators' cores | CPU that the host took, % |
|---|--:|--:|--:|--:|--:|
| 0.5.0 at b259ffff | 584, 447, 577 | 1,051, 856, 1,052 | none | 20.1 to 20.3 | 2, 0, 2 |
| 0.4.0 | 991, 479, 495 | none, 1,696, 1,020 | 31,497, 0, 0 | 20.1 to 21.2 | 0, 0, 2 |

So the two releases are about level, and the target of a p99 of 360 on 15 cores is missed. [The journal](costs-beside-blocks.md) says where the CPU goes.

These older runs are of f1b3384, for 10 to 15 s on 32 faster Zen 5 cores, of which the host took 3% at most. Only the histories of the first two rows were checked, and they passed. Those two ran in turn.

| At 25,000/s | p50 | p99 | Validators' cores | Their GiB |
|---|--:|--:|--:|--:|
| `tessera` | 255, 255, 254 | 335, 343, 346 | 16.9 to 18.1 | 17 to 18 |
| The same under 0.1.0 | 253, 252, 274 | 326, 322, 366 | 16.9 to 18.6 | 10 |
| `tessera-flat` | 346 | 502 | 20.7 | 15 |
| `rush` on `tessera`, which falls behind | 1,023 | 5,001 | 24.1 | 29 |
| 45 validators of equal weight, with no reads | 257, 253, 250 | 339, 339, 324 | 17.5 to 17.7 | 6 |
| The same with `--block-interval-ms 80` | 281 | 369 | 11.2 | 6 |

## Beside other systems

[Mysticeti](mysticeti.md) ran in turn with the 45 validators above, on the same machine and with the same round trips. It orders transactions of 96 bytes, and
has no client, execution, syncs or encryption. Chimera checks one signature for a batch, and not for each bundle. Its gateways and generator took another 5 to 8 cores.

| | Chimera | Mysticeti |
|---|--:|--:|
| p50 at 25,000/s | 257, 253, 250 | 423, 424, 421 |
| p99 at 25,000/s | 339, 339, 324 | 584, 592, 581 |
| Validators' cores at that rate | 17.5 to 17.7 | 13.3 to 13.8 |
| With 100,000/s offered, in one run | commits 95,200, and turns the rest away | commits all, at a p99 of 674 |
| With 130,000/s offered, in one run | commits 101,600 | commits all, at a p99 of 2,068 |

So Chimera answers sooner, while Mysticeti takes less CPU and reaches a higher rate.

## What limits it

- **On separate machines, the network.** About 30 ms of the median are the product's own: 17 between a proposal and its decision, 6 of waiting for the next block, and the rest at the
  gateway, the leader and the client. [The journal](reference-layout.md) has each stage.
- **Packets, in large networks.** 1,000 validators send about 800,000 a second whatever the load, [mostly votes and the questions of linearizable reads](packets.md#1000-validators).
- **On one machine, each block's fixed cost**, which is [2.4 times its least possible](block-roofline.md).
- **At high rates, the leader's thread.** It takes [6.5 µs for a booking](packets.md#the-highest-rate), which allows about 150,000 a second in one partition.

[The figures of 0.1.0](figures-of-0.1.0.md) include what hasn't been measured again: 100 million stored bookings, floods, overload and two-phase commit.
