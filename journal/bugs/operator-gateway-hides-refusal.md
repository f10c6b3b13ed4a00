# An operator's gateway and a validator disagreed about a refusal

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`operator-gateway-hides-refusal`).

**How it showed.** The gateway said `unknown`, and the validator `refused`.

**Cause.** A ledger's gateway is told only of its legs, and a refusal has none. A validator has every record, and showed it.

**Fix.** Under rules 3 a refused booking's record ends with a mark, and a ledger's part of an extract or of a snapshot has the account, key and time of
each marked record. It has no reason, which could show what another ledger thinks of the account. What a ledger is told still follows from a record's
bytes alone, so the shares of stored chunks keep their hashes.

**What failed.**

- Validators were made to answer `unknown` too. That made the two agree, and was taken back: it only hid the true answer.
- A gateway could ask a validator about the one key. It would have to trust the answer, since no hash covers the absence of a key.

**Cost.** A refusal takes a byte more at validators, and about 50 at each operator's gateway. Refusals that were made under older rules stay `unknown` there.

**Test.** `an_operators_gateway_knows_that_a_booking_was_refused_and_not_why` in `crates/inventory/tests/inventory/privacy.rs`.
