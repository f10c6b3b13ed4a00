# A checkpoint stayed trusted after its command

**Found** on 2027-01-07 by a model that tested the commands, and had written none of the code.

**How it showed.** After one command with a wrong `--checkpoint`, commands without it failed until the cache was deleted.

**Cause.** A command saved its latest sets on ending, whether it had verified them or taken them on trust.

**Fix.** A command that is given a checkpoint reads the cache, and saves nothing.

**Cost.** Each such command verifies the handovers since its checkpoint again.

**Test.** `a_checkpoint_is_trusted_only_by_the_command_that_is_given_it` in `crates/chimera/tests/service/handovers.rs`.
