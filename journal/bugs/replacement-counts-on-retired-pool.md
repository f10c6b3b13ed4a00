# A replacement that named its old, retired pool never got an outcome

**Found** by a model that tested the newest code on real processes and had written none of it.

**How it showed.** A replacement asked for its old pool, which was retired, or else a shared one. It stayed `pending` on an idle network.

**Cause.** The gateway's plan counted the replaced booking's units although their pool was retired, so it pulled nothing. Each block passed over that option, and put the booking off.

**Fix.** The plan leaves those units out, as a block does. It costs nothing.

**Test.** `a_replacement_does_not_count_on_its_units_of_a_retired_pool` in `crates/inventory/tests/inventory/pulling.rs`.
