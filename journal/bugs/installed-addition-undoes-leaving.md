# Installing an addition undid a leaving

**Found** on real processes, by a model that tested them.

**How it showed.** The hotel approved a partition with the ferry, and then left the ferry. Once the addition was installed, their bundles committed.

**Cause.** Welcoming a partition made all its ledgers partners, whatever the operator had done since.

**Fix.** Under rules 5 it adds only the ledgers that were never allowed or left, and tells the new side if it has left. That needs no new state, since the base chain keeps the numbers of its former partners.

**Cost.** A leaving that rules 4 have undone can't be told from an `allow`, so its operator must repeat it.

**Test.** `an_addition_that_is_installed_after_a_leaving_does_not_undo_it` in `inventory/tests/inventory/opening.rs`.
