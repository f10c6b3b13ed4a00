# One booking of closed pools ran for seconds

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`closed-pools-booking-stalls`).

**How it showed.** A booking named 6,944 closed pools, each with 1,024 separate free units, and everybody waited for it.

**Cause.** To pass over closed units, a booking took each run of them and gave it back. That was counted, but only afterwards, and admission knew nothing of it. A pull had the same flaw: it listed every free run of a pool, for each of its needs.

**Fix.** For the trial a pool gets a copy of its free units without the closed ones, which takes one pass over at most 8 KiB. A pull makes such a copy once for each pool. Outcomes are the same, so both hold under any rules. Admission charges for the passes, and rules 3 count them in place of the runs.

Refusing such a booking as `too_complex` was not chosen, since a legal booking would be lost for its pools' shape.

**Cost.** The largest booking copies 62 MiB for a moment. Under rules 2 it still counts as millions of units of work, and so brings the next snapshot nearer.

**Tests.** `passing_over_closed_units_costs_no_more_for_their_being_scattered` and `a_pull_costs_no_more_for_its_pools_being_scattered` in `crates/inventory/tests/inventory/stalls.rs`.
