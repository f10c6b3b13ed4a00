# A read with a revocation's certificate still showed the booking

**Found** by reading on 2027-01-08, by the model that mended [the same for tokens](revocation-token-precedes-revocation.md). The test below confirmed it.

**How it showed.** A gateway that was behind answered a `local` read with `booked`, although `after` had the certificate of the booking's revocation. With a move's certificate it showed none of the units at their destination.

**Cause.** A certificate counted only as the place of its own block. An operator's write takes effect in other partitions through their channels, and a revocation in later blocks.

**Fix.** The certificate already lists the transfers that the write sent, and its kind. A read now waits for the very condition that the write's answer waited for, which `gateway/src/queries/delivery.rs` has for both. That works under every number of rules.

**Cost.** A certificate doesn't number its order. So while a partner is dark and a later revocation is pending, a read with the certificate of an earlier one's *repeat* can fail with `behind`. The token, or the first certificate, doesn't wait.

**Test.** `a_read_with_the_certificate_of_an_operators_write_has_what_that_did_in_other_partitions` in `crates/gateway/tests/api/outages.rs`.
