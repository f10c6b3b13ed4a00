# Empty blocks kept bookings out

**Seen.** In a fault run at a load of about 400, a partition answered no booking for 23 s after a change of validators. That looked like starvation, but the partition decided 63 blocks meanwhile, and two leaders were replaced for
ignoring entries. It ended when the newcomer began to vote.

**Cause.** While a validator waits for heights, a leader sends empty blocks and then one with entries, all in one turn. After a stall of over a second it holds each block until its next turn, to date it. So the first empty
block took the whole turn, and the next turn began with another. The code is the same in 0.3.0.

**Fix.** A leader that holds its blocks makes no empty one ahead of them. The chain grows by one block a turn, as it did. The test is in `slow_blocks.rs`.

**The same run's failure** was its judge's. It damaged the copy of a partition that a validator had left, which [isn't repaired](../damaged-disks.md#a-copy-that-its-validator-has-left), and counted those gaps as found again.
