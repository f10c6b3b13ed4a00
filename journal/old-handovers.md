# Keeping handovers for ever, and starting without them

## Problem

Every replica, channel and verifier kept every handover in memory, every snapshot wrote them all into the log again, and every start verified them all.
To bound that, a set's epoch times its size was limited. A ledger of 100 validators that changes them hourly reached the limit in about fourteen months,
and one that replaces five an hour, one at a time, in 87 days. Near the limit a command took 19 s to start and a new gateway 178 s.

## Who keeps what

The difficulty is that a shared partition's lines are entangled. A joint quorum's signers are places in the union of its ledgers' sets, so one ledger's
handover can be read only with the partner's set of that time. These options were weighed by reasoning, and only the chosen ones were built.

| Option | Against |
|---|---|
| A limit on the rate in place of the total | A partner still fills the disk in the end, and an emergency meets the limit. |
| A tail in memory and nothing else | A replica that catches up needs the sets of its snapshot, and a channel may lag by any number. |
| Stop adopting a partner's handovers beyond a budget since the last snapshot | Replicas stop at different epochs and then take each other for ahead. One that slept for long could never reach a newer snapshot. |
| Store each own handover with the partner's set enclosed | Twice the bytes, and a stranger's message could again cost a thousand pairings. |
| Snapshot pieces as the archive | Replicas hold different quorums for one handover, so their pieces wouldn't repair each other. |
| Take a partner's line on the word of a third of another ledger | A Byzantine ledger can name any newcomer in its set, and then give it a false line of the newcomer's real ledger. |
| **A tail in memory, and an archive behind the same lookup** | Chosen. Catching up, replay and the couriers didn't change. A partner's part is a ring. |

Which ledgers are a validator's own comes from its config, for the same reason as the last but one row. The price of the choice is that a partner which
withholds its old handovers makes a newcomer need a checkpoint from its operator.

The archive is one file for each handover. Segments would save the 4 KiB that each small one takes, and would need an index and a way to fill a hole.
Gaps are filled forward from the genesis, on a thread of their own, because only that verifies each quorum. Retired keys could sign another line,
so what is fetched is staged until it leads to a line that the replica has.

A handover counts an eightieth toward the next snapshot. Without that an idle chain's log would keep them all.

## Channels

A channel keeps each ledger's last 32. It used to learn a partner's handovers only when a transfer needed them, so the first move after a quiet year would
have waited for 8,000. They now travel at once, eight at a time. A partner can hand over faster than that, so the ledger's own proofs never wait for one:
they enclose the set that the channel lacks.

## Old certificates

| Way from a known set to an old one | Cost for the third of 50,000 |
|---|---|
| Forward from the genesis | Up to 50,000 pairings, and it trusts retired keys. |
| Backward by each step's hash | 50,000 steps to download. |
| **Backward by milestones of 128** | About 520 small requests: 0.21 to 0.23 s on loopback. |

## Measurements

One validator made 50,000 changes of its weight in 25 minutes, on a 32-core machine that other work kept at a load of 30 to 170. The build had no link-time optimization.

| | Seconds |
|---|--:|
| A repeated `chimera book` | 0.018 to 0.021 |
| A first one, from a checkpoint | 0.066 to 0.078 |
| A first one, from the genesis, once | 134 |
| A validator's restart, until it is ready | 0.16 to 0.18 |
| A gateway's restart | 0.49 to 0.87 |
| A new gateway, from a checkpoint | 0.88 to 1.9 |
| A new gateway, from the genesis to the last handover, once | 354 |

The validator then had 18 MB of anonymous memory, 20 MB of log and snapshots, and 197 MB of handovers. Larger sets were not measured. The last row is of a later
build, whose validator couldn't restore the earlier build's snapshot, so that gateway never became ready.

**What I missed at first.** A new gateway verified only 54 handovers a second, and mostly slept: its own rate limiter gave the sending validator a quarter of the thread.
True handovers are now free until a replica has started, which gave about 140. Each still costs three pairings and two syncs. The localnet's supervisor also verified
the whole history before it came up, and now takes its own gateway's checkpoint.
