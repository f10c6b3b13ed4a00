# Reopening a pool put units on sale that a recovery had closed

**Found by** a tester (a model), by reading. A test of the state machine confirmed it.

**How it showed.** After a recovery a pool was closed and reopened as a whole. That also opened the units which lost blocks may have sold.

**Cause.** A pool has one set of closed units, whoever closed them.

**Fix.** Under rules 3 the base chain records which units a recovery has closed, also where the operator had closed them already. A reopening of all units leaves those out, and one that names them ends the record.
The base chain decides every reopening, so no other side or gateway needs it. It now passes a closure back to its origin too, which a reopening may have reached first. `reopen --list` names a whole pool in two parts.

**Cost.** One more value in a snapshot, with a few bytes for each such pool until it is reopened or retired. A booked unit that the operator had closed is in no list, and must be named too.
A base chain that is recovered again from an older backup forgets the record.

**Test.** `only_a_reopening_that_names_them_opens_the_units_that_a_recovery_has_closed` in `inventory/tests/inventory/reconciling.rs`.
