# A rival's holds delayed an expiry

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`rival-delays-expiry`).

**How it showed.** 60,000 large holds of one account ended just before another's, which then expired 9 to 23 s late.

**Cause.** A block expires holds of 20,000 pools, and took the earliest, whoever's they were. So did a solo block that lets holds lapse.

**Fix.** Open holds are kept by account. Under rules 3 the next is the earliest of the account that has had the fewest pools in this block. Under older rules that count stays 0, which gives the old order.

**Cost.** One more lookup for each hold. While any backlog lasts, bookings that lack units are still put off and not refused. After a merge all bookings still wait until the lapsed holds have ended.

**Test.** `one_accounts_backlog_of_holds_delays_no_expiry_or_lapse_of_another` in `crates/inventory/tests/inventory/stalls.rs`.
