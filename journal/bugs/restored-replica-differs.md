# A replica that was restored from a snapshot executed blocks differently

**Found** on 2027-01-07 by a model that tested the inventory and had written none of it.

**How it showed.** Rooms were moved while stays were booked, and a snapshot fell in that time. After SIGTERM and a start, every
validator exited with 74. With fewer moves the validators came back, but the restarted ones chose another block for the next snapshot,
each half refused the other's blocks, and bundles stopped. Pulls did the same.

**Cause.** A move, a pull or a cap's report looks for the units that unsettled blocks have freed, and counted every effect that it
passed as work. A snapshot has only the releases among those effects. Work decides which operations are put off, which block has the
next snapshot, and when a strict move is `too_complex`.

Everything else that execution reads was gone through: the fields of the summaries that a snapshot skips, the lapsed holds, the times of
emptied chunks, the sizes of sides, the two forms of a set of units, the order of an index's candidates, and the channels' sets. That gave one
more. A pruned page of pools keeps its units in memory until the root passes it, and has none after a restore. An order to revoke
that was still waiting looked at them, so it ended in different blocks.

**Why the simulator missed it.** It restores often, but eight effects make one unit of work, and its pools have eight units, so the
difference nearly always rounded to nothing. No block came near the budget of 200,000, and one unit moves a snapshot only if it falls exactly on
the threshold. No header has the count itself. The inventory's property test took a snapshot in every block, which hides the count too.

## The fix under rules 3

Only releases count. An index of them replaces the walk over a pool's effects, so nothing goes unpaid. Orders pass over pruned pools.

Saving all effects in the snapshot was the other way. It costs about a megabyte at 25,000 bundles a second, and the first block under rules 3
would still have followed a snapshot that lacks them.

## The fix under rules 2

Old blocks keep their results, and old processes must be able to read a new one's snapshots, so what is missing stays missing.

| Way | |
|---|---|
| Replay from the snapshot before | Under steady load that one lacks as much, and a replica that fetched its snapshot has no other. |
| Treat it as a divergence, and fetch a later snapshot | If all have stopped, nobody has one. |
| **Infer the effects from the records** | Exact for bookings, moves and withdrawals, so a new process counts like an old one that never stopped. Pulls and arrivals leave no records. |
| **Take the block of the next snapshot from the header** | Only after doubtful work, and no later than the certain work allows. It also lets a new process vote with old ones that were restored. |
| **Search for what was put off** | Each author's lookups get a rate of missing work. A try reports the least rates at which one more operation would be put off, and those are tried next. |

A snapshot is written only once a later block has settled it. So the blocks that need a search nearly always have their quorum already.

In 300 random histories with pulls, arrivals and up to three authors in a block, restored at 4,389 snapshots, 243 blocks needed the search,
and the rates found each within 16 tries. The 382nd history had no rate that fitted. Two kinds of block have none: one in which an author's missing
work takes the block beyond its budget and another author is put off, and one whose author names a pool that was pulled and a pool that wasn't.

| Search | Random histories | Tries: median, 99th percentile, most |
|---|---|---|
| The place at which the block passes its budget is guessed apart from the rates | 1 of about 1,300 failed, with the second kind | 4, 185, 1,154 |
| That, in turns with a search for the operation at which each batch is cut off | 1 of about 3,300 failed | 8, 930, 3,518 |
| **The first rates, and cuts from each outcome that they give** | All 3,600 passed, and 2,661 blocks needed it | 4, 145, 675 |

Cuts can express any count: the first operation on which a try differs from the header is one that the header puts off, and stepping that batch's cut
back reaches it. But the tries are bounded at 8,192, since a false block must be refused in the end. A validator [needs its peers](rules-2-log-exits-74.md) beyond that, and in two
cases that are no matter of what is put off. One is a strict move that only pulls or arrivals took past a million runs, and so to `too_complex`.
The other is an order to revoke that has waited until its pools were pruned, which takes a week. On that one, replicas of 0.2.0 differ among themselves.

A first version of the property test had batches of a dozen operations, and never put one off: an author must have cost twice what it paid.

## What it cost

Each release adds an entry to a B-tree for as long as it is in the journal. Under rules 2, a faulty leader that has a move
or a pull in each block can cause a snapshot in each, and a restored replica may execute a false block many times while its snapshot is unsettled.

## Tests

- `inventory/tests/inventory/restoring.rs` restores at every snapshot of random histories with small budgets, and compares each later header,
  snapshot and count of work. Its other tests cover the three parts under rules 2.
- `tombstones.rs` has the order to revoke.
- `sim/src/restoring.rs` does the same after every run. Without the fix, 25 of the first 48 seeds fail.
- `chimera/tests/fixtures.rs` starts a directory that 0.2.0 wrote and exits on, and that needs the search.
