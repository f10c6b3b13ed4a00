# Nobody checked the rows of a recovery's lists

**Found by** a model that read the manual, which admitted it.

**How it showed.** In a test on real processes, a list with other units and the same total went through the approval. A faulty planner could so have had the operator restock a unit that must stay off sale.

**Cause.** The lists were files beside the plan, and signers compared only their totals.

**Fix.** The plan contains both lists, and each signer compares them with its own. `approve` writes them for the operator, and refuses copies that differ.

**Cost.** The plan's file grows by the lists.

**Test.** `a_faulty_planner_gets_no_signature_for_repairs_that_are_not_due` in `chimera/tests/service/recovery.rs`.
