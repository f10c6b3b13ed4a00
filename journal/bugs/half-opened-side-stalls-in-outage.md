# A side of a half-opened partition stalled in an outage

**Found by** seed 1650020109 of the simulator at 3d3e9021. It wasn't tried on real processes.

**How it showed.** Two of a partition's three ledgers were cut off while it was opening. The third had both of its validators up, but its operator's move out of that partition got no answer in 90 s. That broke P6 until the partners returned.

**Cause.** One of the two also served a partner, and had begun that side on its base chain's word. The partner was dark, so that opening was never signed, and the other validator couldn't learn it. A replica ignored the standing and the lock in any status that named a set which it lacked, and waited for the handovers. So after a restart the second validator never had its witness, and stayed `Starting`. As a leader it would have lacked that report too.

**Fix.** A side that hasn't begun here no longer spoils a status, unless the status has a joint quorum with that ledger. Such a quorum could hold a forgotten vote, and can't be checked.

**Left.** The two still exchange a status every 200 ms or so until the partner returns, since each one makes the other ask for the opening.

**Test.** `a_side_restarts_although_one_of_its_validators_has_a_partners_side_that_it_cannot_prove` in `crates/consensus/tests/scenarios/openings.rs`. It replaces the seed, which passed with this change alone.
