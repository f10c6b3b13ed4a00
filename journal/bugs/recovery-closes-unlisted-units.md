# A recovery closed units that none of its lists had

**Found by** a tester (a model), with `recovery-closes-unlisted-units`.

**How it showed.** A pool was closed at the time of a recovery. Reopening it later spared its booked units, and no list told the operator which to name.

**Cause.** The list left out what the operator had closed, so that loading it wouldn't lift that closure.

**Fix.** A third list has those units. The script loads only two lists, so it passes only with a `reopen --list` of the third added.
Letting the pool's reopening open them would sell units that a lost block may have sold.

**Cost.** One more file beside the plan.

**Test.** `only_a_reopening_that_names_them_opens_the_units_that_a_recovery_has_closed` in `inventory/tests/inventory/reconciling.rs`.
