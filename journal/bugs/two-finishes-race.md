# Two runs of `recover finish` could both deliver

**Found by** the model that made [`finish` ask first](finish-strands-or-forks.md), which left it open.

**How it showed.** One run had asked the validators, and had yet to deliver, or had reached only some. They signed another plan meanwhile, which was finished too, so the epoch had two handovers.

**Cause.** The answer to the question bound nobody.

**Fix.** After the question, a quorum of signers pledge themselves to the plan, durably, and refuse `--abandon-earlier` from then on. Only then does the handover leave. Two quorums share a validator, so one plan at most gets that far.
A pledge needs the quorum's signatures, so nobody can bind validators to a plan that can't be finished. The rule only takes a choice away from a signer, and `modelcheck` already assumes that none abandons a plan.

**Cost.** A quorum of the signers themselves must be running. If a machine returns with dropped blocks between the pledges and the delivery, no new plan can be signed until the pledged validators start on empty directories.

**Test.** `no_other_plan_is_signed_while_a_finish_is_about_to_deliver_its_handovers` in `chimera/tests/service/recovery/mishaps.rs`.
