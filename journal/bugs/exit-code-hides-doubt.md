# An exit code claimed more than the command knew

**Found by** models that tested the commands and the clients.

**How it showed.** A split withdrawal that was pending, and a booking whose answer was lost, exited with 1 and took effect later. `verify --current` called a true certificate invalid while a ledger was dark, and said that a pruned booking no longer stood. `cancel` exited with 0 while the booking stood in another partition.

**Cause.** Only a command's single outcome could choose an exit code, and every other way out was an error. A read that failed counted as a no. `cancel` looked elsewhere after only two of the effects that release nothing.

**Fix.** An error can carry the codes 3 and 4, and the two places that send writes attach them. `verify` says that it can't tell. `cancel` looks elsewhere whenever it released nothing, takes the gateway's own replica for a partition that has stopped, and exits with 4 if that fails too.

**Cost.** A write to an address where nothing listens also exits with 4, since the client doesn't say whether it was sent.

**Test.** `what_may_yet_be_done_exits_with_4` in `crates/chimera/tests/completion.rs`.
