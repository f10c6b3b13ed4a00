# A large recovery dropped undelivered revocations from under rules 2

**Found by** a model, by reading the fix in `recovery-leaves-revocations-to-operator.md`.

**How it showed.** Only in a test. A base chain took over 1.5 MiB of revocations under rules 2, and was recovered under rules 3 before they were delivered. Their bookings stood, and the plan counted nothing as left out.

**Cause.** The base chain sent again only what its record of sent orders had, and rules 2 keep no such record. The outbox had the only copy, and the recovery dropped that.

**Fix.** Before the recovery drops an outbox, it adds that outbox's unrecorded orders to the record.

**What stays.** The base chain has no copy of an order from under rules 2 that a partition has acknowledged. If that partition then loses it, no recovery can repeat it.
See `recovery-loses-revocation-of-rules-2.md`.

**Cost.** One pass over each such outbox, in the recovery's block.

**Test.** `undelivered_revocations_from_under_rules_2_are_sent_again_too` in `inventory/tests/inventory/mending.rs`.
