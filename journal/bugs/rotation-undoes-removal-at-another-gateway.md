# A rotation that waited for its newcomer undid a removal at another gateway

**Found by** a tester (a model), with `rotate-undoes-removal-at-another-gateway`, in the fix of [an earlier bug](rotation-undoes-removal.md).

**How it showed.** While a rotation of d waited for the new machine, d was removed through another gateway. Both commands exited with 0, and d had its full weight.
And where a rotation was refused for such a change, the command suggested `--force`, which doesn't override that.

**Cause.** The gateway compared the weights with one set, then waited for a quorum, and bound the change to whichever set it saw last.

**Fix.** A change with `same_weights` is bound only to the set that it was compared with. If another has come meanwhile, the answer is `behind`, and the repeat is checked from the start.
The command names `--force` only for a refusal about the quorum.

**Cost.** Such a rotation takes one more request, which clients make by themselves. Nothing stored changes.

**Test.** `a_rotation_undoes_no_change_that_another_gateway_made_while_it_waited_for_its_newcomer` in `crates/gateway/tests/api/validators.rs`.
