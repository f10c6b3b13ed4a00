# The last known wrong answers before 0.4.0

Each has a test that fails on 19a3d511. The options were weighed on paper, and none was timed.

## `check` called a free unit sold out

It didn't look at holders that its account had never used, nor at units on their way.

| Option | Why not |
|---|---|
| Follow every holder | A popular pool has hundreds, and a partner may not admit the account. |
| Recall the units, as a booking does | A read would make blocks in two partitions. |
| Only say "unknown" | Every sold-out pool has such holders, so it would never say `sold_out`. |
| **Survey them, and compare the channels' counts** | Chosen. It is a booking's own test, and a survey now names the free units. |

[Surveys had been rejected](reads-without-partitions.md) because each cost a read barrier at every validator of every holder. A dormant validator now answers without one.
It has decided all that it voted for, so some correct member of any quorum has each decided block, which is the argument for the barrier itself. That holds only within one set, so the survey names it.
Each holder is also asked only about its own pools. A gateway still sends a ledger at most four inquiries a second, of 100 pools each, which its checks and bookings share.

## An operator's new key was `unauthorized`

After a start, every opened partition counts as new for 10 s, and takes writes before it has caught up. The batcher judged the key by that old state. It now says `behind` until then, also for `account_full`.
The first test passed without the fix: a gateway whose keys have changed starts empty, and must have replayed some blocks to be wrong.

## Two ledgers that replaced all validators

**Wrong guess.** We took the cause to be that neither knows the other's addresses, and built a herald for gateways. Its test passed without it, since a gateway's statuses already bring each side the other's opening. That code is gone.

| Before the changes | The gateway had followed it | It had not |
|---|---|---|
| No side was open | booked | booked |
| They had traded | booked | booked |
| One or both sides had opened alone | booked | **pending for good** |

**Cause.** A newcomer takes its side's opening unsigned from the base chain, and asked only the present validators for the signatures. If all were new, those went with the old keys.
It now also asks the set before and the one that signed, and `status --retired` waits until a quorum has them. That needs no partner.

## Smaller ones

| Answer | Fix | Rejected |
|---|---|---|
| A search with `containing` missed a pool that was pulled between its pages. | The cursor has the count of pools seen at home, and the partition leaves just those out of the base chain's. | The base chain first: a pulled pool would come twice. |
| An operator's write in an unopened partition was `partition_unavailable`. | `invalid`, after a `latest` read of the base chain. | `invalid` at once: another gateway may just have stocked it. |
| With another charter than its partner's, a marketplace got no outcome. | Its gateway asks each member's base chain once, and then says so. | The charters' ids in each pull. That would also keep the side shut, but changes a stored format. |
| The checker rejected an amendment's `not_allowed`. | It demands a leaving and a leg to move. The simulator also demands that units or a part of a cap may be lacking. | |
