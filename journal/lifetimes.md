# What only grows

I went through every map, set and counter that a long-lived struct has, in `consensus`, `node`, `gateway`, `net`, `store`, `inventory` and `client`, by listing their fields and
reading the uses of those keyed by an identity or a number. That is a reading, and the [drill](../docs/years.md#two-years-in-half-an-hour) is the only test of it.

## Given an end

| What | Grew by | Now |
|---|---|---|
| Handovers in memory, in the log and in channels | each change | [a tail](old-handovers.md) |
| A client's times of retirement | each change | the last 512 |
| What a replica knows of each peer: liveness, last vote, penalties | each validator that ever served | dropped two handovers after it has left |
| Pools, their names and their catalog | each pool | [pruned](retired-pools.md) |
| A chunk of records with nothing left | a piece and a hash in every snapshot | left out of snapshots |
| The last chunk of a quiet partition | never pruned | closed after a week |
| A partner's pool numbers | an overflow, for one that stocks and prunes without end | its side counts as full |

## Lifetimes

| What | Lasts |
|---|---|
| Pool numbers, 32 bits | 280 years at 15 million a year |
| Epochs, 32 bits | 490,000 years at one an hour |
| Terms, 32 bits | 8,000 years at one a minute |
| Log segments, 32 bits | petabytes of log |
| Heights, ordinals and transfers, 64 bits | for ever |
| A snapshot's list of pieces, which must fit a frame of 8 MiB | 260,000 pieces. Tombstones add about 500 a year at 15 million pools. |

## Left as they are

- The key index keeps 32 bits of an ordinal, so a lookup tries one more place for each 4 billion records ever made. That is one in 40 years at 100 million a year.
- `move --all` asks for a page for each 1,024 pools ever stocked, pruned or not: 15,000 more empty answers each year at 15 million pools.
- Keys that named a pool which didn't exist, and those that changed accounts, keys or validators, stay for ever. Only batches that expire would let them go.
- A partition that is solo makes no snapshot, so a partner that stays dark for years still ends in the allowance.
