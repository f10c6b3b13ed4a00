# A large closure overloaded its own gateway

**How it showed.** `close` of 365,000 pools timed out on an idle network.

**Cause.** The command had its own list of operations' sizes, which lacked `close`, `reopen` and `revoke`.

**Fix.** It counts the same work as the gateway does.

**Test.** `a_large_closure_sends_no_more_at_once_than_a_gateway_admits`.
