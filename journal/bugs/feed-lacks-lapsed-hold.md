# A `latest` feed lacked the end of a hold that read as expired

**Found by** a tester (a model), whose load checked each `latest` page against all earlier answers.

**How it showed.** A hold read as `expired` at 74 s. Three `latest` pages between 78 and 82 s had no more to give, passed its partition over nowhere, and lacked that change. It came at 82 s.

**Cause.** The read's token named a solo block of one ledger, so that ledger had let the hold lapse. A read of a booking counts lapses, but a feed is made of records, and only the merge's child records the end. During the outage the feed fails for lack of a quorum. The gap was the time from the partner's return to the merge, which a second fault had stretched. The index of feeds wasn't the cause, but it had the same gap between the merge and its child.

| Option | Result |
|---|---|
| The booking reads as `pending` until the merge | Not built. Its units are sold again by then, and the answer is known. |
| A feed shows a lapse before its record | Not built. A cursor counts records, and two solo ledgers would each show the lapse at another place. |
| **A `latest` feed waits while one of its party's holds has lapsed** | Chosen. Every ledger has just answered, so the merge is near. |

If its time runs out, the partition is unavailable or passed over. It gives no part of a page, since a feed of all partitions reads the rest locally. A partition with any open lapse has no synopsis.

**What stays.** A feed that accepts `overlap` is meant for outages, and would be unavailable throughout one. It gets the end at the merge, as the manual says.

**Cost.** None while no hold has lapsed, and otherwise a pass over the lapses for each `latest` look.

**Tests.** `no_latest_feed_lacks_the_end_of_a_hold_that_reads_as_expired` in `gateway/tests/api/outages.rs`, and `a_feed_is_known_to_lack_a_lapse_until_a_block_has_ended_that_hold` in `inventory/tests/inventory/lapsing.rs`.
