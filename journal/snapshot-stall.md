# Snapshots under load

## Problem

On `tessera` at 25,000/s, about 225 replicas write a snapshot of some 130 MB each at the same time, to the disk that also takes
their logs. On a Zen 3 host one run had a gap of 6.5 s there. On Zen 5, p99 rose from about 400 to 680 ms.

## Finding the cause

The first snapshot comes after 100 s, so a trial build took one every 8 to 10 s. That writes the same records for each booking,
and encodes the pools more than ten times as often. `benchmarks/measure --rate 25000` for 22 or 24 s, on one 32-core Zen 5 machine
whose disk writes 1 GB/s. Nothing was missed in any run, and no gap was over 254 ms.

| Pieces are written | p50/p99 ms, at first | Kernel's share | After blocks were made cheaper | The same, later |
|---|--:|--:|--:|--:|
| through the page cache | 484/844 | 25% | 250/321 | 332/616 * |
| not at all | 383/587 | 18% | | |
| directly, 128 KiB at a time (chosen) | 371/593 | 19% | 249/317 | 255/373 |
| the same, each replica after a random wait | | | 305/475 * | 301/503 * |

\* Other programs took about nine cores during these runs, so they show little.

Writing directly cost no more than not writing, and the disk's mean wait stayed under 2 ms throughout. So the cost was not the
disk, nor the syncs, nor copying on write. It was the kernel filling about 300 MB of new page cache a second, on a machine with
no CPU to spare. With CPU to spare, the two ways were alike. A virtual machine also pays its host for each page at its first use,
which would explain why the effect varies so much, but that was not measured apart.

**The gap of 6.5 s was not reproduced**, so it isn't certain that this was its cause. [On separate machines](separate-machines.md#145-validators),
with six validators to a disk, `tessera` crossed four snapshots in each busy partition in 150 s at 25,000/s. The longest gap was 397 ms, and p99
by minute was 340, 339 and 337. On one machine, no run has crossed one of full size since. Staggering the replicas is not kept, since nothing showed that it helps.

The price is that an old record's first read now goes to the disk. `booking-store.md` has what was done about that.

## Two more stalls, found by reading

- Old segments and pieces were removed inside a write of the log, often on the partition's thread, and pieces under a lock that
  this thread needs. Where the file system discards freed blocks at once, removing 2 GB took 0.46 s. A thread of its own does it
  now, and frees a piece's space outside the lock.
- The pools stayed frozen until the last piece was written, so all that time bookings copied the pages that they touched, 16 KiB
  each. The snapshot's thread now encodes the pools first and lets them go, and a page has 4 KiB. With 400,000 pools, the longest
  block of 250 bookings fell from 11 ms to under 3.
