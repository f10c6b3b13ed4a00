# The Rust client's stream stayed on a gateway that was cut off

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** Every operation of a `Stream` began at the first gateway and waited out its `wait_ms` there, for as long as that gateway was cut off from the validators. With a patience no longer than that, none reached the healthy one.

**Cause.** A stream left a gateway only when its connection failed. The choice of the next call's gateway, and the renewal of connections, were written in `send` alone.

**Fix.** Both now use `turn.rs`. A stream keeps an old connection until that has answered its operations, and sends new ones over the renewed one. The load generator asks for `always_from_first_gateway`, so that fault runs keep their load on a gateway that is cut off or has restarted, as they did.

**Cost.** While answers fail, a stream opens a connection every 2 s.

**Tests.** `after_a_call_without_a_final_answer_the_next_starts_at_another_gateway` and `a_kept_connection_ties_no_client_to_a_failing_gateway` now run on a stream too, and failed there.
