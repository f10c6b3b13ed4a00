# Separate machines

Each figure is from one run. The machines were AMD EPYC virtual machines with 4 GiB a core, in five sites with the round
trips of `reference/round-trips-ms.csv` (five of them measured, each within 3 ms). Their traffic went through tunnels that
use the machines' own cores. Bandwidth had no cap and was not measured; the most that one validator sent over a run
was 59 MB/s. `deploy/generate.sh` made the networks.

## Faults

20 validators and five gateways ran on five two-core machines, one in each site, with a block interval of 50 ms. The
machines held 16.7%, 16.6%, 22.3%, 22.2% and 22.2% of every ledger. A sixth, in eu-west, ran both of these at once:

```sh
chimera faults --url URL... --validator-url URL... --genesis genesis.json --seconds 180 --rate 200 --seed 1 --out run
chimera bench --gateway REGION=URL... --genesis genesis.json --workload holiday --rate 1000 --reads-per-booking 1 \
    --seconds 165 --seed 1 --patience-ms 60000 --history run.jsonl
chimera check run.jsonl
```

A power loss drops unsynced writes, and takes the machine's gateway too. Afterwards a trace read every certified booking
back, and its state and units were compared with its answer. A gap is the longest time without a commit in a partition.

| | a4b6a5b | e9fb980 |
|---|--:|--:|
| Violations, in lines of history | 0 in 1,011,991 | 0 in 913,273 |
| Certified `holiday` bookings, all read back | 164,142 | 164,365 |
| Bookings missed; p50; p99 | 0; 622 ms; 20.9 s | 0; 716 ms; 20.5 s |
| Gap: power loss on the leaders' machine | 2.0 s | 1.6 s |
| Gap: two machines, 33.3% of the weight, cut off and then without power | 3.1 s | 2.4 s |
| Gap: us-west cut off for 10 s | 0.9 s | 1.7 s |
| Gap: power loss on all five, for 4 s | 18.5 s | 16.1 s, then three more of up to 5.4 s |
| Gap: in the seconds after one or two machines return | 3.5 s | 4.5 s |
| Gap: a machine restarts on an empty disk | not under load | under 0.6 s |
| Gap: then 33.3% loses power, so that its votes are needed | not under load | 2.1 s |

In the first run a new machine took the place of one, but it arrived after the load had ended. It caught up from nothing,
and all bookings were read back once more through a validator on it. The second run emptied a disk in place.

After the first run's full power loss, replaying a log took 2 to 4.4 s in the two processes examined, with five processes
on two cores. `air+hotel` then went solo before its hotel side was ready, and was joint 13 s after the restart.

### Saturated machines, with two builds

On [small machines](fault-runs.md#separate-machines) a7a1356 had a p50 of 3.8 s and a gap of 33 s, where 688c757 had had a gap of 10.5. **The hosts made the
difference, and not the code**: on the same machines 688c757 was no better, and recovered 6 to 10 s later from a full power loss.

The same 28 validators and five gateways ran on two four-core and three two-core Zen 5 machines. The two-core ones were 83 to 94% busy, counting
the 5 to 13% that hosts took back. Each run had a new network and the two loads above for 150 s, with `--wide`. The four-core machines lost
power after 30 and 60 s, and all five after 100, each time for 4 s. Times are in seconds, and the runs are in order.

| Build, seed | p50 | p99 | Longest gap before the full power loss | Gap of that loss | Longest replay | Terms of `hotel+rail` | Taken back from the four-core machines |
|---|--:|--:|--:|--:|--:|--:|--:|
| 688c757, 1 | 3.7 | 38.9 | 8.2 | 26.2 | 15.4 | 43 | 2%, 5% |
| edbc702, 1 | 3.8 | 44.3 | 16.8 | 16.8 | 14.1 | 48 | **39%**, 5% |
| edbc702, 2 | 1.6 | 16.4 | 4.2 | 16.1 | 11.1 | 36 | 11%, 3% |
| 688c757, 3 | 1.6 | 26.6 | 4.5 | 24.5 | 9.6 | 42 | 9%, 4% |
| edbc702, 3 | 1.3 | 19.3 | 2.5 | 18.2 | 10.5 | 28 | 7%, 1% |
| 688c757, 4 | 2.0 | 25.0 | 19.2 | 25.6 | 11.2 | 46 | 8%, 1% |

No booking was missed, and neither load's history had a violation. `holiday`'s bookings were not read back. Both builds change leaders often on such
machines, also with no fault, and one machine's power loss can then stop a partition for 17 to 19 s.

Two runs of 688c757 went wrong. Seed 1's `chimera faults` reported a stall, because the schedule replaced the network while it was still reading
back; its check then overlapped the next run's start. With seed 2, stocking took over the 15 s allowed, so `holiday` never started and the run has no
row. `chimera faults` passed there, and seed 4 took its place.

## 145 validators

**250,000/s was sustained in three runs of five**, on 50 eight-core machines. The other two turned away 0.1% of the bookings, so it is the edge.

`tessera` ran in three layouts. The machines whose processor was looked up were Zen 5. Each site had two or three eight-core
machines with a gateway and a generator each.

- **Own:** a machine for each validator, with four cores for the 45 heaviest and two for the rest. Hosts took back up to 29% of a
  machine's time, and often 10%.
- **Shared:** six validators on each of 25 eight-core machines. Hosts took back up to 6% of the busiest. *Pinned* means that each
  validator was held to four of those cores.
- **Roomy:** three on each of 50 eight-core machines, pinned. Hosts took back up to 21% of the busiest.

```sh
BLOCK_INTERVAL_MS=25 deploy/generate.sh ...
chimera bench --gateway REGION=URL --genesis genesis.json --workload holiday --rate 175000 --seconds 60 \
    --generator 1/10 --start-at TIME --patience-ms 5000 --history 1.jsonl --report 1.json
```

Runs last 60 s with three reads for each booking unless stated. *Bytes* is the highest ratio of any validator's
`chimera_peer_sent_bytes` to its `chimera_ordered_bytes` during the load; the median is 0.9 to 1.3. **Every history of this table
passed `chimera check`**, each generator's alone.

| Bookings/s | Layout | Commit | p50, ms | p99, ms | Missed | Longest gap, ms | Bytes |
|---|---|---|--:|--:|--:|--:|--:|
| 25,000, 10 reads each | own, 20 ms between blocks | 5651234 | 270 | 365 | 0 | 415 | 3.05 |
| the same for 150 s, across four snapshots | shared, pinned | 34761ad | 256 | 339 | 0 | 397 | 2.76 |
| 25,000, 10 reads each, for 30 s, and the leader of `hotel+rail` is killed | own, 20 ms | 5651234 | 265 | 406 | 0 | 454 | 4.26 |
| 175,000 | shared, pinned | fbe9399 | 330 | 588 | 0 | 596 | 2.92 |
| 210,000 | shared, pinned | fbe9399 | 421 | 4,135 | 53,037 | 977 | 3.78 |
| 250,000 | shared | 45a1f41 | 350 | 1,191 | 1,096 | 626 | 3.00 |
| 150,000 | own | fbe9399 | 371 | infinite | 127,983 | 2,909 | 3.88 |
| 175,000 | own | fbe9399 | 362 | 916 | 38 | 623 | 3.03 |
| 250,000 | own, 20 ms | 5651234 | 1,116 | infinite | 3,447,521 | 10,838 | 3.62 |

Builds marked 45a1f41 and fbe9399 were made just before those commits were rebased, and lack a few of their ancestors. In the first
run linearizable reads had a p99 of 251 ms, and local ones 4.8 ms.

On the own machines no rate that was tried above 25,000/s was sustained. The bytes are under 4 except in the run with the kill, where
the other partition's leader sent 4.26.

### 250,000 a second

On the roomy layout, in the order in which they ran. ✓ marks histories that were checked; those passed. Only 34761ad had link-time
optimization. The builds were made before their commits were rebased, and a75e34f's lacked those after 00a9979 that aren't about this.

| Commit | p50, ms | p99, ms | Missed, of 15 million | Longest gap, ms | Bytes | Hosts took back, mean |
|---|--:|--:|--:|--:|--:|--:|
| a75e34f, with the allocator's delay below | 387 | **587** | 0 | 480 | 2.92 | 1.5% |
| a75e34f ✓ | 337 | **513** | 0 | 620 | 2.89 | 1.8% |
| 34761ad | 431 | 5,104 | 112,500 | 992 | | |
| a75e34f, with five machines' validators killed by mistake beforehand | 462 | 1,468 | 5,734 | 713 | 6.86 | |
| 34761ad | 440 | infinite | 266,664 | 1,106 | 2.80 | 2.9% |
| 26e27f2 | 429 | 828 | 10,550 | 667 | 3.00 | 3.7% |
| 26e27f2 ✓ | 434 | 2,134 | 15,166 | 619 | 2.93 | 3.7% |
| 26e27f2 | 433 | **639** | 0 | 639 | 3.19 | 4.7% |

The attempts before those were on the shared layout, pinned, and none was sustained. Later rows have the second one's changes.

| Attempt | Committed/s | p99, ms | Missed | |
|---|--:|--:|--:|---|
| 34761ad | 195,035 | infinite | 2,247,872 | One validator led both busy partitions. Each made 18 to 20 full blocks a second, of the 27 needed, and one changed its leader seven times. |
| Leaders spread out; a block is allowed 600 ns a byte and not 300 (kept) | 248,632 | 3,486 | 38,111 | Polkas were 55 ms late, and 130 during snapshots. |
| Data on tmpfs, for 40 s, to see whether the disk was the limit | 245,290 | 2,800 | 13,995 | It wasn't: fresh pages cost more than the disk. |
| 2,000 ns a byte, so hardly any pause | 239,645 | infinite | 560,191 | The farthest region, which no quorum waits for, fell seconds behind. |
| The allocator keeps freed pages for 30 s and not 1 | 249,914 | 1,020 | 0 | Page faults fell from 30,000 a second to 4,000. Not kept: the roomy layout did as well without it. |
| With that, blocks of 100,000 work and not 60,000 | 244,943 | 5,382 | 127,801 | Each relay holds a larger block for longer. |

**Who leads.** A region's members took turns in an order drawn for each partition, which gave one validator all four joint partitions of
`tessera`. Now the heaviest go first, and each partition starts at another of them. The new order made two scenarios fail, through four faults that the
old one had hidden. Relays still fed leaders that had been cut off, hails went out up to 25 ms late, a long solo chain used up
the voters' tallies, and a leader kept its slow pace after being idle.

**A killed leader at this rate** cost one change of leader in both runs. At a75e34f the farthest region then went through nearly all its
members as hubs, and never caught up: each change made them fetch and ask the new hub for their own copies, which made it late too. Its two
generators' reports were lost; the rest had a p99 of 1,070 ms and missed nothing. Since 26e27f2 a hub has longer after others have failed,
and nobody bypasses the relays just after a change. That region then kept its hub. The gap was 1,051 ms and p99 3,699, and 63,340 bookings were
turned away while the backlog drained.

### What stood in the way

| Commit | 25,000/s: p50, p99, bytes | Higher rates, for 20 s unless stated | What was found |
|---|---|---|---|
| e9fb980 | 340, 559, 14 | 50,000/s for 60 s: p99 3,492 | A hub sent each block to its whole region. |
| 467bc81 | 284, 1,123, 5.0 | 75,000/s: 17,951 missed | [The first tree's faults](spreading-and-gathering.md#the-tree), and the hubs below. |
| 9a66113 | 248, 352, 3.1 | 100,000/s: p99 727. 175,000/s: 105,000 committed | The pace, below. |
| 45a1f41 | | 175,000/s: p99 403. 250,000/s: p99 826, none missed | |

The first two had mostly two-core machines and 10 ms between blocks, and the others the shared layout, so the rows differ in more
than code. The histories of the last three rows were not checked.

- **Hubs.** ap-northeast had gaps of 2 to 4 s. A new hub was judged after one round trip and 120 ms, before its connections could
  exist, so the leader went through one member after another. It now has five round trips.
- **The pace.** The leader paused for as long as polkas were late. A larger block is later, so the pause made the next one larger,
  until each partition made ten full blocks a second on machines that were half idle. TCP was the first suspect, wrongly. The pause
  now leaves out the time that a block's size explains.

### What limits it now

- **The leader's thread,** which is 60 to 85% busy at 250,000/s, with the hubs' at 50%. It decodes each batch and checks its signature
  on arrival, and then executes it. Blocks are over 80% full, so a backlog drains slowly, and gateways turn bookings away meanwhile.
- **Stocking** by ten generators at once still makes a leader seem silent now and then, before the load begins.

## 1,000 validators

`deploy/ring.sh 1000 12 REGIONS` gives twelve ledgers of 93 or 94 validators, each sharing its 20 heaviest with its two neighbours. That
makes twelve base chains and twelve joint partitions of about 177 validators; the overlaps are too small for `overlap` assurance. They
ran on 187 machines of two or four cores, 464 cores in all, with 100 ms between blocks. Hosts took back up to 24%. Each group of five
generators and gateways offered `holiday` at 10,000/s to two joint partitions, with `bench --ledgers`. The histories of these runs passed.

| Loaded joint partitions | Commit | Seconds | Committed/s | p50, ms | p99, ms | Missed | Bytes |
|--:|---|--:|--:|--:|--:|--:|--:|
| 2 | 45a1f41 | 20 | 10,000 | 301 | 436 | 0 | 3.74 |
| 6 | 45a1f41 | 20 | 30,000 | 309 | 445 | 0 | 4.39 |
| 12 | 45a1f41 | 45 | 60,000 | 353 | 2,466 | 0 | 5.17 |
| 10, with first leaders on emptier machines | 45a1f41 | 60 | 50,000 | 345 | 896 | 0 | 31 |
| 12 | fbe9399 | 60 | 60,000 | 353 | 839 | 0 | 3.12 |

There p99 was under 500 ms with two and six partitions, and not with twelve. On 25
eight-core machines at 9a66113 the same three steps gave 398, 433 and 1,434 ms. With twelve, the six groups of the last run had a p99 of
505 to 1,311 ms, and the busiest two-core machines were over 90% busy. Leaders' turns paid no regard to weight, so after one change a
partition was often led from a crowded machine.

The fourth run was meant for twelve, but one group's stocking stalled. After each change of leader, about 170 validators offered the
same imports within two seconds, and one leader received 1.2 GB for 21 MB ordered. The turns are now further apart for large entries.
The last run, with the first one's placement, didn't stall; that is the only test of the change. Groups began stocking 5 s apart, since
all at once took too long.

### On 50 eight-core machines

Each had 20 validators, and ten more ran the gateways and generators. Runs lasted 60 s, and nothing was missed.

| Loaded joint partitions | Commit | Between blocks, ms | Committed/s | p50, ms | p99, ms | Bytes | Hosts took back, at least |
|--:|---|--:|--:|--:|--:|--:|--:|
| 2 | 26e27f2 | 100 | 10,000 | 314 | 445 | 3.10 | 19% of one machine |
| 6 | 26e27f2 | 100 | 30,000 | 332 | 475 | 3.27 | 45% |
| 12 | 34761ad | 100 | 60,000 | 325 | 457 | 2.76 | 13% |
| 12, leaders spread out ✓ | a75e34f, with the allocator's delay | 100 | 60,000 | 324 | 454 | 3.29 | 23% |
| 12, more blocks | a75e34f | 50 | 60,000 | 317 | 439 | 3.02 | 11% |
| 12 | 26e27f2 | 100 | 60,000 | 356 | 508 | 3.08 | 25% |

**Throughput grows in step, at the rate offered, and with twelve partitions p99 was under 500 ms in three runs of four.** The machines made the
difference, and not the order of leaders: the old order did as well here. A leader's thread takes under a third of a core, which eight
shared cores can spare and two crowded ones can't. Whether the new order helps on unequal machines was not measured, nor any partition's highest rate.

## Not measured

A machine for each of the 1,000 validators, faults among them, four cores for every one of the 145, an MTU of 1,500 (it was 60,000), and any
cap on bandwidth.
