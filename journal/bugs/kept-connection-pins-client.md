# A kept connection tied a client to a gateway that wasn't ready

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** Behind a TCP load balancer, every call stayed `pending` at a gateway that was cut off, while a new client booked at once at the same URL.

**Cause.** A balancer chooses only for new connections, and the client reused its old ones for every attempt.

**Fix.** Each gateway's URL has its own pool of connections, which is replaced after an attempt that wasn't served. Having the gateway close its connections would not help when it is paused or its machine is gone.

**Cost.** While calls stay pending, each request makes a new connection. An overloaded gateway is spared that.

**Test.** `a_kept_connection_ties_no_client_to_a_failing_gateway` in `crates/client/tests/client/connections.rs`.
