# A partition that the partner hadn't used counted as an outage

**Found by** a tester, which is a model, with `stocking-unused-partition-stalls`.

**How it showed.** With every ledger up, a first import stalled at 200,000 pools with rules, or 1.2 million without, until somebody booked there.

**Cause.** Only the stocking ledger opened its side. So all its blocks were solo, nothing settled, and they used up its quota.

**Fix.** Once such a side has [hushed](news-of-pools-uses-up-solo-quota.md), at a quarter of the quota, its validators invite those of the other members. One that over a third of the inviter's weight has asked signs an entry, and its base chain opens the side if it allows all members. The sides then merge, as after a first booking.

**Tests.** `a_partner_opens_its_side_where_a_ledger_has_long_been_alone`, and one of false and unwanted invitations in `inventory/tests/inventory/first_use.rs`.

**What was rejected,** by argument.

- Voters could check the partner's signed opening. But a faulty partner can show them different sets, and so have every leader propose a block that the others refuse. That would stop a base chain.
- Inviting at every opening would let one operator's small stock cost each partner a side, and keep a partition of every mistyped combination running.
- Snapshots of one side before the first joint block change what a merge must verify. Keeping the stock on the base chain makes reads and moves miss it.

**Cost.** A partner runs a partition, and executes its solo blocks, before anybody has booked there. A ledger accepts 128 invitations in all. One of its own validators or a partner that is faulty can use those up, and a large first import then stalls as before. So it does beside a partner that doesn't allow the ledger.
