# Reads without a partition took gigabytes, or blocked a thread

**Found** by a model that tested 0.4.0. A read-only token grew a gateway by 1.5 GiB with 90 feeds or 9,250 lookups. One lookup whose tokens named 16,000 invented partitions stopped the bookings on its thread.

**Cause.** Each part had a mailbox of its own, so none saw the client's unread answers. The gate counted one read for all parts. Every cited partition became a part, and every part parsed all tokens.

**Fix.** Parts count among their client's unread answers until the whole is posted. The gate is charged for each partition before any is read. Tokens are parsed once. A cited partition that the node hasn't heard of is settled by a `latest` read of its base chains.

**Test.** `the_parts_of_an_answer_hold_back_the_clients_other_reads_until_they_are_dropped`, `waiting_lookups_are_charged_for_each_partition`, and `invented_partitions_in_a_token_cost_a_lookup_no_reads`.

**Cost.** A gateway holds 100,000 parts where it held as many lookups, and fewer than 10,000 followers if they have over 50 partitions.
