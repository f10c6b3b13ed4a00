# A client stayed on a gateway that lacked an addition

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** After a failover to a gateway that hadn't installed a new partition, every `confirm` of the client's own hold there was `invalid`, although the other gateway was back.

**Cause.** A node can't tell a name that it has yet to learn from a wrong one, and the client took its `invalid` for final.

**Fix.** If the client's own verified network has the names that the gateway misses, it takes the answer for `partition_unavailable`. A client that has never heard of the addition still gets `invalid`. Asking every gateway about each unknown name was weighed, but one dead gateway would then turn a typing error into a write in doubt.

**Cost.** None.

**Tests.** `a_gateway_that_lacks_an_addition_is_passed_over_but_a_wrong_name_is_final` in the client's suite.
