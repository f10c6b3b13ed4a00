# The load generator sent no token for metrics

**Cause.** Since a process that serves HTTPS demands a token for `/metrics`, the generator left each such process out of its counts of blocks and messages.

**Fix.** It sends each gateway the token that it was given for that gateway, and other processes `--metrics-token`. The marketplace's token goes to no other process, since another party may run that.

**Test.** `each_gateway_is_sent_its_own_token_and_no_other_process_any_of_those` in `bench/src/routes.rs`.
