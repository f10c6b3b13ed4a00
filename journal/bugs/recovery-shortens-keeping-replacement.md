# A recovery cut short a held replacement that had kept a leg

**Found by** a model that tested recoveries.

**How it showed.** A booking was past its deadline for cancelling, and a held replacement kept its room. With the operator's gateway as the only evidence, the hold came back with that deadline as its expiry, and couldn't be confirmed.

**Cause.** Only the operation and the marketplace's gateway show which legs a replacement keeps, so it counted as giving up all of them.

**Fix.** Without those, the plan takes a leg of the original for kept if the replacement has all of its units. Each ledger sees only its own legs, so under rules 5 the execution unites what their lists say.

**Cost.** A replacement that had bought the very same units again is no longer bound by their deadline after such a recovery. It keeps the expiry that it was given.

**Test.** `operators_gateways_restore_a_held_replacement_that_has_kept_a_leg_past_its_deadline` in `inventory/tests/inventory/lost_changes.rs`.
