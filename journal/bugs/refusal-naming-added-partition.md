# A true refusal that named an added partition didn't verify

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** A client with the original genesis moved a unit to an added partition. The move was refused, and `send` reported a bad certificate.

**Cause.** The client fetched the directory only if the outcome named something unknown. A refusal names no destination, so only the operation did, and that couldn't be compiled for the comparison.

**Fix.** The verifier also looks at the partitions that the operation names.

**Cost.** None.

**Test.** `the_refusal_of_a_move_to_a_partition_that_was_added_is_believed` in `crates/client/tests/client/catching_up.rs`.
