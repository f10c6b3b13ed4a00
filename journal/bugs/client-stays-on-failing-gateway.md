# A client stayed on a gateway that couldn't serve it

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** With a patience no longer than one attempt, every call went to the same dead gateway. After one read at a validator, every write went there too, and was `unauthorized`.

**Cause.** The next call started wherever the last had ended, even without a final answer, and reads and writes shared that choice.

**Fix.** A call that ends without being served moves the choice on, and reads and writes have one each.

**Cost.** None. A connection that a load balancer keeps to a gateway which isn't ready is [another bug](kept-connection-pins-client.md).

**Tests.** `after_a_call_without_a_final_answer_the_next_starts_at_another_gateway` and `a_read_at_a_validator_draws_no_write_there` in `crates/client/tests/client/behaviour.rs`.
