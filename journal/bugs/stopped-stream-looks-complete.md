# A stream that a stopping gateway had cut short looked complete

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** After SIGTERM, `curl --fail -T` of 300,100 operations exited with 0 and about 5,000 answers.

**Cause.** Stopping counted as the end of the request.

**Fix.** Unless the request has really ended, the response is broken off. That waits until the connection has written the answers, since hyper drops its buffer at an error, and the socket lingers as it does after a whole response.

**Cost.** A client that keeps a stream open sees an error at each restart of its gateway.

**Tests.** `sigterm_answers_what_was_accepted_and_turns_the_rest_away` now checks the end of the response too.
