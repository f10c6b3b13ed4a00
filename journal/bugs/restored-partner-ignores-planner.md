# A partner on an old backup barred a plan

**Seen.** A model that tested recoveries found it. The plan was refused for want of the partner's answer, and advised giving that partner up.

**Cause.** A validator tells only a ledger's own validators of its partitions, and the planner had joined after the backup.

**Fix.** A refusal names the last set that it knows, and the planner then shows the handovers since.

**Test.** `a_partner_on_an_old_backup_tells_a_planner_that_has_joined_since`.

**Cost.** The question and its answer each have a new field.
