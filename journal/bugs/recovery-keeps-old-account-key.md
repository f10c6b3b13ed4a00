# A suspension after a recovery had no effect

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** The base chain had forgotten an account. The operator admitted it with a new key and suspended it, and the old key booked on in the shared partition.

**Cause.** The second admission got a new seal. A seal was opened only for a key that the partners admit too, so the shared partition kept the account as the first seal had left it.

**Fix.** A seal is also opened where the side already has an account of that name. That tells the partners nothing new. Leaders choose what to reveal, so no rules change.

**Cost.** None.

**Test.** `an_account_that_the_base_chain_forgot_can_be_admitted_anew_and_shut_out` in `chimera/tests/service/recovery/mishaps.rs`.
