# A revocation's token preceded its work

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`revocation-token-precedes-revocation`).

**How it showed.** A read with the token of a committed revocation showed a booking as booked.

**Cause.** In its own partition the token names the block with the order, and later blocks may carry that out.

**Fix.** A token may have a further place in each partition that the certificate lists under `sent`, and the gateway adds those once the operation is in force there. Under rules 3 a revocation lists its own partition too. The verifiers of 0.2.0 accept that as they are.

On a base chain a read with a token or a certificate also waits for the orders that are under way, which covers older rules there.

**What was not chosen.** In a shared partition such a wait could last a whole outage. A place that the certificate doesn't list would make old verifiers refuse the outcome. Sending the operation again gives a later certificate, but its token must name the first block.

**Cost.** A revocation's record has ten bytes more. In a shared partition the fix waits for rules 3.

**Test.** `the_token_of_a_revocation_names_the_block_by_which_it_was_carried_out` in `crates/gateway/tests/api/operations.rs`.
