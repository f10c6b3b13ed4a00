# Fault runs

Runs of release builds, by a tester who wrote none of the system. **The checker found no violation. One run failed, on a
[stall](#a-stall-with-a-third-paused).** None was repeated on the same build, and no limit was changed. Times are in seconds. A *gap* is the longest time
without a final answer to a booking in some partition.

## The targets

On a6badf5, with 145 validators and WAN delay on one 32-core machine. Each run had it to itself, and its host took back none of its time.

```sh
chimera faults --network NETWORK --wan --wide --faults dark --ledger air --fault-ms 5000 --rate 300 \
    --drills dark-rush,kill-source,kill-destination,kill-mover,lose-overlap
benchmarks/measure --network NETWORK --workload churn --seconds 24 --check
benchmarks/measure --network NETWORK --workload moves --seconds 15 --check
chimera faults --dir DIR --faults rollback,wipe --rollback-age 60 --fault-ms 1000 --rate 300    # at a million bookings
```

| | Target | `tessera` | `tessera-flat` |
|---|--:|--:|--:|
| **Air dark**: gap in `hotel`, `rail` and `hotel+rail` | they go on | 0.5 | 0.3 |
| From solo until every gateway says `partition_unavailable` | 1 | 0.75 | 0.07 |
| From the cut until units are home and sold; in a rush | 5 | 3.6; 3.5 | 2.8; 2.9 |
| Of 3,000 bundles in that rush: `overlap` answers; pending until air returned | | 186; 933 | 0; 222 |
| From healing until bundles resume | 5 | 2.0 | 2.0 |
| **`churn`** at 25,000/s: missed; gap | 0; 1 | 0; 0.45 | 0; 0.36 |
| `require_overlap`: bundles refused; booked; gap in base chains | | 2,392; 0; 0.3 | 2,931; 0; 0.5 |
| **`moves`** at 25,000/s: p99 in ms; that of `holiday` just before | no slower | 318; 315 | 344; 331 |
| The source's leader; the destination's; the gateway dies amid 116 to 177 moves: gap | every unit arrives | 0.3; 0.4; 0.3 | 0.4; 0.5; 0.3 |
| **At 1,025,000 bookings**, votes again after an empty disk; a copy from a minute before | 30 | 6.2; 6.1 | 6.1; 6.2 |
| The same until a ledger commits on their votes: 29 and 44 wiped; 1 and 3 rolled back | 30 | 14.5; 7.0 | 15.0; 8.9 |

On `tessera` every bundle with a margin that was sent over 100 ms before the cut got its answer without air. Later ones had no joint polka.

The million came from 41 s of `holiday`. Under 5,000/s, the two heaviest validators of all three ledgers that led nothing were then killed together. One lost
its disk, and the other got a copy from 3 s into the million. Their times run from the kill until their logs said that they vote on all twelve
sides. Neither's first read was old, and all 79,022 pools read the same at both as before.

## A stall with a third paused

`chimera faults --network tessera --wan --wide --rate 300 --seed 15` failed on a6badf5. It paused 57 validators, with 33.1% of rail, 32.1% of
the hotel and 29% of air. Base chains went on after 1.7 to 4.2 s, two pairs after 15 and 17 s, and `air+hotel+rail` not within 30 s. Four terms
went to paused leaders, and live ones were thrown out before they had decided anything.

## Separate machines

This section and the next three are about 688c757.

Five AMD EPYC virtual machines (two with four cores, three with two), one in each site, with the round trips of
`reference/round-trips-ms.csv` and blocks 50 ms apart. Each had four validators and a gateway, and 16.6% to 22.3% of every ledger.
In run 11 two had eight validators, which turns the relay tree on. A sixth ran `chimera faults --url ... --wide` beside `holiday`
at 1,000 a second, as in [Separate machines](separate-machines.md). A power loss drops unsynced writes.

| Longest gap, in seconds | Run 9 | Run 10 | Run 11 |
|---|--:|--:|--:|
| Power loss on the leaders' machine | 1.1 | | |
| Validators paused; killed | | under 0.9 | 1.0; under 0.9 |
| 33.3% of the weight cut off, and then without power | under 0.9 | | |
| The leaders' site cut off for 10 s, and healed | 2.8 | 2.1 | 2.1 |
| Power loss on all, for 4 s | 10.1 | 18.3 | 10.5 |
| A machine replaced by an empty one | 1.3 | | |
| Then 33.3% without power, 36 s after the new machine started | **18.2** | | |
| Lines of history | 1,247,056 | 773,596 | 715,166 |
| Certified `holiday` bookings, all read back; missed | 238,881; 0 | 124,170; 0 | 124,452; 0 |

## What was slow

- **A replaced machine voted only after 30 to 77 s**, by partition; the target is 30. It had two cores for five processes that
  all caught up at once. So the next outage found six partitions without a quorum, and only `rail` showed that its votes count.
- **Selling at home took 7 to 11 s** on the shared machine; the target is 5. With the machine to itself it took 3.0 s in run 1, and
  2.9 s on `tessera-flat` on an earlier commit.
- **`churn` had a gap of 2.4 s** on the shared machine; the target is 1.
- **One gateway alone answered nothing in two base chains for 10 s** in run 6, after a validator was cut off for 0.8 s. The cause is unknown.
- Wiping just under a third of the weight stops partitions for seconds, though they keep their quorums.

## What earlier runs found

None had a wrong answer. Each of these was fixed in the system.

| Finding | Cause | After the fix |
|---|---|---|
| With outages 10 s apart, going solo took 1.9, 9.1 and then 16.6 s. | The timeout kept its back-off after a merge. | 1.2 to 1.5 s, five times running |
| One site of five cut off, with every quorum intact: 11.6 s without a bundle. | Four terms in a row went to that site, and new leaders fed other hubs through its hub. | 3.0 s on the same schedule |
| Power loss on all: 29 s. | Replaying the log verified every signature again. | 10 to 18 s |
| Power loss on one machine: a gap of 17 s, once. | Unknown, since a later power loss took the logs. It may be the second row's. | Not seen in five more |

## Checks

In runs 1 and 3 to 8. [History checker](history-checker.md) shows that they can fail.

| Promise | Checks | Promise | Checks |
|---|--:|---|--:|
| P1, P4: reads are true | 733,583 | A search's pages; no unit counted twice | 56,802; 139,500 |
| P2: whole bundles | 187,305 | Feeds | 375,249 |
| P3: no unit held twice | 137,491 | Holds expire on time | 18,208 |
| P4: fresh; with tokens | 247,244; 103,570 | Retired pools | 7,342 |
| P6: no fork; moves | 314,861; 30,943 | Suspensions and caps; rotated keys | 119,200; 6,717 |
| One result for a key | 32,959 | `overlap` upheld | 353 |
| Lowest units; no false refusal | 135,602; 48,698 | Certificates verify, by the system's own verifier | 131,341 |

On 83508c8, under load, `status --stop` refused until a wiped validator was ready, and a validator's key was rotated in three
ledgers with no gap over 0.5 s.

These runs don't judge Byzantine validators, a breached margin, forged certificates, who may move units, the traveler's privacy,
hostile peers, the pruning of keys, or the README's performance figures. A wiped validator's contradicting its votes would show
only if a peer caught it.

## What judges each promise

[Guarantees](../docs/guarantees.md#promises) names the checker's verdict and the tests for P1 to P6 and for each promise of the API.
The README and the other pages promise these too. Tests are under `crates/`.

| Promise | Page | Judged by |
|---|---|---|
| Safety needs no clock, and survives Byzantine validators and a breached margin | Guarantees | Only the simulator and `modelcheck` |
| A vote is synced before it is sent; a power loss takes no certified booking | Protocol | `node/tests/guards.rs`, the simulator, and the runs on separate machines |
| A restart of everything comes up by itself; losing a gateway loses nothing | Protocol, Architecture | `kill-all`, `kill-gateway`, `kill-mover` |
| A key's first start waits for a quorum | Protocol | `consensus/tests/scenarios`, `churn` |
| Whoever signs twice is removed, on evidence that verifies offline | Operations | `node/tests/cluster.rs`, `chimera/tests/setup.rs`, the simulator |
| A full, damaged or foreign disk gives an error and corrupts nothing | Operations | `store/tests/log.rs`, `node/tests/guards.rs`, `inventory/tests/inventory/cold.rs` |
| A sleeper verifies through a whole change of validators | Clients | `node/tests/cluster.rs`, the clients' vectors |
| `status --stop` and `--retired`; a validator's new key; `move --all` and `--back` | Operations | `chimera/tests/failures.rs` |
| A partner's holdings are bounded, and a long solo chain merges | Guarantees | The simulator and `long_solo.rs`, with allowances of 1 to 4 MiB |
| Floods and overload harm nobody else, and an accepted write is never dropped | API | `chimera/tests/floods.rs`, `net/tests/hostile.rs`, `gateway/tests/api/streams.rs` |
| Tokens have roles and rotate; travelers are hidden | API | `gateway/tests/api`, `ops/tests/formats.rs` |
| Clients retry, and accept no false certificate | Clients | `client/tests/client`, `clients/check` |
| An old data directory opens, and old certificates verify | Operations | `chimera/tests/fixtures.rs` |
| An import can be repeated; `rebalance` follows demand | Commands | `chimera/tests/commands.rs`, `demand.rs` |
| The console's security | Console | `gateway/console/check` |

Nothing judges these:

- Recovery times under 30 s. A run prints them and fails only at 30 s, so a slower outage passes CI. The tables above compare them with their targets.
- Speeds and sizes, which are measured and not asserted, and the 4 s in which the status notices silence.
- The allowances at full size, and a replica's real memory beside its estimate.
- The limits of 8,192 connections and of 128 followers for an account.
- The systemd units, the Prometheus rules, and an upgrade in which two versions run together.
- A full disk, a flipped bit or a clock jump on a whole network of real processes.

## Changes to other fault tests

The tester reviewed each change to the simulator, the model check, the scenarios and the fault runner.

From 34761ad to 3e70c73 no assertion, limit, seed or workload was removed or eased, with one small exception.

| Change | Verdict |
|---|---|
| The simulator judges a key's first start like any restart | Stricter: it was exempt. |
| It asks `has_started` in place of `is_ready` | The same. They differed only for a first start, and the gateway asks this one. |
| Feasts, forged proofs and ten scenarios | New. A feast comes after all of a run's other phases. It has no disk faults, since a thrifty ledger lets nobody rejoin. |
| Saboteurs serve at most 512 blocks at once | The same: outside a feast they have at most 400. |
| `modelcheck` tells a replica that its peers are starting too | As strict. The replica would not vote otherwise, and each scenario must still reach its decisions. |
| The API tests listen on an address of their own | The same. |
| The fault runner ignores errors of its last client tasks | **Looser** in a test build, where it hides their panics. A release build aborts on any. |

Before 34761ad, every assertion of the simulator was kept or made stricter. Four things became looser, and were accepted:

- CI runs 192 seeds in place of 300, but they must now reach every rare path.
- A restarted validator may trust its log if a third of any past set was unready within 10 s. Before, nothing judged that.
- A saboteur drops three statuses in ten, since the exchange of statuses otherwise never ended.
- No disk is rolled back where the faulty would be a whole quorum of a retired set. [Guarantees](../docs/guarantees.md) names that exception.
