# A saved history failed every certificate

**Found** on real processes, by a model that tested them.

**How it showed.** Once a ledger of an opened partition had changed its validators, `verify --sets` rejected the file of `validators history`, or that command failed.

**Cause.** The command asked for each opened partition's handovers from the first set on, and the verifier took the partition's name for a malformed one.

**Fix.** The command saves the listed partitions from which a verifier takes its sets, which include the partners' base chains. The verifier passes over opened partitions, so the files that were saved before work too.

**Cost.** The history leaves out, with a warning, a partition whose charter the command lacks.

**Test.** `a_history_that_lists_an_opened_partition_still_teaches_the_listed_ones` in `client/tests/client/catching_up.rs`, and `a_saved_history_verifies_an_opened_partitions_bookings_across_a_change_of_validators` for the command.
