# A gateway that restarted beside a dark ledger couldn't start a feed at `now`

**Found by** a tester, which is a model.

**How it showed.** A feed of all partitions with the cursor `now` was `behind` until the dark ledger returned.

**Cause.** For a silent partition `now` is the end of the gateway's copy, which a `local` read gives. But a replica answers no read until each of its ledgers' quorums has confirmed it once since the start.

**Fix.** That one read does without the confirmation, if the partition waits only for ledgers that are dark. A gateway that is merely catching up still says `behind`, since another node has a later end. The partition is named in `passed_over`.

**Test.** `so_it_does_at_a_gateway_that_has_restarted_since`.

**Cost.** Such a feed later brings the changes that the gateway had missed before `now`, as the manual says.
