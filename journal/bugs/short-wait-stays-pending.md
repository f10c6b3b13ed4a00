# A write that was repeated with a short wait stayed pending

**Found by** a tester (a model), with a booking of shared pools and a `wait_ms` of 0: 51 repeats in 15 s were `pending`.

**Cause.** It had nothing to do with shared pools. A repeat's certificate comes from a new block, so no write got its outcome if its client always waited for less than a block. On one machine a wait of 1 ms hid that, since a batch is reviewed only every 20 ms or so.

| Option | Result |
|---|---|
| A repeat waits for at least one block | Not built. It breaks `wait_ms`. |
| Keep each outcome that nobody has waited for | Not built. A stream that never waits, or an overload, would pay for certificates that nobody fetches. |
| **Keep only the outcome of a repeat** | Chosen. Its client has shown that it comes back, and gets it with the next attempt at that gateway. |

A gateway keeps 4,096 of those for up to ten minutes, by partition, author, key and body. An operator's write still waits for its arrival in other partitions.

**Cost.** One more lookup under a lock that each write took already.

**Test.** `a_client_that_never_waits_gets_each_outcome_by_repeating_its_write` in `gateway/tests/api/pulls.rs`.
