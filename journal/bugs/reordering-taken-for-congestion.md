# Reordered packets stalled a link

**Found by** a model that tested real packets: reordering UDP by 300 ms stalled bookings for 18 s. It was a lead, and is shown here on a simulated path, not on processes again.

**How it showed.** A link that was offered 1 MB/s delivered up to 59 s late with a jitter of only 50 ms. With 300 ms it hadn't finished after a minute.

**Cause.** One list of gaps served both the acknowledgements and the check for replays. A packet that had been overtaken for 40 ms, or by 16 other gaps, was refused and counted as lost. Over 15% of loss is congestion, so the window
shrank to 40 kB/s. Some packets still got through, so the link seldom fell back on TCP.

**Fix.** The receiver remembers older gaps for a second, and takes their packets once. After such a packet it waits twice as long as that one was missing before it counts others as lost. The packets are the same, so this helps a sender of 0.2.0 too.

| Path of 74 ms | Longest extra wait before | After |
|---|--:|--:|
| Jitter of 50 ms | 43 s | 50 ms |
| Jitter of 300 ms | over 60 s | 296 ms |
| A quarter of the packets 300 ms late | over 60 s | 300 ms |
| One in a hundred 300 ms late | 8 ms | 148 ms |

**Cost.** The last row: late packets no longer buy parity. The sender still repeats whatever an acknowledgement lacks, so such a path carries up to five times the bytes. On it, real congestion is noticed up to a second later.
The first late packets still count as lost, which delayed two of 18 tried paths by up to 2.4 s. A link keeps up to 4,096 more gaps of 32 bytes.

**Tests.** `nor_are_packets_that_many_others_have_overtaken` and the next in `net/tests/links.rs`.
