# An outage used up a client's ports

**Found** on real processes on 2027-01-08, by a model that tested the clients, and had written none of the code.

**How it showed.** While rail was dark, a client was offered 500 bundles a second. Its host ran out of ports, and so its bookings of the hotel alone failed too.

**Cause.** [An earlier fix](kept-connection-pins-client.md) replaced a gateway's connections after every attempt that wasn't served. Each closed connection keeps its port for a minute.

**Fix.** They are replaced at most once in 2 s. A client has about 500 at most, so that bounds the ports whatever the rate of calls.

**Cost.** If a load balancer chooses a failing gateway twice, the client leaves it up to 2 s later.

**Test.** `calls_that_keep_failing_do_not_each_use_up_a_port` in `crates/client/tests/client/connections.rs`.
