# A slow block never committed

**Found** by models that tested release 0.2.0, as what turned several kinds of unbounded work from slow into stuck.

**How it showed.** In a scenario where one entry takes every validator 6 s, leaders were replaced one after another, and nothing committed.

**Cause.** There were three. A leader that executes is silent, and no stall of another could raise the margin above 2 s. A block that did get out had the time at which
its execution began, so voters refused it as too old. And the next proposal grew too old while it waited behind the slow one in the voters' queues.

**The fix.** No voting rule has changed, so a leader can move time no further than before.

- Once several leaders with over a third of a ledger's weight have come back from long stalls, the margin is twice their length. It had no limit [at first](common-stalls-never-forgotten.md). One of them is correct, so faulty ones can't feign that.
- A leader with such a margin holds each new block until its next turn, when it sees how long that took. If the time is off, it executes the block again, dated ahead.
- It then waits for the polka before it makes the next block.

| Way | |
|---|---|
| The leader announces a draft before it executes it, and voters judge its time then | Not built. It changes rule 5 and adds a message, and the leader is deposed meanwhile all the same. |
| The margin doubles with each leader that stalls | Not built. Two faulty leaders who hand off to each other could raise it without end. |
| Date every block ahead by the last leaders' stalls | Not built. A merge or solo block between two attempts is quick, and would be ahead of all clocks. |
| Count all of a leader's silence | Tried. In seed 9200288 a validator that had been away took that for a common stall, and waited 90 s before it fetched. Its own stall is now taken off, two must have stalled, and an idle leader ends the patience. |
| Count the time without heartbeats | Tried. A joint leader stops those when one ledger goes solo. In seed 4303460082 the other took that for stalls, and its terms grew to 16 s. Only a time without any message counts now. |
| No heartbeat between the two executions | Tried. The silence was as long as the margin, and the leader was deposed. |

**What it cost.** Such a block commits after 5 to 18 times its execution time in networks of 4 to 11, since a third of the weight must try first. A large network needs more terms. Until two
seconds after that commit, a leader that really hangs is awaited for twice the block's time. Two leaders of four that are paused one right after the other have the same effect.

**Tests.** `slow_blocks.rs` in the scenarios of `consensus`, and `long_stalls_count_once_over_a_third_of_its_own_ledger_has_had_them`. Time stands still while a replica of the
seeded simulator works, so that has no slow blocks.
