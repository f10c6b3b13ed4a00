# nginx passed on only part of a large stream

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** At an MTU of 1,500, a request of over 170 KB through nginx was answered only in part. `Expect: 100-continue` got no answer.

**Cause.** The gateway sent the response's head at once, and nginx stops sending a request when it has that.

**Fix.** A request that states a length of up to 16 MiB is received whole first. Any other that expects `100 Continue` is read up to its first bytes. Running the lines meanwhile was not chosen, since their answers could fill the stream's buffer before the request had ended.

**Cost.** The first line of such a request waits for its last. Larger ones, which nginx refuses by default, still need a proxy that goes on sending.

**Test.** `a_request_of_known_length_is_read_whole_before_the_response_begins` and `a_client_that_waits_to_continue_is_told_to` in `crates/gateway/tests/api/streams.rs`.
