# One table of operations

## The problem

The code was cut by layer, so each operation was an arm in about twenty matches. Several had a default arm, which gave a new operation some other's behaviour in silence:
the base chain as its partition, 1,000 units of work, no pools to keep its key for, and anybody's token for a read. Four more operations were planned.

## Options

| Option | Why it was or wasn't chosen |
|---|---|
| Keep the matches, and remove their default arms | The compiler would find each place, but there would be as many. |
| A registry of `dyn Operation` | Every booking would be boxed, though validators decode bookings in place to avoid that. The Rust client's `Operation::Book(..)` would break. Not built. |
| `enum_dispatch` | It passes methods on, but makes neither the wire enum nor the kinds, and two variants can't share a type, as `cancel` and `confirm` do. Not built. |
| **Four traits, and one `macro_rules!` table** | Dispatch stays static, and the public types keep their names. |

A wire form's tag and a kind's number were their positions in an enum. The table states them, so two changes that each add a row can't renumber one another.

The inventory had four lists of operators' operations: which channels each waits for, where it sends units, whether it waits for a recovery's news, and which pools keep its key.
All four follow from two facts, `Form::reach` and `Form::pools`. Execution stays one exhaustive match, since `ops` can't depend on the inventory.

## Files that a new write touches

This leaves out tests, the manual, the checker and the simulator.

| | Before | After |
|---|---|---|
| `ops` | 9: `operation/mod`, `operation/views`, `scan`, `validate`, `constraints`, `compile`, `wire/mod`, `outcome`, `verifier` | 2: its module and the table |
| Lists in `inventory` | 4: `channels/mod`, `state/opening`, `state/mending`, `executor/entries` | 0 |
| Its execution | 3: its module, a `mod.rs` and the match | 3 |
| Gateway and Rust client | 2: `reply`, `verifier` | 0 |
| Python and TypeScript types | 2 | generated |
| At most | 20 | 5 |

Moving a passenger had been estimated at 59 files, with everything. What it needs beyond these five is no list: an operator's write that is joint business, a new kind of record, and a command.

## What stayed the same

- `crates/ops/tests/operations.txt` has the bytes, work, kind and partition of 23 writes, as 0.3.0's code made them.
- The OpenAPI document differs only in the order of two names in `OpKind`.
- `measure 100000 300000 1000 --warm` ends in the same block.

These are three alternating runs on 32 cores that were shared with other work, at a load of about 60. The differences are within that noise.

| | Before | After |
|---|---|---|
| Parsing, compiling and checking a booking, best of 300 thousands | 1,303, 1,337, 1,335 ns | 1,267, 1,300, 1,236 ns |
| Its instructions under `callgrind` | 29,456 | 29,466 |
| Executing one, best and worst round | 1.88 to 3.21 µs | 1.80 to 2.63 µs |
