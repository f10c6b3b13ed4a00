# The inventory's state

## Problem

About a hundred validators execute every booking, on cold caches, before anyone knows whether its block will be decided.
So the state must be cheap to change, cheap to undo, readable as of ten blocks ago, and cheap to freeze for a snapshot.
The aim was 2 µs and 100 bytes for each booking.

## Choices

The alternatives in this table were ruled out by reasoning, and weren't built.

| Need | Chosen | Instead of | Why |
|---|---|---|---|
| A pool's units | sorted runs, six of them inline in the pool's one cache line | a bitmap | 65,536 units are 8 KiB as a bitmap and 4 bytes as a run. Taking the lowest free unit refills the holes that cancellations leave. |
| Reads of decided state | each pool points at its newest effect in the undo journal, and each effect at the one before | a second, decided copy of the pools | A second copy doubles the cache misses of every validator, and most of them serve no reads. |
| A booking's state | a later record under the same key | a flag changed in place | Chunks stay immutable, so undo is truncation, an older state is a shorter prefix, the feed is a scan, and snapshots repeat their pieces. |
| Finding a key | 256 open-addressed shards of 8-byte slots, keyed with a secret of the process | one map from keys | The keys are in the records already. A shard grows from its tags alone, and at a load limit of its own. The index is never saved or iterated, so its secret can differ between replicas. |
| Copy on write | pages that are owned or shared | `Arc::make_mut` on every write | The reference count is on another cache line. |
| Retired pools | kept for ever, with their numbers | reusing numbers | A batch in flight names pools by number. |

## Measurements

`cargo run --release -p chimera-inventory --example measure -- 200000 1000000`: 400,000 pools, five pools and 0.12
cancellations for each booking, blocks of 250 bookings, ten of them undecided. A booking's time includes its share of
decoding, the block's signature check, the Merkle tree and the cancellations. Three runs of each variant side by side, on
a 32-core AMD EPYC whose load average was about 85 from other work, so the figures are upper bounds and differences under
10% mean little.

| Variant | µs a booking | with caches flushed before each block |
|---|---|---|
| no prefetching | 2.99, 3.07, 3.61 | 4.42, 4.45, 4.65 |
| pools touched while their references are decoded | 2.66, 2.71, 3.19 | 3.85, 4.14, 4.28 |
| pools and key slots touched in loops of their own (chosen) | 2.69, 2.83, 3.32 | 3.50, 3.73, 4.03 |
| the same, with fat link-time optimization | 2.59, 2.72, 2.84 | 3.82, 3.85, 4.19 |

A booking is 73 bytes in a block and 107 in memory. A read of a pool takes 0.60 to 0.74 µs.

One run with 2 million pools and 10 million bookings, at a load average above 200: stock took 6.2 µs a pool on the base
chain and 4.5 µs at the destination, a booking 4.35 µs, and the longest block 17 ms. The snapshot was 1,156 MB, and
restoring it took 5.8 s.

The aim of 2 µs isn't met. A profile of the second variant (3.5 µs under that day's load) was flat: 0.63 µs in the batch
loop with its cache misses, about 0.5 in SHA-256 for the body, the leaf and the tree, 0.4 in finding and releasing the
cancelled bookings, and about 0.3 each in decoding, encoding and the signature check.

Records are all in memory, so 100 million bookings would take about 11 GB. Full chunks are byte for byte what a snapshot
stores, so they could be read from the snapshot's pieces instead, leaving only the index in memory.

## Wrong guesses

- Prefetching was expected to matter most. It saves 10 to 15%.
- `settled` was first taken as a height below which everything is final. The property test found a side that inherited
  a merge's height through a second merge, and then settled a block that its partner had voided. A side now settles only
  a joint block that it has at exactly that height.
- Reading a side at its owner's decided block can starve: while one ledger decides a little before another, a busy pool
  always has pending units. Reads can therefore also be made at the last committed block.

## Open

A partition learns another's validator sets from handovers that only the ledger concerned signed. A partner that is wholly
Byzantine can sign two sets for one epoch, and have the destination learn the one that the source never used. Proofs from
joint ballots then fail there. Solo proofs still work, unless the owner's own handover was decided in such a ballot.
