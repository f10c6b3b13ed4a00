# A local read that waited for its node to catch up blamed the quorum

**Found by** `nor_does_a_process_that_is_cut_off_together_with_some_validators`, which failed in 7 of 496 runs.

**How it showed.** A validator was cut off just after its start, before it had caught up with a partner's side. A followed `local` feed there got `partition_unavailable`, "no quorum confirmed the latest state", where the manual promises `behind`.

**Cause.** A read at a node that isn't ready waits in the queue of barriers, and all that ran out of time there got the error of a `latest` read.

**Fix.** One that needs no barrier gets `behind`, as it does everywhere else. It costs nothing. The test that found it is unchanged.

**Test.** `nor_does_one_that_is_cut_off_before_it_has_caught_up_with_a_partner` in `crates/gateway/tests/api/streams.rs`.
