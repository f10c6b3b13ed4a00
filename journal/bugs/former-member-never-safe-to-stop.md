# `status --stop` never agreed at the API of a validator that had left a ledger

**Found** on real processes, by a model that tested the operator's tools.

**How it showed.** The loop that the manual gives for backups and upgrades never ended.

**Cause.** The command must see every partition of each ledger that has or had the validator, and nobody keeps a former member up to date.

**Fix.** For such a ledger the command calls the present validators. It agrees if a quorum votes on the base chain, and has recorded a later set at the end of every channel.

**Cost.** The command must reach those validators. Otherwise it objects as before.

**Test.** `a_validator_may_stop_by_its_own_api_while_its_successors_in_a_former_ledger_vote`.
