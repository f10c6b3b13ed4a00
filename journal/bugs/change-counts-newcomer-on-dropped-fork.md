# A change of validators counted on a newcomer with dropped blocks

**Found** on 2027-01-08 by a model that tried to break [an earlier fix](change-counts-hopeless-validators.md), and had written none of the code.

**How it showed.** A validator was removed after a recovery, and its machine came back with dropped blocks. `validators set` gave it a weight that the quorum needs, exited with 0, and stopped the ledger.
The same tester suspected, rightly, that `--dry-run` didn't look at newcomers' releases.

**Cause.** Newcomers were judged in two calls. The second read their particulars, but only for the rules, only on the base chain, and only in the gateway.

**Fix.** One call in each partition gets all of a newcomer's answers, and the gateway and the command share the one function that judges them. The status names each ledger's rules for the command.
A process now tells a roll call of a ledger's dropped blocks even if it is no validator of that ledger, since it may be about to become one.

**Cost.** None. A dry run at a gateway of 0.2.0 doesn't know the rules, which are then at most 2.

**Tests.** `a_change_of_validators_does_not_count_on_one_with_dropped_blocks` in `chimera/tests/service/recovery/mishaps.rs`, and the one in `gateway/src/succession.rs`.
