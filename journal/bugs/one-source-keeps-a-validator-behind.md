# One faulty source kept a validator behind

**Found** by a model that tested release 0.2.0, with a stand-in for one validator. A partner's validator did as well as the ledger's own.

**How it showed.** A restarted validator, 200 blocks behind, heard from the faulty one first. That answered each fetch with one wanted block and 255 made-up
ones. The validator never asked anybody else, and never caught up, so a ledger that needed its vote stood still.

**Cause.** The fetcher stayed with a peer for as long as its answers helped, and an answer helped if it changed what was missing. The made-up blocks pushed
the wanted ones out of the orphans, which was such a change too. The search for a handover's headers had the same loyalty.

**The fix.** A source has a turn, after which the next is asked however well it has answered. A turn is half of the time spent fetching so far, between 1.5 and 10 s, so that a
correct source gets long enough for a stretch that is executed or anchored. The next source goes on from the same height, and is asked again from the root if that
leads nowhere. And an answer helps only if more is decided, or a missing block has come.

| Way, weighed by reasoning | Against |
|---|---|
| Only the stricter test of progress | One true block every 700 ms passes it. |
| Stay only after a full answer | A gateway can't tell from extracts whether an answer was full. A faulty partner can sign an endless chain, and serve it in full answers. |
| Evict last the orphans that a wanted block descends from | Far behind, live proposals fill the room with such blocks, and the settled ones that come from below would be evicted at once. |

**What it cost.** A long catch-up changes its source a few times, also to a farther one. A faulty source still wastes its turn, and can still empty the orphans in it. So a
stretch of unsettled blocks, which is up to 80 MiB, must come within the turns of correct sources in a row.

**Tests.** `a_source_that_gives_one_block_at_a_time_does_not_keep_a_validator_from_the_others` in the scenarios of `consensus`, and
`a_peer_that_sends_one_header_at_a_time_is_not_the_only_one_asked`. The simulator's Miser plays the trick.
