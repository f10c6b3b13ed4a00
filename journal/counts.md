# A supplier sends its count

## The problem

A hotel that also sells elsewhere knows only how many rooms are left. Matching that by `withdraw` took seven requests a pool and forgot any shortfall: when 3,294 pools fell by one, 110 had nothing free, and a cancelled room was sold again. The units of a shared pool lie in many partitions, and none can count the bookings of the others.

## Options

| Option | Why it was or wasn't chosen |
|---|---|
| Close the numbers from the count upwards | A booked unit with a high number then counts beside all the low ones, so the pool is oversold. |
| Divide the count among the partitions, as a cap is | Units are such parts already. A second kind would have to be pulled along with them. Not built. |
| **Withdraw the surplus, and note the rest as owed** | The base chain knows how many units exist, and that number bounds what can be booked. Sales need no counting at all. |

The count is a hidden field of the pool's rules. So holders, first pulls, mirrors, snapshots, long outages and recoveries carry it with no new item or code. A recovery takes the highest version that any side has, and works the debt out anew once it knows the units.

While a pool owes units, the base chain bars them as every holder does. It can therefore withdraw them at the end of the block, and moves, pulls and relays need not know of debts: a unit that they carry off comes back. Free units read as `pending` meanwhile. As `closed` they would let a gateway prove a false `sold_out` during every lowering.

Versions are compared for each pool. To refuse a whole year because one night has a later count would leave the other nights oversold.

## Measurements

`benchmarks/count-waits` sends 3,294 counts on the `small` network with wide-area delays, while 16 clients book in three partitions. Before each lowering it places all rooms in one of them. These are milliseconds from three alternating runs of a debug build, on eight cores of a machine at a load of 100. Without counts, a booking took 230 to 280.

| | Holders return all free units | Only as many as are owed |
|---|--:|--:|
| A higher count, grouped by equal counts | 355, 441, 370 | 415, 462, 397 |
| A lower one | 442, 600, 763 | 585, 518, 574 |
| A lower one, with an operation for each pool | 911, 972, 1,122 | 994, 935, 1,029 |
| The slowest booking beside the grouped lowering | 1,148, 1,664, 2,375 | 1,567, 1,498, 1,866 |

No booking was refused. Returning only what is owed was expected to shorten those waits, and didn't. It was kept because the operator's placing now outlasts a count.

These are medians of five without delays, on the same machine. No interface stands out. Python wasn't timed.

| | HTTP | Command | Rust | TypeScript |
|---|--:|--:|--:|--:|
| Close units of 1,024 pools, for comparison | 287 | 306 | 280 | 305 |
| Raise the count of 1,024 pools | 280 | 283 | 291 | 290 |
| Lower it | 415 | 416 | 427 | 425 |
| Lower that of one pool | 383 | 528 | 370 | 463 |

`benchmarks/counts` imports 3,285 counts from a file while 16 clients book. With a release build of 7ff1fc9e on a machine at a load of 300, its eleven imports took 0.49 to 1.27 s. The slowest had a version for each pool.

The news of a debt has since been marked as urgent, as pulled units are. What that gains wasn't measured.

## What is left

A booking beside a lowering waits for up to four commits: the count, its import, the return's import, and that of the news that the debt is paid. A holder that has itself returned all that is owed could go on selling at once. But the base chain would then have to withdraw those units before any move in the same block. That wasn't built.
