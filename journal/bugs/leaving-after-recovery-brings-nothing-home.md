# Leaving a dead partner brought no unit home after a recovery with evidence

**Found by** a tester (a model), with `leaving-after-recovery-brings-nothing-home`.

**How it showed.** After a recovery `--without` a dead partner, the lists restocked their partition. `partners leave` then exited with 0, but the units stayed there.

**Cause.** A side sent nothing home while it had a list to restore, and only joint blocks finish a list.

**Fix.** Under rules 5 a side that has left sends its units home once it has all pages. It first puts the list's own units away, as it does for a move.

**What stays.** Such a side doesn't send its shared units home by itself in a long outage. Pulls and moves still take them. The tester also saw that a booking beyond `max_per_account` stays `pending` on the base chain while the list is open, and nothing was tried against that.

**Cost.** None.

**Test.** `leaving_a_dead_partner_after_a_recovery_brings_home_the_free_units` in `inventory/tests/inventory/leaving.rs`.
