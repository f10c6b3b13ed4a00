# An interrupted `book`, `move` or `withdraw` could not be repeated safely

**Suspected** on 2027-01-08 by a model that tested the commands, and confirmed by the test below.

**Cause.** The random key was printed only with the outcome. After an interruption a repeat had a new key, and so could book or withdraw a second time.

**Fix.** These commands print the key before they send. A handler for signals would have been quieter, but misses a kill or a lost terminal.

**Cost.** One line on standard error, unless `--key` is given.

**Test.** `a_command_that_is_killed_has_named_the_key_to_repeat_it_with` in `crates/chimera/tests/completion.rs`.
