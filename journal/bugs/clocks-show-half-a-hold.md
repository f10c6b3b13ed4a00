# A wrong clock showed half of a hold

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`slow-clock-half-hold`, `fast-clocks-of-one-ledger-show-half-a-bundle`).

**How it showed.** One leg of a lapsed hold read free and the other booked, at a gateway with a slow clock, or at any gateway when one ledger's clocks were fast.

**Cause.** A read took its own clock as evidence that no partner had let the hold lapse.

**Fix.** There are three parts, one for each way that a reader can come to a replica.

- A side remembers the time of its latest lapse, and a read takes all holds as overdue that could have lapsed by then. A gateway lacks others' holds, so it can't mark just those that did. The time of the side's last block won't do, since a merge goes back to an earlier one.
- The token of a read of bookings names the solo blocks with lapses, and a token passes on the partners' places that it was given.
- A `latest` read shows a hold only if every ledger has confirmed its barrier. Otherwise all open holds are pending. A short timer for the partners was rejected, since a busy machine would then show `pending` for no reason.

**Cost.** A `latest` read of a pool with holds waits for the slowest ledger's quorum, and at a validator so does every `latest` read of a pool while the partition has an open hold. While a partner is dark, such a read takes all of `wait_ms`, and then shows the holds as pending. Answering at once in a solo partition was tried, and a run under faults showed that it breaks the promise that a `latest` read says `pending` only when its time is up. The added latency wasn't measured.

**Test.** `a_hold_that_has_lapsed_on_one_side_is_booked_on_none_whatever_the_clock_says` in `crates/inventory/tests/inventory/counting.rs`, and `a_latest_read_shows_a_hold_only_on_the_word_of_every_ledger` in `crates/gateway/tests/api/outages.rs`.
