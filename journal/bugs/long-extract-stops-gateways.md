# A block with a long extract stopped every gateway

**Found by** models that tested outages, rivals and recovery, and had written none of the code.

**How it showed.** After 120,000 holds had lapsed, after one large solo block, or after a recovery that closed 900,000 pools, gateways stayed at one height for good and said that they were ready.
A rival's mass cancellation stopped them for 11 to 20 s, or for a whole outage.

**Cause.** A validator made no extract over 7 MiB, since no frame holds one. Gateways were meant to pass such a block by a snapshot, but a solo chain has none, and an idle partition [wrote none](due-snapshot-never-written.md).
Reading the code showed a second cause. An answer could end between two solo blocks of one height, and the next answer began with the first of them again, for ever.

**Fix.** An answer has whole heights. If the first doesn't fit, the validator announces its headers and lengths, and the gateway fetches the extracts in slices.

- Only a whole extract can be checked, so a faulty validator could feed a gateway without end. Beyond 28 MiB the gateway asks other validators until over a third of a ledger has announced at least half as much.
- A late announcement counts, since making the extract may take every validator longer than a fetch waits.
- A record of the log holds 16 MiB. A gateway logs only the block's hash, and after a start it mends that hole like any other.
- Under rules 3 a long extract no longer forces a snapshot. Several in a row would drop the very blocks that gateways are fetching. Under rules 2 a snapshot is still offered where there is one, for gateways of 0.2.0.
- A node that knows of later decisions, hears their validators and gets no further for 10 s reports `stalled`, and is not ready. In a shared partition that takes every ledger's word or the operator's own, since a partner can sign a block that nobody has.

**Not chosen.** Bounding every block's extract needs a count in each operation, and does nothing for blocks that exist. Pushing the parts unasked overruns the send queue of 32 MiB.
Splitting a log record needs a position that names its first part and finds the rest, and every repair would have to know of that.

**Cost.** Three new messages, which go only to a gateway that would otherwise be stuck, and a new record in a gateway's log. A validator keeps up to 256 MiB of long extracts for 10 s. A long block reaches gateways
after its decision, a round trip for every 2 MiB. A faulty validator that is asked can waste 14 fetch timeouts in place of one.

**Tests.** `consensus/tests/scenarios/long_extracts.rs`, and those in `consensus/src/sync/slices.rs` and `gateway/src/service/report.rs`.
