# The way back after too many lost disks

## The problem

A validator that has lost its votes rejoins once its ledger has decided a block without it. When a third of the weight is in
that state, nobody can decide that block. Emptying two disks of four ended a ledger for good, although the other two had every
block.

## Options

**Let the lost validators vote again, locked on the highest polka.** This was my first design, because ordinary consensus would
then order the repairs. It fails on paper. Take lost l1 and l2 and survivors s1 and s2. Before the loss, l1, l2 and s1 made a
polka for X, and the 2a votes of l1 and l2 are still on their way. After it, l1, l2 and s2 decide Y in the same rank. Then s1
gets the polka and completes X's decision. So the survivors must promise too, and the ledger must move to a rank that nobody
has used. Nobody knows which that is, and views can't be skipped without a partner's consent. Voters and leaders would also have
needed a mode in which nothing is sold before the repairs are ordered.

**Sign one handover block by hand.** This is what is built. Ranks are ordered by epoch first, so a new epoch is the one rank that
is certainly unused, and signing is the promise. The repairs are in that very block, so nothing can be sold before them. The
result is an ordinary handover, which verifiers, partners and channels take unchanged. Voting and leading have no new rule.

**A new genesis** would void every certificate and need every partner.

## What the model says

| Scenario | Result |
|---|---|
| `recovery`: two of four wiped at any moment, two witnesses, three rival plans | no fork |
| `joint-recovery`: the same beside a partner that goes on | no fork, and a full certificate stands |
| `recovery-with-one-witness` | forks, as the plan warns |
| `recovery-with-a-liar` | forks, as the plan warns |

A quorum's signatures aren't enough: three of four may hold only one witness. That is why `finish` wants every witness that the
plan counted on.

The new epoch's first block was unreachable in the model at first. The cause was the stand-in that starts a replica, which
always spoke of epoch 0, so a set with several members never got its witnesses.

## Units

| Way to keep doubtful units off sale | Why not, or why |
|---|---|
| A flag that closes a whole side | Lifting it needs a new operation, and would bring duplicates back. |
| Retiring the pools | It can't be undone, and their bookings would be pruned. |
| Withdrawing the free units, with a list for `stock import` | Chosen. It is exact to the unit, and the way to undo it exists. |

In 0.2.0 ([since changed](bugs/recovery-sells-again.md)) only a unit that is booked in two partitions could not be mended like that, since cancelling either booking would free it. Its pool
is barred from bookings. The check costs a booking one test of an empty set for each ledger.

A receiver keeps only a count of transfers, and not their hash chain, so raising both ends' counts is enough to join a channel.

## Backups

A command to restore was the first idea. Marking the copy when it is made is safer, because then any way of putting it back is
right.

## Amid a change of validators

The first version refused this case. Partitions can then be at three stages: on the old set, at an undecided handover, or on the new set.

| Option | Why not, or why |
|---|---|
| One plan, with a chain of blocks up to one final epoch in every partition | A partition that hasn't handed over sends the newcomers no blocks, so they would sign what they can't execute. |
| Always finish the change first, and then recover as usual | If the new set is healthy it starts selling at once, from a state that may have lost its last sales. |
| Drop an undecided handover, and build on its parent | It may have been decided, and a second handover for one epoch ends the partition's bundles. |
| **One block in each partition, signed by the set that it has reached** | Chosen. The entry names the next set, so a partition that is behind takes the base chain's with its repairs. It catches up with later epochs in the ordinary way. |

An undecided handover can carry no repairs, so it gets a plan of its own. Signing it must not restore a lost validator's standing as other plans do: the next
epoch may have begun, with votes that it has forgotten.

The scenario `recovery-amid-handover` then found two forks, both older than this work. Signing overwrote the record of a 1b in the next epoch, which the acceptor now
refuses. And a wiped validator got its standing back by signing *any* plan, even a stale one that its witnesses would never sign, while a real handover had long begun the next
epoch. It now loses that standing again when it learns of another handover than the one it signed. Restoring it only on learning of the right one would have been simpler,
but a backup that was made between the signature and the finish would then pass for intact.

## Not done then

[A leap](archive.md#the-leap) has since lifted this. The plan refused a base chain that is older than a handover which others have verified: they would take any new line of
handovers for a rival.
