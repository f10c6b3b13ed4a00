# Bugs that are shown, and have had no attempt yet

Models that had written none of the code found these on 2027-01-08, while they tried to break the fixes. Each has a script of that name in `known-issues/scripts`. The causes were read.

| Script | Cause | What to try |
|---|---|---|
| `cap-forgets-owners-after-recovery` | A recovered base chain numbers a cap's new round by the backup's time. If the shared partition has scanned for owners in a later round of any pool, no scan runs, and older bookings count for nothing. | Compare a recovered chain's `Begin` with the partition's newest round. A new partition gets old rounds in any order, and must not be taken for that case. |
| `cap-changed-after-backup-stops-sales --new` | The base chain has forgotten a cap that the shared partition still has. | Have a recovery compare the partitions' rules. |
| `solo-ledger-never-forgets-stalls` | [The margin for common stalls](bug-slow-block-never-commits.md) ends only after a commit, and an outage has none. That fix brought this in. | End it after solo blocks too, unless joint blocks are what is slow. |
| `cap-refusals-use-up-pulls` | A gateway pulls a booking's units before any block has judged its cap. | Judge the cap first. |

A reader of the same fixes noted two more things. Since a batch with a later date no longer counts as a replay, a faulty leader can put an account off with replays of such a batch, and isn't replaced for it.
And no test fails without the rule that only a time with no message at all counts as a leader's stall.
