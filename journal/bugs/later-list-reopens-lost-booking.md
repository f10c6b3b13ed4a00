# A second recovery's list reopened a unit that a lost booking had

**Found by** a tester (a model), with `closed-twice-list-reopens-lost-booking`. [The third list](recovery-closes-unlisted-units.md) had caused it.

**How it showed.** The operator kept a room closed after one recovery. The next listed it among the operator's own closures, and loading that list sold it again.

**Cause.** The plan didn't tell an earlier recovery's closures from the operator's.

**Fix.** It leaves out those that the base chain has recorded, or is about to hear of.

**Cost.** None.

**Test.** `what_an_earlier_recovery_has_closed_is_in_no_list_of_a_later_one` in `inventory/tests/inventory/mending.rs`.
