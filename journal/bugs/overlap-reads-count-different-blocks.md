# Reads with overlap each counted other blocks

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`overlap-read-shows-one-leg`, `overlap-confirmed-room-reads-pending`, `overlap-read-shows-overdue-hold-booked`, `overlap-account-omits-its-bundles`, `overlap-read-after-own-token-is-behind`, `overlap-write-blocks-local-reads`).

**How it showed.** While a partner was dark, a bundle's room read booked and its seat free. A confirmed hold's room read pending, and an overdue one's booked. An account's units lacked the assured bundles. An outcome's own token made reads fail for the whole outage.

**Cause.** Each read worked out its own heights. Bookings came from the assured block, a side from its own ledger's last decision, and deadlines, accounts and tokens from the committed block.

**Fix.** `reads/counted.rs` defines one standing block for a view, and pools, bookings, deadlines, accounts, feeds and tokens all ask it. A side that hasn't decided that block is read at it all the same. If a rival block hides its effects there, or the replica lacks the proof, the units that it touches are pending. A read's token names the block on the chain of a ledger that has decided it.

Naming it as on every chain, as an outcome does, was rejected: that token would hold up every read with full assurance for the whole outage.

**Cost.** A token may have one more place for each ledger. A validator keeps a second index of overdue holds.

**Test.** The first two tests and `holds_are_overdue_as_of_the_block_that_a_read_counts` in `crates/inventory/tests/inventory/counting.rs`, and `a_reader_who_accepts_overlap_sees_the_bundle_booked_while_rail_is_dark` in `crates/gateway/tests/api/outages.rs`. The simulator now also judges the pools of a side that hasn't decided the assured block.
