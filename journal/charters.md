# Joining with a charter, and leaving a partner

## The problem

A new ledger needed every ledger's approval, and every administrator had to install it. One dead supplier therefore ended all growth, everybody learned of every deal, and no partner could be got rid of.

## Naming a ledger that few know

| Option | Why not |
|---|---|
| The charter's hash is the ledger's id, and its number in a partition is its place among the members | A ledger would have another number in each partition, and sets, authors, imports and tokens would all need translating. A partition's id would no longer tell its members. |
| A registry hands out numbers | Whoever keeps it is asked and waited for, which was the problem. |
| **The charter names its own number** | Two charters can have one number, and then nobody can deal with both. |

The last keeps every format. With ten chartered ledgers among its partners' acquaintance, a newcomer that draws blindly collides one time in 25, so it should ask first. A collision is an error at `install` or `allow`, and a ledger that hasn't started just writes another charter.
One that has can't change its number. Two markets that have grown apart may therefore be unable to merge; that is the price, and the first option remains the way out.

A collision must never confuse anybody. So all that is signed for a partition, and its origin, cover the ids of its members' charters. A test verifies a real certificate under a twin charter with the same name, number and validators, and it fails.
A base chain never lets a name or a number change its meaning, and a process keeps the charters that it has taken on in its data directory, since its folders are named after ledgers.

| Who | Takes a charter from | Why |
|---|---|---|
| A client, a command, a marketplace's gateway | Its user | A faulty partner could invent one. |
| A partner's validator, and its operator's gateway | Its own base chain | No administrator need act. |
| A validator that is to serve the ledger | Its user | Otherwise any operator could enlist it by allowing a charter that names it. |

Proposals are no longer written. Approving and installing stay, since old directories must verify and an open proposal must be able to end.

## Leaving

The base chain tells each side with that partner that it has left. Joint blocks then refuse bookings, and the side counts all of its units as pulled, so the mechanism that sends idle pulled units home does the rest, also in solo blocks and after later cancellations.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| The operation | `allow_partners` replaces the list | A forgotten name would end a business and empty its partitions. | One operation adds, and another leaves |
| Returning | A new serial, once all sides have closed | A key must not book twice, so that could take a year. | The same partition, which still has its keys |
| Bringing units home | The command sends `move --all` | It misses units that come free later, and can be interrupted. | The side does it, about 8,000 units in a block |
| A sibling's move to a side that has left | Pass it on | If the partner's charter is unknown, no validator runs that side, and the units would be stranded. | They stay on the base chain |
| Holds | Bar their confirmation, like a suspension | The traveler was promised them, and they end within a day. | They can be confirmed |

A revocation of pools used to wait for every partition that had ever held them, and only joint blocks carry orders out. With a dead partner, or one that had never opened its side, it stayed `pending` for ever. A solo block now drops an order whose pools have no booking, and no release that a merge could undo.

## What is left

- A side never closes. Its validators keep its folder, and it gets a solo block for each handover and each change of its accounts or pools. Serials above 0 are unused.
- A dead partner's bookings never end, and a revocation of their pools stays `pending`, although it takes effect elsewhere.
- No read lists a ledger's partners.
- The simulator leaves and returns, but has no chartered ledger.

## Checks, and what they found

- A localnet with a chartered ledger took 11,407 requests from 24 clients, with 18 leavings, five kills and a cut of the newcomer. The checker found no violation. A leaving took 0.1 to 0.5 s, 1.4 s with a dark partner, and waited while its own ledger was cut off.
- Of 96 simulated seeds with a leaving, none broke a promise. Five first showed that a shared unit which was booked during the leaving no longer counts as placed after the return. That is now the rule, since the side doesn't remember which units were placed.
- Commands indexed lists by a ledger's number, which only a test with a sparse number showed.
- A first bundle that one member allowed and another didn't stayed `pending`. Its gateway awaited the first one's units before it read the second one's answer.
