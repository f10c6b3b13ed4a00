# What one message can cost

## The problem

A proof may enclose a partner's validator set, for the case that the partner has signed two sets under one number. Keys in a sum must
have proofs of possession, or one key could cancel the others, so each card of an enclosed set costs a pairing. A forger can make the
sum verify with cancelling keys, and put 980 sound cards before the first bad one. Peers were charged only after the work, and a
validator's entries not at all. `node/tests/costs.rs` measures a node's CPU time for such a set, with each guard taken out in turn:

| The set comes in | Without the guard | With it |
|---|--:|--:|
| handovers from a stranger | 1.1 s | under 0.1 s, which is the test's bound |
| an entry for the leader | 1.7 s | the same |
| a leader's block | 1.5 s | the same |

## Options

| Option | Why not |
|---|---|
| Check only the signers' cards, or check in random order | The forger makes every card a signer, and one bad card is found half way on average. |
| Charge a pairing for each card in a block's work | A Byzantine partner with 40 new cards would then make its partner's transfers unprovable for good. |
| Check a few cards for each message, and remember them | Kept for consensus messages, but not enough alone: a block must be executed whole, and decoding 1,000 keys is slow too. |
| Put a proof of the dispute into every such entry | A new format, for a case that needs a whole Byzantine ledger. |
| **Look at an enclosed set only with one's own reason to believe in a dispute** | Chosen. It only withholds admission and votes, so replicas needn't agree. While all ledgers are within their bound, no such card is ever checked. |

My first version trusted particular sets. If a partner shows three lines of handovers to a ledger's validators, no two thirds trust
the same set, so the trust is in the dispute. A partner in the destination learns of it only from a quorum, so the first such entry
costs the destination a solo round.

## The other messages

| Message | What was unbounded | Now |
|---|---|---|
| An entry that is early | Up to 64 MiB for each sender were screened again ten times a second, at nobody's charge. | A peer's early entry is dropped. Its sender offers it again anyway. |
| Complaints | 16 for each follower, and so 2,048 for an account, each passed on by every validator. | 16, 2 MiB or one block's work for an account. |
| Fetched blocks | Any number of quorums, and each useless answer put off asking another peer. | As many quorums as a fetch has blocks, and no putting off. |
| A status, while starting | Enclosed sets were verified in the search for a rollback. | The same guard as everywhere. |
| Anything else from a validator | Only five kinds were rationed. | All but ordinary blocks, votes and quorums under the latest sets. New kinds are rationed by default. |

Simulator seed 7002013 didn't end in nine minutes, a fifth of it in `Orphans::lineage`. The cause was the adversary: twins relayed each other's made-up blocks and
answered each with twelve more. But the walk was a fault too. In every turn a replica walked the unexecuted ancestors of each wanted block, up to 4,096 of them, and
remembered the result only for that block and that turn. A leader could make each proposal cost such a walk, at nobody's charge. A Byzantine partner could keep 256 quorums
waiting on forks of one such line, which is a million steps in every turn. Each orphan now keeps a shortcut to the ancestor that it lacks, and paths are compressed as in
a union-find. In the unit test every arrival costs at most two steps. A pointer to the lowest orphan would have been simpler, but that is the one that is evicted.

Each validator had a quarter of the thread, so four faulty ones had all of it. I first raised the price with the number of payers
who were deep in debt. That does nothing: four who each get exactly their quarter are never in debt. The price now follows the debt of
all payers together. In the unit test, 48 flooding validators get under 53%, and a light one loses no message.
