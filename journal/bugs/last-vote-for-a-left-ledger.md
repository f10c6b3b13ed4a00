# A validator forgot its last vote for a ledger that it had left

**Found by** seed 1650040173 of the simulator on 0.5.0, and then shown on real processes.

**How it showed.** A validator served hotel and rail, and its disk was copied when only hotel had opened their partition. A room was booked, hotel handed over to another validator, and rail went solo. On the copy, the validator then answered a `latest` read that the room was free, and the retired set decided new blocks.

**Cause.** A new vote replaced an old one for every ledger in its ballot, even those that it didn't count for. So the joint votes after the handover replaced the last one for hotel, and rail's solo votes replaced those. The copy had no vote for rail, and such a side waits for its base chain's word, so a vote for rail showed nothing about hotel.

**A second way**, found by reading and then tested: the validator stays in hotel across a handover, and the copy has rail's opening but no vote there. The last votes are joint. They were counted only for rail, since that was the one set that the copy knew to have the key.

**Fix.** Each last vote has the ledgers for which it is the highest, and goes only when none is left. At a start, a vote that the log lacks counts against every ledger for which it *may* have been cast.

**Tests.** `the_last_vote_for_a_ledger_that_a_validator_has_left_still_shows_up_an_old_copy` and the next one, in `crates/consensus/tests/scenarios/standings.rs`.

**Left.** A vote that 0.5.0 has already forgotten can't come back.
