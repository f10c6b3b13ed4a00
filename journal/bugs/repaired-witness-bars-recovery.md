# A witness that had repaired its damage barred a recovery

**Found by** a tester (a model), with `repaired-witness-bars-recovery`. It came from [another fix](damaged-last-block-loses-fetched-blocks.md).

**How it showed.** Two of four disks were lost. The other two ended with proposals of the outage, and a bit flipped in one of those. A peer repaired it, and yet that witness signed no plan, and barred a plan without it.

**Cause.** A gap after unproven blocks may have held their quorum, even once it counts as repaired. That was feared also where the witnesses rule out that the blocks were decided.

**Fix.** The anchor says whether every quorum has a witness, and such a plan skips that check. A decided block has a witness's 2a. Every witness must sign, and none does with a lock above the anchor's polka.

**What was not chosen.** Ignoring repaired gaps, or the gaps of any validator whose votes are whole, would drop blocks that it had fetched and never voted for.

**What stays.** Whole blocks beyond a block that nobody can supply still bar a plan, with witnesses too. A damaged validator that is no witness must sign, or be stopped.

**Cost.** One more field in a plan.

**Test.** `damage_after_proposals_that_the_witnesses_show_undecided_costs_nothing` in `chimera/tests/service/recovery/damage.rs`.
