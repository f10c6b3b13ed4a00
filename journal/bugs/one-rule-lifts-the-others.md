# Setting one rule lifted the others

**How it showed.** `chimera rules --min-pools 2` ended `shared` without a word, and so did a file with one rule's column.

**Cause.** `set_rules` could only replace all of a pool's rules.

**Fix.** With `merge`, the base chain changes only the rules that are named, and sends the result on as before. The command and the import use it.

**Other ways.** A command that reads the rules and writes them back would undo a change that came in between, and could not be repeated under its key.

**Tests.** `a_merge_changes_only_the_rules_that_it_names` and `a_command_or_a_file_leaves_the_rules_that_it_does_not_name`.
