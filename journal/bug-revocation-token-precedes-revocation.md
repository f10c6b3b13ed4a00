# A revocation's token preceded its work

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`revocation-token-precedes-revocation`).

**How it showed.** A read with the token of a committed revocation showed a booking as booked.

**Cause.** In its own partition the token names the block with the order, and later blocks may carry that out.

**Fix.** On a base chain, a read with a token waits for the orders that are under way. Adding a place to the token was rejected, since the verifiers of 0.2.0 would refuse the outcome. In a shared partition such a wait could last a whole outage, so it isn't made there. That leaves the revocation of one booking which is queued behind a long order, or whose block a merge voids.

**Cost.** Such reads wait for the few blocks that a large revocation takes.

**Test.** Only the script shows it, since it takes a cut between two blocks.
