# Which consensus protocol

## The problem

A bundle has legs on ledgers that different companies govern, each with its own weighted validators. All legs must
commit or none, thousands of times a second, often on the same few rooms. No ledger may lose control of its own
inventory because a partner is down or dishonest. [docs/internals/protocol.md](../docs/internals/protocol.md) has the rules that we ended
with; this entry says why.

## Option 1: two-phase commit over relayed messages

This is what datachainlab/cross does. What follows comes from a reading of its commit 4f0fecb that was made before
this project began. It was not run, and nothing here is taken from it.

The first guess was that its locks are too coarse. That was wrong: they cover exactly the keys that a transaction
writes. The costs lie elsewhere.

- A lock is held for two relay hops, or about four blocks, and whoever meets it is aborted instead of waiting. Plain
  reads are too. A popular key therefore commits about once in four blocks.
- With no contention at all, a bundle still takes 3 to 15 chain transactions and 3 to 6 commits one after another,
  and bundles don't share any of them.
- Its packets have no timeout, so a relayer that stops leaves its locks in place.
- The legs appear on their chains at different moments.

Smaller locks would help with none of the last three. So Chimera has no locks and no relayer: the ledgers agree on one
order for a block of thousands of bundles, and then execute it once.

## Option 2: Heterogeneous Paxos as published

Heterogeneous Paxos (Sheff, Wang, van Renesse and Myers, OPODIS 2020) fits the trust model. Each ledger is a learner
with its own quorums, and two learners agree as long as their quorums always meet in a correct acceptor. We worked from
its specification in `anoma/specs` and from the 2.0 rules in `anoma/typhon` (`hpaxos-tla/HPaxos_2.tla`, d204ce9).

It can stall a learner for good with every acceptor correct. Learner A has acceptors `a s1 s2 s3`, B has `b s1 s2 s3`,
and any three are a quorum.

| Ballot | Value | Send 1b | Send 2a | Result |
|---|---|---|---|---|
| 1 | v | a, s1, s2 | a, s1, for A | no decision |
| 2 | w | b, s2, s3 | b, s2, s3, for B | B decides w |
| later | any | all | none for A | A never decides |

`a` and `s1` are bound to v until they see a higher 2a *for A*. `s2` and `s3` are bound to w, because B is connected to
A. Each value thus has at most two fresh 1b among A's four acceptors, and the 2a that would free the first pair needs
three. Safety is intact; only progress is lost. The authors' later work restores termination with more rounds of 2a,
which would add wide-area delays.

It is also costly as it stands. It decides a single value, every message refers to all that its sender has seen, and
everyone relays everything. [experiments/published-protocol](../experiments/published-protocol) runs the stall and
counts the traffic.

## Option 3, chosen: the same protocol with a stricter 2a

The stall comes from a lock that is evidence for one learner only, yet binds acceptors of the other. So in a joint
ballot a 2a needs a polka of *every* ledger. Any joint lock then comes with a polka that each ledger accepts, and each
can finish alone from it. On the schedule above, neither of the first two ballots locks anyone, and the third decides.

The price is that joint ballots stop when one ledger does. Solo ballots pay it: they bind one ledger only, and carry
only that ledger's own business. Chaining the blocks, and aggregating signatures in place of histories, deal with cost.

## Overlap can't be assumed

We expected the ledgers' shared validators to give agreement by themselves. With 70, 45 and 90 equal validators they
don't: rail's and the hotel's quorums must meet only once 38 validators are shared, and the hotel's and air's once 44 of
the hotel's 45 are. `reference/tessera.csv` gets margins of 18% between the hotel and either partner, and 8% between air
and rail, through weights alone. `reference/tessera-flat.csv` has the same members, equal weights and no margin.

So the default certificate holds a quorum of every ledger and needs no overlap. Overlap only buys an earlier answer
during an outage, for clients that ask for it.

## Near misses

Each of these reads like a harmless simplification, and the solver finds a violation for each.

| Change | What breaks | Model |
|---|---|---|
| Any polka against a lock buries it, whatever the new block extends | a ledger forks | `chained.py` |
| The lock is the latest 2a, not the highest | a ledger forks | `chained.py` |
| A late 2a is allowed after a higher 1b for an ancestor | a ledger forks | `chained.py` |
| A solo 2a counts toward an overlap certificate | the certificate is voided | `chained.py` |
| Another ledger's polka buries a lock | a ledger forks | `single_slot.py` |
| A joint 2a locks, or is refused for, only one of an acceptor's ledgers | connected ledgers disagree | `single_slot.py` |

`models/check` takes about a minute on one core, with three acceptors and one term in `single_slot.py`. Four acceptors
and two terms, its default, took 143 s and gave the same answers. These models restate the rules and check safety only.
[model-check.md](model-check.md) is about checking the code itself.
