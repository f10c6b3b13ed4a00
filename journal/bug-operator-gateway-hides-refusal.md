# An operator's gateway and a validator disagreed about a refusal

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`operator-gateway-hides-refusal`).

**How it showed.** The gateway said `unknown`, and the validator `refused`.

**Cause.** A ledger's gateway is told only of its legs, and a refusal has none. A validator has every record, and showed it.

**Fix.** An operator reads a refused booking as `unknown` everywhere. Sending refusals to operators would tell their gateways more than their legs, and change the shares of chunks that are already stored.

**Cost.** An operator can no longer see a refusal at a validator.

**Test.** `an_operator_is_shown_no_refusal_at_a_validator_either` in `crates/inventory/tests/inventory/counting.rs`.
