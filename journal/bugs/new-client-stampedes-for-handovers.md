# Each call of a new client fetched all handovers itself

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** After 1,500 changes of validators, a new client's `send_all` took a minute and 1.4 GB, and most calls failed. One call alone took 3 s.

**Cause.** A call waited only a second for the one that was fetching, so that a slow gateway couldn't hold up calls to others.

**Fix.** Calls share a fetch for each gateway and partition, with no timer. A call takes the result of any fetch that began after its answer came, so it waits for two at most.

**Cost.** None.

**Test.** `concurrent_calls_share_a_slow_fetch_of_handovers` in `crates/client/tests/client/catching_up.rs`.
