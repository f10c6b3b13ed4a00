# A half-sent request delayed a stop

**Suspected** on 2027-01-08 by a model that read [an earlier fix](stream-answered-before-request.md), and confirmed by the test below.

**How it showed.** After SIGTERM a gateway took all of its 7 s, and then closed the connection without an answer.

**Cause.** It went on waiting for the rest of a body of known length, although it would have turned the request away.

**Fix.** That wait ends with `partition_unavailable` when the process begins to stop, for streams and single operations alike.

**Cost.** None.

**Test.** `sigterm_turns_away_requests_that_are_only_half_sent` in `crates/chimera/tests/service/processes.rs`.
