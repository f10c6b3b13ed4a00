# `status --stop` counted the signer of an abandoned recovery

**Found.** A model that tested backups and recovery, and wrote none of the code, found it on 2027-01-07.

**How it showed.** One witness had signed a plan when the lost disks turned up, and the ledger went on in its old epoch. The command called another validator safe to stop, and the stop halted the ledger.

**Cause.** A signer never votes in that epoch again, but its answer to a roll call looked only at its standing, which was ready.

**Fix.** The answer says that it doesn't vote, and the status names the reason as `left_epoch`. It still counts toward the quorum of a new set, in which it will vote.

**Cost.** None. A gateway of 0.2.0 shows such a validator as catching up.

**Test.** `the_signer_of_a_plan_that_was_given_up_is_not_counted_as_voting` in `chimera/tests/service/recovery.rs`.
