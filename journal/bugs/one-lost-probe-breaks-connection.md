# One lost keepalive broke a healthy connection

**Cause.** Linux lets `TCP_USER_TIMEOUT` overrule the count of keepalives, and measures it from the stream's last packet. It was 10 s, and the first keepalive leaves after 50.

**Fix.** The sweep of connections adds those 50 s for a stream that is at rest, and the next write takes them off again.

**Other ways.** Keepalives within the 10 s would undo the saving in [idle traffic](../idle-traffic.md). A message of our own would need a timer for each connection.

**Test.** `a_stream_at_rest_outlasts_lost_keepalives_and_one_in_use_does_not_wait_for_them`, which reads the socket's options, since losing a real keepalive takes a minute.
