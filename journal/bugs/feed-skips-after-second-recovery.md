# A feed skipped changes after a second recovery from one backup

**Found by** a tester (a model), with `feed-skips-after-second-recovery`.

**How it showed.** A cursor from the chain of the first recovery was taken on that of the second.

**Cause.** A cursor had only the number of recoveries that it had come past.

**Fix.** It has a digest of their plans too. A cursor that has come past more recoveries than the replica gets `behind`, since it can't be checked.
At first that lasted for good, as a tester showed with `cursor-of-lost-recoveries-is-behind-for-good`. A `latest` read that every ledger has confirmed now gives `cursor_pruned`.

**Cost.** Cursors of a recovered partition are up to 21 characters longer.

**Test.** `a_cursor_from_after_a_recovery_that_was_itself_lost_skips_nothing` in `inventory/tests/inventory/rewinding.rs`.
