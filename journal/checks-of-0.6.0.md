# The outside check of 0.6.0

The tester was a model that wrote none of the system. It went by the manual, and recorded clients' requests with [`record/`](../record/README.md). [Upgrades](releasing-0.6.0.md) and [the runs on separate machines](full-size-runs-of-0.6.0.md) have their own pages.

## What is promised anew since 0.5.0

P1 to P8 and the assumptions have their old wording.

| New or stronger | Judged by |
|---|---|
| A change of suppliers releases the old legs just if the new ones are booked, and never frees a kept leg. No reader sees half of it. A refused one leaves the trip as it was, and any gateway finishes one that was left. | `changes`, `many --lanes` |
| Nothing is sold beyond a committed count, and what is within it can be. A lower version changes nothing. | `changes --counts`, `many --lanes` |
| A kept leg can gain nights, an amendment can keep some, and a replacement can drop a ledger. | `changes` |
| A booking gets its first option wherever that one's shared units lie, unless they are out of reach for 3 s. | `many --lanes` |
| Refusals, searches and checks stay true for a pool with over eight holders. | `many --lanes`, `wide_rush` |
| One election replaces a captain in all of its partitions, and a failed aggregator is passed over. | The scenarios in `captains.py`, as progress |
| A read that is `latest` or has `after` misses nothing, although nodes verify lazily. | `run`, `many` |
| A certificate proves the recoveries that its token names, and verifies with a convoy's `parts`. | The second half, by `chimera verify` on samples |
| Late evidence restores more. An outsider can't list who deals with whom. A ledger opens 16,000 partitions. | Not here |

| Weaker | Did the changelog say so at first? |
|---|---|
| A `local` read can be a second late. At a validator it was 1.8 to 1.9 s when the captain failed just after the decision. | Only of gateways |
| Partitions share their captain's fate and thread, so a busy one can hold up a quiet one. | No |
| A faulty partner can cause an election on another ledger's base chain every ten seconds. | No |
| Stalled partitions take turns. A hold's end can reach the feeds later, and an operator's write waits for all turns. | Only as a saving |
| A removed account can read for up to an hour where it has a change under way. | No |
| One account can fill five times as much of a validator's memory. | Only as a higher limit |
| Partners learn a base chain's term and a convoy's rough size. A validator sees which partitions a gateway reads together. | Only the term |
| In a wide rush, `passed_over` doesn't name what a booking waits for. | No |
| A flood's first half minute is slower. | No |

[The changelog](../CHANGELOG.md#weaker-than-in-050) now has them all. Four statements that contradicted others, or left something out, were mended. Three sentences of [Guarantees](../docs/guarantees.md) still promise more than the product does, and known issues say so: that all replicas know an answer within a second, that a busy partition doesn't hold up a quiet one, and that a booking always gets its first available option.

## The runs

All ran on one 32-core machine beside builds and other networks, at load averages of about 50 to 325, and at times over 700. *Wait* is the longest time in seconds for which work that had its quorums stood still, and 30 fails. A row that says *held* had no breach of any promise. `many` has six ledgers and 14 validators unless the row says otherwise. `record/run` doesn't count its faults, so its rows name their kinds.

### On 7ff1fc9e

| Run | Seed | Requests | Faults | Wait | Verdict |
|---|--:|--:|---|--:|---|
| `run`, three ledgers, churn | 61001 | 172,018 | The usual, for 120 s | 15.4 | Held |
| `run`, three ledgers | 61007 | 123,141 | `power full_disk leaders` | 4.4 | Held |
| `run --lanes`, three ledgers, churn | 61008 | 32,289 | The usual | 8.6 | Held |
| The same | 61018 | 33,149 | `remove_account weeks flap` | 4.8 | Held |
| `run`, opened partitions, WAN, churn | 61022 | 112,197 | Clocks, lapses, disks, links, recoveries | 6.9 | **Failed** by [the judge's mistake](#judges-that-were-wrong). The same record then held. |
| `run --control --lies` | 61010 | 63,580 in its second run | None | 4.0 | **Failed**, as one lie was misplaced. Then all 39 were noticed. |
| `changes --counts` | 61003, 61021 | 692 and 508 changes, added nights, amendments and counts | Kills, outages and a recovery | | Held. The first had 9 lies, all noticed. |
| `recoveries --both` | 61009, 61019, 61020 | 4,349 | A recovery each | | Held. One had 33 kept tokens refused, which is a known issue. |
| `many`, 12x24, `rush racing_moves shrinking_overlap` | 61002 | 121,601 | 3, and 32 changes of overlap | 0.7 | Held |
| `many`, 12x24, `wide_rush wide_outage captain_links`, churn | 61012 | 56,566 | 7, on 100 partitions | 16.3 | Held, after a start that a slip in the script ended |
| `many`, 12x40, WAN, churn | 61015 | 24,905 | 27 | 10.7 | Held |
| `many`, 12x24, `wide_outage power region` | 61017 | 23,582 | 7, with 4 power cuts | 8.0 | Held |
| `many --control --lies` | 61014 | 4,419 | None | 1.6 | All 29 lies were noticed. |
| `many --lanes --control --lies` | 61004 | 2,302 | None | 1.8 | **Failed** by the new judge's mistake. The same record then held, and all 18 lies were noticed. |
| `many --lanes`, at convoys | 61005 | 8,742 | 19 | 4.3 | Held |
| `many --lanes`, 12x24, churn | 61011 | 13,000 | 28 | 12.3 | Held |
| `many --lanes`, churn | 61013 | 7,245 | 9, with 4 power cuts | 24.0 | **Failed** only for the errors that the cuts put in the logs |
| `many --lanes`, 8x16, WAN, churn | 61016 | 11,085 | 35, with 2 power cuts | 26.4 | **Failed**: [a refused change](#what-was-found) |
| `many --lanes`, WAN, churn | 61025 | 5,568 | 7, with 4 lost disks | 12.4 | Held |

### On a quick build with the longer waits of stalled partitions, before they landed as 1c0359c4

| Run | Seed | Requests | Faults | Wait | Verdict |
|---|--:|--:|---|--:|---|
| `many --lanes`, WAN, churn | 61023 | 7,698 | 7 | Over 90 | **Stalled** at a load average of 974. No answer was wrong. |
| The same, ahead of other programs | 61023 | 9,696 | 19 | 29.2 | Held |
| `many --lanes`, WAN, churn | 61025 | 5,564 | 8, with 4 lost disks | 10.8 | Held |
| `many`, 12x24, churn | 61024 | 24,467 | 11 | 8.7 | Held |

### On the release build of 8d17e361, after the last change to consensus or execution

Two later changes to the program, of an alert and of a message of `chimera verify`, weren't in it.

| Run | Seed | Requests | Faults | Wait | Verdict |
|---|--:|--:|---|--:|---|
| `run`, three ledgers, churn | 62002 | 142,328 | Cuts, pauses, kills, spoilt disks and a full disk | 13.6 | Held, after a start that a slip in the script ended |
| `run`, three ledgers | 62007 | 83,717 | `power leaders`, with 2 power cuts | 9.4 | Held |
| `run --lanes`, three ledgers, churn | 62006 | 20,054 | The usual | 25.1 | Held. That wait was the load's, which sent no such move for a while. |
| `changes --counts --lies` | 62004 | 643 changes, added nights, amendments and counts | Kills, outages and a recovery | | Held, and all 9 lies were noticed |
| `recoveries --both` | 62005 | 2,148 | A recovery | | Held, with 6 kept tokens refused |
| `many --lanes`, 8x16, WAN, churn | 61016 | 11,576 | 35, with 2 power cuts | 23.6 | Held |
| `many`, 12x24, `rush racing_moves shrinking_overlap wide_rush` | 62001 | 176,520 | 6, and 16 changes of overlap | 6.0 | Held |
| `many`, 12x24, captains, power and `wide_outage`, churn | 62003 | 25,103 | 8, with 2 power cuts | 60.4 | **Stalled** at a load average of 140 to 185. No answer was wrong. |

## What was found

No run lost a booking, sold a unit twice, showed half a bundle or gave a stale answer to a `latest` read or one with a token.

- **A refused change of suppliers could bar the next one.** While the old partition was solo, a gateway gave the new partition's refusal without dropping the intent, which then stayed for 15 s. The client's next change was refused for good as `replacement_open`. The gateway now answers `pending` until the intent is dropped. A script that had shown it in one of two tries then passed both.
- **Solo partitions merge slowly on a busy machine.** In seed 62003 a ledger returned after 24 s, and its 40 partitions merged one by one, about 1.5 s apart. Twenty waited over 30 s and the last 60 s, while other bundles kept their rate. That is within [the stated bound](../docs/guarantees.md#many-partitions-at-once), but not within the record's. Three earlier runs with that scenario waited 8 to 16 s at most. It came too late for a change to consensus, so it is a known issue, and the run wasn't repeated.
- **A gateway on an empty disk is slow under load.** With 51 partitions and 70 handovers it took 45 s to catch up, at a load average of 82. A booking waited 26 s, and requests overran their `wait_ms` by over 7 s. That is a known issue.
- **A validator that had lost its disk once took 29 s to vote again**, with 38 partitions and a load average of 85. It had caught up after about 10 s. Eight further losses took up to 12 s, on either build. The cause isn't traced, and it is a known issue.
- **The stall of seed 61023** came while another program with a higher priority filled the machine. For 80 s no base chain committed either, validators called their disks stuck, and blocks were over 5 s old when they were voted on. That is outside the assumption for progress, and bookings resumed by themselves. The second run was made to tell the build from the machine, and doesn't cancel the first.

In a quiet network, holds in an opened partition lapsed 11.1 s after their deadline while a partner was dark, and their units were sold again.

## Judges that were wrong

Another model has reviewed the first three changes, and found them as strict.

- `run` wanted a gateway whose clock was 8 s ahead to end a sale by that clock. Like 0.5.0 it disregards such a clock, and its answers were true. It is now held to the true time.
- One lie of `run` could be planted on a suspended account's refusal, where another check noticed it than the one that had to.
- With `power`, `many` now expects a process to log that its disk has failed.
- The first draft of the judge of lanes took a change's release and its intent's end for one item of the feed. They are two, which the manual now says.

## What wasn't judged

- Byzantine validators and captains, hostile peers, privacy, bearer tokens and the client libraries. So P6 to P8 were judged only for crashes, cuts and what the API shows.
- Waits of under 30 s, and so whether a rush or a busy partition delays others. The rushes had 2,000 to 4,000 bundles a second, and no run had over 100 shared partitions.
- On many ledgers: wrong clocks, full disks, recoveries, pruning, `overlap` reads and added nights.
- An intent that expires, and a change of suppliers amid a removal, a suspension or a leaving.
- Late evidence, and archives.
