# Separate machines

Each figure is from one run. The machines were AMD EPYC virtual machines with 4 GiB a core, in five sites with the round
trips of `reference/round-trips-ms.csv` (five of them measured, each within 3 ms). Their traffic went through tunnels that
use the machines' own cores. Bandwidth had no cap and was not measured; the most that one validator sent was 45 MB/s.
`deploy/generate.sh` made the networks.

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

`tessera`, at e9fb980 with the default block interval, on 120 two-core machines: 95 had one validator and 25 had two. Each
site had an eight-core gateway and an eight-core generator; in eu-central they shared a machine. Generators used about one
core and gateways' machines were at most 57% busy.

```sh
chimera bench --gateway REGION=URL --genesis genesis.json --workload holiday --rate 25000 --reads-per-booking 10 \
    --seconds 60 --seed 1 --generator 1/5 --start-at TIME --patience-ms 10000 --history 1.jsonl --report 1.json
```

| Bookings/s | Reads for each | p50 | p99 | Missed | Longest gap | p99 of linearizable, local reads | Histories checked |
|---|--:|--:|--:|--:|--:|--:|---|
| 25,000 | 10 | 340 ms | 559 ms | 0 | 384 ms | 261 ms, 13 ms | 5 of 5 pass |
| 25,000, a validator killed | 10 | 344 ms | 896 ms | 0 | 3,210 ms | 340 ms, 12 ms | 5 of 5 pass |
| 50,000, patience 5 s | 3 | 439 ms | 3,492 ms | 4,077 | 2,543 ms | 427 ms, 12 ms | 4 pass, 1 unfinished |

The three ran in that order on one network. **25,000/s is sustained and 50,000/s is not**; the target was 250,000/s.

The kill was meant for the leader of `hotel+rail`, but that was replaced by itself 2 s earlier, while overloaded. So the
second run has an unprovoked change of leader and then the former leader's death. Four regions saw gaps of 493 to 550 ms.
The 3.2 s gap was in ap-northeast alone, and its cause was not found.

| | Operations ordered | Busiest validator sends | Median validator sends |
|---|--:|--:|--:|
| 25,000/s | 2.6 MB/s | 35.8 MB/s | 0.003 MB/s |
| 50,000/s | 4.4 MB/s | 44.6 MB/s | 0.054 MB/s |

These are from `chimera_peer_sent_bytes` and `chimera_peer_received_bytes`. No metric counts ordered bytes, so the first
column is what one gateway receives or, at 25,000/s, what all gateways send, which agree within 4%. **The busiest sends 14
times the ordered bytes at 25,000/s; the target was 4.** A hub sends each block whole to its region, and one validator can be a
hub of several partitions.

Leaders' and hubs' machines saturate first: 72 to 88% busy at 25,000/s, against a median of 16%. The validator's process
used about half a core of those two, so most of the rest is probably the tunnel, which a real network wouldn't cost. At
50,000/s a machine that led `hotel+rail` was 96% busy and that partition fell to 6 blocks a second, while `air+hotel` kept a
p99 of 535 ms.

## Not measured

Rates between 25,000/s and 50,000/s or above, four-core validators, a clean kill of a sitting leader, and 1,000 validators.
For the last, only the keys and the genesis of twelve ledgers were made.
