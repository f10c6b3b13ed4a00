# Replacing all of a ledger's validators stopped it while the state was copied

**Found** by a model that [measured it](pacemaker.md#overload-tenure-and-new-validators). **It is fixed for the command, and not for a single operation.**

**Cause.** Validators give their state only to members of a set, and a set takes over in the block that names it. If its quorum needs a newcomer, nothing is decided until that one has copied everything.

| Way | Against |
|---|---|
| A set is announced first, and takes over once its quorum reports that it has caught up | It needs a new operation, state in every partition and a new kind of peer. It was not built. |
| `validators set` first adds the newcomers with the least weight | Where weights are small, the least is too much: four beside four would be needed at once. |
| The same, and it multiplies the members' weights | Chosen. |

**Fix.** The state is private, so some decision must name the newcomers before they copy it, and another must hand over afterwards. The command makes both (`commands/validators/apprentices.rs`), and waits in between for as long as
newcomers answer and are behind. It does so only for a change that names every member. A repeat after an interruption then gives the same weights, whatever the set in between had.

**Still so.** One `set_validators` over HTTP or with `--force` waits for the copy. So does a change that leaves some member unnamed, or that gives a needed member's name to a new key; the command warns of those.

**Cost.** Such a change takes two epochs and two handovers. An interrupted one leaves the set in between until it is repeated.

**Tests.** `bundles_go_on_while_the_newcomers_that_replace_all_validators_copy_the_state` in `chimera/tests/service/handovers.rs`. The scenario `all_validators_are_replaced_at_once_with_no_wait_for_the_state` has the single
operation, and is expected to fail.
