# The repeat of a committed revocation was pending

**Found** on real processes on 2027-01-07, by a model that wrote none of the code.

**How it showed.** A revocation was committed. A partner went dark, and a second one was rightly pending. The first one's key was then pending too.

**Cause.** The answer waited until each partition had carried out all the orders that it had when the gateway looked, which for a repeat includes later ones.

**Fix.** The gateway takes the number of orders at the first decided block that had this one: by the key's height where it was ordered, and by the channel's count elsewhere. Below the root that is the root's number.

**Still so.** An outcome doesn't record its order's number. So if the root has a later order that was still being carried out when the partner went dark, the repeat waits for that one.

**Cost.** One walk over the unsettled blocks for each partition that a revocation visits.

**Test.** `a_repeated_revocation_does_not_wait_for_a_later_one` in `gateway/tests/api/outages.rs`.
