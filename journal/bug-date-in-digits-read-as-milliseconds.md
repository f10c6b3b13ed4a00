# A date in digits was read as milliseconds

**Found by** a model that tested the operator's commands.

**How it showed.** `stock import` read the time `20270714080000` as one in the year 2612, so sales never ended. Without the seconds, it ended them in 1976.

**Cause.** Any number of 12 to 14 digits passed for milliseconds.

**Fix.** A number of 12 or 14 digits that begins with 20 is an error. It isn't read as a date, since it has no offset. Allowing only 13 digits was rejected, since a file may give a far year for "never".

**Cost.** A real time in the middle of 1976, or from 2603 to 2635, has to be written as a date.

**Test.** `a_rule_is_never_dropped_or_read_in_another_unit` in `crates/chimera/tests/tables.rs`.
