# What an operation may cost

**The problem.** An operation's work was a function of its size, and a block's budget is 200,000 units of about 0.2 µs. After one
booking had taken 39 s, every operation was gone through for costs that its size doesn't show.

| Where | The cost that wasn't charged | Now |
|---|---|---|
| `same_units`, or any take from a fragmented pool | up to 32,768 runs for each pool | [bitmaps](fragmented-pools.md), and up to 4 units of work a pool |
| A repeated or reused key, or an amendment of an ended booking | decoding a record of up to 30 KB, for a command of 40 bytes | 1 for each 8 bytes |
| The same for an old record | a read of its group of 16 from the disk | 1 for each 32 bytes of the group |
| Legs that compete for a pool | new: a search | 16 times the bundle's own work |
| A move or withdrawal | 65,536 runs, and each pool's unsettled history | counted |
| Stock | a million runs, charged as 64,000 | counted |
| Units that arrive although they are present | a pass over each pool, for a lot of a few bytes | the lot is dropped |
| Pruning a chunk, or copying the open one for a snapshot | 8,192 records of 30 KB are 250 MB | a chunk ends at 4 MiB |
| A page of a feed or a search | 16,384 large records, or 1,024 fragmented pools | the page ends early |

## Work that depends on the state

| Option | Why or why not |
|---|---|
| Charge every operation its worst case | A cancellation would count as 4,000 units, and not 16, so a block would hold 15 of them. |
| Refuse an operation that costs more than it paid | An ordinary stay would be refused for good because its pools happen to be fragmented. |
| Estimate at admission only | A faulty leader ignores the estimate, and an account can change the state between the two. |
| **Estimate at admission, and count at execution** | Chosen. |

The count must be the same on every replica, so a record counts as on the disk by its age, wherever it is. Once a block's extra work
is over the budget, further operations are *put off*, but only those of an author whose extra work exceeds what it paid. A first
draft of the rule put off everybody's, which would have let one account delay the rest. A block thus costs at most three times its
budget, and one operation more for each author.

An operation that is put off has a leaf, but stores nothing, and its gateway sends it again. If the gateway gives up, the answer is
`pending` and not an error, because anybody who has the signed batch can send it again.

## What an account can store

A refusal is final, so its key must be kept, and a suspended account could make refusals for ever. Not storing them was considered:
then a replay of the batch after the suspension would book what a certificate calls refused. So keys are kept as before, and an account
has a room, beyond which nothing is stored or certified.

A fixed room can't serve both a marketplace that sells 25,000 bundles a second, which stores 240 GB a day, and one that sells nothing. So
the room is 4 GiB, and 1 KiB more for each unit that the account has ever held at once. Stock and caps bound that. The highest figure
counts and not the present one, or a mass cancellation would lock an account out. A suspension leaves 4 MiB. Cancellations and
confirmations have 4 MiB beyond either limit, and the cancellation of a booking that stands is always accepted.
