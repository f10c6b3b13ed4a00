# Holds in an outage, and held replacements

## The problem

Only joint blocks ended holds. While a partner was dark a hold never ran out, so its units could not come home, and reads
showed it as live for as long as the outage lasted. Separately, a replacement with `hold_ms` ended the old booking at once,
so a traveler who abandoned the change had nothing.

## The rules

[The protocol](../docs/internals/protocol.md#holds-in-an-outage) has them. Each simpler variant breaks something:

| Variant | What goes wrong |
|---|---|
| A solo block looks only at committed blocks | A confirmation that the partner has decided can still commit at the merge. |
| It minds unsettled blocks on the hold, but not on its partner booking | Confirming the replacement keeps shared units that were just freed. |
| It waits one tolerance | A reader on the other ledger, whose clock is behind, still shows the hold as live. |
| The merge's child ends only the holds that lapsed since the last merge | That child can be voided, and the hold comes back with its units sold. |
| A lapse takes the replacement with it | The replacement isn't overdue, and reads as live on the other ledger. |

## How it is kept

- **The set of lapsed holds** is copied into every solo block's mark, and nothing is pruned while solo. A shared `BTreeSet` would be
  copied whole by each block that adds to it. A cursor over the deadlines would be free, but holds that are passed over for an
  unsettled block become eligible later. It is a persistent red-black tree from `rpds`, so undo needs no code.
- **Freeing the units** can't use the effect that a cancellation uses: a move skips units that were freed after the first unsettled
  block, so they would never come home. A lapse is an effect of its own.
- **A block for each expiry** would use up a ledger's allowance of about 50,000 solo blocks within a day. The gap grows with the
  outage instead, which makes about 800 in a day.
- **One mistake:** ending a booking took a slower path whenever a side had any lapsed hold, and that path lists the freed units in
  another order. A replica restored from a snapshot has no such set, so its next snapshot would have differed. The path now depends
  only on the bookings at hand.

## Reads

Showing an overdue hold's units as pending needs the holds by pool. A permanent index would cost every validator an insertion for
each pool of each hold. Scanning the overdue holds for each read costs time in proportion to the outage. The index is built by the
first read that needs it, and only for holds that are more than half a second overdue, so a healthy partition never builds one.

## Many holds at once

A block expires holds for at most 20,000 pools, so a `sold_out` could be certified 921 ms after the only hold on that unit had run
out. Expiring without a bound would let one account stall a partition, and so would putting off every booking during a backlog.
Only the bookings that lack units are put off, and the gateway sends them again.

## What a solo leader owes

The leader made blocks for lapses, but voters waited for such blocks only in joint ballots. A solo leader with a slow clock kept a hold
alive for as long as nothing else was ordered. Both now ask `duties.rs`. A restricted leader rightly makes no such block, so voters stop
waiting an eighth of the quota earlier.

The same run showed a gap that needed no faulty leader. A hold of the last joint blocks can't lapse until a block records their verdict. The first
block of a later round records none, so it passed the hold over, and no further block was due. A move in that block left the unit.

| Option | |
|---|---|
| The inventory asks for a block when it has passed a hold over. | Not built. It can't tell whether a verdict exists, and the move still races that block. |
| Entries wait until the round has decided a block. | Not built. A partner that hides verdicts would cost own business up to two more rounds. |
| A solo round owes a block as soon as it can record a verdict. | Chosen. It costs at most a block for each verdict, some 11 s before any of those holds can lapse. |

Empty blocks count as progress, so the wait for a verdict has a clock of its own, like an omitted entry's. The rest of what falls due with time needed no change.
Expiry, pruning, recounts, revocations, the search for owners and a merge's child happen only in joint blocks, and are all in `due_ms`. Transfers and handovers are entries
that every validator carries. A validator that waits for padding repeats its marker, and each repeat adds a block. A leader that asks for no snapshot
soon has its entries refused, and is replaced for omitting them.

**Left open:** two failed blocks with a verdict still leave it to the merge, and one faulty leader can make both. A block doesn't name its proposer, and without a bound a
partner that hides verdicts could fail every round. That was [fixed later](bugs/leader-uses-up-verdicts.md).
