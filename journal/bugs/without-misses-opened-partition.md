# A plan that gives up a partner can miss their partition

**Found by** a tester (a model).

**How it shows.** Lost blocks opened a partition, and only the partner knows. The plan is made `--without` that partner. When the partner returns, their combination takes no bundle.

**Why it isn't fixed.** The plan can't know of the side, so the ledger opens it anew, in a later epoch. The partner has settled joint blocks under the first opening, and no merge can void those. That is what `--without` gives up for a known partition too. I weighed two ways round it, and built neither.

| Design | Why not |
|---|---|
| The plan takes in every side that it may have with that partner. | Up to 2,048 for each, and the partner's settled bundles would still bar the merge. |
| The combination gets a new partition beside the dead one. | A partition's id follows from its members, in tokens, certificates and three verifiers. |

A gateway's disk or one certificate shows the side to the plan, and a signer that hears from the partner refuses a plan without it.

**Attempt.** Would it help if the plan found the side, for instance in the validator's last votes? To learn that without new code, the test was run with a gateway's disk as evidence. The plan took the side in and restored the hotel's half, but the combination still took no bundle once the partner was back. So finding the side isn't enough, and no code was written. The manual had offered that disk as the remedy, and now says that it only saves the bundles' units. `a_gateways_disk_keeps_the_unit_of_a_bundle_with_a_partner_that_is_given_up` shows that much.

**Test.** `a_partner_that_was_given_up_returns_to_a_partition_that_the_plan_has_missed` in `chimera/tests/service/recovery/sides.rs`, which is expected to fail.

**Since 0.5.0.** [A later attempt](../late-evidence.md) has mended most of what was left.
