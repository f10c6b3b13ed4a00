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
