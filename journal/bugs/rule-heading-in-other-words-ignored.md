# A rule's heading in other words was ignored

**Found by** a model that tested the operator's commands.

**How it showed.** `stock import` took a column "Maximum per account" or "Minimum pools" for a note, and put the units on sale without the rule.

**Cause.** A heading resembled a rule's only if it held that name letter for letter.

**Fix.** It also does if it has the name's telling words, in any order, with other endings, or with `min` and `max` spelled out. That is an error, which gives the right heading. Refusing every unknown column was rejected, since files may have extra ones.

**Cost.** A note with such a heading, like "Min to pool", has to be renamed. A heading with other words, like "Limit per customer", is still an extra column.

**Test.** `a_rule_is_never_dropped_or_read_in_another_unit` in `crates/chimera/tests/tables.rs`.
