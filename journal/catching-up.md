# Catching up

## A stall on a dead leader's fork

**Problem.** Once, a gateway answered nothing on two base chains for 10 s after a cut of 0.8 s. I repeated
`chimera faults --wan --wide --faults cut --fault-ms 800 --seconds 110` with three seeds, and looked for gaps at each gateway
alone. One of 130 rounds had one, of 13.4 s. The leader that had been cut off was stuck in the same partition.

**Cause.** Both had executed the old leader's last blocks, and the new leader had put others at those heights. They asked for the
blocks above their own. Each answer brought newer ones, which counted as progress, so they looked lower only after 512 blocks. It needs
a peer whose root moves within each round trip, which is why only base chains showed it.

My first guess was the transport, which has a limit of 10 s.

| Option | |
|---|---|
| Always ask from the last decided block | Every small fetch would bring up to a window of blocks that are there already. |
| **Go on only from an answer that reaches down to the tree** | One more round trip, and only after a fork |

`a_deposed_leader_finds_where_the_chain_left_its_own` fails without it.

## Replaying a long log

**Problem.** A replaced two-core machine with five processes voted again only after 30 to 77 s. The target is 30.

To repeat it on one machine, 20 validators in five regions, each in all three ledgers, ran for 135 s with blocks 50 ms apart, under
`holiday` at 1,000 a second and `chimera faults --url ... --wide`. Then, under the same load, one region's four validators and its gateway
restarted on empty disks with `taskset` on two cores. Other work shared the machine.

| Share of those two cores, before | |
|---|--:|
| Pairings of old imports | 44% |
| Signatures of old batches | 8% |
| Pairings of live polkas and decisions, whose blocks it lacked | 24% |
| Audits of live votes, as a hub | 6% |

With no signature checked below a decision of every ledger, all four voted again after 11 s; before, they hadn't after 90. Each figure is one run.
The gain is far more than half, since the live costs last only as long as it is behind. That made a second idea needless, which was to ignore
live polkas meanwhile. About 4 s of what is left is the [sitting out](rejoining.md).

**Why P6 allows it.** The decision is one joint 2a quorum of *every* ledger of the partition. A correct validator sends a 2a only for a block
that it has executed with all its ancestors, so each ledger within its bound has vouched for them itself. A partner's decision alone vouches for
nothing, and a solo chain is checked in full until a merge is decided. Every block is still executed and its results compared.
