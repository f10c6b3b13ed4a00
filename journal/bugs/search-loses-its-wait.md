# A search lost its wait for verdicts

**Found** on 2027-01-08 by a model that checked records of requests under faults, once in nine runs. It showed again, after 0.32 s, in one of two runs with wrong clocks. The cause was read, and fits both times.

**How it showed.** A `latest` search with a `wait_ms` of 1,000 showed units as `pending` after 0.43 s.

**Cause.** A search waits at most 250 ms for another partition to catch up. That shortened the query's only deadline. If the search then started over, its page had no more than the rest of those 250 ms to wait for a verdict.

**The fix.** A query keeps its client's deadline beside that of its present wait, and the next partition gets what is left of the first.

**What it cost.** A search can wait 250 ms for each time that it starts over, within its `wait_ms`.

**Test.** `a_short_wait_in_one_partition_leaves_the_next_all_of_the_clients_time` in `gateway` covers the deadline. No test brings the race about on a network.
