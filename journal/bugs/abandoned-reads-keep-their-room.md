# Reads whose client had hung up kept their room

**Found** in an earlier reading of the code, and shown on real processes on 2027-01-07 by a model that had written none of it.

**How it showed.** After 320 readers had followed a quiet feed and hung up, every read of the account got `overloaded` for ten minutes.

**Cause.** A waiting read held its permit until its partition advanced or its `wait_ms` ran out. A single request didn't even close its mailbox when it was dropped.

**Fix.** Requests and streams share one `Session`. When that is dropped with lines unanswered, it closes its mailbox and tells the partitions, whose next pass over the waiting queries drops those with a closed mailbox.

**Cost.** A hang-up wakes each partition's thread once. The passes are at least 10 ms apart, as before.

**Test.** `the_reads_of_a_client_that_has_hung_up_give_their_room_back` in `crates/gateway/tests/api/streams.rs`.
