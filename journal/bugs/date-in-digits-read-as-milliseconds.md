# A date in digits was read as milliseconds

**Found by** a model that tested the operator's commands.

**How it showed.** `stock import` read the time `20270714080000` as one in the year 2612, so sales never ended. Without the seconds, it ended them in 1976.

**Cause.** Any number of 12 to 14 digits passed for milliseconds.

**Fix.** Milliseconds must have 13 digits. Another number isn't read as a date, since it has no offset. A first fix refused only numbers that begin with 20, and a tester got dates past it that begin with the day.

**Cost.** A real time before September 2001 or after 2286, such as a far year for "never", has to be written as a date.

**Test.** `a_rule_is_never_dropped_or_read_in_another_unit` in `crates/chimera/tests/tables.rs`.
