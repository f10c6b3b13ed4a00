# `--restock` counted a failed row as loaded

**Found** on 2027-01-08 by a model that read [an earlier fix](restock-of-part-of-a-row.md), and confirmed by the test below.

**How it showed.** Of two rows one failed, and the command said that two were loaded.

**Cause.** Scattered units are restocked in several parts, and each counted as a row. The total was then clamped to the number of rows, failed ones included. Pending parts were counted as rows too, which gave exit code 1 in place of 4.

**Fix.** The parts have a summary of their own, from which each row is counted once.

**Cost.** None.

**Test.** `a_row_that_is_restocked_in_parts_does_not_make_up_for_one_that_fails` in `crates/chimera/tests/completion.rs`.
