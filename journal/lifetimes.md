# What only grows

I went through every map, set and counter that a long-lived struct has, in `consensus`, `node`, `gateway`, `net`, `store`, `inventory` and `client`, by listing their fields and
reading the uses of those keyed by an identity or a number. A second reading took in pulls, caps, the directory of ledgers, the transport and the commands
that run for long. The [drill](timings-up-to-0.5.0.md#over-years) and heap profiles of it are the only tests of that.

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
| The list of blocks that keep their outcomes | each empty block, since only bytes of outcomes bounded it | dropped with the block |
| The peers that were asked for blocks in vain | each such validator that left | dropped with the rest of what is known of it |
| The rebalancer's pools and directories | each pool that it saw | dropped when a sweep no longer lists them |
| The indexes of pools and keys, and the journal of pools | stayed as large as they had ever been | shrink when a quarter full |

These had an end already. Pulls' keys, budgets and claims last for two minutes, and a gateway's departures for seconds. A cap and its owners go when the pool is
retired. The transport drops a peer that it no longer needs. Caches of signatures, cards and committees have fixed sizes.

## Lifetimes

| What | Lasts |
|---|---|
| Pool numbers, 32 bits | 280 years at 15 million a year |
| Epochs, 32 bits | 490,000 years at one an hour |
| Terms, 32 bits | 8,000 years at one a minute |
| Log segments, 32 bits | petabytes of log |
| Heights, ordinals and transfers, 64 bits | for ever |
| Rounds of one term, 32 bits | 136 years at one a second, with a partner dark throughout |
| Packet and part numbers, and the rounds of caps, 64 bits | for ever. A link's key changes every 2^23 packets, and its counts of losses wrap by design. |
| Ledgers and partitions, 255 and 65,535 | Only an approved addition uses one, and none is given back. |
| A snapshot's list of pieces, which must fit a frame of 8 MiB | 260,000 pieces. Tombstones add about 500 a year at 15 million pools. But see below. |

## A limit that time can still reach

A snapshot is offered in one frame. Each chunk that has a record takes 32 bytes of it, and 80 more for each of a gateway's parties that has a record there. One key that
stays for ever keeps its chunk in that list. So stray refusals as `unknown_pool` use up a gateway's 75,000 chunks: in six years, if every chunk of 100 million records a
year has one. That is worked out from the encoding, and was not run. None of the ways out is built:

| Way | Against |
|---|---|
| Offer the list in pages | The right one. It needs new messages, a bound on unverified pages, and the same for the log's record of 16 MiB. |
| Move such keys into a fresh chunk | Feeds and later records know a record by its ordinal. |
| Forget them after a year, like a preemption | Anybody could then send the old batch again, and have a refused booking made. |

## The rise in memory

The first drill followed one network, whose p99 the machine's other work moved between 46 and 247 ms. Two networks of different ages that take turns gave 146 against 119 ms at a load average
over 100, and 51.5 against 49.6 at about 50. In the first of those runs a validator's memory was 5.4% higher after the second year, and the gateway's 2.8%.

I ran the drill under jemalloc's heap profiler, and compared the means of four monthly profiles of a validator, from days 60 to 150 and 540 to 630.
The heap went from 74 to 81 MiB, with 84 in between. The profiles are samples, so each part is good to a few tenths.

| Part | MiB more | Ends |
|---|--:|---|
| Snapshots being written when the profile was taken | 1.9 | It is noise: 2.6 to 6.5 from one mean to the next. |
| The list of blocks that keep their outcomes | 0.8 | It was a leak, and is mended. |
| The pools' index, whose small tables double and then stay | 0.8 | At four times what they hold |
| The lists of pools' pages, pruned ones too | about 1 | Kept for ever, at under a byte a pool |
| Names, since `day-1000` is longer than `day-999` | 0.7 | It is the drill's own. |
| The cache of checked signatures, still filling | 0.5 | At 2,048 |

## Left as they are

- The key index keeps 32 bits of an ordinal, so a lookup tries one more place for each 4 billion records ever made. That is one in 40 years at 100 million a year.
- `move --all` asks for a page for each 1,024 pools ever stocked, pruned or not: 15,000 more empty answers each year at 15 million pools.
- Keys that named a pool which didn't exist, and those that changed accounts, keys or validators, stay for ever. Only batches that expire would let them go.
- The slots for fragmented sets of units are used again, and not given back.
- Pools that a recovery withheld stay listed, at a few bytes each.
- A partition that is solo makes no snapshot, so a partner that stays dark for years still ends in the allowance.
