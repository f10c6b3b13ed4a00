# A node that was behind gave a final `unauthorized`

**Found** by a model that tested 0.4.0. A starting gateway gave it for the repeat of a committed booking, after one ledger had left the other. A read got it just after its account was resumed.

**Cause.** One base chain's refusal of a pull counted as a refusal to open, as long as the gateway hadn't caught up with every other member. A read took the last refusal of an introduction, however old.

**Fix.** A refusal ends a write only if that very ledger has not told the partition of the account. A read counts only the refusal of a request that was made since it began to wait, and has an earlier one repeated.

**Test.** `a_new_gateway_that_has_heard_only_the_ledger_that_left_does_not_call_a_repeat_unauthorized` and `a_read_is_not_refused_for_a_suspension_that_has_ended` in `chimera/tests/openings/reads.rs`.

**Cost.** A refused read takes a block of the base chain. Reads that wait together share it.
