# Reads without a partition lacked the fixes of the others

**Found** by a model that tested 0.4.0. The feed ended early with `overlap`, reordered a partition's changes after a recovery, was silent when cut off from some ledgers, was `behind` at a gateway with no base chain, and could not start at `now` while any ledger was dark. A lookup hid that it rested on overlap.

**Cause.** Later parts were always `local` and never followed, pages were sorted by time, and the whole kept only some fields of its parts.

**Fix.** With `overlap` every part is as fresh as the first. Pages are merged in each partition's order. The parts of base chains are followed, so the usual probe of their quorums runs, and the other partitions can still rest. For a silent partition `now` is the end of the gateway's copy. The whole carries its parts' assurance.
A gateway that has restarted while a ledger is dark [was mended later](restarted-gateway-has-no-now.md).
A model that tested this fix found that it passed over a healthy partition, when a dark one had used up the time for its second part. A partition whose later part fails now ends the page with `more`.

**Test.** `gateway/tests/api/spanning.rs`, `a_page_keeps_the_order_of_a_partition_whose_times_fall`, and `a_reader_who_accepts_overlap_sees_the_bundle_booked_while_rail_is_dark`. Only the script that found it shows the early end.

**Cost.** A followed feed probes each base chain every 2 s.
