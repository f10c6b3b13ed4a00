# A block's time

## The problem

Version 0.1.0 let a block be 30 s ahead of the later of the voter's clock and the parent's time. Since the parent counted,
the steps added up: in a scenario with production voters, one leader made a one-day hold expire in 48 s, and afterwards no
hold expired for a day. A ballot's first block, and any ancestor, could be as old as the leader liked.

## Options

| Rule | Result |
|---|---|
| Judge only the proposed block against the clock | A leader hides a false time in an ancestor that nobody voted for, since a vote decides the whole chain. |
| Judge every undecided block, except those under a polka | Deadlock. A hub can pass on a polka with good MACs and one bad signature. Its receivers are locked on a block that nobody can prove, and five seconds later nobody may vote for it. |
| Also exempt the chain of the voter's last vote | The same deadlock, once those voters have voted for a rival in a later ballot. |
| Exempt every block that the voter has voted for | Still stuck: those voters are over a third, but need not be a quorum without the faulty one. |
| **That, and follow a third of the ledger that has cast the same vote** | Chosen. |

The scenario `a_locked_tail_is_decided_however_old_it_is_and_even_if_its_polka_is_false` is the counterexample to the middle
three. It commits nothing in 60 s if partial polkas are ignored, and likewise if a restart recalls only the last vote.

## What I had wrong, or didn't expect

- I expected to need a new log record for "every block that I voted for". The log has it already: each vote appends the
  acceptor's state, and the log is never cut above a block that is still in the tree. So logs of 0.1.0 need no migration.
- One set of endorsed blocks isn't enough. A validator in two ledgers that follows a Byzantine ledger's third in a solo round
  would then carry that ledger's word into its other ledger. The set is kept for each ledger.
- A partial polka costs its receiver a pairing, and blocks are late exactly when machines are short of CPU. So the leader
  sends one only for a chain with a block over 2.5 s from its own clock, and a voter verifies it only if its time is all that
  stands in the way of the vote.
- A block under the rules of 0.1.0 is the same kind of choice as a false time: a leader could have kept a chain on the old
  rules, with their known faults. It has the same exemptions, so old locked tails are still decided.

## The tolerance

It is 5 s. It must cover the difference between two good clocks plus a proposal's way, and it is how far a leader can move the
end of a hold. A proposal is judged when it arrives, so fetching and executing don't use it up. The simulator used to
leave clocks 9 s apart after a storm, which 30 s allowed. They are now 4.5 s apart then, and still 9 and 40 s during it.

## Merges

A partner's solo blocks are vouched for only by that partner, so a merge that had to be no older than its parents would take
the chain wherever the partner liked. Its floor is the last block that all chains share.

A leader could also merge in a healthy term, over an empty solo block of its own making. Every merge begins an era, which made
the waiting batches stale and dropped the complaints about them, so it ordered nothing for 600 s and nobody objected. A
validator now votes for a merge only as its first vote in a ballot, so there is at most one for each leader.

## Does the simulator see it?

Each fix was taken out alone, with the rest left in.

| Taken out | Seeds that fail | How |
|---|--:|---|
| The tolerance counts from the parent again | 11 of 192 | A block is decided 7 to 8 s ahead of every clock. |
| Old times are accepted | 3 of 192 | A block is decided a minute, or decades, before it was made. |
| A merge may come at any time | 2 of 192 | A ballot has two merges. |
| An overdue hold is no reason to change the leader | 18 of 300 | A hold lives on. |
| The queue is first come, first served | 12 of 192 | A batch waits for 13 to 16 of another account's. |

The fourth check first caught nothing in 192 seeds, since a time bender is usually replaced long before the calm. Now any faulty
leader that has lasted until then sets its clock back.
