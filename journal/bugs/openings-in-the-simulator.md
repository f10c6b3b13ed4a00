# What the first simulated openings found

Openings had scenarios, and were switched on, before the simulator or the model had seen one. Of the first 200 seeds, 24 failed. Seeds are given as offsets from 2^30, on the build that found them.

| Found by | What went wrong | Cause |
|---|---|---|
| Real processes, killed 60 ms after a first bundle | The combination never took a bundle. | Trusting a log compared the origin's set with the latest, and an opened partition's origin has none. |
| Seed 67 | A gateway believed one liar. | Any speaker was a third of the empty set of a side that hasn't opened. The vouching for snapshots used the same test. |
| Seeds 16 and 22 | Overflows. | That set's epoch is the highest number. |
| Seed 30 | A wiped validator never caught up. | Its store of handovers had outlived the log with the opening, and it refused an opening once it had a later set. |
| Seed 16 | A side stalled behind its base chain. | A validator that had left couldn't repair its base chain, and so never started the side that still needed it. |
| Seed 581 | The same. | One had joined and left without ever catching up with the base chain. |
| Seed 8288 | The same. | A snapshot made a replica start over, which turned a side that it had yet to begin into a lost one. |
| Seed 134 | A wiped validator reported a rollback. | It was shown its old vote for a side that it had yet to begin. |
| The model's `retired-opening` | A ledger decided a first bundle with its partner's retired keys. | The rule looked only at joint ballots, and a solo block decides its ancestors too. |

Five failures were the simulator's own:

- It took a side's first start for a restart, whose first answer must be fresh.
- It read a partition's handovers from the origin, and so found none behind an opening that was still unsigned.
- It expected a gateway to have a party's records before the partition had that party's keys, which it didn't in added partitions.
- It listed the sides to empty before the last had opened.
- It waited for pulls to end while it kept sending them to a dark ledger.
