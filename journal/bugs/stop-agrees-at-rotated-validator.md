# `status --stop` agreed at a validator's new process amid a rotation

**Found by** a model that tested the fixes of `status --stop`.

**How it showed.** A validator of two ledgers rotated its key, and only one ledger had switched. Its new process agreed to a stop, although the other ledger had no quorum without the validator.

**Cause.** A validator names its ledgers in two ways: in answer to a call, and in its own status. Only the call named those of its config, which may still count on its former key.

**Fix.** The status has `validator.configured`, and the command reads both answers alike. Always calling would have left one way, but the command may reach only the validator's API.

**Test.** `a_validator_stays_for_a_ledger_that_has_yet_to_switch_to_its_new_key` now asks the new process too.

**Cost.** A validator whose config names a ledger that it doesn't follow objects at its own API, until its ledgers are named with `--ledger`.
