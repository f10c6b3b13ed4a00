# A read that waited for a hold slept through its lapse

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`lapse-wakes-no-read`).

**How it showed.** It was answered only when `wait_ms` ran out.

**Cause.** It looked again only when the committed height had moved, and then only at the committed state. A lapse is a solo block.

**Fix.** It looks again when any ledger's height moves, and takes the committed state only if nothing is pending there.

**Cost.** A waiting read may look twice.

**Test.** `a_hold_runs_out_and_its_room_comes_home_while_rail_is_dark` in `crates/gateway/tests/api/outages.rs`.
