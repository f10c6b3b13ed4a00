# Faulty peers in convoys

## Problem

[The engine](convoy-engine.md) first had none of a replica's defences. Its signals passed no rate limiter. It counted what it kept and didn't weigh it, so one validator of an
anchor could make a peer hold 1,024 slices of 8 MiB, and any voter 32 signals of shares and one more for each convoy. Aggregators added shares up and kept no single vote, so a
double vote made no evidence, and a restarted validator was shown only the quorums that it was in. All this was found by reading. No remedy may slow a healthy convoy.

## Who pays for a signal

| Option | Verdict |
|---|---|
| Time every signal | Two system calls for each, and a busy captain's real blocks would be capped at a quarter of the thread. |
| Time it, and charge only if it was in vain | Most of a signal's work is done in a later tick, together with others'. |
| **Say beforehand which are routine, as a replica does** | Chosen. Any other is carried out at once, and its sender pays the thread's time. |

Routine are a voter's shares, a delivery whose decisions are all news, and from each aggregator 250 slices a second of the captain in office, each with four signals of sums.
In the scenario with 1,000 blocks a second, no signal of a convoy is charged. A captain in office can still take the thread with its 250, as a leader can with its blocks.

## What a peer can make an engine keep

| What | Bound |
|---|---|
| The voyages of a captain in office | 64 MiB, and 1,024 |
| Those of another validator of an anchor | 8 MiB, and 128 |
| A voter's shares that can't be counted yet | 512 KiB, and 32 signals |
| Sums, lacks and reports | The length of a real one |

A seal covers a block's hash and not its body, so an aggregator can pad a correct captain's slices. Refusing slices once the room is full would let it shut that captain out
everywhere. A room for each sender would give a faulty captain one for each aggregator that it names. So a full room drops the oldest voyage of whoever has sent the most. A slice is now also
taken only from an aggregator that its head names.

## Single votes from lists

| Option | Verdict |
|---|---|
| Hand each replica its votes | 90 votes for each block at the target, each with a path to copy. |
| Hand them over when the voyage ends | The same, and a validator may restart sooner. |
| Keep the voyages | An idle partition's last votes are hours old, and would pin whole lists. |
| **Each leaf's replica shares its lists' sheets of shares** | Chosen. A leaf costs an aggregator one visit and a copy of its paths, and other validators nothing. |

A vote is put together only for a status, or once a rival block has been offered in a leaf's place, in a list or by a single vote. When a leaf is dropped, the votes of those who are in no later one are
kept apart. The first version missed a single vote that came between a leaf and the offender's share.

A share names only its list's digest. So one on a list that the aggregator was never shown is no evidence, and isn't counted either. That includes the second of two convoys with one number.

`models/rejoining.py` has no peer that shows a vote: a marker prevents forks, and the last votes prevent evidence. A peer's word matters only where a ledger can't move without a validator whose disk and last votes
are both old. As before, only aggregators have such a vote. They are now the anchor's validators, and a partner's validator hears it from the captain, with which it exchanges statuses while it waits.

## Rule 6 needs no partial polkas in a lent ballot

Rule 6 only ever adds votes, so leaving it out can't fork a chain. It frees a ledger whose validators are locked on a block that the others refuse for its age or its import.

- Such a block gets no polka, so its partition misses its deadlines. Nothing that a captain says restarts those, and the partition begins a term of its own.
- That term's leader lends only once it has had a block committed, and solo rounds are never lent. So the locked block is proposed again in a ballot with single votes and partial polkas. That keeps P6.
- A leader shows a partial polka only for a block that is 2.5 s old, so waiting for a term costs little more. A captain that brings this about could as well have proposed nothing. That keeps P7 as far as a silent captain does.

`a_locked_block_that_has_grown_old_is_followed_in_a_ballot_that_is_not_lent` plays this through. The tests are in `consensus/tests/scenarios/convoys/offenders.rs`.
