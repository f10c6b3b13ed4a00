# Load beyond a slow partition's capacity waited, and wasn't turned away

**Found** by a model that read a failed run of `chimera faults --wan --loss 1 --wide` on a machine that was [short of CPU](one-core-stops-bookings.md).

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

## The same limit in a fault test

`searches_feeds_and_a_second_account_survive_a_death_amid_moves` missed its 30 s twice, at load averages of 100 to 170 on 32 cores. The first guess was a partition that a recent fix had stalled. But in the run that was read, that
partition's blocks were never over 7 s apart while the backlog lasted, leaders were found silent before the fault, and the backlog drained by itself. These are runs of the test's command, on a machine with much other work.

| Conditions | Program | Result |
|---|---|---|
| Four side by side, at a load of about 180 | 5aabccd7 from before those fixes, d07111e8 from after them, and two debug builds | All four missed the 30 s. |
| Two side by side, at a load of 60 to 90 | 5aabccd7 and d07111e8 | Both passed and recovered in about 2 s, with 52 s and 51 s of CPU. |
| Alone, at a load of 77 | debug | It passed in 20 s, with 63 s of CPU. |
| Held to two shared cores | debug | Both runs failed. The profile was flat, with signatures as its largest part. |
| Four side by side, of which three were held to four or six shared cores, at a load of up to 190 | debug | Two failed. Each of the four got under two cores. |
| The five fault tests side by side, at a load of 160 to 180 | debug | All passed. This one got 1 to 1.7 cores, while 30 to 80 of its threads waited for one. |

So the run takes about three cores, and can fail when it gets under two, since its clients start stories at a fixed rate. The checker found no violation in any run. Neither the system nor the test was changed.
`nice` is no protection from other terminals' work where Linux has `sched_autogroup_enabled`, because each terminal gets an equal share, and all of CI's jobs divide one.
