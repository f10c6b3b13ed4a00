# Load beyond a slow partition's capacity waited, and wasn't turned away

**Found** by a model that read a failed run of `chimera faults --wan --loss 1 --wide` on a machine that was [short of CPU](bug-one-core-stops-bookings.md).

**How it showed.** Bookings stayed `pending` for over 30 s, and none got `overloaded`.

**Cause.** A gateway always admitted about 3,000 bookings for each partition, to ride out a change of leader. A starved partition that finishes 40 a second needs 75 s for those.

**Fix.** Once an account's write has waited 4 s, the gateway admits only as much as the partition has finished in the last 4 s, and about 50 bookings at least. That lasts until waits are under 750 ms again.
Nothing changes before such a wait, and no accepted write is dropped. In a simulated queue at three times its capacity, no wait reaches 13 s.

**What failed.** The fault run with seed 801001 on four cores, which other work shared, fails with the fix as it did without. Only 11 writes were turned away. Most failed attempts got no HTTP answer at all within 3.5 s, so
the gateways and the load were starved along with the validators, and no rule of admission helps there.

**What is left.** What is admitted in the first 4 s can still wait long. Operators' writes keep their fixed bound, since one that waits for a merge must not shut out those that bring units home.

**Cost.** In an outage of over 4 s, writes beyond the first 50 get `overloaded` in place of `pending`.

**Tests.** `what_a_slow_partition_cannot_finish_is_turned_away` and the next in `gateway/tests/parts.rs`, and `writes_are_turned_away_while_a_backlog_has_waited_long` in `gateway/tests/api/floods.rs`.
What is left shows in two that are expected to fail: `a_burst_that_a_slow_partition_cannot_finish_is_turned_away_from_the_start` and `so_are_an_operators`.
