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

## 145 validators

`tessera` ran in two layouts. The machines whose processor was looked up were Zen 5. Each site had two or three eight-core
machines with a gateway and a generator each.

- **Own:** a machine for each validator, with four cores for the 45 heaviest and two for the rest. Hosts took back up to 29% of a
  machine's time, and often 10%.
- **Shared:** six validators on each of 25 eight-core machines. Hosts took back up to 6% of the busiest. *Pinned* means that each
  validator was held to four of those cores.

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
| the same for 30 s, and the leader of `hotel+rail` is killed | own, 20 ms | 5651234 | 265 | 406 | 0 | 454 | 4.26 |
| **175,000** | shared, pinned | fbe9399 | 330 | 588 | 0 | 596 | 2.92 |
| 210,000 | shared, pinned | fbe9399 | 421 | 4,135 | 53,037 | 977 | 3.78 |
| 250,000 | shared | 45a1f41 | 350 | 1,191 | 1,096 | 626 | 3.00 |
| 150,000 | own | fbe9399 | 371 | infinite | 127,983 | 2,909 | 3.88 |
| 175,000 | own | fbe9399 | 362 | 916 | 38 | 623 | 3.03 |
| 250,000 | own, 20 ms | 5651234 | 1,116 | infinite | 3,447,521 | 10,838 | 3.62 |

Builds marked 45a1f41 and fbe9399 were made just before those commits were rebased, and lack a few of their ancestors. In the first
run linearizable reads had a p99 of 251 ms, and local ones 4.8 ms.

**175,000/s was sustained once; the target of 250,000/s is missed.** On the own machines no rate that was tried above 25,000/s was
sustained. The bytes are under 4 except in the run with the kill, where the other partition's leader sent 4.26.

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

- **The leader's thread,** which was 55 to 65% busy near the limit, with validators' threads at 35 to 45%. Blocks are then nearly full
  at about 4,900 bookings, and any lateness slows the pace below what is offered.
- **A change of leader at such rates** sets off more, as gateways complain that entries are ignored. That is what went wrong at 150,000/s
  and 250,000/s on the own machines. In the second, the lead soon passed to light validators on two cores.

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

**Throughput grows in step, at the rate offered. p99 is under 500 ms with two and six partitions, and not with twelve.** On 25
eight-core machines at 9a66113 the same three steps gave 398, 433 and 1,434 ms. With twelve, the six groups of the last run had a p99 of
505 to 1,311 ms, and the busiest two-core machines were over 90% busy. Leaders' turns pay no regard to weight, so after one change a
partition is often led from a crowded machine. No partition's own highest rate was looked for.

The fourth run was meant for twelve, but one group's stocking stalled. After each change of leader, about 170 validators offered the
same imports within two seconds, and one leader received 1.2 GB for 21 MB ordered. The turns are now further apart for large entries.
The last run, with the first one's placement, didn't stall; that is the only test of the change. Groups began stocking 5 s apart, since
all at once took too long.

## Not measured

A machine for each of the 1,000 validators, faults among them, four cores for every one of the 145, an MTU of 1,500 (it was 60,000), and any
cap on bandwidth.
