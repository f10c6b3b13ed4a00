# A lost disk still pads 64 blocks

**Problem.** A validator that has lost its log sits out 64 heights after its marker, so that it never signs twice at one height of a ballot. An idle partition must make those blocks, and a host may be in 7,600 partitions. The aim was a rule that needs a few.

**What it costs.** One idle partition of 14 validators in the scenarios' cluster, from the start on an empty disk until 1.5 s after the rejoin. The rows with a smaller window just set `Timing::window`, and so show the most that any rule could gain.

| | Blocks | Messages | Votes signed | Pairings |
|---|--:|--:|--:|--:|
| A vote on each block | 65 | 7,712 | 1,666 | 338 |
| **Today: a vote on every fourth** | 65 | 2,859 | 466 | 222 |
| On every 16th | 65 | 2,116 | 258 | 188 |
| On every 32nd | 65 | 1,948 | 212 | 179 |
| A window of 8 | 9 | 969 | 155 | 68 |
| A window of 4 | 5 | 900 | 152 | 80 |

My guess had been 64 blocks at a full block's price, and so a gain of eight to sixteen times. It is three, since most of the blocks get no vote, and a rejoin has a fixed part. A slowed leader already puts more blocks under one vote.

**Rules tried.**

| Rule | Result |
|---|---|
| Sit out the marker's ballot, and no heights | It signs twice (`models/rejoining.py`). It may have voted in a later ballot whose certificate only it was shown. |
| Sit out some more ballots | By argument, no number is enough: voters join others' timeout votes for any later term, without entering it. |
| Trust the last votes if they are there | They aren't synced, and a lost machine has none. |
| Wait a few blocks, under today's window | It signs twice (`models/padding.py`). So does a wait of 63, since a later ballot may propose the decided block again. |
| A narrow window above a quiet block, and a wait by the marker's parent | It signs twice. An earlier busy block may reach further. |
| The same, and a wait by every ancestor | **It holds.** A block could open eight heights for each that it leaves unsettled, which needs no new field. |
| Hand over to the same set after a loss | By argument it holds, since no ballot of the new epoch is older than the loss. It needs new rules of execution, a limit on how often, and padding still for the loss of one partition's log. Every client would fetch one more handover. |

**Decision.** None was built. The narrow window changes rule 2 for every block. A quiet partition that gets busy would wait for a decision after eight blocks, and voters would have to verify that one, where convoys are to leave decisions unchecked for 28. Blocks from before the upgrade would still need the whole wait. Convoys should also bring a padding block down to about 110 µs, or 7 ms for all 64, which is about what the fixed part's five pairings for each validator cost. Measure again then. The new epoch is the better rule if it still matters, since it costs the usual block nothing.

With convoys, a leaf carries up to 24 empty blocks under one vote. That gains three times, as a window of 8 would have, and changes no rule. [Real processes still miss their aim](sweeps.md#on-real-processes), for other reasons.

**Found on the way, and open.** A merge is exempt from the window, so no wait covers a vote on one. It takes a faulty leader of a later term, whose certificate only this validator has seen while its ledger decides the marker and the padding. That leader can then have two merges of one height signed. This is evidence against a correct validator, and no fork. It comes from reading and from `models/padding.py`, and wasn't tried on replicas.
