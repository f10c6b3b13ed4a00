# A held replacement at a cap was refused although its own units would have done

**Found by** a model that read the code. A test of the state machine has confirmed it.

**How it showed.** An account held rooms 7 and 8 under a cap of 3, and room 0 was free. A held replacement for three rooms was refused as `max_per_account`, and likewise as `account_limit` under `max_units`.

**Cause.** It took the lowest free units. The old booking stands beside it, so all of those counted as new.

**Fix.** Under rules 3 such a booking gets a second attempt, which keeps as many of the old units as the cap demands (`joint/attempts.rs`). `chimera check` accepts that where the ledger has limited an account.

**Cost.** None for a booking that is within its caps.

**Test.** `a_held_replacement_at_a_cap_keeps_as_many_of_its_own_units_as_it_must` in `inventory/tests/inventory/capping.rs`.
