# A process that caught up from a snapshot shut out a healthy peer

**Found** on real processes on 2027-01-07, by a model that wrote none of the code.

**How it showed.** A new gateway, or a validator that had missed some snapshots, ignored one validator for minutes. Its status called that one silent, and `status --stop` refused a safe stop.

**Cause.** The rate limiter charges a peer for all the CPU time that passes while its message is handled. An offer of a snapshot makes the replica read every piece that it already has, and the last piece
makes it restore the whole state. The price also rises with the total debt, so the time for which the peer was shut out grew with the square of that work.

**Fix.** The replica counts the proven snapshots and wanted pieces that it takes, and a message that raises the count is free. No peer can raise it at will: an offer counts only if it was asked for and has
a quorum, and a piece only once, if a manifest lists it. A cap on the debt would have hidden the mistake, and made every costly message cheaper for a faulty peer.

**Cost.** None that was measured.

**Tests.** `a_peer_pays_for_a_slow_message_unless_it_brought_a_snapshot_that_was_asked_for` in `node/src/rate_limiter.rs` has the price, and
`a_wiped_validator_restores_a_snapshot_and_votes_again` in `consensus/tests/scenarios/main.rs` the count.
