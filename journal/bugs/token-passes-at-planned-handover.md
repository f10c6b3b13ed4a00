# A lost write's token passed at the height of a handover that a plan had decided

**Found by** a model, by reading the fix in `lost-writes-token-passes.md`.

**How it showed.** Only in a test. A handover was proposed, a booking took its height, and that booking's block was lost. One plan decided the handover, and a second repaired the chain. The booking's token and certificate passed.

**Cause.** The first plan leaves no record, and the second one's begins above the handover.

**Fix.** A read also looks at the handovers, which every replica keeps with their headers. A certificate is refused if its epoch has ended at or below its height with another block. That needs no record, so it holds
under rules 2 and between the plans too. A token has only a height, so it is refused if it names a handover right below a later recovery's block.

**Cost.** If a backup ends exactly with a handover, a token of that block from before the recovery gets `cursor_pruned` though the block stands. So does one of the last kept block at a process that lacks the handover before it.
A client reports that once. Nothing that is stored changes.

**Since then** [the two cases that this left](token-of-lost-recoveries-passes.md) are closed: a token between the two plans, and one of any other undecided block that a plan keeps.

**Tests.** `a_place_whose_height_a_plan_has_given_to_a_handover_is_refused` and those after it in `inventory/tests/inventory/rewinding.rs`.
