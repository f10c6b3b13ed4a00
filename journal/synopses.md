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

The set-up is that of [the round of reads](one-round-of-reads.md#what-it-gains), so times are inflated and each is the mean of one run. Both columns after the first are of debug builds with `opt-level = 1`, and already have that round. One later run at 2,000 partitions, of a debug build on unpinned cores, gave 4.2 ms for a `local` lookup, 80 for a `latest` one, 8.5 for a `local` page, 60 for a `latest` one, 35 for the first 100 changes and 600 for the first 1,024. Twenty pages had all 2,000 bookings once.

| A gateway's CPU in ms, and its wake-ups | 0.5.0, optimized, 2,000 partitions | Without synopses, 4 | With them, 300 |
|---|--:|--:|--:|
| A `local` lookup by key | 261; 797 | 4.1; 33 | 1.7; 4 |
| A `latest` one | 991; 1,299 | 16; 95 | 15; 10 |
| A `local` page with no news | 250; 768 | 5.3; 34 | 1.1; under 1 |
| A `latest` one | 783; 1,586 | 16; 90 | 11; 17 |
| The first 100 changes of a backlog | 235; 897 | | 32; 54 |

Each network also had 24 base chains. At 300 partitions, three pages of 100 had every booking once.

## One index for the process

An optimized build showed that the synopses had removed the visits, and left about 1 µs for each partition. A lookup locked each route and probed its set of keys, all of them cache misses, and listed the partitions five times. A followed feed did that at each of anybody's blocks. In a `latest` read, half of the time went to finding each answer's seat and weights through four pointers.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Keys | A set for each partition, as above | A miss for each, and a large set stalls its worker when it doubles. | One tree of tags, each with the *edition* that added it |
| Taking keys out | At once, when a snapshot or pruning ends an edition | That may be millions under the lock. | Each new key sweeps four, while over a quarter are of ended editions. |
| The partitions with nothing to say | Keep only the exceptions | Each request would have to know which ones came after it began. | Each keeps its fate in a flat list, and the index answers for 128 at a time. |
| A cursor | Add a gateway's own sequence number | Its text must be read and written anyway, since it has to resume elsewhere. | It is unchanged. |
| A follower's base chains | Visit each for every page | Between two probes a visit tells nothing new. | A synopsis says when the next probe is due. |

The index is made from committed records alone, and is never saved. A key takes 8 bytes and the tree's slack, and a synopsis about 130 for each party.

These are a gateway's CPU in ms, with the profile `quick` on six cores that compilers also used, at a load average of 130 to 210. The two builds took turns as the gateway of one idle network of `benchmarks/many-partitions`, three times at 2,000 partitions and once at 500.

| | 500, before | After | 2,000, before | After | Aim |
|---|--:|--:|--:|--:|--:|
| A `local` lookup by key | 0.4 | 0.3 | 1.9, 1.5, 1.1 | 0.7, 0.6, 0.5 | 2 |
| A `latest` one | 11 | 8 | 51, 48, 39 | 31, 29, 27 | 30 |
| A `local` page with no news | 0.8 | 0.6 | 3.6, 3.6, 3.6 | 2.3, 2.4, 1.6 | 2 |
| A `latest` one | 10 | 7 | 52, 51, 42 | 30, 31, 27 | |
| A followed page that waits 200 ms in vain | 4.4 | 0.4 | 11, 7, 12 | 3.5, 5.0, 3.0 | |
| The first 100 changes, from 100 partitions | 15 | 15 | 20, 21, 16 | 14, 16, 14 | |

The index alone, with ids compared as one number, took a `local` lookup from 1.9 to 0.7 and a page from 3.2 to 2.1, and left the `latest` reads at 41 to 48. The flat table of seats is what gained there.

With the bystanders' fifteen bookings a second, the script's step `reads` gave 0.6 and 25 for the lookups, 2.4 and 30 for the pages, and 10 for a followed page with a change.

## What is left

- All of these still grow with the partitions. A page parses its cursor twice and prints it once, which is about half of its cost, and a `latest` read counts five answers for each partition.
- Each partition that has news costs a visit of 0.15 ms, and twice that for a `latest` page. So a first page of 1,024 changes from as many partitions takes 300 ms.
- A start reads each record once more, to make the tags.
