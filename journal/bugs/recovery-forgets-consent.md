# A backup from before the consent was recovered under rules 2

**Found by** a model that read the manual, which told operators to back up after the consent. A test of the state machine showed it.

**How it showed.** Long after the upgrade, a recovery from such a backup closed no taken unit on the base chain, and had every other flaw of rules 2.

**Cause.** A recovery's block took its rules from its parent.

**Fix.** The base chain's block takes the newest rules to which any of the ledger's partitions has kept a consent. Signers check that like any other repair. A shared partition takes its partners' consent too, and was [fixed later](shared-partition-recovered-under-old-rules.md).

**Cost.** None. The consent had already required the new program.

**Test.** `a_base_chain_is_recovered_under_the_rules_that_it_forgot_consenting_to` in `inventory/tests/inventory/reconciling.rs`.
