# 0.2.0 could not read an upgraded node's checkpoint

**Found** on real processes on 2027-01-08, by a model that tried to break [a fix](retired-keys-approve-addition.md) of the same day, and had written none of the code. It was never released.

**How it showed.** During a rolling upgrade, a gateway and a command of 0.2.0 failed with "unknown field `directory`".

**Cause.** The fix always wrote that field, and 0.2.0 refuses any that it doesn't know.

**Fix.** A node leaves it out until it sees a ledger on rules 3.

**Cost.** Checkpoints from before then don't protect against false additions. The command warns of that.

**Test.** `a_checkpoint_has_the_form_of_0_2_0_until_a_ledger_consents` in `chimera/tests/service/false_additions.rs`.
