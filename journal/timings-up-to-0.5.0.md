# The timings of features, up to 0.5.0

This is how long each feature took through each interface, on an otherwise idle network and before convoys. [Performance](../docs/performance.md) covers waits under load.

## Method

The whole network runs on one 32-core machine. It has seven validators unless a section says otherwise, and *WAN delay* means the [reference round trips](../reference/round-trips-ms.csv).
The scripts make new data and check every answer. A single figure is the median of 3 to 9 calls in one run, and a range covers several runs. Where the machine was shared with other programs, the times
are higher than a quiet one would give, so compare figures only within a section.

```sh
clients/check && crates/gateway/console/check       # installs the clients and the browser's driver
cargo build --release -p chimera --bin chimera --example timer
```

| Section | Command, under `benchmarks/` | Build | Other programs on the machine |
|---|---|---|---|
| Calls | `features calls` | fee723d, release without LTO | |
| The back office | `features calls`, and `features revoking` with and without `--pools 10` | f87f0ea; a later development build for 100,000 bookings | enough that a booking took two to three times as long |
| Shared pools and caps | `features sharing` with and without `--pools 10` | 97a6266, profile `sim`, with its data in memory | a load average of 40 to 105 |
| A resort's stays | `pulls split shared rebalance --stays stays.csv --before 2027-09-01` | the same | the same |
| A rush | `pulls calm 100,100,0 0,0,200` | the same profile, shortly before f14925b | the same |
| Python and TypeScript | `clients` | 6a19dd6, release | a load average of about 80 |
| Bulk commands | `features bulk` with and without `--pools 10`, each command once | fee723d | |
| 145 validators | `features wide --network tessera` | fee723d | |
| The console | the last two | fee723d | |

## Calls

There is no WAN delay here, so that each interface's own cost shows. Plain HTTP verifies nothing, and a command also starts a
process and reads the genesis. Searches are `local`.

| Milliseconds | HTTP | Command | Rust |
|---|--:|--:|--:|
| Search all of 10 pools | 0.7 | 6.4 | 0.8 |
| Search 10 of 1,000,000 pools | 0.6 | 5.7 | 0.6 |
| Search 1,024 of 1,000,000 pools | 2.5 | 11 | 3.3 |
| Book a seat and 3 nights | 4.1 | 10 | 6.3 |
| Hold them | 4.0 | 10 | 5.7 |
| Confirm | 3.7 | 10 | 5.9 |
| Cancel | 3.9 | 13 | 4.8 |
| Replace, reusing the units | 4.0 | 11 | 5.3 |
| The same room of 2,000 for 31 nights | 4.5 | 10 | 6.1 |
| 8 legs of 16 options, 3,968 units | 6.1 | 14 | 7.3 |
| Limit an account | 276 | 304 | 297 |
| Move from 1 pool | 273 | 301 | 297 |
| Move from 1,024 pools | 256 | 302 | 295 |
| Withdraw from 1 pool | 283 | 303 | 298 |
| Withdraw from 1,024 pools | 268 | 302 | 294 |
| Retire 1 pool | 283 | 301 | 296 |
| Retire 1,024 pools | 277 | 302 | 298 |
| Stream 8,192 bookings | 84 |  | 85 |
| Feed, 10 changes | 4.3 | 7.7 | 2.8 |
| Feed, 1,024 changes | 6.1 | 25 | 9.2 |

- An operator's write is answered once it is in force in every partition. While such writes keep coming, they pass from one partition to the others every 300 ms, all that are
  waiting at once. So send them side by side, and not one after another.
- Python and TypeScript wrap the Rust client, and a single call takes about as long. Many at once cost more, to turn each outcome into
  objects: on a shared machine 8,192 bookings took 1.1 s in TypeScript and 2.3 s in Python, where Rust took 0.3.

## The back office

The first table has no WAN delay.

| Milliseconds | HTTP | Command | Rust | Python | TypeScript |
|---|--:|--:|--:|--:|--:|
| Cancel one leg | 11 | 27 | 11 | 13 | 11 |
| Read an account | 44 | 49 | 39 | 45 | 43 |
| List 10 bookings of a train | 38 | 66 | 41 | 48 | 48 |
| List 1,024 bookings of a train | 52 | 76 | 49 | 71 | 69 |
| Close units of 1 pool | 296 | 316 | 285 | 299 | 313 |
| Close units of 1,024 pools | 312 | 336 | 279 | 326 | 337 |
| Set the rules of 1,024 pools | 315 | 267 | 317 | 308 | 1,206 |
| Revoke one booking | 25 | 50 | 25 | 25 | 22 |

The next commands have WAN delay, and ran once for 2 bookings and three times for 100,000. A list is read in pages of at most 1,024 bookings, and only each partition's
first page is a `latest` read. The others follow its token.

| Milliseconds | 2 bookings | 100,000 bookings |
|---|--:|--:|
| List a train's bookings | 397 | 2,556 to 9,765 |
| Close the train and revoke them | 617 | 2,727 to 3,667 |
| The longest wait of another booking meanwhile | 117 | 339 to 1,058 |

## After the sale

`benchmarks/trains` makes 421,325 bookings. These are three runs of 373d1537 with WAN delay, on eight cores of a crowded machine.

| | Seconds |
|---|--:|
| A day's 581 manifests, with 84,265 bookings, over HTTP and 96 at a time | 2.3 to 2.5 |
| The same with one `chimera bookings` | 1.7 to 2.1 |
| Moving 600 passengers with `chimera amend` | 0.7 to 1.2 |

## Shared pools, caps and `same_units`

These have WAN delay. A random quarter of each night's rooms is gone, so a free room must be searched for. Cells are the medians of five calls over HTTP, in each of two runs.
[Pulling a cap](../docs/rules-of-sale.md) fetches the unused part of the account's `max_per_account` from another partition.

| Milliseconds, for one room on all nights | 4 nights of 40 rooms | 31 nights of 2,000 | 1,024 nights of 2,000 |
|---|--:|--:|--:|
| Search | 0.9, 0.6 | 2.3, 3.0 | 42, 25 |
| Move | 296, 298 | 298, 300 | 416, 293 |
| Book | 112, 112 | 112, 110 | |
| Pull it and book | 280, 279 | 284, 268 | |
| Pull a cap and book | 249, 227 | 262, 223 | |
| Pull both and book | 425, 380 | 424, 380 | |

| Milliseconds, for two trains | 2 bookings | 100,000 bookings |
|---|--:|--:|
| Cap a train at one more than it has sold | 277, 268 | 288, 263 |
| Book that last seat | 432, 531 | 417, 484 |
| Be refused the next at once | 899, 922 | 912, 924 |
| Be refused once more | 137, 127 | 133, 137 |

The first refusal is slow because a part of the cap has just moved between partitions. For a second after that, a booking waits in case some of the cap is still on its way.

### A resort's stays

A real resort's 2,005 [stays](pulls.md) are booked at 50 a second. Half of its rooms are in the partition with trains, and half in that with flights. With all rooms in one
partition, 47 stays would be refused. Each row covers six runs, taken in turn.

| The pools are | Stays refused | p99 for a room in the booking's own partition, ms | p99 for a room that is pulled, ms |
|---|--:|--:|--:|
| not shared | 260 to 262 | 279 to 349 | |
| shared | 43 to 47 | 280 to 346 | 717 to 1,091 |

The p99 of a booking that pulls is 2.6 to 3.5 times that of the others. The target of three times was missed in two of the six runs.
`rebalance` moves nothing on these stays, so it [refuses no more guests](rebalancing.md#noise-or-a-cause).

### A rush

For 4 s, 4,000 bundles a second come from two partitions for 200 shared rooms of three nights, beside 444 ordinary bundles a second. No room was sold twice. Each column covers three runs, taken in turn. With
only ordinary bundles at the same total rate, p50 is 208 to 226 ms and p99 is 285 to 314.

| The rooms begin | Half in each partition | All on the base chain |
|---|--:|--:|
| Seconds until all are sold | 0.30 to 0.40 | 1.43 to 1.57 |
| Refusals of bundles sent before that, p50 in ms | 272 to 415 | 865 to 971 |
| Their p99 | 497 to 774 | 1,662 to 1,803 |
| Ordinary bundles before that, p50 | 212 to 232 | 248 to 268 |
| Their p99 | 297 to 325 | 353 to 430 |
| Later refusals, p50 | 224 to 231 | 228 to 242 |
| Their p99 | 310 to 341 | 316 to 336 |
| Later ordinary bundles, p50 | 221 to 227 | 219 to 241 |
| Their p99 | 307 to 320 | 307 to 334 |

The table leaves out the round of reads that comes before each refusal of a shared pool. With it, `benchmarks/pulls 100,100,0 0,0,200` gave later refusals a p50 of 481 to 706 ms, and without it 225 to 335,
in two runs each on 32 shared cores at a load average of 45 to 125.

A move or a pull between two shared partitions passes through the base chain, which adds one commit. In `benchmarks/channels` that was about 115 ms. The tables here were measured before that, with 0.3.0 or earlier.
In three runs of `benchmarks/pulls from:hotel+rail from:hotel` at ba071d51, on 32 quiet cores and with one leader for all partitions, a booking that pulled from the base chain took 340 to 343 ms at the median and 440 to 442 at p99.
One that pulled from a sibling took 451 to 458 and 562 to 564, and the others' p99 was 283 to 287.

### What other bookings pay

Terms, rules, revoking, caps and pulls add about 900 instructions to a booking on ledgers that have no rules, as in the workload [`holiday`](../docs/bench.md#workloads). That is at most
1.5% of the validators' CPU time. Once any pool has a rule, a booking of other pools takes 1,700 more. [The journal](suppliers.md#in-instructions) has the method.

## Python and TypeScript under load

One process sends 2,000 holds a second for 10 s, each with a call of its own, to seven validators with WAN delay and a block every 10 ms.
Every certificate is verified. The load generator sends a tenth as much beside it, and "added" is how much higher the client's p99 is than the generator's. Each row covers three runs.

| | p99, ms | Added, ms | Cores |
|---|--:|--:|--:|
| Python, `AsyncClient` | 188 to 195 | 5.9 to 10.4 | 0.66 to 0.75 |
| TypeScript | 186 to 190 | 2.8 to 4.0 | 0.54 to 0.56 |

A client that has to wait for a core [adds more](clients.md#on-a-busy-machine): up to 25 ms on a busy machine, and up to 92 ms on a saturated one.

## Bulk commands

These have WAN delay. The inventory's file is sorted by date, and each night of each hotel has its own range of rooms in one
of two partitions, so few rows are alike. In the rush, all bookings come in one partition, for rooms that are split over three.

| Seconds | 10 pools | 1,000,000 pools |
|---|--:|--:|
| Check the file | 0.01 | 0.82 |
| Import it | 0.26 | 18.06 |
| Bring a partition home | 0.26 | 7.29 |
| Send that back | 0.26 | 8.38 |
| Sell 200 rooms in a rush, with `rebalance` | 0.44 | 0.76 |
| Retire one date | 0.33 | 3.45 |

Importing the million again, or with 1% more rows, reads every pool back. That takes a little over half as long as the first import:
25 and 26 s against 46 s, on a shared machine.

## 145 validators

These have WAN delay, and use the most central gateway.

| Milliseconds | HTTP | Command | Rust |
|---|--:|--:|--:|
| Book a seat and 3 nights | 158 | 168 | 160 |

| Milliseconds | |
|---|--:|
| `GET /v1/status` | 1.8 |
| `chimera status` | 14 |
| `chimera status --stop` | 13 |
| `chimera verify` | 143 |
| `chimera verify`, 1,000 files | 1,029 |

## The console

These are measured in Chromium, with WAN delay.

| Milliseconds | 7 validators, 1,000,000 pools | 145 validators |
|---|--:|--:|
| Load the page | 60 | 74 |
| Show the network | 45 | 64 |
| Find a pool by name | 20 | 21 |
| Book a bundle | 114 | 183 |

## Fifty marketplaces

Fifty marketplaces that follow one partition of `tessera`, and neither book nor read, add 6 to 8% to the CPU of the validator that they
cost most, and 1 to 2% to p99. That is from three runs of `benchmarks/marketplaces --rate 10000 --block-interval-ms 70 --seconds 7` on one
machine with 32 cores. [The journal](private-gateways.md#fifty-marketplaces) has the runs and their limits.

## Over years

These are from a 32-core machine that other work kept busy, with a build that had no link-time optimization.

After 50,000 changes of a ledger with one validator:

| | From the genesis | From a checkpoint | Again |
|---|--:|--:|--:|
| `chimera book` | 134 s | 0.07 s | 0.02 s |
| A gateway, until it is ready | 354 s for the handovers alone | 0.9 to 1.9 s | 0.5 to 0.9 s |
| A validator, until it is ready | not measured | not measured | 0.2 s |

`verify --fetch` took 0.2 s for a certificate of the third set. Retiring one date's 41,100 pools among 15 million took 0.6 to 0.7 s.

An idle localnet of 48 validators and five gateways sends 4.1 GB a day in all, once its partitions are [dormant](../docs/internals/tuning.md#detecting-failures), where 0.1.0 sent 50.
That is over TCP, which processes on one host use. The first booking after five quiet minutes took 173 ms with WAN delay, and others 159 to 170.

`benchmarks/pruning --chimera target/release/chimera` gives four validators and a gateway 150,000 bookings, and then offers 2,000 a second during the daily pass that prunes. There is no WAN delay. These are the medians and ranges of six runs each, in turn, on 8 idle cores:

| | p50, ms | p99, ms | CPU for a booking, ms |
|---|--:|--:|--:|
| No pass | 17.0 (15.1 to 18.2) | 27.4 (24.3 to 281) | 1.49 (1.15 to 1.67) |
| A pass that keeps every record | 17.3 (17.2 to 18.7) | 26.9 (26.4 to 28.7) | 1.57 (1.47 to 1.80) |
| A pass that prunes every record | 18.2 (17.4 to 19.2) | 29.7 (28.2 to 32.0) | 1.73 (1.59 to 1.91) |

`benchmarks/years --chimera target/release/chimera` moves the clocks of two such networks through one and two years. Each day it stocks and retires 1,100 pools, makes 200 bookings and changes the validators twice. Each month it replaces one and restarts another. Then the networks take turns for 90 days. The waits are of all 18,000 bookings, and the other rows are medians:

| | Days 365 to 455 | Days 730 to 820 | Change |
|---|--:|--:|--:|
| A validator's memory, MiB | 131 | 136 | +3.6% |
| The gateway's memory, MiB | 126 | 130 | +3.6% |
| Snapshots, without the tombstones, MB | 19.0 | 18.8 | -0.6% |
| Logs, MB | 25.2 | 25.2 | 0% |
| A restart, s | 0.41 | 0.43 | +6.1% |
| p50, ms | 15.0 | 15.1 | +0.9% |
| p99, ms | 51.5 | 49.6 | -3.7% |
| CPU for a booking, ms | 4.40 | 4.55 | +3.4% |
| Kept for ever: tombstones, MB | 7.2 | 13.6 | |
| Kept for ever: handovers, MB | 6.8 | 12.9 | |
