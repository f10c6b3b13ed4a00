# The import ignored a rule in other words

**How it showed.** A column `Limit per customer` was ignored, and 5012020080000, which was 5 January 2020 without its first zero, was read as a time in 2128.

**Cause.** Unknown columns were ignored unless they resembled a rule. No such list is complete.

**Fix.** An unknown column is an error unless `--ignore-column` names it. A number is an error if it is also a date and time that has lost a zero.

**Other ways.** Marking such columns with `#` would have ignored `# per customer`. Refusing all milliseconds would have broken files that programs write under a heading that ends with `_ms`.

**Test.** `a_rule_is_never_dropped_or_read_in_another_unit`.
