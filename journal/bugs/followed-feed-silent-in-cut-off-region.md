# A followed feed stayed silent in a region that was cut off

**Found** on 2027-01-08 by a model that tried to break [an earlier fix](followed-feed-silent-when-cut-off.md), and had written none of the code.

**How it showed.** A gateway was cut off together with one of four validators. It stayed ready, and `chimera feed --follow` told of no booking that its second gateway committed.

**Cause.** A process counted as cut off only if no validator at all answered it.

**Fix.** While a feed is followed, the partition begins a read barrier every 2 s. An empty page becomes `behind` once no ledger's quorum has confirmed one for 7 s. An operator's feed needs
its own ledger's, since no partner knows of its moves. A gateway is not ready once each of its partitions has a ledger of which its roll calls reach no quorum.

**What was not chosen.** A barrier for each request would fail those with a short `wait_ms`. Barriers for readiness would keep idle gateways from going dormant. A new kind of trouble would make
the status unreadable to the commands of 0.2.0, and `cut_off` hides the ledgers just when an operator needs to see them, so it is `stalled`.

**Cost.** One round of questions every 2 s in each partition with a followed feed. Nobody can tell a cut from an outage, so a feed also fails, and a gateway is also unready, when those validators are down.

**Tests.** `nor_does_a_process_that_is_cut_off_together_with_some_validators` and `a_dark_partner_ends_only_its_own_followed_feed` in `crates/gateway/tests/api/streams.rs`.
