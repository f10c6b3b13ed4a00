# A revocation acted again once its key was pruned

A model testing 0.4.0 found it. A night was revoked, sold again with a train, and retired. Weeks later the same request was committed anew, and ended that bundle.

An operator's keys went a week after their pools were retired, because a repeat could do nothing by then. That is true of every operation but a revocation, which acts on a retired pool until it is pruned. Under rules 5 its key stays as long. A repeat then gets its first outcome, or `unknown_pool`.

A record doesn't name its operation, so a revocation is known by listing its own partition as a destination. Those of 0.2.0 don't, and keys that 0.4.0 has pruned are gone. Whoever lets a revocation reach the bookings of a pool that the base chain has pruned must keep its key longer still.

The test is `a_revocation_keeps_its_key_for_as_long_as_a_repeat_could_end_a_later_bundle`. The record no longer excuses such a repeat. The cost is a flag of rules 5, and a key and its chunk for as long as the pool stays, which is for good among a ledger's newest 8,192.

## Keys that an earlier release has pruned

Since rules 3 a base chain keeps each order that it has sent to a partition, for recoveries, and that outlasts the key. So the first block under rules 5 notes the units, the reason and the pools of those whose keys may be gone, and a revocation that has the same for any of its pools is refused as `retired`. The note is needed because orders go once their pools are pruned. It never grows, and no chain that began under rules 5 has one.

Nothing tells such a repeat from a new revocation in the same words, so that is refused too. Another reason gets through.

Where the order is gone too, the chain has nothing left of it. Only refusing every revocation of a pool that was retired before the upgrade would help. That wasn't built, since a tombstone has no date, and it would undo [the fix for pruned pools](revocation-missed-pruned-pool.md) on every upgraded network.

The test is `a_revocation_whose_key_older_rules_have_pruned_ends_no_later_bundle` in `tombstones.rs`. `nor_does_one_whose_pool_and_order_they_have_pruned_too` is expected to fail.
