# A change of validators ended its ledger

**Found.** A model that tested the operators' tools, and wrote none of the code, found it on 2027-01-07. That the HTTP API made no check was already in the manual.

**How it showed.** In a ledger of five with one validator dead, two administrators each removed another one, at once or through a gateway that had
missed the first change. Both commands exited with 0. Two of the remaining three ran, which is no quorum, and only that set could have decided the next. Over HTTP one
request did the same, by giving half of the weight to a key that had never run.

**Cause.** Only the command checked for a running quorum, against the set that its gateway showed. The operation was a difference, which the chain applied to whatever set it had by then.

**Fix.** The gateway checks every change, after a read barrier and one at a time (`gateway/src/http/vetting.rs`). It puts the number of the set to be made in the batch's `era`, which a
base chain had no use for. Under rules 3 the chain puts the change off if that set exists already. The key stays unused, so the client's repeat is checked against the new set.
A key that is used skips the check, and gets its first outcome.

**What was weighed.** An expected epoch in the operation would be part of what a repeat compares, so a repeat after the change would be `key_reused`. Validators of 0.2.0 couldn't
decode it either, and programs that send no epoch would stay unprotected. Waiting for members that are catching up, as the command did, would cost each of a row of changes the
three seconds for which a roll call is kept, since most members are in that state just after a handover. They have shown all that a newcomer must, so they count.
At first the gateway judged by each roll call alone, and on an overloaded machine a sound change in a fault run was refused. It now adds up the roll calls of its seven seconds, as the command does.

**Cost.** A change takes a read barrier and a roll call longer, which is a second while any member is silent. Under rules 2, two gateways can still race. `force` still skips the check.

**Tests.** `a_change_takes_effect_only_on_the_set_that_it_was_checked_against` in `inventory`, and `gateway/tests/api/validators.rs`.
