# A true token was called damaged by a node that lacked an addition

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** The token of an operator's write names every partition that it reaches. At a gateway that hadn't installed one of them, a read of an old partition with that token was `invalid`. A client attaches such tokens by itself, so after a failover all of its `local` reads failed for good.

**Cause.** `after` was checked against the node's own partitions before the places of other partitions were dropped.

**Fix.** A place beyond the known partitions is taken for one in an addition, in tokens and certificates alike, and is ignored like any other partition's.

**Cost.** None.

**Tests.** `a_read_never_answers_from_before_its_token` in the gateway's suite.
