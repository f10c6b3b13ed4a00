# News of pools used up the solo quota

**Found by** testers, which are models, with `rule-changes-in-outage-lock-units-in`, `first-bookings-in-outage-lock-units-in` and `rule-changes-in-outage-strand-shared-units`.

**How it showed.** In an outage, 475,000 changes of rules, or first bookings of 375,000 pools, stopped a side for good, with its units inside. A ledger with one validator didn't merge again. Earlier still, shared units stayed in a restricted side.

**Cause.** Every import without units was essential, so nothing held it back before the quota's end. The state machine's estimate left out changed policies, so the outage became long only after the restriction. A lone leader has no voters to stop it.

**Fix.**

- Imports with transfers stop at three quarters of the quota, and acknowledgments then travel alone. A leader stops where voters would.
- The estimate counts policies. In a long outage the side hushes its base chain, which only notes the changed pools, and serves no pulls or new pools to it. After the merge it restates those pools in steps, and the partition puts off bookings, amendments and extensions until the end mark. See `state/hush.rs`.
- Extracts say that a side is stale, and its reads take the policies from the base chain (`gateway/src/workflows/stale.rs`). The base chain echoes the hush, and a change that is held back names the last transfer so far, so no read with its token sees the side before it is stale.
- Neighbouring pools share the nodes of the policies' trie, and a block is charged for the nodes that it copies. That also lowers the charge of stored blocks, so a side that 0.4.0 left stuck has room after the upgrade. That was run with the first script's changes, with one validator and with four: the move committed, and so did a bundle. Changes of scattered pools are charged no less than before. The sizes are worked out, not measured.

**Tests.** `no_amount_of_news_keeps_a_ledger_from_its_own_business`, `an_acknowledgment_passes_the_news_that_a_solo_side_has_no_room_for` `reads_show_the_closures_and_rules_that_a_solo_side_has_missed` and `tests/inventory/hushing.rs`. Its tests of sharing, caps and recoveries guard the new mechanism, and weren't seen to fail for the bug. The lone leader's stop has no test of its own.

**What failed.** At first retirements, changes of `shared` and closures of shared pools were held back too. The simulator then saw moves take units of retired pools, and closed units go home (seeds 2147483648 and 2147483680). So those are told. The first version also let reads show the policy that the side had last heard, which was a new wrong answer, and put off confirmations while their holds expired. The second had such a change name the echo itself. It was then committed ahead of an earlier change that was still on its way, which the simulator saw (seed 2147483712).

**Cost.** Reads of a hushed side need the base chain. Bundles resume one round trip to the base chain later, plus a block for every 8,192 missed pools. A policy's lookup has four levels, which wasn't timed.

**Left.** Those, new caps, revocations and changes of accounts still take solo blocks. Past three quarters they are `pending` until the merge, for which a revocation of any booking there waits anyway, and a pool whose cap changes then can't be sold elsewhere. Stock for a restricted side still holds up what follows it. An operator's own moves there are still limited in number.
