# What a booking costs

**The problem.** With 45 validators on one machine, Mysticeti commits 100,000 transactions a second and Chimera committed
[73,000](mysticeti.md). The aim was 150,000. **It was missed**, by a first pass that didn't move the whole system's rate and by [a second](#a-second-pass).

## The roofline

An ordinary booking has 75 bytes in a block, names five pools, and leaves a record of 115 bytes and a leaf of 200. On a quiet core a block
of SHA-256 takes 37 ns, BLAKE3 takes about 1 ns a byte on inputs as short as a batch, and an Ed25519 check takes 32 µs. A cache miss is
taken as 15 ns where many overlap, and JSON as 1 ns a byte. The measured figures are from a virtual machine whose cores were slower than that.

| For each booking | What it can't avoid | Least, µs | Measured, µs |
|---|---|--:|--:|
| A validator's execution | 9 blocks of SHA-256 (operation, leaf, node); BLAKE3 once; 5 misses; 400 bytes written; 5 signatures for 600 bookings | 0.75 | 2.2, and 2.6 on cold caches |
| A leader's admission, besides | a signature for each batch, which is 2.7 µs at 12 bookings and 0.3 at 100; decoding | 0.4 to 2.8 | not measured |
| A validator, in all | execution, and a share of its blocks' votes, syncs and packets | | 7, at 60,000/s |
| A gateway's API, for its own bookings | 350 bytes parsed and 1,500 written; 12 blocks of SHA-256; 10 misses | 2.5 | 76 for five gateways, with their execution and pairings |
| The generator | 350 bytes written and 1,500 parsed; 36 blocks of SHA-256 | 3.5 | 35, with its pairings |

The last three come from the runs under *The whole system*. At 150,000/s, 32 cores leave 213 µs for a booking, and 45 executions at the roofline
would take 34 of them. Today's take 100, and all else takes 330. So execution is three times its roofline, but it isn't the largest excess. A block
of 25 bookings on cold caches takes 230 µs, of which about 180 don't depend on the bookings.

## The profile

In a profile of 207feaa at 50,000/s with four validators, execution was about a quarter of a validator's time, and flat. SHA-256 took 6%, a load from the key
index 2% in spite of its prefetch, and no other line over 2%. In a gateway, finding pools' numbers took 5%, escaping JSON 6% and `malloc` 7%. In the
generator SHA-256 took 9% and `malloc` 14%.

## Each change

The first column is the best of 400 passes in one process, beside other work, three times; only it is steady enough to show gains this small. The second
is the median of five rounds of `measure 200000 500000 600`, in each of three runs on a machine of its own, with the changes added one by one.

| Change | Its own part, ns | Execution, µs |
|---|---|---|
| Before | | 2.23, 2.38, 2.23 |
| SHA-256 side by side, with `tape-sha256`, which picks its kernel at run time | a leaf 225 to 180; an operation 178 to 149 in batches of 12, to 124 in 32, and no gain in 4; a node 150 to 112 | 2.23, 2.22, 2.41 |
| Prefetching the second cache line of a key's cluster | | 2.32, 2.15, 2.24 |
| Filling a chunk in its final layout, which spares one block in 14 a copy of 1 MB | | 2.22, 2.21, 2.66 |
| A real prefix for the hasher; comparing empty ones took a slow path in `memcmp` | 2% of the profile | 2.25, 2.13, 2.37 |
| BLAKE3 over a block's bytes once, not three times | two passes of 150 | 2.08, 2.14, 2.34, which now include the pass on arrival |
| A client hashes a path only until it meets the last good one | 1,490 to 440 | |
| A gateway finds a batch's pools with overlapping misses, keeps their digests, and writes paths unescaped | not measured apart | |
| Batches every 2 to 5 ms, as a fifth of the time between blocks, where it was 5 | not measured; by arithmetic up to 1.5 ms of the mean wait, for up to a fifth more bytes | |

By their parts these take about 0.4 µs from a validator. No step's gain in execution is outside the spread between runs.

## The whole system

`holiday` with no reads, at 90,000/s for 12 s with `--patience-ms 0`, on 45 validators of equal weight in five regions and one 32-core machine, in turn. Both sides
are ca9c633, the second with the changes above. The histories weren't checked.

| | Committed/s | p50, ms | Cores: validators + gateways + generator |
|---|---|---|---|
| Before | 60,400, 55,300, 54,300 | 927, 1,118, 1,183 | 19.2 + 4.6 + 2.1 |
| After | 60,700, 52,100, 59,500 | 932, 1,340, 984 | 19.6 + 4.5 + 2.1 |

The host took back 12% of the CPU in the second run after, and at most 4% otherwise. These rates are below 207feaa's 73,000, but that was on another host, and the
two weren't run in turn. The machine was only 80% busy, and validators logged 260 to 450 timeouts in each run, so the next thing to find is what holds the rate there.

## Wrong guesses of the first pass, and what it didn't build

- **Hashing side by side would be three times faster**, as it is for long messages of one length. Leaves are short and ragged, so every lane waits for the longest, and most
  blocks are copied to be padded. It gains a fifth.
- **A build without link-time optimization would do for profiling.** It showed appending to vectors as the largest cost, which the real build inlines.
- **`BLOCK_WORK_AIM` stays** at about 4,400 bookings. With a block every 12 ms that is 370,000/s for each partition, and larger blocks would let one account's flood delay others more.
  No run at 500,000/s was made.
- **Decoding and signatures stay on the leader's thread**, and a block is executed by one thread. A booking allocates nothing in a validator, but about 20 times in a gateway's answer.

## A second pass

By then [extracts](extract-cost.md) had been added. They raise a validator's roofline from 0.75 µs to about 0.9: BLAKE3 over 270 more bytes, and a sort of five effects. A
snapshot's shares add 0.1 more.

This virtual machine has no counters, so I counted with callgrind. Apart from hashes and signatures a booking took 12,700 instructions, which explains most
of its time. No function had over 15% of them. The largest were encoding the leaf, the record and the effects (1,800 together), cutting legs (1,300), taking units (1,300) and decoding (1,100).

| Change | Its own gain |
|---|---|
| Numbers are put together in a register and appended at once | Encoding a booking's holds takes 30 ns and not 69. It takes more instructions, but has no branch to mispredict. Writing them into a fixed window took 28. |
| With that: a pool's page is found without a call, a new key is recognized in one scan, a pool's lowest run can be taken whole, and buffers are reused | 12,700 instructions to 10,600, and 84 mispredictions to 72. Execution went from 2.88 µs to 2.41, and in another comparison from 2.58 to 2.39. |
| SHA-256 has a kernel of sixteen AVX-512 lanes, on messages that are padded in one buffer and sorted by length. It replaces `tape-sha256` | At best a leaf takes 72 ns and not 100, a node 40 and not 48, and an operation in a batch of twelve 92 and not 145. SHA-256 fell from 8.3% of the example's profile to 5.1%. Without AVX-512 it uses the hash instructions one message at a time, which on Zen 3 is as fast as before. |
| A bundle is validated in one pass | 257 instructions to 177 |
| Messages and log records are encoded into buffers of their exact size | Not measured apart. Encoding messages was 38 of the 160 MB that a gateway's source touched. |
| On one host, a block's aim of work grows with the pause before it | Not measured apart. At 60,000 a partition needs 16 blocks a second for 70,000 bookings. |

Other work added to the count meanwhile, and it ended at 11,000. **A booking now takes 2.4 to 2.7 µs, where it took 3.5 before this pass and 2.1 in 0.1.0**, on the same busy machine and in turn.
That is still nearly three times the roofline. With admission, in blocks of 2,500, a leader takes 2.1 to 3.1 µs, and 0.2 for each extract. So before any sending its thread
allows 300,000 to 430,000 bookings a second in one partition. Decoding and signatures therefore stayed on it.

The whole system didn't follow. With 45 equal validators on a quiet Zen 3 machine, 100,000 bookings a second offered for 10 s and no history kept, it committed 52,600, 52,100 and 56,300.
That build lacked the validation in one pass and the growing aim. The three base chains, with 8% of the bookings, took 10 of the validators' 20 cores, so
[the pace](one-machine.md) set the rate. Execution took about 2.8 µs there, with its hashes. At 150,000/s that would be 19 cores, and gateways and the generator
would need about 10 more, which leaves the blocks' fixed cost 3 of 32.

What didn't help:

- **Huge pages** took the example's page faults from 46,000 to 400, and its time nowhere: 2.5 to 3.6 µs against 2.5 to 3.1.
- **The generator** was profiled again and left alone. It takes about 23 µs for each booking that it offers. A seventh of that is one load in `malloc`, a fifteenth is copying, and
  nothing else has over 6%. By my count a booking makes about 45 allocations, nearly all for the strings in the client's public types.
