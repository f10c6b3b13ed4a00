# `rebalance` stopped moving units at a restarted or cut-off gateway

**Found** on 2027-01-08 by a model that tested the commands, and had written none of the code. It showed the first case, and suspected the second.

**How it showed.** At a gateway that started while air was dark, `rebalance --ledger hotel` failed with `behind`, while hotel+rail was sold out. With its first gateway cut off, it ran on in silence and moved nothing.

**Cause.** It passed over solo partitions only. A quiet partition with a dark ledger stays joint, and a gateway that has never heard that ledger can't serve its feed. Also, all its reads were `local`, which a gateway
that is cut off answers for ever, so the client had no reason to move on.

**Fix.** A partition that the gateway doesn't call ready is passed over too, and gets no units. A `latest` read of the base chain precedes each look at the status, and takes the client to a gateway that hears the ledger.

**Cost.** One round trip to the ledger's quorum every 2 s, and one before each round's moves. Without that quorum the command doesn't start, but it could move nothing either.

**Tests.** The two `the_rebalancer_*` tests in `crates/chimera/tests/failover.rs`.
