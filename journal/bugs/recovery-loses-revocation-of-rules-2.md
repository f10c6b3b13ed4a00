# A recovery loses an acknowledged revocation from under rules 2 (open)

**Found by** a model, as a limit of the fix in `recovery-loses-acknowledged-revocation.md`.

**How it shows.** So far only in a test. Pools are revoked under rules 2. A shared partition acknowledges that, and is then recovered from before it, while the base chain is recovered from after it. The bookings stand again.

**Cause.** Under rules 2 the order's last copies go once it is acknowledged and carried out.

**Why no recovery can always repeat it.**

1. A recovery has only the surviving disks. They may have cut their logs at a later snapshot, also while 0.2.0 still ran.
2. Such a snapshot of the base chain has the key, the pools, the numbers of the transfers and half of the operation's digest. It has neither the units nor the reason, nor even that this was a revocation: a closure leaves the same.
   Other partitions have only those of their own bookings that the order ended. The digest covers a free text and a set of units, so it can't be inverted.
3. So the revocations of room 0 and of room 1 can leave disks that differ only in digests. Whatever a plan does is wrong for one of them: it leaves a revoked booking standing, or ends one that stands.
4. No release can add to that state, since validators of 0.2.0 must arrive at the same snapshots. Rules 3 do keep the order, which is the fix for all later ones.

| Partial way, none of which was built | Against |
|---|---|
| Revoke every booking of the record's pools. | It ends paid bookings that no order covered. |
| Take the order from a log that still has it, or from a file beside the state. | Signers must arrive at the same repairs, and one that has fetched a snapshot has neither. |
| Send it again when the operator repeats the key. | The operator can do as much with a new key, as the manual says. A client's late repeat would end newer bookings. |

**Tests.** In `inventory/tests/inventory/mending.rs`, `a_revocation_from_under_rules_2_that_was_acknowledged_and_lost_is_carried_out_again` is expected to fail.
`only_under_rules_3_does_a_snapshot_have_an_order_that_a_partition_has_acknowledged_and_lost` shows the second step for the reason.
