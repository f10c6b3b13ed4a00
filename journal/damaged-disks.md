# Repairing damaged disks

**Problem.** Any damage to a log cost a validator its standing, and the log was read only up to the first bad frame of each segment.
Scripts on real processes showed what followed. One flipped bit in a different old block on two validators of four ended a ledger,
even after the bits were put right. Damage that had been healed counted again at each start. Snapshots went on naming a piece that
was gone from all four disks, although its records were still in memory. And two validators restored from backups trusted their
logs before the one witness, in another region, could answer, and sold a room twice.

## What costs a validator its standing

| Option | |
|---|---|
| Any gap in the log | What there was. Safe, and two bits end a ledger. |
| A gap after the last record of votes | Not enough. The list of lost ledgers was a separate, rare record, and a gap before the votes could hide it. |
| A second file for the votes | Another sync for every vote, or a copy that may be stale. |
| **One record with the votes and that list** | Chosen. It costs five bytes. A quiet log repeats it after a second, so that it comes last. |

Logs of 0.1.0 have the two records apart, and count a gap after either.

## Getting blocks back

| Option | |
|---|---|
| Drop the log above the hole, and catch up as usual | If all restart with different holes, everything above the highest hole is lost. |
| Fetch by position, and rewrite the bad frame in place | Positions differ between validators, and a bad sector may stay bad. |
| **Keep the blocks above the hole as *stranded*, and fetch only their missing parents** | Chosen. It needs no new message. A logged block was valid, so it vouches for its parents. The lowest hole in the network can always be filled by a peer that has executed past it. |

The copy goes to the end of the log, so a replay no longer assumes that parents come first. The same queue executes the blocks above a
snapshot again after a divergence.

## What the simulator found

The first version passed the five scripts and 400 seeds of the old faults. With decay on any number of disks, 8 of 400 seeds failed,
then 14 of 1,200. The causes, in the order in which they were found:

1. The frame that recorded the log's floor was damaged. The next start then took the dropped segments for missing ones. The floor is now
   written again after any damage.
2. When a segment was missing, the end of the one before it was unknown, and whole frames beyond a gap there were taken for a torn tail.
   My first guess, that writes to a deleted file were overlooked, was a real fault too, but mended none of the eight seeds.
3. A validator fell back on a snapshot that had no quorum, and then served no blocks below it. Peers couldn't take that snapshot either.
4. A validator was the only one to have locked, and lost the polka, or the sealed polka, behind its lock. With no weight to spare, nobody could
   unlock it. The record of votes now holds the highest polkas, which makes it about 600 bytes in place of 150.
5. A start that fell back on an older snapshot dropped the pieces of a newer one, among them the network's last good copy. Every piece
   now stays until a higher snapshot is written.
6. Damaged pieces that nobody needed were reported again after each start, and a download of the disk's own snapshot outlived its use.
7. Damage took a handover, and the validator then compared a vote with its record for a ledger that it wasn't in, and gave up its standing.
8. A repaired gap seemed to grow when the segments before it were dropped.
9. Five more of 12,000 seeds: nobody noticed holes below a snapshot without a quorum, lost blocks were still asked for once a snapshot stood in for
   them, and the scrub accepted a stale header of the same number. Two of the next 12,000 were the second of these again. The test for the third
   showed that the scrub also accepted a stale header with one wrong bit, which a start corrects.
10. A start that lacked the block or the set of a logged polka wrote its votes again without that polka. One more start lost it for good, and a
    validator stayed locked on a merge that nobody could prove. The polka now stays in the record of votes until the chain has one as high.
11. The rule of item 5 knew only the lists that the log still had. Damage took the newest, and installing an older snapshot then seems to have dropped
    the last good copy of a piece. After a start with gaps, every piece now also stays until the replica has caught up.
12. Seed 8123010: all three correct validators had holes, one of them twenty, and only the lowest could be served. It was drawn 7 times in 87 s, and never for the peer that
    had it. Half of the draws now go to the log's holes, the lower the more. Always taking the lowest would stall on a hole in an abandoned fork. With the change switched on
    only after the storm, the seed's operations are answered in 6 s.
13. Seed 8103111: half of a newcomer's peers were silent, each cost a piece one second, and by then the snapshot had been replaced. A peer that has delivered now takes over the
    last pieces from the others, which repeats at most about eight. Switched on in mid-stall, that ended it in under 2 s.
14. Seed 8310088: a validator lost a piece of a snapshot whose quorum only it had seen, and its one peer had dropped that snapshot for a later one. It refused the peer's older
    certified snapshot for ever, because it was repairing a newer. It now takes an older one that is offered in place of blocks.

One failure had nothing to do with disks. A restarted validator starts a new read every 500 ms, only a *repeated* round went to more than the
nearest quorum, and so one validator with false heights kept it from ever becoming ready.

## Witnesses

Members that haven't answered get four seconds, which allows a connection across the WAN two lost packets. It costs nothing when all
answer, and four seconds when the ledger needs this validator and a member is down. Counting a refused connection as an answer would have
saved those, and was rejected: the witness may be restarting too.

A vote that a peer shows is taken back into the validator's record. Otherwise a vote in a ballot above the one that it rejoined in could be shown again
and again. The new nonce depends on the clocks, because two runs of one memory image would derive the same one.

## Under load

`chimera faults --faults damage` on `small`, at 300 stories a second, with checked histories and no violation. The machine was shared with other work.

| Disks | Validators damaged, of 7 | Gaps and pieces found | Longest gap, s | Repaired after, s |
|---|---|---|---|---|
| New | 6, 7, 7 | 47, 59 and 55 gaps | 2.6, 3.3, 3.3 | 2.6, 3.6, 5.2 |
| With 900,000 bookings, and the machine loaded three times over | 4, 1 | 31 gaps and 4 pieces; 13 and 2 | 19.3, 0.5 | 22.4, 8.6 |

In the slow round the logs of one partition took 5 to 11 s to open, and a fallback on an older snapshot replays more.

## What it costs `holiday`

The aim was under 3% of p99. These are alternating runs of `benchmarks/measure --network small --rate 25000 --seconds 66 --fault damage-other --fault-at 50` on a quiet
32-core machine, without link-time optimization. The baseline has the scrub and the recheck of pieces taken out, and restarts the same validator with no damage.

| | No upkeep, plain restart | Scrub, and a restart with five damaged partitions |
|---|---|---|
| p99 of the run, ms | 306, 304, 304 | 307, 316, 314 |
| p99.9, ms | 392, 391, 391 | 397, 395, 393 |
| p99 of the worst second, ms | 412, 404, 414 | 438, 490, 426 |
| Until the validator votes everywhere, s | 1.3, 1.6, 1.6 | 2.1, 2.5, 2.4 |

The medians differ by 3.3%, so with a repair in every minute the aim is just missed. Before the fault, a usual second's p99 is 285 to 290 ms in both, so the scrub and the recheck cost
nothing that shows. The difference is the time for which the validator is away, since p99 is about 390 ms for as long as one of the four core validators is missing. It must fetch a piece
before it can replay, and then the blocks in its holes. Nothing was tried to shorten that, and `tessera` wasn't measured: on one machine its p99 varies by far more than 3%.

## A lost header

A segment's salt was only in its header, so one misplaced page there made every frame unreadable. A `damage` run (seed 779003) did that to the newest segment of two
validators with 44% of a ledger. Their latest votes were intact, both started as lost, and the ledger stopped. The simulator had asked the store whether votes were lost,
and so kept such damage within the bound. It now works out by itself whether a harm touches the votes, and aims at headers.

| Option | |
|---|---|
| Solve a frame's checksum for the salt | Unsafe. A CRC is linear, so the old frames of a recycled file all fit one other salt, and would pass for new votes. So would a client's bytes. |
| Derive each salt from the one before | Often the newest segment is the only one. |
| A second header, on another page | A new format, and one burst can take both pages. |
| The header in the segment's own name | No further write, but a position would no longer name its file. |
| **An empty file beside it, whose name has the header** | Chosen. No damage to pages can reach it, and the format stays. It costs one more sync of the directory for every 8 MiB. |

The copy is made after the segment's name is durable. So it also shows that a missing last segment existed, which used to pass for a rollback.

## Not done

A failed read of cold records still ends the process, since execution can't wait for a peer. The start that follows repairs the piece.
A log that loses its last page, or its last segment together with the copy of the header, looks like an old one.

## A copy that its validator has left

A fault run damaged such a copy, and its validator reported unrepaired damage for ever, since peers serve no former member. Serving it would disclose later state, and nobody needs
that copy whole: it answers no client, and a newcomer checks each block and piece and can take them from anyone. Recording the gaps as repaired would have been false, and would have hidden them from a validator
that joins again. So the repair is only suspended. The damage stays noted, nothing is asked for or reported as due, and each start logs a warning.
