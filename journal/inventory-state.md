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
| Finding a key | 256 open-addressed shards of 8-byte slots, keyed with a secret of the process | one map from keys | The keys are in the records already. A large shard is 32 tables, and each grows from its tags alone, at its shard's own load limit. The index is never saved or iterated, so its secret can differ between replicas. |
| Copy on write | pages that are owned or shared | `Arc::make_mut` on every write | The reference count is on another cache line. |
| Retired pools | kept for ever, with their numbers | reusing numbers | A batch in flight names pools by number. |

## Measurements

The first form of `cargo run --release -p chimera-inventory --example measure -- 200000 1000000`: 400,000 pools, five pools and 0.12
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

Old records are read from disk; `booking-store.md` has that decision.

## Small batches

Real blocks have about 50 batches of a few operations from five gateways, so the example now makes those: batches of five
bookings, five signature chains, mimalloc, and the thread's CPU time. With 200,000 pools a ledger and 500,000 bookings, three
runs of every variant at once, while the load average was in the hundreds:

| Variant, each on top of the last | µs a booking | caches flushed, 250 in a block | µs a flushed block of 25 |
|---|---|---|---|
| before | 4.21, 4.43, 4.65 | 5.20, 5.59, 6.19 | 510, 555, 592 |
| a block's signatures checked as one batch | 3.49, 3.86, 4.00 | 4.55, 4.70, 4.91 | 347, 355, 374 |
| decoding in place, leaves written without a `Leaf`, prefetch instructions | 3.10, 3.30, 3.46 | 4.48, 4.63, 4.86 | 342, 351, 371 |
| thin LTO, one codegen unit, and curve25519's AVX-512 backend | 2.79, 3.14, 3.16 | 3.95, 3.97, 4.23 | 290, 329, 340 |
| transparent huge pages (not kept) | 3.00, 3.02, 3.25 | 3.75, 3.81, 4.35 | 289, 292, 355 |

A second comparison took the compiler's settings apart, without the AVX-512 backend. It isn't kept: it needs a `--cfg` flag
that `cargo install` wouldn't pass, and these figures show as large a gain without it.

| Release profile | µs a booking |
|---|---|
| default | 4.03, 4.25, 4.63 |
| one codegen unit | 3.99, 4.25, 4.33 |
| thin LTO | 3.96, 4.08, 4.17 |
| both (chosen) | 3.49, 3.59, 3.65 |

With both, a clean build of the binary took 916 CPU-seconds, and a build after a change to consensus 425. Giving one codegen
unit only to `types`, `ops` and `inventory` took 1,123 for a clean build, and showed no clear gain. For quick builds, set
`CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`.

The weights of the batch check come from a hash of all that it checks, so it needs no random source. Five signatures of one
key cost about 90 µs together. A leader remembers the signatures that it admitted, and skips them in its blocks.

What is left of a booking, by a profile without LTO: 17% in the batch loop, where most samples fall on the prefetch
instructions; 13% SHA-256, in compressions that the leaf and certificate formats fix; 12% signatures; 5% BLAKE3 of the batch,
which consensus has hashed once already; and about 10% in the chain of cache misses that a cancellation follows. Copying the
summaries and hashing the channel heads didn't show among a small block's larger costs, so they were left alone. Nor are keys
kept decoded: the batch verifier takes only bytes, and decodes each key once.

## Wrong guesses

- Prefetching was expected to matter most. It saves 10 to 15%.
- Huge pages were expected to remove the stalls on prefetches. In this virtual machine they changed nothing measurable.
- `settled` was first taken as a height below which everything is final. The property test found a side that inherited
  a merge's height through a second merge, and then settled a block that its partner had voided. A side now settles only
  a joint block that it has at exactly that height.
- Reading a side at its owner's decided block can starve: while one ledger decides a little before another, a busy pool
  always has pending units. Reads can therefore also be made at the last committed block.

## Open

A partition learns another's validator sets from handovers that only the ledger concerned signed. A partner that is wholly
Byzantine can sign two sets for one epoch, and have the destination learn the one that the source never used. Proofs from
joint ballots then fail there. Solo proofs still work, unless the owner's own handover was decided in such a ballot.
