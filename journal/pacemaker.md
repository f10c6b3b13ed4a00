# One failure detector and one pacemaker

**Problem.** On separate machines, cutting off 30% of each ledger at peak load made bundles wait 29 s, and 32.9% stopped them for the
whole outage. Live leaders were thrown out in turn. The seeded simulator had never shown it: it has a dozen validators, charges no CPU,
and allows 90 s. So I first wrote `chimera-wansim`, which runs all 145 with costs. It showed the stall at its first run.

Unless stated, figures are from that simulator: `hotel+rail` of `tessera` at 25,000/s in all, p99.9 in ms over seven seconds with the
fault after the first, ordered streams, and one cell for each seed. A wait of 16,000 means that the run ended first.

## What caused it

Reading the old code had suggested five causes. I removed each alone.

| Change to the old code | 32.9% cut off | A random third | Verdict |
|---|---|---|---|
| None | 10,018, 4,081, 4,320 | 2,659, 16,089, 3,189 | up to 8 terms, and solo rounds |
| Fetches time out after 250 ms, and far aggregators are judged sooner | 3,217, 3,291, 1,545 | 1,831, 3,293, 2,974 | Confirmed: repairs were slower than eviction. |
| Nobody ever asks for another leader | 2,063, 4,012, 2,461 | 3,287, 3,174, 2,859 | Evictions made the long tail, but repair alone still took 2 to 4 s. |
| A leader is never called silent | 6,063, 15,259, 9,217 | 2,798, 4,981, 2,853 | A full window did look like silence, and that was the first reason given. But "nothing is decided" took over. |
| Gateways never complain | 4,474, 4,464, 3,026 | 2,675, 16,089, 2,227 | A backlog was taken for censorship, to little effect. |
| Votes count after a retry, and the leader's own standbys wake | 10,018, 16,089, 4,392 | 2,654, 5,715, 3,141 | Refuted as a cause. |

I did not isolate the split of wishes over three terms. So the fault was in the repair: with no weight to spare every live validator is
needed, most of them sat behind a dead relay, and the leader could only find that out by trying one aggregator after another. Even
after that the pace stayed slow, and p99 was over a second for the rest of the run.

## Each step's gain

Seed 0. Each row has the rows above it.

| Step | 32.9% | Random third | Leader silent | Its region | It is deaf | It is stopped | A gateway's link |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 10,018 | 2,659 | 823 | 1,091 | 1,670 | 471, killed | 15,829 |
| Heartbeats, one margin, repair of the route, and 1 s for progress | 674 | 871 | 685 | 1,099 | 1,693 | | 15,831 |
| Timeout votes for one ledger, and handoffs | 674 | 663 | 702 | 952 | 770 | 489 | 15,812 |
| The next leader gets the waiting batches, and passes a gateway's on | 645 | 672 | 670 | 1,067 | 740 | 422 | 487 |
| The next leaders speak up when they miss a heartbeat | | | 633 | 739 | | | |
| Blocks every 12 ms, 7% of weight to spare, and unsynced 1b votes | 708 | | 553 | 658 | 957 | 377 | 472 |
| A deaf leader keeps its aggregators, and notices sooner | 687 | 808 | | 661 | 636 | | |

The 952 had another leader, whose successor lay in another region, and the last three rows are of shorter runs.

- **Acknowledge only what is wrong.** A member that has its blocks votes, and one that hasn't answers the heartbeat. So the leader
  tells the dead from the unserved after one round trip, and a healthy network pays for no acknowledgements. Probing late voters
  would have taken two round trips.
- **The polka rides in the heartbeat.** A new aggregator's connections are cold, and the leader's never are.
- **Cumulative timeout votes.** Passing over a dead leader used to split the votes by each validator's own pings. A validator now signs
  every view up to its choice, so the lowest choice always gets a certificate. For the same reason one ledger's quorum for a later term
  stands for earlier ones.
- **Votes go to collectors, not to everyone.** All-to-all would open 13,000 connections for each partition. A collector that gets a vote
  twice shows everyone the sum so far, and those who join need no state, since they are shown it again.
- **Speaking up** replaced waiting for a probe to run out, which from Tokyo took 317 ms against the 150 for silence. Heartbeats from the
  successors would have done the same at twice the healthy cost.

## What failed, and wrong guesses

- **I had tested the leader and the third apart.** Together they took 838, 2,052, 1,570, 2,398, 2,635 and 2,057. The survivors lacked the
  dead leader's last blocks and its last verdict, which no repair of the new ballot brings, and asked dead peers for them at 750 ms each.
  A fetch now ends on suspicion and avoids the absent, and an inherited block brings the verdict: 835, 1,164, 910, 1,179, 1,523 and 1,327.
  The rest is under [later stalls](#later-stalls).
- **Overload woke the standbys.** With half the cores of one host taken away, everyone was late, so everyone was made to vote and blocks
  were sent twice. p99 was 878 against the old code's 517. The leader now adds the votes' median lateness to its margin, which a failure
  doesn't move and overload does at once: 570. Three times the rate gave 914, and then 627, against 599. So overload on one host is
  still a little worse than before.
- **A validator's own stalls** looked like the leader's, on a machine with a load of 200. It now listens for half a margin before it votes,
  and collectors forget a vote after 1.5 s and not 4.
- **Cold starts changed leaders 20 to 40 times** on real machines, and then still went solo. Validators that could vote blamed the leader
  for those that couldn't yet, who joined them. Those now cast no timeout vote, and the deadline is fourfold until a first block.
- **Handing off for crowding** at 4 ms of lateness, after a second and to any region, fired up to three times in a run on rented machines, and
  each time cost 430 to 710 ms for a second. It now takes 7 ms and ten seconds, and stays in the region. Where a host takes the core in one
  turn of five, it brought the later p99 from 392 to 327.
- **Stalls of 2 s counted toward patience,** so a partner that flapped held up own business for 2.5 s. Only those under a second count.
  That went too far: on a starved machine, where threads lagged 1 to 1.7 s, the margin never grew, every leader was called silent, and
  `chimera faults` stalled for 30 s where 0.1.0 passed. Long stalls now count once two leaders of a validator's own ledgers have had one.

## The pace

The leader used to add to its gap whatever a polka took beyond the genesis's round trip and 8 ms, averaged, so jitter and a lost region
both looked like load. It now takes the least lateness of four polkas in a row, against the best of the last seconds. With a third cut
off, blocks went from 18 to 29 a second and the later p99 from 491 to 437.

On separate hosts the default gap then went from 24 to about 12 ms, with four relays under an aggregator for small blocks, and a fifth of
the heartbeats for standbys. Together they took p50/p99 from 243/306 to 235/294, for a fifth more CPU. One host keeps the longer gap.

**Spare weight near each region.** The simulator said that 8% in place of 1% gains 3 ms for 30% more messages, and I dropped it. That was
wrong, because its machines are all alike. On rented ones, in turn, p99 was 389, 344, 396 and 337 with 1%, and 329, 327 and 324 with 7%, for a
tenth more CPU: with 1%, one slow machine makes a region's quorum wait for Tokyo. One host keeps 1%.

**Tenure** of a minute left p99 at 323 on noisy machines, the same as without a handoff. p99.9 was 349, and the longest wait 497.

**Not built:** sending a block before executing it. The header has the outcomes' root, and at this pace execution takes half a millisecond.

## Later stalls

**A partner's old votes.** A partner that is cut off passes over up to six silent leaders, and its quorum for the last stands for all. If it
then goes dark again, this ledger's votes alone certify one term after another, and each doubled the deadline. The test of a flapping
partner passed only by its order of leaders. Over all 70 ways to split eight validators and three rhythms, own business waited up to 12.6 s.

| Change | Runs of 210 over 2.3 s | Longest |
|---|--:|--:|
| None | 46 | 12.6 s |
| No back-off for a term whose leader calls the partner absent, and two such terms are enough to go solo | 46 | 3.8 s |
| In place of the count, the wait for going solo runs on across such terms | 9 | 2.4 s |
| No doubling for a merge either (dropped) | 9 | 2.4 s |

I didn't let old quorums expire, since a faulty partner can always send them again.

**The leader with a third.** The slowest survivor lacked the dead leader's last blocks. It asked its relay, which lacked them too, and then a
validator on another continent over a new connection, which took 570 ms. It now asks its aggregator and then the leader. Over twelve seeds
with `--noisy` and 0.1% loss, the worst p99.9 went from 1,725 to 1,437, and the median from 1,320 to 1,245.

On 30 machines, with the leader's and eight others cut off, p99.9 was still 3,203. The successor was called silent 400 ms into its term, when it had
three partitions to take over and most members' fetches to answer, and the next took 1.25 s more. The logs don't say what held it. The
simulator has no such stall, so the first row below is judged only by that log. These are the same twelve seeds, as mean and worst p99.9.

| Change | |
|---|--:|
| Before, on a later build | 1,197, 1,538 |
| A successor's heartbeats may be 400 ms later in its first second, and it isn't asked for decided blocks | 1,163, 1,467 |
| A relay holds a question until it has the block itself | 1,097, 1,378 |
| The aggregator is asked before a farther peer that knows of the block; the placement had changed too | 1,058, 1,238 |

Having the successor propose all undecided blocks again would save one more round trip. I didn't build it, since every handoff would pay for the copies.

## Slow machines

With `--noisy`, datagrams and 0.1% loss, this is p99 from 10 to 20 s after the fault, where a healthy run has 328.

| The machine | Before | Aggregators are compared, and standbys wake for slow voters |
|---|--:|--:|
| under the leader has a quarter of its speed | 329 | 330 |
| under the leader sends 10 ms late | 339 | 340 |
| under the leader takes 45 ms over a sync | 356 | 332 |
| under an aggregator has a quarter of its speed | 398 | 329 |
| under an aggregator sends 10 ms late | 338 | 329 |
| under the leader loses its core for up to 40 ms in one turn of five | 417 | 434 |

A region's votes can't show a slow aggregator: they all come through it, and the genesis's round trips are off by more than it adds. Probes
of its neighbours take the same way. Comparing medians, a crowded leader replaced all four aggregators for its own delays, so the
aggregator's median is set against the neighbour's upper quartile. Its lower quartile was too kind, for the quick answers between bursts: with four probes
a second a change took about 3 s, and with ten still up to 4.2 s. The table is of that first version. The last row isn't mended. The leader hands off, but its machine also has the heaviest validator, and a quorum
without that one needs Tokyo.

## Overload, tenure and new validators

With `--hardware one-host --all-partitions` and two seeds each, no validator cast a timeout vote under either overload. A healthy p99 is 308.

| | p99 of the run | p99 from 3 s after its end |
|---|--:|--:|
| Half the cores are gone for 10 s | 520, 527 | 308, 307 |
| Three times the rate comes for 3 s | 602, 625 | 308, 308 |

A real `small` localnet on eight shared cores at 15,000/s, with `benchmarks/measure --fault half-the-cores`, changed no leader in two runs. Each
second's p99 rose from about 320 and 300 to at most 477 and 467, and was back within a second of the cores.

On separate machines, 70 s with a handoff at the end of a tenure had p99 329 and p99.9 349, and 40 s without one 329 and 335.

`benchmarks/measure --network small --rate 2000 --seconds 20 --fault replace-hotel --check` replaces all four of hotel's validators at once.
At a load average of 70 to 100 the longest gap was 1.1, 1.1 and 2.3 s, and at 150 to 170 it was 3.3 and 7.4 s. In the one log that I read,
nearly all of it was the newcomers catching up with the shared partitions, which they may not follow until they are in a set. So it grows with the state.

## Narrow links

With each machine capped at 200 Mbit/s, importing stock made the real network collapse. The fault `bulk` shows the same: 35 MB in entries
of 500 KB, on top of peak load. Large blocks queued at the relays, heartbeats overtook them, everyone asked for copies and fetched too,
gateways repeated their entries, and the leader was thrown out for the delay that all this caused.

Now the leader has a window of bytes, copies have a budget near what a narrow link can spare, nobody asks for what is evidently in the
queue, and large blocks come with a longer margin. At `--mbit 200`, 7 terms became 0 in seven seeds of eight and 1 in the other, and 92,000
unfinished bookings about 30,000. It slows without collapsing, but uses only 50 to 65% of the link,
and bookings still wait behind the import for many seconds. This has not been run on real machines.

My first version let any leader ask for the margin, by the bytes in flight. A new leader's backlog then delayed its own repairs (2.2 s
with a third gone), and a leader with a racing clock outlasted a scenario's limit. So only blocks of over 160 KiB count.

## Imports

On separate machines, stocking made up to 260 validators vote against working leaders in a run, for "an entry is ignored". The first guess was
gateways that complained of batches still in a queue. But nearly all of those votes were in shared partitions, where stock arrives as imports that every
validator carries. Each has its own proof, and so its own hash, and learnt that the leader's copy had done the job only when it next offered its own. Those offers
are seconds apart for a large entry, to spare the leader's link, and the deadline ran out in between.

The fault `import` shows it. These are seeds 0 to 3 with `--mbit 200 --rate 5000 --seconds 10 --noisy --transport datagrams`.

| Change, each with those above | Terms | Timeout votes | Bookings' p99 |
|---|---|---|---|
| None | 1, 1, 1, 1 | 42, 22, 18, 35 | 1,405 to 2,961 |
| A carried entry is screened again four times a second, without being sent | 1, 0, 0, 0 | 36, 0, 27, 8 | 838 to 994 |
| Its size lengthens the leader's time | 0 | 18, 0, 0, 8 | 800 to 844 |
| Standbys get every heartbeat while blocks are large | 0 | 0 | 560 to 859 |

The votes in the third row were of standbys, whose sign of life is the blocks, and who had missed the leader's warning. That warning now also comes
for blocks with much work and few bytes, whose gain this model can't show. Importing a million rows into `small` at a load average of 150 to 270 caused 0, 1 and
4 votes for an ignored entry before, and none in three runs after. One of those had two votes for silence, and no change of leader.

## On separate machines

25 eight-core machines in five regions, at 25,000/s with 0.1% loss, before the last changes above. Hosts took back a quarter of the worst
machines. Each row is one run, and every history passed the checker.

| | p50 | p99 | p99.9 |
|---|--:|--:|--:|
| No fault | 258 | 346 | 387 |
| The leader is asked to stop | 262 | 363 | 408 |
| It is paused | 265 | 360 | 506 |
| It is killed, 5 s after a handoff for crowding that set the p99.9 | 282 | 457 | 675 |
| Its region is cut off; p99 then stays between 460 and 530 | 310 | 526 | 716 |
