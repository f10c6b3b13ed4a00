# A cut stream looked complete, and a refusal looked like a broken connection

**How it showed.** Behind nginx, a stream ended cleanly with a third of its outcomes missing. A 401 for a large body arrived as a broken pipe.

**Cause.** nginx speaks HTTP/1.0 by default, where an orderly close is the end of the response. The refusal was followed by a close with unread input, which is a reset.

**Fix.** An HTTP/1.0 connection has a linger time of 0 until its response is whole, so the kernel resets it even if the process is killed. After any orderly end, the input is read until the client closes. Adding `proxy_http_version 1.1` to the manual would have left every existing nginx wrong.

**Tests.** `a_stream_over_http_1_0_ends_in_order_only_if_it_is_whole` and `an_early_refusal_reaches_a_client_that_first_sends_all_of_its_request`.
