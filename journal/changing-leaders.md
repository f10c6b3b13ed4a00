# Changing leaders quickly

**Problem.** When a leader fails, the wait is the time to notice, a round trip for the ticket, a round trip for the reports, and
then a whole block. Bundles on their way to the old leader also wait until their gateway hears of the new one.

Single runs of `holiday` at 25,000/s on `tessera`, 12 to 14 s long with the fault in the middle, so the fault sets p99. Times in ms.

| Step | Killed: gap, p99 | Paused: gap, p99 | Region cut: gap, p99 |
|---|--:|--:|--:|
| blocks 32 ms apart | 389, 704 | | 1,291, 2,083 |
| reserves join their hub's wish | | 534, 1,021 | 1,225, 1,999 |
| the three changes below | 245, 542 | 536, 728 | 1,100, 1,418 |

- **No reports after a leader that simply stopped.** Safety never rested on them, since acceptors check their own locks. A correct
  leader's last block extends every lock, so its successor proposes that at once, and the blocks in flight survive. After a faulty
  leader the guess can cost one more ballot.
- **Gateways send to the successor** as soon as the leader's connection breaks.
- **Silence is 300 ms** once a leader is under way. Replacing a leader costs about as much, so a false alarm loses little.

**What failed.** On separate machines, cutting off the leaders' region stopped a partition for 11.6 s. Five leaders in a row were
in that region, because the turn that was anyone's could fall there too, and so the partition went solo. The next leader then
sent its blocks for Europe through the hub that it had inherited in the dead region. Now no more than two terms in a row share a
region, and a hub feeds another only while it is voting.
