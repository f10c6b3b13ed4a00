# What extracts cost a validator

**The problem.** Since [private gateways](private-gateways.md), a header commits to every party's extract, so every validator works all of them out.
That took a booking from about 2.1 µs to 3.5, a hold to several times that, and `holiday` on `tessera` from 9 GiB to 25. On [one machine](one-machine.md)
about 105 validators execute each booking, so at 25,000/s each µs is 2.6 cores.

Unless it says otherwise, a figure is from the inventory's `measure` example with `20000 150000 600 --warm`, on a Zen 5 virtual machine with a load of over 100
from other work. It is the median of 40 rounds, with the builds taking turns. Medians of one build differed by up to 0.3 µs from one such comparison to the next.

## The commitment

| Option | Why or why not |
|---|---|
| Cut a booking's shares while it is executed, from values at hand | A snapshot commits to the same shares, and has only the records' bytes. So the cutting would be written twice. Not built. |
| **Splice the shares from a record's bytes, without decoding it** | Chosen. One function serves blocks, snapshots and the making of old extracts. |
| Commit to the effects in their order of execution, with no sort | The order shows which units were one booking's. |
| A hash of the effects that ignores their order | It takes a hash for each effect, which costs more than the sort. |
| Derive a snapshot's shares from the blocks' digests | It would save the second pass, of about 0.3 µs by its instructions. But pieces are fetched by the hash of their bytes, and blocks straddle chunks. Not built. |
| Let resting standbys execute only what is decided, without checking signatures | It would save about a core on `tessera`. But all of them would then execute a second's blocks in the same instant. Not built. |

Only digests of a ledger's legs are kept now. A validator that feeds an operator's gateway cuts them again from the accounts' records. A committed block keeps
nothing but its public part and, for a while, its outcomes.

## Each change

| Change | Before | After |
|---|--:|--:|
| Legs are spliced, effects are sorted by radix, and committed blocks keep no parts. µs a booking | 3.32, 3.55 | 2.61, 2.99 |
| The same: the example's memory after a million bookings, MB | 274 | 244 |
| Buffers are reused, and the usual numbers are written a word at a time; see [a booking's cost](booking-cost.md#a-second-pass) | 2.88, 2.58 | 2.41, 2.39 |
| A ledger is told a booking's head, time, terms and holds, and no empty fields. Instructions to cut a booking's legs | 1,005 | 911 |
| A gateway hashes its outcomes side by side, overlaps its misses in the key index, and takes a pool's lowest units directly. µs to apply its own booking, three runs | 1.30, 1.22, 1.40 | 1.00, 1.19, 0.80 |
| Outcomes age from the newest block and not from when theirs left the tree, and lie in pages of one size | not measured apart | |

The last row follows from a profile of page faults. Outcomes were 17 of the 103 MB that a validator touched, and it kept touching fresh memory for them after their
total had stopped growing. Each block's buffer had another size, and the allocator keeps separate pages for each size.

## Holds

`rush` makes 40% of its bookings holds, and a gateway is told the deadline of each held unit. `--holds` gives the example that mix.

| | Before | After | The change |
|---|--:|--:|---|
| A validator, µs a booking | 6.6, 6.7 | 4.8, 4.1 | A block's changes are sorted once, where each unit went into a tree. Each hold is looked up once, and not three times. |
| Any gateway's share of that, µs | 9.4, 9.6, 7.8 | 0.9, 1.0, 0.8 | Blocks share sorted layers of changes, which merge as they grow, in place of a persistent tree. |
| Bytes for any gateway | 65 | 46 | Units and deadlines are sent as distances. |
| The block that has a snapshot, with about 10,000 open holds, ms | 35 to 51 | 14 to 21 | The first row's change. |
| The same | 14 to 21 | 6 to 8 | The partition's thread only copies the holds' records. The snapshot's thread decodes and sorts them. |

The longest of the other blocks there takes 4 to 6 ms. Maps of 64 pools each, copied on writing, were rejected on paper: a block touches most of them.

## Wrong guesses

- **The extracts were the whole regression.** With the first change `tessera` still had a median of 607 to 1,503 ms against 282 to 296, on 21.5 cores against 18.4. By its
  gateways' pairings it made a third fewer blocks than 0.1.0, and yet spent more in the kernel and in consensus. The rest lay in [a block's fixed cost and the pace](one-machine.md).
- **Writing to cold memory was what made them dear.** In a profile of the whole system, the functions that cut, pack and encode took times in proportion to their instructions.
  Memory showed only as page faults, which took about a third of a core.
- **`holiday` was enough to measure them with.** It has no holds, so the dearest part went unseen.
