# An operator's gateway and a validator disagreed about a refusal

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`operator-gateway-hides-refusal`).

**How it showed.** The gateway said `unknown`, and the validator `refused`.

**Cause.** A ledger's gateway is told only of its legs, and a refusal has none. A validator has every record, and showed it.

**Still open.** Two ways were looked at.

- Validators were made to answer `unknown` too. That made the two agree, and was taken back: it only hid the true answer, which the manual promises.
- Sending refusals to operators would tell their gateways more than their legs, and change the shares of chunks that are already stored.

What is left to try is a gateway that asks a validator about the one key when it has no record of it.

**Test.** `known-issues/scripts/operator-gateway-hides-refusal` shows it. `a_validator_shows_an_operator_that_a_booking_was_refused` in `crates/inventory/tests/inventory/counting.rs` guards the true answer.
