# A partition that nobody uses costs nothing

## Problem

One validator will be in about 850 partitions. With 1,275 idle ones it took 0.8 cores, and its gateway 2.6. Even a [dormant](idle-traffic.md) replica took a step four times a second, its leader beat every 15 s,
and a gateway called each leader every 2 s. A restart made 65 blocks in each partition.

## Options

The hard part is a replica that has missed the last block: nothing will ever tell it. Only the last option was built, so the others' figures are computed.

| | Cost at rest | Time to catch up |
|---|---|---|
| Rarer heartbeats | by partitions | their interval, and never under a leader that lies |
| The leader repeats its last heartbeat until each member acknowledges it | by partitions, for each dead member | never under a leader that lies |
| One timer visits the partitions in turn | constant | 5 minutes for each peer, at four visits a second |
| Pulses between processes, with the digests that have changed | by peers | 1 to 3 s after any correct peer is heard |

## Choices

- **Every tick judges dormancy anew.** So there is no list of the messages that wake a replica, only one of its reasons to be awake.
- **A replica learns of deaths when it wakes.** Telling all at once would start an election in every partition that the dead one led. Base chains and solo partitions are told at once.
- **A solo ledger rests only while a partner has no quorum of live processes.** Otherwise its votes for a term are the only way back.
- **Digests wait until the receiver has been dormant for 2 s.** Replicas come to rest at different moments, and each would otherwise compare with all the rest.
- **Digests are numbered for each peer.** One counter would show a partner how busy the other partitions are.
- **A leader doesn't hand off in the first 2 s after waking.** Its tenure has always run out by then, so every lone booking changed the leader.
- **An intact log votes once its marker is decided.** `models/rejoining.py` shows that this is enough, and that the peers' word or a marker elsewhere forks.

## What each change gained

These are from the scenarios' virtual clock, with 11 validators, a gateway and 20 ms for each trip.

| | Before | After |
|---|--:|--:|
| Messages of an idle partition in 70 s, also with a dark partner | not counted | 0 |
| A bundle that wakes it, against one that doesn't, ms | | 150 and 150 |
| The same under a long dead leader, ms | under 200 | 210 |
| Messages of a lone booking, once frequent heartbeats last only as long as the leader was busy | 507 | 339 |
| Blocks for a restart with an intact log | 65 | 2, or 3 at most for a leader |

## What failed

- Voters slept while a solo leader owed them a verdict, so it was never replaced. An old scenario found that.
- Much relied on a turn every 250 ms without saying so: the scrub's findings, the gateway's flags, its test for a hung thread, and draining.
- Two scenarios relied on the height that a restart used to add.
- A follower's wait for a lost slice doubles at each try, so whether it has caught up 4 s after the losses end is a matter of phase. One scenario failed on that with dormancy alone, and passes with the shorter rejoining. The wait is unchanged.

## What is left

- **One round of reads for all partitions.** Each partition still has its own, which gives a dormant validator's worker a visit. The lookout is the place: it has numbered changes for each peer, a run that names the start, and
  each partition's audience. It needs a row for each ledger with `read_index::answer` and the digest of the handovers, written before a 2a leaves and withdrawn while the replica rejoins. A question then names the last number taken, and
  its answer counts only once it has brought every later row. A missing row is no answer. Today's digests come late and must never serve for this.
- A replica stays awake if its partner's processes are alive but take no part, if it has left every set, or if it holds an undecided lock that nobody reads.
- A validator's restart makes each gateway introduce itself again in every partition, and the next status call every roll.
- A worker that hangs with only dormant partitions isn't reported as stalled.
- `wansim` has no lookout, so its replicas are never dormant. Its partitions are always loaded.
