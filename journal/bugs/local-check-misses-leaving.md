# A `local` check offered units in a partition that a member had left

- **Found by** a model that read the code.
- **How it showed.** The airline had left the hotel. A `local` check of `air+hotel` said `available`, even with the leaving's token, and the booking then got an error.
- **Cause.** Only validators know a ledger's partners, and a `local` check assumed their consent in place of asking.
- **Fix.** It asks, as it already did before calling a shared pool sold out. A remembered answer would not do, since no token says how old it is.
- **Test.** `a_local_check_knows_that_a_member_has_left_a_partition_that_the_account_has_never_used` in `chimera/tests/openings/reads.rs`.
- **Cost.** Until the account has used the partition, such a check takes a round trip and up to 250 ms more, and is `busy` after 3 s without a quorum.
