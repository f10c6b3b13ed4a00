# A gateway that alone had taken a rival set couldn't take a snapshot

**Found by** the simulator, in seeds 4410000150 and 4410000230 just before 592c7692, two of 250 in which a ledger joins.

**How it showed.** A gateway stayed at height 0 of a partition that had a Byzantine ledger, although the correct ledger went on there.

**Cause.** The partner showed the gateway a rival handover first. Validators take no outsider's word for a rival once every ledger has built on their own handover, since retired keys could make one.
So they enclosed no sets, and the gateway couldn't read the joint quorum of their snapshot.

**Fix.** A validator that has verified a follower's rival encloses that ledger's sets in all that it sends to that follower, until the connection ends. The follower shows the rival again to whoever's status lacks it.
Nothing has changed in what a receiver believes: an enclosed set weighs nothing, and any peer could always send one. Nothing new is stored, and no message has changed.

To enclose the sets for every follower, or for each that claims a dispute, was weighed too. Any account could then multiply what validators send.

**Still so.** Such a gateway can't verify the partner's decisions. It serves the other ledgers' own business, and certifies no bundle of that partition until its directory is emptied.

**Cost.** Larger messages to that gateway.

**Tests.** `so_does_one_that_the_partner_has_shown_a_rival_set_first` and `such_a_gateway_follows_joint_blocks_too_but_takes_none_as_committed_and_stops_no_bundles`, in `consensus/tests/scenarios/partner.rs`.
