# Naming and finding partitions that open by themselves

## The problem

A partition's id was its place in one list, as a `u16`. Everybody had to agree on that list, so each new combination took every ledger's approval, one at a time.
Two base chains must now be able to open the same partition without talking to each other, and a gateway, a token or a verifier must understand its id without having heard of it.

## The options

| Form | Bytes in memory and on the wire | Why not |
|---|---|---|
| A number in each process or chain, and a hash outside | 2 and 32 | Every message, snapshot and token needs translating, and an invented id takes a row in a table. |
| The hash of members and serial | 32 and 32 | Whoever sees an id first needs its members from somewhere: a certificate, a token and a cursor would each carry them as well. |
| **Members and serial themselves** | 16, and 13 to 19 | It needs ledgers with numbers; see below. |

A listed partition keeps its two bytes, so old blocks, tokens and cursors are unchanged. `0xFFFF` was never a number, and now announces the longer form.
`Network` answers members, name and origin from the id alone, and has no table of opened partitions. Names and members are looked up in trees, where they were searched in lists.

The change touched about 200 files. `ledgers_of` returned a borrowed slice, which an id that is passed by value can't lend, so it returns `Members`, a small copy that iterates like a slice.

## Finding them

- A validator reads its own base chains' open sides after each start, and takes no peer's word for one.
- A gateway follows a partition from its first write there, and otherwise when a base chain says that its account or operator is known there. It stores no list.
- A read goes to a base chain that hasn't opened the partition for the reader, and passes the barrier there. If the base chain has opened it by then, the read goes on to the partition. An empty replica for each such read would have let reads grow a table.
- A verifier takes an opened partition's sets from the base chains. It keeps nothing for each partition, and neither does a checkpoint.

## Charters

A charter names its own number, so its partitions need no third form. [charters.md](charters.md) has the reasons.

## What is left

- Names resolve to serial 0, which is the only one that base chains give today. With later serials the gateway must ask `Inventory::current_id`, and folders need the serial in their names.
- A gateway never lets go of a partition that a write named and no ledger opened. It takes 1,024 of those, and then turns first bookings away until it restarts.
- An account sees a partition only from its first booking there, even if an operator has stocked it.
- Only a key's first disk counts as intact in a side that opened while the process was down. A later disk could store how far it had followed each base chain.
- `read_booking`, `feed` and `check` without a partition.
