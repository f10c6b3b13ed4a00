# `--restock` failed on a row that was withdrawn in part

**Suspected** on 2027-01-08 by a model that tested the commands, and confirmed by the test below.

**How it showed.** The import advised `--restock`, which then said that the ledger had only some of the row's units.

**Cause.** It restocked whole rows only.

**Fix.** If the feeds show that all the missing units were withdrawn, it loads those as a row of their own. A row that also has new units is still an error.

**Cost.** Such an import reads the ledger's feeds.

**Test.** `a_row_that_was_withdrawn_in_part_can_be_restocked` in `crates/chimera/tests/completion.rs`.
