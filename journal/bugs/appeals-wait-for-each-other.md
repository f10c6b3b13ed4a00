# Reads of unknown accounts held up a gateway's other appeals

**Found by** a model that read the fix of [an earlier bug](admitted-account-called-unauthorized.md). A test on real nodes has confirmed it.

**How it showed.** While an operator read 3,000 unknown accounts, many of those reads got `partition_unavailable` in place of `invalid`, and so did a removed account's bookings at that gateway, in place of `unauthorized`.
No account could stop another's bookings that way. An admitted account's writes make no appeal, each process has its own queue, and only an operator's token can name another account.

**Cause.** A process asked the 16 oldest questions every 250 ms, however soon they were settled.

**Fix.** Each settled question makes room for the next at once. New ones go first, led by that about the gateway's own key, and those that stay open go to the back.

**Cost.** A process can ask 16 questions in each round trip. Validators still give it only a follower's share of their time.

**Test.** `many_reads_of_unknown_accounts_are_all_answered_and_hold_up_no_answer_to_the_gateways_own` in `crates/gateway/tests/api/admissions.rs`.
