# A call that nobody could serve drew the next to a dead gateway

**Found** on 2027-01-08 as a lead by a model that tested the clients, and shown with a test.

**How it showed.** One of two gateways hangs. A call that fails everywhere, as a bundle with a dark ledger does, ends at the healthy one. The next call, for any partition, then waits out its `wait_ms` at the hung one.

**Cause.** A call that wasn't served moved the turn to the next gateway, whatever it had just seen of that one.

**Fix.** The turn passes over the gateways that gave the call no answer.

**Cost.** None.

**Test.** `a_call_that_no_gateway_can_serve_draws_no_other_to_a_hung_one` in `crates/client/tests/client/behaviour.rs`.
