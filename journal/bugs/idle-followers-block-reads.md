# Idle followers of a feed kept everybody from reading bookings

**Found** on real processes on 2027-01-08, by a model that tested the clients, and had written none of the code.

**How it showed.** With 100 commands following the hotel's feed on an idle network, the marketplace and rail's operator got `overloaded` for every read of a booking or a feed.

**Cause.** A followed feed kept the room for a whole page for as long as it waited. And all reads of bookings and feeds went through one gate, whoever asked.

**Fix.** A feed that has found nothing keeps only the room of ten reads. The account and each operator have a gate of their own for such reads.

**Cost.** A partition has one more bound of 32 MiB for each ledger.

**Tests.** `an_operators_reads_take_no_other_partys_room` and `a_feed_that_waits_for_a_change_keeps_no_room_for_a_page` in `crates/gateway/tests/api/streams.rs`.
