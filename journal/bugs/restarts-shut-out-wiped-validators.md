# Restarts in a long outage kept wiped validators from voting (partly open)

**Found** by a model that listed the promises, from the limits in the docs.

**How it showed.** After about 800 restarts in one outage of a partner, a ledger is restricted in the shared partition. A validator that then lost its disk didn't vote there until the merge.

**Cause.** Every restart orders a marker and a window of 64 blocks, which are charged to the solo quota. A restricted ledger ordered no marker. A validator with an intact log has another way back, by its witnesses, and
one with a lost log has none. So those who didn't need the room used it up for those who do.

| Way | |
|---|---|
| Rejoin with no block, by asking a quorum | Unsafe. A lost 1b for a merge could still count toward a polka, until the others are locked on a block without it. |
| Rejoin with the marker and no window | It could sign twice at one height, and be removed for that. It also only divides the cost by 65. |
| Call markers essential | They are unsigned, so a faulty leader could use up what is kept for bringing units home, and the merge with it. |
| Intact logs stop using markers well before the restriction | That widens the time in which a rollback is caught only by witnesses, and an account's pulls could bring it about. |
| Keep room for lost logs | Chosen. |

**Fix.** A restricted ledger's leader still orders markers, up to 9/16 of the quota, and only validators with a lost log offer one then. Voters object only from 5/8, as those of 0.2.0 do, so no rule has changed.

**What is left.** That room is about 100 rejoins. Moves, changes of validators and failed rounds draw on it too, and a faulty validator can waste it. Some limit must stay: each safe rejoin takes a decided block, and the partner
must hold every one to merge. Repeated keys still get no answer in a restricted ledger.

**Cost.** A ledger that uses that room has an eighth less for moves.

**Tests.** `a_wiped_validator_of_a_restricted_ledger_votes_before_the_merge`, and `so_do_any_number_of_them`, which is expected to fail.
