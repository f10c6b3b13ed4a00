# A column such as "Sell until (UTC)" was ignored in silence

**Suspected** on 2027-01-08 by a model that tested the commands, and confirmed by the test below.

**Cause.** Extra columns are allowed, and only a rule's name alone was known. So the pools went on sale without the rule.

**Fix.** A heading that contains a rule's name is an error, unless the file also has the rule's own column. Taking it for the rule would misread "Max hold minutes". For `shared`, only a remark in brackets counts.

**Cost.** A file with such a column of notes needs another heading for it.

**Test.** `a_rule_is_never_dropped_or_read_in_another_unit` in `crates/chimera/tests/tables.rs`.
