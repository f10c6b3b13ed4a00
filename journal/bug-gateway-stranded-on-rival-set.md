# A gateway that alone has taken a rival set can't take a snapshot

**Found by** the simulator, in seeds 4410000150 and 4410000230 just before 592c7692, two of 250 in which a ledger joins. **It is open.**

**How it shows.** A gateway stays at height 0 of a partition that has a Byzantine ledger, although the correct ledger goes on there.

**Cause.** The partner showed the gateway a rival handover first. Validators take no outsider's word for a rival once every ledger has built on their own handover, since retired keys could make one.
So they enclose no sets, and the gateway can't read the joint quorum of their snapshot.

**Not tried.** Offers to followers could always enclose their sets, which changes nothing that a receiver believes. The gateway would then follow solo chains. Joint decisions would need the sets as well.

**Test.** `so_does_one_that_the_partner_has_shown_a_rival_set_first` in `consensus/tests/scenarios/partner.rs` is expected to fail.
