# One step to rules 4

## The problem

0.3.0 ran beside 0.2.0, and took up rules 3 in a partition only once all of its ledgers had consented. That had two costs.

One ledger could keep the old bugs for its partners, and nothing reported it. With rail's consent missing, a recovery of `hotel+rail` ran under rules 2, closed no taken unit, and sold a paid room again.

And every part of the program had to work on live chains of either kind, in any mixture. The gateway asked for a chain's rules in nine places. A recovery's planner had a second way to compare
sides, and polled the partners for their consent. Consensus had a reason to replace a leader that only rules 2 needed. The coming changes to channels would have had to serve each mixture too.

## When the new rules begin

| | |
|---|---|
| Consent again, with a warning while one is missing | The network keeps running. But the bugs stay until the slowest partner acts, and all of that code stays, for three sets of rules. |
| Stop once, and begin at each partition's first joint block | A ledger whose partner is dark or gone would stay on the old rules, and so would its recovery. So the code stays again. |
| **Stop once, and make every new block under rules 4** | Chosen. A solo block may raise the rules, since no partner that lacks them can connect. |

No voting rule changed. A validator already refuses a new block with the wrong rules exactly where it refuses one with a stale time, so an old block with a polka or a lock is decided as it is after any long outage.

The floor is in the inventory, and consensus only asks it for a number. So the consensus tests can still make logs of older rules.

What is new is a side under rules 4 beside a book under older ones, until the next merge. Solo blocks only read the book, and each reader already allowed for its newer fields being empty.
A property test restores replicas at old snapshots, and compares their headers and snapshots through such an upgrade.

## Fields without new formats

Format 3 gave each new value the next position, with a flag in the writer and another in the reader. A pool's rules were six fields in a row, inside batches, transfers, extracts, snapshots and the digest that a certificate has of its request.

| | |
|---|---|
| Tag all of a pool's rules from rules 4 on | One value would have two encodings. Each of five writers would have to know its block's rules, and a repeat of an old `set_rules` would get another digest. |
| **Keep the six, and let a spare bit say that named ones follow** | Chosen. A value that has its default is left out, so there is one encoding, and old bytes are already in it. |
| Skip a name that the reader doesn't know | It would then execute on another state than its peers. So that is an error, which gives the name. |

Snapshots use the same list, for what validators have, for the public state, and for each party's own. Tags are names and not numbers, so two changes can't pick the same one.
That costs 8 bytes and the name for each value that is set. Pools, records and tombstones keep their positions, since they are written in pieces that later snapshots share.

## What went wrong

- A recovery from a damaged disk keeps whole blocks whose quorums are lost, if a voter would have had no doubt of them. That included having the present rules, so on an old release's disk it dropped three blocks that it had.
  It now takes any rules that aren't older than the parents'.
- An old validator closes a connection without a word, and never dials a gateway. So a warning at the listener alone would leave a new gateway silent. A dialer now warns after eight failed handshakes in a row.
- Not all of the old rules fit in `inventory/src/older`. Most differences are one branch in a function that new blocks run too, and moving them would copy those functions. The writers of formats 2 and 3 stay too,
  since replaying an old block can make its snapshot again.

## Checks

Networks of eight validators were killed under load on 0.1.0, 0.2.0 and 0.3.0, each once while joint and once while solo, and started with this program. Each had 600 to 1,250 operations.
Every certified answer was repeated unchanged, every token and a feed's cursor still worked, and each unit was in one place. Both ledgers were also recovered from backups that 0.2.0 and 0.3.0 had made.

Consent to later rules is again tested only between older ones, since there is nothing yet to consent to.

## Replaying what 0.3.0's tests make

The fixtures cover few paths, so a model once had the harness of 0.3.0 write down every block of its 342 inventory tests,
and executed those on the code with rules 4. All 118,013 blocks (211 of rules 1, 9,882 of rules 2) gave the same results,
footprints and extracts, and 34,551 snapshots had the same bytes and could be restored. Of the 19,790 chains, 27 were cut short
at a block that 0.3.0 can't replay either, since their tests reach into the state or lower the budget of work.
The two patches to the harness, of about 60 lines, were not kept.

## The main job afterwards

f61b5b3b has rules 4, the table of operations, the star and `keep`. It ran in turn with 0.3.0, both as release builds, on a 32-core virtual machine that ran nothing else:
`benchmarks/measure --network tessera --workload holiday --rate 25000 --seconds 30 --check`. All six histories passed, and no booking went unanswered.

| Run, in order | p50 / p99, ms | Validators' cores | CPU that the host took back |
|---|--:|--:|--:|
| 0.3.0 | 2,609 / 17,531 | 20.9 | 5% |
| f61b5b3b | 484 / 992 | 20.6 | 0% |
| 0.3.0 | 458 / 880 | 20.6 | 0% |
| f61b5b3b | 421 / 851 | 20.6 | 0% |
| 0.3.0 | 2,439 / 14,836 | 21.5 | 10% |
| f61b5b3b | 2,220 / 10,428 | 21.2 | 5% |

So these runs show neither a cost nor a gain, and would hide one of 10%. They do show how little headroom there is: with 5% less CPU, both programs fall seconds behind.
