# A gateway that had fallen behind said that it was ready

**Found** on real processes on 2027-01-08, by a model that tested the API, and had written none of the code.

**How it showed.** A gateway lost its link during 300,000 bookings. For the minute that it then took to catch up, it served nothing, and `/readyz` said `ready`.

**Cause.** Readiness asked only whether each partition had caught up once since the start. `stalled` needs a time with no progress at all.

**Fix.** A partition is awaited again once it has refused local reads for 3 s while it lacks decided blocks. As for `stalled`, a partner's word alone doesn't count, since it could sign a block that nobody has.

**Cost.** Processes that an overload leaves behind for 4 s on end leave the load balancer too.

**Test.** `a_partition_that_had_caught_up_is_awaited_again_once_it_has_been_behind_for_seconds` in `gateway/src/router/mod.rs`.

**It came back.** A later change kept every process ready once it had caught up, and deleted that test. A model found it. A gateway that serves no partition is unready again, which `a_gateway_that_lags_in_every_partition_is_unready_until_it_serves_one` shows. One that serves any stays in service.
