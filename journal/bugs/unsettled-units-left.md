# A move or withdrawal that left units exited with 0

**Found** on 2027-01-07 by a model that went through the commands' exit codes.

**How it showed.** By the code, `withdraw` exited with 0 although units whose release wasn't settled stayed on sale. Only a note on standard error said so.

**Cause.** The outcome is `committed`, and the exit code went by that alone.

**Fix.** The command prints what it took, and exits with 3. The code 4 would advise repeating the key, which takes nothing more.

**Cost.** A script that brings units home in an outage must expect that code.

**Test.** `a_withdrawal_that_had_to_leave_units_is_not_done` in `crates/chimera/src/commands/release.rs`.
