# A gateway that had missed a decision denied a later admission

**Found by** a model, which repeated the gateway's tests on a loaded machine. `no_ledger_denies_what_its_partner_may_have_admitted_in_a_cut` failed in 6 of 46 runs.

**How it showed.** Rail removed an account and admitted it again. The account's next bundle got `unauthorized`, which no client retries.

**Cause.** A gateway [asks the validators](admitted-account-called-unauthorized.md) before it says that, but only did so if its decided state lacked the key. It can have executed the block that removes its key, and not learn that this was decided.
The write then went into a batch, which the replica screens by the last executed block, and the batcher answered every rejection with `unauthorized`. The first guess, that the test's cut was not yet in force, was wrong.

**Fix.** The validators are asked if either state lacks the key. The batcher no longer denies an account's key at all: if its own replica rejects a batch, the writes get `behind`, and their next attempt is judged anew.

**Cost.** While a removal is undecided, the account's writes get an error that clients retry, and `unauthorized` only after that. Nothing that is stored or sent has changed.

**Test.** `a_gateway_that_missed_the_decision_to_remove_its_key_denies_no_later_admission`, in `crates/gateway/tests/api/outages.rs`. Its cut has to fall between the block and its decision, so without the fix it failed in 5 of 8 runs.
