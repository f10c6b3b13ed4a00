# Sending a 1b before it is synced

This was built, and then withdrawn because it broke P7. The last section says why.

## The problem

A bundle waited for two syncs at every voter, one before each vote. In a trace on the reference layout the first took 3.0 ms at the
median and 6.8 ms at p90, and a quorum waits for the slowest of about five voters in a region.

## The rule

A later rank needs only the rank of a validator's last 1b. So the first 1b of a ballot is synced, and the next ones leave at once. A
restarted validator can't know which it sent, and casts no more in that rank. That costs nothing when it rejoins with a nonce. When the
whole cluster restarts it costs one change of view, which validators ask for at once.

Voting again above the lost heights isn't enough. The new block need not extend the lost ones, and the rank would then have polkas on
two chains.

Without that abstention the simulator fails 69 of 300 seeds, nearly all because a correct validator signs twice.

`chimera-wansim` at 25,000 bookings a second gave these p99 in ms, in three runs each. Its syncs take 1 ms, which is a third of what
the trace showed, so real machines should gain more.

| | Every 1b synced | Now |
|---|--:|--:|
| No fault | 293 to 294 | 292 to 293 |
| The leader's machine takes 45 ms over a sync | 325 to 328 | 314 |
| Cores in use, with no fault | 11.5 | 11.1 |

## What else relied on that sync

| It gave | Without it | Now |
|---|---|---|
| A polka's block is on a third of the disks. | After a power loss, a polka can outlive every copy of its block, and each leader would wait for that for good. | A polka counts only where its block is. A leader waits one timeout for a higher one's. |
| Any vote that the log lacks shows an old disk. | Every power loss would look like a rollback. | A 1b of the last rank, within a window, shows nothing. Peers keep a voter's last 2a instead. |
| The voters behind a lock remember that its block was timely. | A lock that nobody can prove, on a block that has grown old, stops the ledger. | See below. |

For the last, I first let a restarted validator accept any block up to 2 s after its last logged vote. The simulator failed 11 of 480
seeds at once: after a blackout, a faulty leader had new blocks decided with times up to 9 s old. No rule can be exact here, since a
validator that has lost its vote can't tell a real lock from a lie. It is now a last resort, for a block that a peer reports as its lock,
and only once six views have passed since the restart. A correct leader would have had a fresh block decided by then, if that were
possible. The price is a stated limit of P7, and a slow recovery when a false signature, a power loss and a silent validator coincide.

## Why every 1b is synced again

One simulator seed in 12,000 met that limit. A faulty leader made blocks with a time 5.5 s old, which the correct validators refused.
One of them restarted, six views failed, and the blocks were then decided. Logged blocks were never taken as timely: the hole was
the last resort itself.

| Option | Result |
|---|---|
| Log the clock's time with each synced vote | It narrows the times that a lost vote could have had. A liar can still make a block with such a time later. |
| Drop the last resort, and keep unsynced votes | P7 holds, but a real lock whose voters lost their votes stops the ledger for good. |
| Put no seal on an unsynced 1b, so that every lock on one has a verified polka | Not tried. It trades the sync for a pairing, and may be the way to get the time back. |
| **Sync every 1b, and drop the last resort** | Chosen. A voter remembers its votes, so it needs nobody's word. |

The cost is the first column of the table above. It was not measured again. The scenarios are
`a_false_lock_gets_no_old_block_decided_however_many_views_fail_after_a_restart` and `every_1b_is_in_the_log_though_no_2a_follows`.

A restarted validator still sits out its last rank where a term's own leader leads. Agreement no longer needs that on a sound disk, and
[a lent ballot does without it](sweeps.md).
