# `verify --fetch` rejected a true certificate

**Found** on real processes on 2027-01-08, by a model that tested the commands, and had written none of the code.

**How it showed.** The first of two gateways was cut off before a change of validators. The command called a later certificate invalid.

**Cause.** The client took the handovers from the first gateway that answered, and one that is behind answers with none.

**Fix.** It asks all of them side by side. A gateway's failure counts only if the certificate's sets are still unknown.

**Cost.** A gateway that hangs delays each file by 10 s, wherever it is in the list.

**Test.** `a_certificates_sets_are_fetched_past_a_gateway_that_is_behind` in `crates/client/tests/client/catching_up.rs`.
