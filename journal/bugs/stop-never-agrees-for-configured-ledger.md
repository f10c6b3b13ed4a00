# `status --stop` never agreed if the config named a ledger that had never had the validator

**Found** by a model, with the control of `stop-agrees-without-charter`. No release had it.

**How it showed.** At the validator's own API the command said "this node doesn't follow ferry" for good, so the manual's loop for a restart never ended. That hit every standby, and a localnet's validators after `ledger add`.

**Cause.** [Amid a rotation](stop-amid-rotation-overlooked-charter.md) a configured ledger may count on the name's former key, so the command kept its doubt. Nothing could dispel that.

**Fix.** The command follows that ledger's handovers from its first set, by asking its validators. It drops the doubt if no set had the name and a quorum votes in the last one.

**What is left.** It still objects, and says whom to ask, if that ledger has no quorum, or all validators of one of its earlier sets are gone.

**Cost.** A call to that ledger's validators, of up to 2 s for each page of handovers if one is down.

**Test.** `a_validator_may_stop_although_its_config_names_a_ledger_that_has_never_had_it_until_that_has_its_name` in `service/charters.rs`.
