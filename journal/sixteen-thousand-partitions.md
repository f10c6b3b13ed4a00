# Sixteen thousand partitions for a ledger

**Problem.** The largest of 64 ledgers is in about 4,500 partitions, and an account could open 2,048 and a ledger 4,096. Under rules 6 they open 10,000 and 16,000. The shares work as before: an account may have two thirds of what the others have left of the first 15,000.

## What would have bitten first

A feed of all partitions has a cursor with a place in each, of 22 to 25 bytes. At 16,000 that is 348 kB, and an operation could have 256 KiB, so the second page would have been `too_large` for good. An operator's token names every partition that its write reached, too. A denser cursor can't be small enough, since a place may need 8 bytes for its lineage alone. So a read may now have 2 MiB, and anything else keeps its limit. nginx allows 1 MB by default, which is enough for about 40,000 places.

## What grew with the square

These were found by reading, and by `perf` on 0.5.0 at 2,000 and 3,500 partitions.

| For each | It went through | Now |
|---|---|---|
| entry of a base chain | all channels' outboxes, four times | The table of channels keeps their sum. |
| pull to a new partition | all of the pool's holders, twice | It asks for that one. |
| opening, on the base chain's thread | all sides, in the node and again for each party at a gateway | The state lists what it has added. Whoever kept a copy of that list asks for the rest, and gets everything after a restore. |
| first stock in a partition | a copy and a difference of all stocked ones | A tree that blocks share. |
| 100 ms of a busy base chain | all channels, for the destinations of moves | Other threads get the shared table itself. |

## Figures

`benchmarks/partition-limits` has one validator and one gateway, on six cores of a machine at a load of 90 to 750, with the data in memory. Each column is one run. 0.5.0 was an optimized build and this a development build, so compare only the growth.

| Up to | 0.5.0: ms of the validator's and the gateway's CPU for an opening | Now |
|--:|--:|--:|
| 1,000 booked | 63, 48 | 93, 79 |
| 2,000 booked | 62, 50 | 104, 89 |
| 5,000 booked | | 112, 109 |
| 10,000 booked | | 124, 147 |
| 4,096 stocked | 61, 42 | |
| 11,000 stocked | | 85, 56 |
| 16,000 stocked | | 136, 84 |

The account's refusal came after 0.35 s, and the operator's after 20 ms. At 16,000 the validator had 6.1 GB and the gateway 5.3, with 200 and 246 descriptors. The history of 20,724 attempts passed its check. A page of the feed of all took 7 s for the account and 10 s for the operator.

**The start is too slow.** A restarted validator was ready after 7 s, but a booking in an old partition waited 90 s more, and the start took 144 s of CPU. After a gateway's restart one was still `pending` after 125 s. The load was then over 700.

## What is left

- A pull copies every channel's count (`Inventory::acknowledged`), which was 7% of a gateway's CPU at 6,000. [Sweeps](sweeps.md#sixteen-thousand-partitions) has later figures.
- The file of births is written whole for new partitions, and the watch for hung partitions looks at each. Both were under 1% at 6,000.
- The CPU for a stocked opening still grows by about 10 ms for each 1,000. Nobody has profiled that.

## Memory

A heap profile of a validator with 800 booked partitions, of three or four ledgers each, showed 379 kB a partition. No part is large.

| | kB |
|---|--:|
| The copies of each side's summary, for the blocks that aren't settled | 48 |
| Nodes of B-trees, each with room for eleven large values, mostly in consensus | about 100 |
| Room for outcomes, which is made by a block's size | 21 |
| The tables of open chunks, doubled for their first item | 18 |
| The first page of pools, and the sides themselves | 16 each |

The room for outcomes is now given back, the tables aren't doubled, and the history's blocks are boxed. By that profile those are worth about 30 kB, which hasn't been measured. The rest needs small maps for what is kept by ledger, and sides whose rare parts lie behind one pointer.

## Shared pools

Each pool with a rule had an entry and a policy of its own in a hash trie, about 200 bytes, and `shared` is a rule. The trie's last level is now a page of 64 pointers, and equal policies in a page are one. That is about 11 bytes a pool where neighbours are alike. The bytes that a side counts for are as before, since blocks depend on them.

`benchmarks/many-pools` gave these figures in MB, for a validator and the gateway. Each size is one run of the profile `quick` on six cores. With 0.5.0 a validator had 1,262 for four million, and the aim was 550.

| Pools | Stocked | Three seconds after sharing them | Fifteen seconds later | Restarted, or from a lost disk |
|--:|--:|--:|--:|--:|
| 1,000,000 | 126, 108 | 200, 164 | 139, 128 | 124 |
| 4,000,000 | 393, 363 | 575, 493 | 451, 437 | 430 |

So sharing costs a validator about 14 bytes a pool, beside the 90 of the pool itself. The first look still has what the blocks and a snapshot needed meanwhile.
