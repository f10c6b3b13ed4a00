# Housekeeping and backlogs

## Problem

After [turns at elections](many-stalls.md), a large ledger's return and an overload still set off an election in hundreds of partitions. Asking for the status called the roll in every partition, and some captains were voted out for their tenure.

To see why partitions left their ballots, each validator printed its reason. With the largest of twelve ledgers dark for 18 s at 200 bundles a second, 66 of 219 partitions went solo. These were the commonest reasons in each:

| Reason | Partitions |
|---|--:|
| Only entries, mostly the imports of pulled units | 32 |
| Only a due block: idle units, or a timed snapshot | 17 |
| Both | 9 |
| An undecided lock | 6 |
| Something else | 2 |

An acknowledgment counted as essential, so it even had the operator's own lane.

## Options

| Option | Verdict |
|---|---|
| Housekeeping waits for the whole outage | Chosen for idle units, pruning and snapshots, since a pull or a recall is own business and ends the wait. Nothing tells a partition that somebody wants units which are on their way to it. |
| **Imports of pulled units and acknowledgments wait 30 s** | Chosen. So a longer outage still has those solo rounds. |
| Undecided locks wait too | A partner then only seconded the anchor, which is for the next term alone, and that was the failed captain's. A scenario caught it. Locks wait only at a captain with a backlog. |
| The captain's answers to probes set the waits | The measure comes as late as the queue is long, and so after the first complaints. |
| **The number of an anchor's late partitions sets them**, while its captain gets blocks committed | Chosen. It needs no message, and a captain that hangs gains at most 4 s. |
| That number also slows the timers of lent partitions | Lost entries were offered again late, and a restart's scenario failed. Only the margins of partitions' own terms follow it. |
| Late partitions make no room for upkeep | 300 stuck partitions then reached their budget later, and a storm failed. Taken back. |
| A captain hands off when its common worker is full | Not built. Its successors are the same hosts, and in an overload all would hand off. One machine can't show what it gains. |
| Each validator sums up all of its partitions for a status | It would be exact, but needs a new message that tells partners of other partitions. A status asks in about 32 opened ones, and only the commands that judge validators ask in all. |

A leader measured its tenure only while it was busy, and voters whenever blocks or convoys were under ten seconds apart. It also handed off only to one as well placed. It now goes by the voters' measure, ten seconds before they would.

## A return on twelve ledgers

These are single runs of 12x40 on one busy machine, with the profile `quick`, at 150 bundles a second for 60 s. The largest ledger was cut off for 18 s. Both histories passed, and every bundle was answered.

| | 7ff1fc9e | With the waits |
|---|--:|--:|
| Merges | 68 | 42 |
| Solo blocks | 590 | 355 |
| Messages, millions | 2.9 | 2.6 |
| Others' p99 before, ms | 1,106 | 1,105 |
| Others' worst p99 of any 5 s after the return, ms | 7,242 | 3,977 |
| All bundles have a p99 under 1 s again, s after the return | 17 | 12 |

The changes weren't measured apart. The last bundle from the outage committed 12.5 s after the return. Others' p99 still rises fourfold, since what was in flight needs a new term.

## Overload is not mended

In the scenario, a captain that is 3 s late gets no complaint and loses no partition. [On 24 ledgers](full-size-runs-of-0.6.0.md) calls for other leaders fell by a third, and the stall began to lift after a minute. But no more committed, and more pulled units were on their way after 61 s: 529 pools were short, against 199.

Submitted entries were then the commonest message, at 93,000 a second. Probably those are imports, since each validator of a ledger offers its own once the captain is 2.4 s late. "Nothing is decided" came as early as before.
What is left to try: let validators' turns at carrying follow the backlog, count failing terms against the room for upkeep, and carry timeout votes and merges in lists.

## Two thousand partitions

These are runs of `benchmarks/many-partitions --partitions 2000` on the release build 8d17e361, on six cores that tests and compilers also used. Both histories passed.

| Event | `apart`: p99 and longest wait, s | Over after, s | Validators' CPU, s | Load average |
|---|--:|--:|--:|--:|
| A rule | 0.50, 0.57 | 30 | 56 | 145 |
| A rule, in the second run | 0.30, 0.33 | 16 | 51 | 42 |
| A change of weight | 2.1, 2.3 | refused | 77 | 181 |
| A change of weight, in the second run | 0.71, 0.77 | 37 | 120 | 48 |
| A restart of one validator | 0.46, 0.54 | 30 | 62 | 153 |
| A restart of all processes | 7.3, 7.9 | 39 | 126 | 147 |
| A dark ledger, with a hold ending in each partition | 0.34, 0.64 | 224 | 290 | 126 |
| Its return | 1.2, 2.0 | 362, with 169 partitions left | 1,144 | 84 |

By mistake a second network was opening its partitions on the same cores until about the end of the first rule. The first change of weight was refused because its roll call in every partition found all validators cut off, which they weren't. After the one restart, `status --stop` objected too.
After the return, 4 of 40 bookings in idle partitions were still turned away three minutes later. A status cost the validators no CPU that showed.
