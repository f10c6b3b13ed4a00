# A command that started during a restart ignored every added partition

**Found** on 2027-01-08 by a model that tested the commands, and had written none of the code.

**How it showed.** The gateway was down for a second as the command began. `stock import` then put ten withdrawn rooms back on sale, and `cancel` exited with 0 while the booking stood.

**Cause.** The command asked for the directory once, and went on without it. Its other requests were repeated, and so succeeded.

**Fix.** It asks with the same patience as for anything else, and fails without an answer. `status` asks once, as it does for the status itself.

A later check of the status was at first made only once too, so one broken connection ended a command. It now has the same patience.

**Cost.** With no gateway running, a command takes its whole timeout to fail. One with `--key` exits with 4, since it may be a repeat.

**Test.** `a_command_whose_first_request_fails_still_learns_of_additions` in `crates/chimera/tests/service/joining.rs`.
