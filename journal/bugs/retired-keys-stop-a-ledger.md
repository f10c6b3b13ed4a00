# Retired keys could use up a ledger's terms, or end a partition's bundles

**Found by** a model that went through all that a retired set's quorum still counts for. The manual admitted the last case. Each was shown in a scenario, and not on processes.

| How it showed | Cause | Fix |
|---|---|---|
| The set that had retired last signed a polka in the last possible term. Every validator followed, and the ledger stopped for good when that term's leader did. | Older sets could lead only 16 views past the handover, but that one any number. It may truly have gone on while a faulty validator hid the decision. | It may lead 2^20 views, which is days of failed leaders and a 4,096th of all terms. |
| A new validator saw such a quorum before the handover, and stayed in a term of its own. | A view was judged only when it was entered. | It is judged again at each handover, and gives way to the handover's own view. A restart did that already, and safety doesn't rest on views. |
| A rival handover for an old epoch ended a partition's bundles, from any peer, even one with no standing. | Bundles end for the sake of validators that have taken the rival ([rival-sets.md](../rival-sets.md)), and nobody asked whether there were any. | Once a later block is committed, a rival counts only from a present validator of the partition. |

**What is left.** Retired keys still end the bundles with the help of one present validator, which may be faulty, or have started without a checkpoint and heard from them first. It can't be ignored. A partner beyond its bound
can mislead a correct validator in the same way, and that validator's ledger may need it for a quorum.

**Cost.** None in a correct network.

**Tests.** `the_set_that_retired_last_cannot_use_up_the_terms`, `and_so_is_a_far_term_that_it_has_shown` and `retired_keys_end_bundles_only_with_the_help_of_a_present_validator`, in `consensus/tests/scenarios/retired.rs`.
