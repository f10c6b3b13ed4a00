# The transport

This is about threads, sockets and injected delay. [Datagrams](datagrams.md) is about what crosses a real network.

## Problem

A 145-validator localnet passes about 150,000 small messages a second on 32 cores, so the CPU for each message counts
more than anything else. It also needs wide-area delay without root or netem, and that delay must not hide or add time
when threads are busy.

## Choice

Each partition's thread owns its sockets and TLS sessions, and polls them itself. Only accepting and name look-ups are
on other threads. A design with an async runtime and channels was not built: the figures below show that waking a
thread is the largest single cost of a message, and a channel adds a wake-up on each side.

Delay is applied by the receiver. The sender stamps each frame with the machine's monotonic clock, and the receiver holds
the frame until the stamp plus the delay. A receiver that was busy delivers at once, as after a real journey. Holding at
the sender would add the sender's busy time instead.

- `epoll_wait` rounds its timeout up to a millisecond, and the delay inside a region is half of one. The thread
  therefore sleeps in `ppoll` on the epoll descriptor.
- A held frame costs two wake-ups, one to read it and one when it is due. Sockets with 2 ms of delay or more are in a
  second epoll set, which the thread doesn't watch while it will wake anyway before anything there can be due. Frames
  inside a region still cost two.

A cut drops frames silently, and breaks the affected connections when it heals. That keeps the one rule that consensus
relies on, that every loss is followed by `Down`, without replaying a minute of stale votes.

## Figures

`cargo run --release -p chimera-net --example votes -- MEMBERS ROUND_TRIP_MS BLOCK_BYTES`: a hub sends 50 blocks a second to
each member, and each answers with a 200-byte vote. One run each, on a 32-core virtual machine with other work on it. CPU
is both ends together, kernel included, for the mean of a block and a vote. It includes a thread for each member that
polls the conditions file.

| Members, round trip, block | CPU-µs a message | The same on one core | Hub waits a vote | Vote late by, p50 / p99 |
|---|--:|--:|--:|--:|
| 100, none, 200 B | 60 | 30 | 0.03 | 1,815 / 3,382 µs |
| 100, 1 to 2 ms, 200 B | 79 | 41 | 0.17 | 428 / 2,419 µs |
| 100, 64 to 128 ms, 200 B | 72 | 42 | 0.62 | 93 / 1,081 µs |
| 30, 1 to 2 ms, 50 KB | 141 | | 0.67 | 78 / 194 µs |

Votes are late in the first two rows because they arrive while the hub is still writing to the other members. No vote
was ever early.

## Wrong guesses

- A message was expected to cost about 10 µs. In a profile of the first row, 31% is in the two kernel functions that end
  a context switch and a wake-up, and no other function reaches 3%. Every thread here starts cold. Fewer messages and
  fewer wake-ups will save CPU; a faster cipher or queue will not.
- rustls's `ring` provider came first, for its shorter build. rustls has deprecated it, so the transport uses `aws-lc-rs`.
