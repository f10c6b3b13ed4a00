# Calls that waited held back others, and used up the host's files

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** Behind two proxies, bookings waited 30 s for a followed feed in the same request. With five gateways and a dark partner, a client took all of its process's 1,024 files.

**Cause.** All calls to a gateway shared requests, whatever they waited for. And each gateway's requests were paced alone, for a wait of 12 s, so the bound on connections grew with the gateways and with `wait_ms`.

**Fix.** Calls share a request within a lane, which has one gateway, one order of waiting time, and at most one followed feed. The pace counts the open requests of all lanes, and stretches with the wait.

**What failed.** Pacing by the age of the oldest open request needs no stated wait. But by its formula, gaps grow to minutes beside calls that wait ten, which would starve the prompt calls of that lane.

**Cost.** With several busy lanes, a call waits that many times as long to be sent, which is about 2 ms each at answers of 300 ms. A proxy that buffers still holds a prompt answer for a pending one of the same lane.

**Test.** `a_followed_feed_shares_no_request_with_a_booking` in `crates/client/tests/client/connections.rs`, and those in `crates/client/src/lane.rs`.
