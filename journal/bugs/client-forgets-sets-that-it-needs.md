# A client lacked old validator sets that it needed

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** Air went dark halfway through its own handover, while the hotel changed its validators. A client that saved a checkpoint then could never follow air's handover, so every `chimera book` failed although it committed.
Separately, after 512 changes `verify --fetch` passed one old certificate and failed the next.

**Cause.** A handover is decided with the partner's set of that moment, and a checkpoint has only the last. Nothing fetched older sets for a handover. Where they were fetched for a certificate, each fetch dropped those of the one before.

**Fix.** One function recalls the retired sets of any quorums, by their hashes, for certificates and handovers alike. The verifier keeps the last 512 recalled steps beside the 512 newest.
Saving more sets in a checkpoint would only have moved the limit, and wouldn't have mended those that are saved already.

**Cost.** A late handover takes a few more requests, and a partition up to 512 more steps in memory.

**Tests.** `a_handover_that_was_decided_with_a_set_before_the_checkpoint_is_followed` and `the_sets_of_one_old_certificate_stay_while_those_of_the_next_are_fetched` in `crates/client/tests/client/catching_up.rs`.
