# One signature for many partitions' votes

**Problem.** With many ledgers nearly every bundle has two or three blocks of its own, and a block costs each voter about 7 ms.
Signatures are a third of that. `models/convoy_costs.py 12x40 1000 today` counts 48,700 shares and 15,200 pairings a second at
validators, or 44 of their 87 cores. A leader can send many partitions' blocks together, but then one signature must count in
each of them. Certificates must stay small and verify offline, and no partner may learn of another's partitions.

## What is signed

`models/convoy_signatures.py` shows one correct voter every convoy that a faulty leader can build. It asks whether a signature
counts for a vote that was never cast, or frames the voter. If neither can happen, the proofs of the voting rules carry over.

| Option | Cases | Result |
|---|--:|---|
| One root for all ledgers, and a path for each of the voter's leaves | 25,432 | The leader leaves out a leaf, and the signature counts for it. |
| The same with a whole slot for each ledger | 3,168 | It holds only for a voter that is in every ledger. A host's signature counts for a set that it is about to join. |
| The same with a key for each ledger | 3,168 | It holds, but changes every card, and needs lists of exceptions. Sixteen leaves then allow 32,768 different messages for one block. |
| A tree for each set, which the leader may pad | 170,235 | The padding hides a leaf. |
| **A tree for each set, and the voter hashes all that it signs** | 170,235 | It holds, also for a voter that is wrong about which ledgers it serves. |
| Each validator signs a root of its own votes | | No signatures add up, so a certificate takes 7.5 kB. |

`convoy_voting.py` then puts such votes through rules 1 to 3. Five tempting readings fork, among them counting a leaf that the
voter skips as too old, and taking "the list has a quorum" for a polka. `convoy_beliefs.py` shows that a decision which only
MACs vouch for must serve no voting rule.

The leaf leaves out the vote's kind, which is hashed with the root. So one tree serves a convoy's 1b and its 2a. A node sorts its
two children, so a path carries no position. A list of one signs the statement's own digest, and a base chain's votes stay as they were.

## The quorum

A quorum has a *part* for each ledger, since each has signed another root. [The format](../crates/ops/FORMAT.md) has the details.

- **A part's bitmap is over its own set**, and weighs nothing elsewhere. The same part then serves every partition of the list,
  whoever the partners are. An import that carries only its own ledger's part needs no partner's keys.
- **A part that weighs nothing is verified all the same**, also that of an enclosed [rival set](rival-sets.md). Skipping it looked free.
  But a replica passes quorums on, and would be blamed by a peer for whom that part does count. Its names would also pass for
  signers in `rejoin/rollback.rs` and `sync/vouchers.rs`.
- **The tag is a first byte that no kind has.** Quorums lie in logs, snapshots and hashed blocks, so those without parts must keep
  their bytes. Empty signers can't be the tag, since an unsigned opening has those. A length of `u32::MAX` would do for quorums,
  but a vote has no length, and evidence and last votes need the same.
- **MACs need one sum for each part.** They add up by exclusive or. Two ledgers whose lists are the same have one digest, so the
  codes of a validator in both would cancel, and anybody could name it as a signer. The check as it stood was worse: it summed over
  `signers`, which a quorum with parts leaves empty, and so would have believed any such polka with a MAC of zero.
  Only a `Committee` now says who has signed a quorum.

## Verifying

Parts are checked in one product of pairings. In a plain sum a faulty aggregator adds an error to one part and takes it from another,
and each would then be stored as verified. So each gets a weight that follows from a hash of all of them. That needs no source of
randomness, and keeps simulations repeatable. A forger can try hashes offline, so the weights have 128 bits and not the usual 64.

`cargo run -p chimera-types --example lists` gave these, with sets of 22 validators. Times are the least of 30 tries in the
development profile on a crowded machine, and vary by a third.

| Ledgers | Bytes with one signature | With lists of 16, 256 and 4,096 | JSON with one, and with lists of 256 | To verify one, and parts |
|--:|--:|--:|--:|--:|
| 1 | 117 | 271, 399, 527 | 308, 928 | 1.3, 1.3 ms |
| 2 | 123 | 480, 736, 992 | 333, 1,691 | 1.1, 2.3 ms |
| 3 | 129 | 689, 1,073, 1,457 | 358, 2,454 | 1.6, 2.8 ms |
| 4 | 135 | 898, 1,410, 1,922 | 383, 3,217 | 1.2, 3.0 ms |
| 8 | 158 | 1,734, 2,758, 3,782 | 481, 6,269 | 1.7, 4.4 ms |

So one certificate alone costs about twice what it did. The gain comes with the others of its convoy, whose signatures are the same:

| Lists | Blocks | `verify_together` | One by one, remembering good signatures | A pairing for each block |
|--:|--:|--:|--:|--:|
| 3 | 8 | 2.1 ms | 3.1 ms | 9 ms |
| 12 | 40 | 6.5 ms | 13 ms | 44 ms |
| 56 | 200 | 28 ms | 68 ms | 220 ms |

The last column is computed, at 1.1 ms. Each further list costs 0.48 ms. If the product is wrong, each distinct signature is checked
alone. Bisecting would be quicker for one forgery, and slower for many.

## The simulator's eyes

It read votes only from `Message::Vote`. A missed 2a would have shown, as a decision without a quorum. A missed 1b would not, and
the check for double votes would have passed on nothing.

| Option | Why not, or why |
|---|---|
| Read the new messages too | The next new message blinds it again, and a root doesn't show its leaves. |
| Judge each vote where it is cast | A vote that a crash takes before its sync may rightly be contradicted. And it trusts the code that signs to sign nothing else. |
| **Watch the keys** | Chosen. The simulated scheme reports every signature that is made and every sum that is accepted. |

A correct validator's signature must be on a digest that the simulator computes itself, from votes that it judges as they leave.
It may count in no sum before that. Each 2a needs a polka of judged votes, which also covers beliefs by MACs. The tests in `sim/src/votes.rs`
blind it in four ways and hide a leaf, and each fails a run.

My first version wanted each signature explained by the end of its event. Every seed with opened partitions failed, since
`begin_side` signs between two turns. With that allowed for, three in some eighty still did. I guessed that a vote had been dropped,
but in the one that I traced the relayer had woken the voter after its turn. So a signature now has 20 s to leave, unless
its process crashes.

Seeds with `LISTED_BIT` turn real quorums into ones with parts on the wire, and those with `WIDE_BIT` have six ledgers.
Other seeds draw the same dice as before.
