# Restoring the bookings that evidence proves

## The problem

In 0.3.0 a ledger that lost every disk lost every booking since its backup. In one run two gateways still showed five of five bookings, and the recovery kept none. The operator
was to strike their units from three lists by hand, and that sold a paid room again, since a confirmation's certificate names no units. An archive is not enough: in three runs of five it lacked the last 0.1 s.

A gateway's extract can't be executed, since it lacks other parties' entries. So the lost blocks stay lost, and their bookings must be made again.

## Where the bookings come back

None of the rejected designs was built.

| Option | Why not, or why |
|---|---|
| In the recovery's block | It holds 2 MiB, or about 10,000 bookings. In a shared partition it is solo, and only joint blocks change the book. |
| An operator's operation for each booking | `finish` has no key, and the operator alone could then invent bookings. |
| Entries that carry their proofs, which every validator checks | A partner would need no consent. But execution would take a pairing for each lost block and the lost epochs' sets, and whoever sends a booking could leave out its cancellation. |
| All ledgers sign one list | Two operators' gateways that are one block apart give different lists, and then nothing comes back. |
| **Each ledger signs a list of its own legs, and joint blocks compare the lists key by key** | Chosen. The recovery commits to a chain of pages, so anybody can deliver them and `finish` keeps no state. Two operators' gateways restore a bundle that neither has whole. |

The price is that a bundle which only one ledger's plan proves stays lost, and so does a confirmation. That ledger keeps the units off sale.

While a list is open, accounts' operations are put off. Otherwise a client's retry would use up the key as `sold_out`, and a cancellation would find nothing. Holds don't expire, since the list may confirm them.
My first version froze the whole side until the end. A partner that never came back would then have kept the restocked units for ever, and one that withheld its pages would have stopped all expiries.
Now only the list's own units stay, and expiries wait only while every ledger has a list. The first version also released a leg on one ledger's word, which would have let a faulty ledger halve a bundle.

## What counts as proof

A gateway's log has extracts as validators sent them, and one pairing at its top proves all of it. But the log reaches back only two snapshots, or 300,000 to 600,000 bookings, and a gateway's snapshot is its own work.

| Option | Why not, or why |
|---|---|
| Believe it if the account's and the operator's gateways agree | A signer can't tell whose disk it is. |
| A running hash of each party's records in every extract | It adds work to every block, and pruning breaks it. |
| **The gateway logs the validators' signed list of pieces for the same height** | Chosen. That already commits to each party's share, which can be cut again from the gateway's records. It costs one message for each snapshot, and changes no block. |

A certificate of a cancellation or a confirmation has only its operation's digest. Few operations can amend a booking, so the planner hashes those of each booking until one fits. A replacement has too many
possible bodies, so it needs its operation, or a unit in common.

## Partial evidence

If two proven bookings have one unit, the earlier gave it up. It may have released only that leg, or have been cancelled or replaced. Releasing the leg could leave half of a cancelled bundle, and `cancelled`
could be false. So it is revoked whole, the plan names it, and its other units stay off sale. A later hold of the same account is taken for its held replacement, which ends right either way if it is confirmed.

Random histories with some certificates hidden found two mistakes of mine. A recovery's own block let a hold expire just before its confirmation came back. And when the railway saw a seat sold again
and ended the bundle, the hotel, which had seen nothing, reopened the room. That took 2,137 histories.

Facts are ordered by their blocks' times, not by heights, so that two forks which were lost one after the other need no rule of their own.

A restored outcome can't keep its height. A verifier refuses one above its block's, and the recovered chain is shorter than the lost one.

## Measured

These are single runs of the development build on 32 cores at a load of 60 to 290, so they show only that it scales. Each ledger had four validators, which lost every disk. A booking had two nights on each ledger,
a twentieth of the bookings were cancelled, and a third of the 3,000 pools were stocked after the backup.

| Lost | Evidence | `plan` | Each `sign` | `finish` | Memory | Plan's file |
|---|---|--:|--:|--:|--:|--:|
| 1,000,000 bookings | the marketplace's gateway, 248 MB | 17 s | 14 s | 92 s | 2.0 GB | 272 MB |
| 300,000 bookings | certificates, 394 MB | 12 s | 5 s | 24 s | 1.0 GB | 191 MB |
| 400,000 bundles, on both ledgers | each operator's own gateway | 8 s | 7 to 11 s | 41 s, and 74 s for the second ledger | 1.0 GB | 87 MB |

In the last run `finish` and all validators were killed once among the pages, and one validator stayed down. The first had pages of 256 KiB, and the others of 512 KiB. Pages go one at a time, which is most of `finish`.

Afterwards every key was repeated, and each booking gave its first units. So did each cancellation its first effect, except in the last run. An operator's gateway isn't told the keys of cancellations, so those said `already_cancelled`.

## Not done

- Evidence that turns up after `finish` needs another recovery, and a ledger with a quorum can't have one.
- The operator's own operations aren't restored from a gateway's disk, which has only their digests. An archive keeps them.
- A revocation of pools is proven only by a gateway's disk.
- The plan's file carries all evidence to the operator, also other ledgers' legs. Signers need it, and one file is harder to lose than two.
