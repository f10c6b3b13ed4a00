# A table was read in part, or in another unit

**Found by** a model that tested the operator's commands.

**How it showed.** A sheet that was sorted with its header lost the 31 rows above it. A column headed "Max per account" was ignored, and a time in seconds or a spreadsheet's days ended sales in 1970. Each import exited with 0.

**Cause.** Anything above the header passed for a title, any unknown heading for a note, and any number for milliseconds.

**Fix.** A row above the header that fills every required column, and at least three, is an error. A rule's heading is matched by its letters alone. A number outside the years 1973 to 5138 is an error, and so is a heading "Max hold" with no unit. Trying to parse the rows above the header was rejected: it would drop a row with a typing error, and some tables parse any title.

**Cost.** A title with as many cells as the required columns has to be deleted.

**Tests.** `rows_above_the_header_are_no_titles` and `a_rule_is_never_dropped_or_read_in_another_unit` in `crates/chimera/tests/tables.rs`.
