# A cap turned a `too_complex` refusal into a `pending` without end

**Found** by a tester (a model), with `capped-complex-booking-never-answered`.

**How it showed.** A booking whose search is cut short named a pool with a `max_per_account` that it couldn't reach. No pool was shared. Every attempt ended as `pending`, though without the cap it was refused.

**Cause.** A gateway plans every booking of a capped pool, and sent one that didn't fit only once it had shown that no choice was free anywhere. A search that is cut short never shows that.

**Fix.** If there is no partition to pull from, the booking is sent, and its block searches for itself. It carries a digest of its pools' rules, as any booking that may not pull does.
It claims nothing about caps, so it is refused for one only on the block's own count. Under rules 2 it is still sent as one that may pull, since those would otherwise refuse it for a mere lack of quota.

**Cost.** None.

**Test.** `a_search_that_is_cut_short_is_refused_under_a_cap_if_nothing_can_be_pulled` in `gateway/tests/api/capped_pulls.rs`.
