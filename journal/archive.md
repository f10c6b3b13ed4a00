# Archives, and recoveries past a handover

## The problem

A recovery kept only what validators' disks and backups had. A backup lacks every later block, and one change of validators made it useless:
the shared partitions had verified the base chain's handover, and would take a second one for a rival. With a change every 13 to 27 minutes, no
schedule of backups could help.

## The archive

| Option | Why not, or why |
|---|---|
| A validator with 1% of the weight at another site | It needs no code, and an earlier trial used it. But it can lead, counts in quorums and margins, must be in every new set, and its disk has votes, so it can't be copied freely. |
| Validators ship their logs to an object store | It needs a service that we can't test here, and each validator's churn breaks the stream. Nobody finds out whether the logs replay until the disaster. |
| A follower that stores blocks and executes nothing | It is cheap, but either its disk grows for ever or it downloads every snapshot. |
| **A follower that executes like a validator** | Chosen. The replica could already follow without a vote and with whole blocks, for applications with no secrets. Its snapshots bound its disk, and it compares them with the certified ones, so it proves all the time that it could restore the ledger. |

**Its right to whole blocks** is a permit: the operator's signature on its key. Giving it the operator's key would put that at a second site. A list of archives
on the chain could withdraw one without a rotation of that key, and partners could read it. It needs an operation, state and a transfer, and wasn't built. A permit gives an operator no
knowledge that it couldn't get by adding a validator of its own, but it shows only in validators' logs.

**Its blocks reach a recovery** by being appended to the planner's log, before that is replayed. Running the archive as the planner's peer was the other design. But an archive only dials,
a copy has no key, and no validator takes a snapshot on the word of one peer without weight. Replacing the planner's folder would have lost its votes, and with them any plan that it had signed.
Handovers, decisions and the snapshot's quorum are verified as they are added. Adding handovers outside the replica skipped one rule: a validator that has signed another end of that epoch
must lose its standing. A start now checks that too, which also covers a crash at that moment.

**Its lag** is measured from what validators say anyway. A linearizable read would be exact, but one every few seconds keeps every partition from going dormant. So an archive that is cut off
together with some validators shows no lag.

**A running archive bars a plan that would drop its blocks**, since it tells the validators of its decisions. I had turned archives on in every localnet, and so no localnet could show a lossy recovery any more. They now take `--archives`.

One run of the optimized development build, with four validators on a 32-core machine whose load was 45 to 85, had 15,000 bookings a second for 80 s. Its waits mean nothing, and no run compared them with and without an archive.

| | |
|---|---|
| Lag under that load | 0.4 to 0.9 s |
| The archive paused for 20 s | no booking missed; it had caught up 2 s after it was resumed |
| Eight copies under load | all whole; the first took 0.9 s |
| Its disk, and a validator's | 187 MB each |
| All of the ledger's disks emptied: plan, each signature, finish | 9.5 s, 2.6 to 2.8 s, 3.2 s |

## The leap

An archive can lack the last handover, and a ledger may have only a backup. Somebody else nearly always has the proof: another partition, a gateway or a client.

| Option | Why not, or why |
|---|---|
| The old set signs a second handover, and everybody accepts it | It is just what leaked keys of that set would sign. |
| Rebuild the lost handover's block | Its header names lost ancestors and their results. |
| Certify a snapshot at the handover's height, with the backup's state | It gives a true header a false state, and a shared partition has no solo snapshots. |
| **The newest proven set signs a block on top of what is left** | Chosen. It has the height after that set's handover, so verifiers, partners and channels take it as it is. Only a replica's check of a block's parent knows the form. |

The signing rule is that of a plan which gives up missing blocks: no witnesses, and every unit goes off sale. `crates/modelcheck` has a new promise for it, that there is one line of handovers and one chain in the last epoch.

| Scenario | Result |
|---|---|
| `leap`: three of four disks lost, two rival leaps, votes from before the loss at any time | one line; blocks are lost, as the plan says |
| `recovery-in-place-of-a-leap` | two lines, which is why the old set mustn't sign |
| `leap-short-of-a-handover`: nobody can prove the last one | two lines, the limit that stays |

A replica that returns with blocks from between the backup and the lost handover must see that they are dropped. They do lead to a real handover, so the old test by height passed them. A header has no room for its parent's height, but a
leap has its parent's time, and no committed ancestor is later than that. A lost block of the very same millisecond goes unnoticed.

A retired set's quorums count only for blocks that lead to its handover, and the way there is lost. So a signer takes the approved plan's word for the last block, and the planner must have the blocks itself.
A faulty partner could use a leap to exhaust a shared partition's heights, so none may go above 2^40.
