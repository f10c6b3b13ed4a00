# What an idle network sends

## Problem

With no bookings at all, 48 validators and five gateways sent 62 GB a day in 0.1.0, and 91 GB once leaders sent heartbeats. Every replica exchanged a status
each second, and each gateway renewed about five subscriptions in each partition twice a second, each answered with a status.

## Attempts

Each figure is one minute of the loopback interface's bytes, in a network namespace, with every third validator of `tessera`. The last two are from the fifth quiet minute.

| | GB a day | Packets a second |
|---|--:|--:|
| 0.1.0 | 62.2 | 4,269 |
| Before this change | 90.5 | 5,474 |
| Dormant partitions | 8.85 | 1,648 |
| And a TCP keepalive after 50 s, not 10 | 4.1 | 573 |

With WAN delay, and both in the fifth quiet minute, 0.1.0 sent 50.0 and this build 4.05. The first booking after that took 173 ms, against 159 to 170 for others; in 0.1.0 it
was 161 against 158 to 168. Each is one run. On one host peers use TCP, so the datagrams' copies and acknowledgements are not in these figures.

I had expected the roll calls to be what remained. The packets averaged 62 bytes, which gave the keepalives of 4,600 connections away.

## Choices

- **The leader declares dormancy**, so no replica can take a slow heartbeat for a silent leader. If each decided for itself, they would disagree for a moment at each change.
- **A request for news brings a heartbeat within half a second.** Dormant replicas never ask the leader, so whoever does has restarted or has work. Waking the whole
  partition for that would let the routine statuses of those who aren't dormant yet keep it awake for ever.
- **Roll calls keep their pace.** They are how a process learns that it is cut off, and a base chain is dormant even while the network is busy.
- **A leader doesn't count dormant time as its standbys' silence**, or the first block would find them all absent.

The price is a leader that falls silent without breaking its connections. It is now missed for up to 17 s, where it was 1.2. A booking in that time probes it and has it replaced.
