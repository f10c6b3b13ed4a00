# `verify --fetch` rejected a true certificate

**Found** on real processes on 2027-01-08, by a model that tested the commands, and had written none of the code.

**How it showed.** The first of two gateways was cut off before a change of validators. The command called a later certificate invalid.

**Cause.** The client took the handovers from the first gateway that answered, and one that is behind answers with none.

**Fix.** It asks them in turn until it has the certificate's sets. A gateway's failure counts only if the certificate's sets are still unknown.

**What failed.** The first fix asked all side by side. Another model found that a hung gateway anywhere in the list then delayed each file by 10 s.

**Cost.** None while the first gateway is healthy. Whether a set has retired since is still one gateway's word.

**Test.** `a_certificates_sets_are_fetched_past_a_gateway_that_is_behind` and the next in `crates/client/tests/client/catching_up.rs`.
