# When many partitions stall at once

## Problem

[On 24 ledgers](convoys-on-machines.md#the-first-convoys), a dark ledger and an overload each left the network stalled long after they had ended. Both had the same counts, here for a minute at 100 bundles a second:

| | Calls for another leader | Messages a second | Of which votes, timeouts and heartbeats |
|---|--:|--:|--:|
| Healthy | about 300, for handoffs | 80,000 | 19% |
| The largest ledger dark for 18 s | 55,000 | 301,000 | 49% |
| 1,750 a second offered for 15 s | 62,000 | 356,000 | 44% |

A partition that has waited 2.5 s for its captain begins a term of its own, and goes solo if that takes another 0.75 s. Its leader then kept the ballot for at least 2 s, or for 10 if one decision was late, at the price that blocks had before convoys.
A few dozen such partitions fill every host's worker, so the rest stall too, and their terms fail. The queue of upkeep and the budget of timeout votes both exempted a partition for which a client waits, which under load is every one.

## Options

| Option | Verdict |
|---|---|
| Longer deadlines when peers answer late | They exist. But they go by the median peer, and most peers serve one ledger and are idle. Only the hosts are full. |
| No elections after an outage at all | A block that is over 5 s old gets no vote from the validators who return, and a ballot keeps to one chain. So whatever was in flight needs a new ballot. |
| A new term that is lent from its start | It is the cheapest, but a faulty captain could then starve a partition in every term. |
| The budget, with no exemption | Each of 23 partners would still begin four elections in every slice, all of which land on the largest ledger's hosts. |
| **Votes to leave wait for a shift, and for bundles only the anchor asks** | Chosen. The anchor's validators have all of a captain's partitions in one queue, whose room follows how late workers and peers answer. A term needs their quorum anyway, so this gives them no new power. |

With that go three smaller changes.

- **Bundles wait out a dark member.** No leader could order them. Gateways turn new ones away, since each pull would be own business that sends its partition solo. The captain builds nothing, since each scout spoiled a ballot.
- **A term's leader lends after its first commit**, and not after 2 s.
- **A captain is deposed at most once in ten seconds**, where before none was in its first ten. Voters pass over a term that would be the same validator's.

## What the scenarios found

- Barring bundles at the captain too cost 0.75 s after each return, since the gateway heard of it first. A captain keeps them.
- A captain that was cut off from a partner was deposed, and then chosen as its region's aggregator. Its voters never had a polka, and with one more validator down nothing was decided, while polkas elsewhere put every deadline off. An aggregator that casts no second vote is now avoided.
- Allowing more time only to a replica on its shift made the failure vanish as the shift began. All opened partitions are now allowed more while several wait.

Listed partitions are few, and behave as before.

## What it gained, and what is left

These are single runs on [two sets of machines](convoys-on-machines.md), and the later build has other gains too.

| The largest ledger is dark for 18 s | Before, at 100 a second | After, at 200 |
|---|--:|--:|
| Others' p99 meanwhile, ms | 28,629 | 615 |
| Its last bundle after the return, s | 88 | 60 |
| Calls for another leader | 55,000 | 34,000 |

**So the outage is calm, but the return and a long overload are not.** The guess that few partitions have a stake of their own was wrong. Pulls, their acknowledgments, and pulled units that are due to go home sent about 300 solo.
Each of 23 partners then merges its own through its own queue, and all of that lands on the same hosts. A solo spell with its merge costs about 25,000 messages. In overload, partners likewise begin elections for their imports and locks.

What to try, in order:

1. Let a pull's import, an acknowledgment and a unit's return wait for a dark partner until somebody needs those units.
2. Have the anchor's queue pace merges and partners' terms too. Alone it would get through only a few partitions a second, so this needs the next.
3. Carry timeout votes and merges in lists, as convoys carry other votes.

[Housekeeping and backlogs](housekeeping-and-backlogs.md) has what came of the first.
