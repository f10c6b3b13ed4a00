# The advice after a short move took too many units

**Suspected** on 2027-01-08 by a model that read [an earlier fix](unsettled-units-left.md), and confirmed by reading.

**How it showed.** `move --count 3` took two units, had to leave one whose release was unsettled, and advised running the command again with a new key. That takes three more, from every pool.

**Cause.** The advice was written for a command that takes all free units or named ones, which can be repeated.

**Fix.** With `--count` it says to ask for just what each pool fell short by.

**Cost.** None.

**Test.** `a_command_with_a_count_is_not_to_be_run_again_as_it_is` in `crates/chimera/src/commands/release.rs`.
