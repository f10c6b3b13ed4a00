# A recovery left the revocations that didn't fit its block to the operator

**Found by** a model, as a limit of its own fix.

**How it showed.** With over 1.5 MiB of revocations that shared partitions lacked, the plan only counted the rest. Their bookings stood until the operator repeated them.

**Cause.** The recovery's block listed each one, though the base chain keeps them all.

**Fix.** If they don't fit, the base chain's block names each partition with the count of transfers that it had received. The base chain then sends it the later orders again, and records their new transfers in case
another recovery drops those. Accounts needed no change: the 4,096 largest take 1,503,232 bytes, and are listed first.

**Cost.** Such a revocation takes effect when it arrives, and not with the recovery's block. Every unit is off sale by then, and new stock follows it in the same channel. Only a unit that is stocked elsewhere and pulled
in could be booked first, and then revoked, so the manual has the operator wait. Amends under rules 3 have one more field. With a chain on rules 2 the plan still only counts.

**Tests.** `a_recovery_carries_out_more_revocations_than_a_block_can_list` in `inventory/tests/inventory/mending.rs`, and `a_block_can_list_every_account` in `inventory/src/reads/audit.rs`.
