# No refusal came while one particular validator was down

**Found** on 2027-01-08 by a model that tested the fixes of false refusals, and had written none of them.

**How it showed.** Air didn't admit an account, and the first leader of air+hotel was down. Each booking of a sold-out shared hotel pool then stayed `pending`.

**Cause.** A gateway asks a quorum whether a partition is closed only once it seems so, and took that from the leader alone. One that is turned away learns of no later leader.

**Fix.** While the leader is silent, it goes by the other validators that it calls.

**Cost.** None.

**Test.** `a_partition_is_found_closed_although_its_first_leader_is_down` in `crates/gateway/tests/api/pulls.rs`.
