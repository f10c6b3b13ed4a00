# Synopses: a read of all partitions visits few

**Problem.** A lookup by key and a page of the feed each woke every partition of the account. At 2,000 that took a gateway 250 ms of CPU, and 800 to 1,000 for a `latest` one, on a busy machine.

**Choice.** A gateway keeps a synopsis of each partition on its route: a 32-bit tag of each key, the record after which its parties have none, and where their feeds end. A synopsis only ever says "nothing here", and only while the partition is ready, joint and level on all of its ledgers. Every other answer still comes from a visit, so consistency, tokens and privacy are judged where they were. These options were weighed on paper.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Keys | One table for the process | Pruning, snapshots and fresh starts would each have to take a partition's keys out of it. | A set for each partition, about 8 bytes a key |
| | Asking each replica's own index under its lock | It needs no memory, but takes some twenty cache misses for each partition. | |
| | Bloom filters | They are smaller, but must be rebuilt from the disk as they grow. | |
| Changes | A log in the gateway | Its cursors would be good at no other gateway. | The cursor stays as it is. A synopsis moves a position as an empty page would. |
| When it is made | At the first read that wants it | A rare lookup on a busy network would visit every partition. | After each block, and at a start in slices |
| `latest` | A barrier in each replica | That wakes them all. | [One round](one-round-of-reads.md) with no replica. It gives a height for each partition, which the synopsis must have reached, since a row is posted before the synopsis follows. |
| A long backlog | One change from each of 2,000 partitions, of which a page takes 100 | Each page would cost them all. | A page visits as many as it has room for, by lot. |

## What it gains

The set-up is that of [the round of reads](one-round-of-reads.md#what-it-gains), so times are inflated and each is the mean of one run. Both columns after the first are of debug builds with `opt-level = 1`, and already have that round. One later run at 2,000 partitions, of a debug build on unpinned cores, gave 4.2 ms for a `local` lookup, 80 for a `latest` one, 8.5 for a `local` page, 60 for a `latest` one, 35 for the first 100 changes and 600 for the first 1,024. Twenty pages had all 2,000 bookings once. An optimized build has yet to be measured.

| A gateway's CPU in ms, and its wake-ups | 0.5.0, optimized, 2,000 partitions | Without synopses, 4 | With them, 300 |
|---|--:|--:|--:|
| A `local` lookup by key | 261; 797 | 4.1; 33 | 1.7; 4 |
| A `latest` one | 991; 1,299 | 16; 95 | 15; 10 |
| A `local` page with no news | 250; 768 | 5.3; 34 | 1.1; under 1 |
| A `latest` one | 783; 1,586 | 16; 90 | 11; 17 |
| The first 100 changes of a backlog | 235; 897 | | 32; 54 |

Each network also had 24 base chains. At 300 partitions, three pages of 100 had every booking once.

## What is left

- A request still goes through a list of all partitions, and parses and prints a cursor with a position for each.
- A followed page that has to wait visits each base chain, to learn whether its quorum answers. A follower's next page could go on from the last one's look.
- A start reads each record once more, to make the tags.
