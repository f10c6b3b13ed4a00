# A leaving that was never decided turned bookings away

**Found** on real processes, by a model that tested them.

**How it showed.** A cut-off leader proposed a `leave_partner` and died. First bundles got a final `unauthorized`, although the ledger never left.

**Cause.** A gateway read the partners from its latest executed block, and believed the refusal of a pull as soon as a block had it.

**Fix.** A partner counts as not allowed only if the decided state says so too. A refusal that would turn a booking away is heard only once its block is decided.

**Cost.** Such an error comes one decision later.

**Test.** `a_leaving_turns_nobody_away_until_it_is_decided` in `inventory/tests/inventory/first_use.rs` covers the read. Only the script `dropped-leaving-makes-booking-unauthorized` covers the pull.
