# A read passed a revocation that a recovery was still sending again

**Found by** a tester (a model), in the fix of `recovery-leaves-revocations-to-operator.md`.

**How it showed.** Just after a recovery with over 1.5 MiB of revocations, reads with the last one's certificate said `booked` for a moment, and then `revoked`.

**Cause.** A recovery counts the transfers that it drops as received. That is right if its block lists what they had, but in a large one that comes later, under new numbers. The same held for closures, rules and retirements.

**Fix.** The record of such a recovery has the count of the base chain's transfers that did arrive. The dropped ones count as received only once the base chain's news has ended, and a read awaits all orders up to that block.
The block's extract tells gateways of that end.

**Cost.** Those reads get `behind` until all of the ledger's partitions have reported to the base chain. Under rules 3 the record has one more field, and that one extract a few more bytes.

**Test.** `a_revocation_that_a_recovery_sends_again_counts_as_received_only_once_it_has_arrived` in `inventory/tests/inventory/privacy.rs`.
