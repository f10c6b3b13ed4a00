# A validator that couldn't replay a block of rules 2 exited with 74 (partly open)

**Found by** the model that made [the first fix](restored-replica-differs.md), as what its search had left.

**How it showed.** By reading, and in tests. A block that the search couldn't match made every start end with 74, although the peers had the state. Emptying the disk helped only once they had made a later snapshot, which a quiet chain never does.

**Cause.** A logged block with a quorum and other results was always taken for the work of another program. Under rules 2 it can come from a sound state, since execution read what no snapshot holds.

**Fix.**

- Under rules 2 such a block is a divergence. The validator keeps its votes, stays silent in that partition, and installs a certified snapshot from that height or above.
- While it knows of none, it has its ledger order two markers a second. Each brings 64 blocks, which count toward the next snapshot. That serves every divergence. It sends none while the partition is solo, or while the others are no quorum.
- On how far orders to revoke get in pruned pools, every replica now tries the header with those pools all gone and all booked.

| Way | Against |
|---|---|
| A request for a snapshot | Peers on 0.2.0 wouldn't know it, and a rolling upgrade is just when this happens. Any validator could also cause a snapshot every 80 blocks. |
| A search without a bound, for a block with a quorum | It is exponential in the number of authors, and holds the thread. |
| Save the missing effects beside each snapshot | Those that 0.2.0 wrote would still lack them. |

**What is left.** If a third of a ledger's weight fails on the same block, the others can't certify a snapshot, and the partition needs [a recovery](../../docs/recovery.md). If all fail, what the block was executed on is on no disk.
Restarting one validator at a time avoids both. A solo partition makes no snapshot, so there the validator waits for the merge.

**Cost.** A quiet chain needs up to 313 markers for its snapshot, and more beyond two million pools. A real validator that was patched to fail on one block was back after 159 s, among three idle peers on 0.2.0. The partition's log is replayed once more first.

**Tests.** `consensus/tests/scenarios/old_rules.rs`, whose last test is expected to fail, and `under_rules_2_a_replica_goes_by_the_header_on_whether_it_is` in `inventory/tests/inventory/tombstones.rs`.
