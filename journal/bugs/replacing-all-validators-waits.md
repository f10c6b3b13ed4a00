# Replacing all of a ledger's validators stops it while the state is copied (still open)

**Found** by a model that [measured it](../pacemaker.md#overload-tenure-and-new-validators).

**Cause.** Validators give their state only to members of a set, and a set takes over in the block that names it. If its quorum needs a newcomer, nothing is decided until that one has copied everything.

**There is no fix.** These were weighed, and the second was later built and undone:

| Way | Against |
|---|---|
| A set is announced first, and takes over once its quorum reports that it has caught up | It is the real fix. It needs a new operation, state in every partition and a new kind of peer. |
| `validators set` first adds the newcomers with the least weight | One change becomes two, with a set in between that nobody asked for, and which stays if the command is interrupted. Where weights are small, the least is too much. It does nothing over HTTP. |

The operator can take those two steps by hand, and the command warns when a change would have to wait.

**Tests.** `all_validators_are_replaced_at_once_with_no_wait_for_the_state` is expected to fail. `all_validators_are_replaced_in_two_steps_with_no_wait_for_the_state` shows that the steps avoid the wait.

**An attempt that was undone.** On 2027-01-08 `validators set` was made to multiply the old weights, let the newcomers in with a weight of one, and wait for their copies. Models that tested it found that margins round differently at that scale,
so that the set in between disconnected two ledgers without a warning, and that one cut-off member made the command wait without end.
