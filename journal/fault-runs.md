# Fault runs

Runs of release builds, by a tester (a model) that wrote none of the system. **The checker found no violation, and no certified booking was lost.**
Two runs failed: one on a [stall](#a-stall-with-a-third-silent), and one on a [slow recovery](#a-wipe-on-a-saturated-machine). Each passed once the system was fixed.
No failed run was repeated on the same build, and no limit was changed. [Some targets are missed](#what-was-slow) when the machine is slow.

Times are in seconds. A *gap* is the longest time without a final answer to a booking in some partition. The builds came in this order:
a6badf5, 6dd2246, a7a1356, bbeb643, edbc702, 3bfdcb5, 8ee2f18 and 1968fa4. The next three sections are about the last three.

## The last build

1968fa4 [pads a chain faster, and waits longer after a false alarm](rejoining.md). Each run was made once, with `--wan --wide --rate 300`, alone on one
32-core machine whose host took back under 1%. The last was on [separate machines](#separate-machines). **All passed.**

| Run | Lines | |
|---|--:|---|
| All faults on `tessera`, seed 15, which 8ee2f18 failed | 332,805 | All 12 rounds. [The table below](#a-wipe-on-a-saturated-machine) has the times. |
| All faults on `tessera-flat`, seed 41 | 368,215 | 50 wiped were ready in 16.6, and voted in 21.3. Sold at home in 3.2. Gap of `kill-all` 16.3, of the wipe 7.6, and of a pause 7.0. |
| All seven drills on `small`, seed 34 | 126,689 | Sold at home in 2.1, and recovered in 1.5. |
| Power losses, a cut and a new machine | 1,263,644 | All 284,408 certified bookings were read back. |

**One gap was worse.** With 71 cut off, seed 15 stopped `air+hotel+rail` for **9.9**, against 2.8 on 3bfdcb5 and 7.1 on edbc702. Leaders that were not cut off
fell in turn, after 1 to 3 s each, because nothing was decided or an entry was ignored. Why they decided nothing is unknown.

The tester read both changes and found no safety bug. A restarted validator waits for a decided height, and nobody votes more than 64 above its decided block,
however fast blocks come. A skipped vote is only one that isn't sent, and the vote on the child checks its ancestors. Two costs follow from the code, and were not measured.
A skipped block gets no vote if its child is then refused. A leader that is late on purpose earns eight times the silence, though not more time to decide or to include an entry.

## The build before

8ee2f18, with `--wan --wide --rate 300` on one 32-core machine, and on [separate machines](#separate-machines).

| Run | Lines | |
|---|--:|---|
| All faults on `tessera`, seed 15 | 496,774 | **Failed** in round 9 of 12, with no violation |
| All seven drills on `small`, seed 34 | 122,360 | Passed. Sold at home in 2.0, and recovered in 1.8. |
| Power losses, a cut and a new machine | 1,214,725 | Passed. All 284,450 certified bookings were read back. |

`tessera-flat` was not run on this build or on 3bfdcb5: its time went to the comparison below.

### A wipe on a saturated machine

After the wipe of 19, a validator voted everywhere after 31 s and was ready after **32**, where the limit is 30. Nothing was stuck. It sat out its 64 blocks, which came at about three a second,
while live leaders were thrown out as silent every 2 to 6 s. The rounds after that, with the rollback, didn't run. The same command on edbc702 minutes later
was as slow, so the changes to hubs are not the cause.

| Seed 15 | bbeb643, a faster host | 8ee2f18 | edbc702, just after it | 1968fa4, with the fix |
|---|--:|--:|--:|--:|
| Ready after 50 were killed; after the wipe | 20.0; 18.6 | 24.5; **32.0** | 23.7; 29.5 | 8.7; 9.2 |
| The hotel dark: sold at home; bundles resumed | 4.6; 2.8 | **10.5**; **8.5** | **8.5**; **7.7** | **5.1**; **5.2** |
| Gap of `kill-all` | 12.0 | 18.9 | 17.3 | 17.2 |
| Changes of leader, in all partitions | 110 | 278, in 9 rounds | 360 | 118 |

The host took back 1.4% of the failed run, 1.7% of edbc702's and 0.8% of the last. A build on two cores ran beside the failed run, and beside the start of edbc702's.
The last had no such company, and its rounds ended sooner, so it had less to replay. [Runs in turn](rejoining.md) show what the fix alone gains.

## After the changes to hubs and reserves

3bfdcb5 replaces a hub whose region votes only after a retry, and wakes reserves one by one. `tessera` ran on one 32-core machine, with
`--wan --wide --rate 300`. The host took back under 1% of the time, and 2.9% with seed 32. Every run passed.

| Run | Lines | |
|---|--:|---|
| All faults, seed 15 | 496,208 | Gap with up to a third silent 3.1, of `kill-all` 12.9, and of a wipe 7.2. Wiped validators voted after **29.0**. Builds shared the machine by mistake. |
| `--faults pause,cut --seconds 70 --fault-ms 5000`, seed 18; seed 32 | 133,084; 121,789 | Gaps of 1.0 to 4.2 in eight rounds; 0.9 to 4.9 in seven |
| `--drills`, seed 31 | 213,172 | All seven, `suspend` and `rotate` among them |
| Six of `dark-rush`, `--ledger air --fault-ms 5000`, seed 14 | 266,286 | Below |

The first run changed leaders 182 times, against 87 to 110 on earlier builds, so edbc702 ran in turn with it. **The two builds did alike.**

| | edbc702 | 3bfdcb5 |
|---|---|---|
| `--faults kill-all,churn,cut-region`, twice: changes of leader; gap of `kill-all` | 29, 39; 13.6, 13.0 | 33, 48; 9.0, 14.8 |
| Six rushes: changes of leader | 76 | 79 |
| Sold at home (target 5) | 4.0, **6.7**, 4.4, 3.8, **5.6**, 4.6 | 3.6, **5.2**, 3.0, 3.7, **7.7**, **5.5** |
| Bundles resumed (target 5) | 3.1, **5.2**, 4.2, **5.9**, **5.1**, 4.8 | 3.6, 4.5, **5.9**, **5.5**, **6.1**, 3.8 |

In three of 3bfdcb5's six merges of `air+rail`, the leader had been dark, and rail's validators gave up on it as they entered its term. The likely
cause is a ping that it had left unanswered during the outage. [8ee2f18 discounts such pings](changing-leaders.md#after-an-outage).

## The targets

145 validators with WAN delay, on one 32-core machine. Its host took back at most 0.3% of the time, but grew slower during the runs.

```sh
chimera faults --network NETWORK --wan --wide --faults dark --ledger air --fault-ms 5000 --rate 300 --seed 14 \
    --drills dark-rush,kill-source,kill-destination,kill-mover,lose-overlap     # seed 12 on tessera-flat
benchmarks/measure --network NETWORK --workload churn --seconds 24 --check
benchmarks/measure --network NETWORK --workload moves --seconds 15 --check
chimera faults --dir DIR --faults rollback,wipe --rollback-age 60 --fault-ms 1000 --rate 300    # at a million bookings
```

| | Target | `tessera-flat`, a6badf5 | `tessera`, a6badf5 | `tessera`, bbeb643, slower host |
|---|--:|--:|--:|--:|
| **Air dark**: gap in `hotel`, `rail` and `hotel+rail` | they go on | 0.3 | 0.5 | 0.8 |
| From solo until every gateway says `partition_unavailable` | 1 | 0.07 | 0.75 | 0.05 |
| From the cut until units are home and sold; in a rush | 5 | 2.8; 2.9 | 3.6; 3.5 | **5.2**; 4.1 |
| Of 3,000 bundles in that rush: `overlap` answers; pending until air returned | | 0; 222 | 186; 933 | 213; 1,399 |
| From healing until bundles resume | 5 | 2.0 | 2.0 | 4.2 |
| **`churn`** at 25,000/s: missed; gap | 0; 1 | 0; 0.36 | 0; 0.45 | |
| `require_overlap`: bundles refused; booked; gap in base chains | | 2,931; 0; 0.5 | 2,392; 0; 0.3 | 2,883; 0; 0.6 |
| **`moves`** at 25,000/s: p99 in ms; that of `holiday` just before | no slower | 344; 331 | 318; 315 | |
| The source's leader; the destination's; the gateway dies amid 116 to 189 moves: gap | every unit arrives | 0.4; 0.5; 0.3 | 0.3; 0.4; 0.3 | 0.7; 0.5; 0.4 |
| **At 1,025,000 bookings**, votes again after an empty disk; a copy from a minute before | 30 | 6.1; 6.2 | 6.2; 6.1 | |
| The same until a ledger commits on their votes: 44 or 29 wiped; 3 or 1 rolled back | 30 | 15.0; 8.9 | 14.5; 7.0 | |

Empty cells were not run again. The last column is slower because of the host. Run back to back just after it, a6badf5 sold at home in
**5.1** and 4.2 s and resumed in 4.0, and bbeb643 took 4.0, 3.9 and 3.7.

The million came from 41 s of `holiday`. Under 5,000/s, the two heaviest validators that are in all three ledgers and led nothing were then killed
together. One lost its disk, and the other got a copy from 3 s into the million. Their times run from the kill until their logs said that they
vote on all twelve sides. Neither's first read was old, and all 79,022 pools read the same at both as before.

## Every kind of fault

```sh
chimera faults --network NETWORK --wan --wide --rate 300 --seed SEED                                                    # all
chimera faults --network NETWORK --wan --wide --rate 300 --seed SEED --faults pause,cut --seconds 90 --fault-ms 5000    # silence
```

| Run | Build | Lines | | Longest gap with up to a third paused or cut off | Gap of `kill-all` | Votes after a wipe |
|---|---|--:|---|--:|--:|--:|
| All, `tessera`, 15 | a6badf5 | 300,844 | **failed** | **over 30** | 8.2 | |
| | 6dd2246 | 351,933 | passed | 3.7 | 9.7 | 14.8 |
| | a7a1356 | 400,262 | passed | 2.9 | 10.4 | 17.5 |
| | bbeb643 | 447,053 | passed | 2.8 | 12.0 | 21.0 |
| All, `tessera-flat`, 16 | a6badf5 | 463,382 | passed | 7.0 | 8.7 | 26.2 |
| | a7a1356 | 509,166 | passed | 2.1 | 12.6 | **31.2** |
| Silence, `tessera`, 18 | 6dd2246 | 167,310 | passed | **26.1** | | |
| | a7a1356 | 158,057 | passed | 6.6 | | |
| Silence, `tessera-flat`, 17 | 6dd2246 | 158,929 | passed | 5.8 | | |

Seed 15 wipes 19 validators. Seed 16 wipes 47 and kills a leader as well.

Two more runs were cut short to free the machine. On bbeb643, `tessera-flat` passed `dark` (sold at home in 3.5 s), `pause` and `cut-region`, and its
61,363 lines passed the checker; nothing was read back. The other is under [What was slow](#what-was-slow).

A second tester ran edbc702, which is one line after bbeb643. Every kind of fault on `small` (seed 21, 183,565 lines) passed, and so did
`dark`, `kill-leader`, `pause` and `kill-all` on `tessera` (seed 22, 185,151 lines). There it sold at home in **5.04** s, and `kill-all` had a gap of 17.7.

## A stall with a third silent

On a6badf5 seed 15 paused 57 validators, with 33.1% of rail, 32.1% of the hotel and 29% of air. Base chains went on after 1.7 to 4.2 s, two pairs
after 15 and 17 s, and `air+hotel+rail` not within 30 s. Killing 50 had cost 0.4 s, so it was the silence and not the weight. After the first fix a
fresh seed still stopped for 26 s. [Changing leaders](changing-leaders.md#nearly-a-third-falls-silent) has the three causes.

## Separate machines

Five AMD EPYC virtual machines, one in each site, with the round trips of `reference/round-trips-ms.csv` and blocks 50 ms apart. Each had a gateway
and 16.6% to 22.3% of every ledger. The two larger ones had eight validators, which turns the relay tree on, and the others four. A sixth ran
`chimera faults --url ... --wide` beside `holiday` at 1,000 a second, as in [Separate machines](separate-machines.md). A power loss drops unsynced
writes. Traffic went through tunnels that use the machines' own cores. Gaps are those of `holiday`'s five partitions.

| | 1968fa4, with 8 and 4 cores | 8ee2f18, with 8 and 4 cores | bbeb643, with 8 and 4 cores | a7a1356, with 4 and 2 cores |
|---|--:|--:|--:|--:|
| CPU in use, sampled under load; taken back by hosts | up to 93%; 1 to 3% | up to 84%; 1 to 8% | up to 79%; about 1% | up to 100%; 2 to 7% |
| Gap: power loss on the leaders' machine and its return, two to four times | under 1.2 | 1.2 | under 1.2 | **up to 12.7** |
| Gap: the leaders' site cut off for 10 s | 1.2, on healing | 1.0 | under 1.2 | 4.5 |
| A machine replaced by an empty one: until its four validators vote everywhere | 11.7 | 14.8 | 13.9 | not run |
| Gap: 33.3% cut off, then without power, and back. That needed the new machine's votes, on bbeb643 only 2 s after it was ready. | under 1.2 | under 1.2 | under 1.2 | 8.5 |
| Gap: power loss on all, for 4 s; the longest replay of a log | 10.9; 6.2 | 10.8; 5.5 | 8.7; 3.7 | **33.2**; 27.7 |
| `holiday`'s p50 over the whole run | 0.39 | 0.42 | 0.38 | **3.8** |
| Lines of history | 1,263,644 | 1,214,725 | 1,203,819 | 1,778,574 |
| Certified `holiday` bookings, all read back with their units; missed | 284,408; 0 | 284,450; 0 | 289,509; 0 | 223,159; 0 |

On 1968fa4 and 8ee2f18 the leaders' machine lost power once more after the load, before the bookings were read back. Their p99s were 10.5 and 10.3, which the full power loss sets.
No process logged an error, though the logs of the replaced machines went with them. After the run on the right, a search of every data directory found none of `holiday`'s travelers' ids.

## What was slow

- **Too few cores.** On the smaller machines `hotel+rail` went through 49 terms in four minutes, against 13 in five on the larger. The same sizes
  and load on 688c757 had gaps of at most 2.1 s for one machine's faults, and 10.5 for all. [The hosts made the difference](separate-machines.md#saturated-machines-with-two-builds), and not the code.
- **Bundles once resumed only after about 30 s**, in `air+hotel+rail` after `dark-rush` on a7a1356, where selling at home took 5.1 and 6.2 s. The tester
  had let go of the machine by mistake, so other work may have shared it, and deleted the logs and the history unchecked. The cause is unknown. The
  three rushes after it resumed within 4.2 s, and twelve on later builds within 6.1. [One of 17.7 s](changing-leaders.md#after-an-outage) has logs.
- **Selling at home, and resuming, take over 5 s** on slower hosts in about half of the runs, and at worst 10.5 and 8.5. On 1968fa4 one of two runs did, with 5.1 and 5.2.
- **Not every bundle in flight gets an `overlap` answer.** On `tessera` those with a margin that were sent over 0.1 to 0.9 s before the cut did. Later
  ones stayed pending, which in one rush of five was all of them. Every one was resolved after healing.
- **A restarted validator is ready after 4 to 9 s** among 145, after 12 to 14 when all were killed, and after 17 when 50 were wiped. It sits out 64 blocks. Before 1968fa4 that took 6 to 22 s, and up to 32.

## What earlier runs found

None had a wrong answer. Each of these but the last was fixed in the system.

| Finding | Cause | After the fix |
|---|---|---|
| With outages 10 s apart, going solo took 1.9, 9.1 and then 16.6 s. | The timeout kept its back-off after a merge. | 1.2 to 1.5 s, five times running |
| One site of five cut off, with every quorum intact: 11.6 s without a bundle. | Four terms in a row went to that site, and new leaders fed other hubs through its hub. | 3.0 s on the same schedule |
| Power loss on all: 29 s. | Replaying the log verified every signature again. | 10 to 18 s |
| A replaced two-core machine voted after 30 to 77 s, so the next outage stopped six partitions for 18 s. | [It verified every old signature](catching-up.md#replaying-a-long-log). | 11 s on two cores of one machine |
| One gateway answered nothing in two base chains for 10 s. | [It was on a dead leader's fork](catching-up.md#a-stall-on-a-dead-leaders-fork). | A scenario holds it |
| Power loss on one machine: a gap of 17 s, once. | Unknown, since a later power loss took the logs. It may be the second row's, or a lack of cores. | Not seen in twelve more |

Beside CI, at load averages of 175 to 230, 688c757 sold at home in 7 to 11 s, and `churn` had a gap of 2.4 s. The drills `suspend` and `rotate`
passed on that build. On 83508c8, under load, `status --stop` refused until a wiped validator was ready, and a validator's key was rotated in
three ledgers with no gap over 0.5 s.

## Checks

In the four runs of `chimera faults` on 1968fa4. [History checker](history-checker.md) shows that they can fail.

| Promise | Checks | Promise | Checks |
|---|--:|---|--:|
| P1, P4: reads are true | 1,288,842 | A search's pages; no unit counted twice | 119,594; 308,065 |
| P2: whole bundles | 249,961 | Feeds | 2,555,622 |
| P3: no unit held twice | 175,781 | Holds expire on time | 33,896 |
| P4: fresh; with tokens | 358,974; 150,631 | Retired pools | 17,014 |
| P6: no fork; moves | 446,174; 50,511 | Units conserved | 766,046 |
| One result for a key | 49,460 | `overlap` upheld | 152 |
| Lowest units; no false refusal | 172,522; 72,473 | Certificates verify, by the system's own verifier | 188,627 |
| Suspensions and caps; rotated keys | 149,744; 3,226 | An error changed nothing | 762 |

These runs don't judge Byzantine validators, a breached margin, forged certificates, who may move units, hostile peers or the pruning of keys. A wiped
validator's contradicting its votes would show only if a peer caught it.

## What judges each promise

[Testing](../crates/check/README.md#what-checks-each-promise) names the checker's verdict and the tests for each promise of the design, the README and the other pages.
Only the simulator and `modelcheck` judge Byzantine validators, a breached margin and skewed clocks. The bounds on a partner's holdings are tested with
allowances of 1 to 4 MiB.

Nothing judges these:

- Recovery times under 30 s. A run prints them and fails only at 30 s, so a slower outage passes CI. The tables above compare them with their targets.
- Speeds and sizes, which are measured and not asserted, and the 4 s in which the status notices silence.
- The allowances at full size, and a replica's real memory beside its estimate.
- The limits of 8,192 connections and of 128 followers for an account.
- The systemd units and the Prometheus rules. An upgrade with two versions running together was tried once, and has no test.
- A full disk, a flipped bit or a clock jump on a whole network of real processes.

## Changes to other fault tests

The tester reviewed each change to the simulator, the model check, the scenarios and the fault runner.
After 8ee2f18 one scenario was added, on how long a restarted validator waits, and none was changed.

From f2b5a1d on, no assertion, limit, seed or workload was removed or eased, with one exception that was then mended.

| Change | Verdict |
|---|---|
| Resting is a bitmap, in the simulator, the scenarios and `modelcheck` | The same. The adversary's bitmap names everyone, and is short enough to be accepted. |
| The fuzzer's bitmap always had one byte | Looser, since the old count could be out of range. It now has up to three bytes, or none. |
| The fuzzer and the gluttons send snapshot requests | Stricter. At first neither did. |
| The scenarios' application also takes a snapshot on request | The same for the old scenarios, whose interval is still 200 blocks. |
| Test validators name their ledgers | The same: a key outside the genesis now must. Two new tests cover a validator that doesn't. |
| A hub that withholds blocks must have been replaced | Stricter. |
| Abandoned blocks, a partner's fork, and a read that outlasts an outage | New. |

From 34761ad to bbeb643 no assertion, limit, seed or workload was removed or eased, with one exception that was then mended.

| Change | Verdict |
|---|---|
| The simulator judges a key's first start like any restart | Stricter: it was exempt. |
| It asks `has_started` in place of `is_ready` | The same. They differed only for a first start, and the gateway asks this one. |
| Feasts, forged proofs and twelve scenarios | New. A feast comes after all of a run's other phases. It has no disk faults, since a thrifty ledger lets nobody rejoin. |
| Saboteurs serve at most 512 blocks at once | The same: outside a feast they have at most 400. |
| `modelcheck` tells a replica that its peers are starting too | As strict. The replica would not vote otherwise, and each scenario must still reach its decisions. |
| The API tests listen on an address of their own | The same. |
| The fault runner ignored errors of its last client tasks | Looser in a test build, where it hid their panics. It now passes on every client's panic, which is stricter than before. |

Before 34761ad, every assertion of the simulator was kept or made stricter. Four things became looser, and were accepted:

- CI runs 192 seeds in place of 300, but they must now reach every rare path.
- A restarted validator may trust its log if a third of any past set was unready within 10 s. Before, nothing judged that.
- A saboteur drops three statuses in ten, since the exchange of statuses otherwise never ended.
- No disk is rolled back where the faulty would be a whole quorum of a retired set. [Guarantees](../docs/guarantees.md) names that exception.
