# Bugs that are shown, and have had no attempt yet

Models that had written none of the code found these on 2027-01-08, while they tried to break the fixes. Each has a script of that name in `known-issues/scripts`. The causes were read.

| Script | Cause | What to try |
|---|---|---|
| `solo-ledger-never-forgets-stalls` | [The margin for common stalls](bug-slow-block-never-commits.md) ends only after a commit, and an outage has none. That fix brought this in. | End it after solo blocks too, unless joint blocks are what is slow. |

A reader of the same fixes noted that no test fails without the rule that only a time with no message at all counts as a leader's stall.
