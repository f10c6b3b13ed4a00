# An archive made a ledger keep a block that its partner had dropped

**Seen.** A model that reran another bug's script on a slower build found it. After both ledgers were recovered, the second with an archive, their partition never merged, and validators reported conflicting decisions.

**Cause.** The backup ended with a proposal, which the first recovery dropped. The second plan left out the archive's copy of that block, but took its decision.

**Fix.** The decisions of dropped blocks are left out too.

**Test.** `an_archive_adds_no_decision_of_a_proposal_that_a_partners_recovery_has_dropped`.

**Cost.** None.
