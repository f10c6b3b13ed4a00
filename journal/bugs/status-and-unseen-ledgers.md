# `status --stop` and `--retired` guessed about ledgers that the node couldn't see

**Found.** Two models that tested the operators' tools, and wrote none of the code, found the two sides of it on 2027-01-07.

**How it showed.** A validator's own API never called it safe to stop once a partner had changed its set twice, or an unrelated ledger had been added. And a gateway that had lost sight of an added ledger
called a validator retired that had since become that ledger's only one.

**Cause.** The command took a set that it had forgotten, or a ledger that the node didn't follow, to have the validator. It took the last set that the node knew to be the present one, however stale.

**Fix.** It fetches the forgotten sets when they matter. A set counts as present only if over a third of its weight answers. For any other ledger the validator's own process is the evidence: its status lists the
base chains that it runs, or the command calls it and finds that it answers for a ledger that it has served, and not for this one. A node that lacks an addition which all may have approved vouches only for itself.

**Cost.** While a ledger is dark, asking about another's validator takes 2 s longer, and the answer is no from a machine that can't reach that validator, or if it isn't running.

**Tests.** The last two, and `a_node_that_lacks_an_approved_addition_vouches_only_for_itself`, in `chimera/tests/service/retiring.rs`.
