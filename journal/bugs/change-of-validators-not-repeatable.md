# `validators set` couldn't be repeated with its key

**Found.** A model that tested the operators' tools, and wrote none of the code, found it on 2027-01-07.

**How it showed.** The repeat of a removal failed since the name was no member. The repeat of an addition without `--card` was `key_reused`.

**Cause.** The command builds the operation from the present set, which the first run has changed. It adds a card only for a name that isn't a member.

**Fix.** With `--key`, a name that the ledger once had may be removed. If the key turns out to be used, the command sends the forms that the change would have had in earlier sets, which can then do nothing new.
Always sending the cards would have made a change of many weights into one in steps, and wouldn't match what 0.2.0 sent.

**Cost.** Such a repeat reads the base chain's handovers.

**Test.** `a_change_can_be_repeated_with_its_key` in `chimera/tests/service/operators.rs`.
