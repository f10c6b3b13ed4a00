# A validator was let go on sight of only a part of what it served

**Found by** a model testing 0.4.0, in five scripts.

**How it showed.** At a marketplace's gateway, `status --retired` agreed to destroy the only copy of 40,001 bookings, and `status --stop` to wipe a second disk of four. Both
lay in partitions that another marketplace had opened. Both commands also overlooked a ledger whose charter they lacked. An operator's own gateway, which does see all of
its ledger, never agreed once the network had four ledgers.

**Cause.** The status listed only the partitions in which the node's parties were known, and the command went only through the ledgers in its own folder. A side also
counted as not begun while its only validators were newcomers without a block, although it had handed over to them.

**Fix.**

- The status counts a base chain's `hidden` sides. Validators state their own count in the roll call, so a node that lags or has been shut out can't pass for one that sees all.
  `unseen_partitions` includes those, and any side whose opening the node lacks. `validators set` uses the same list.
- The command asks the validator's process which base chains it runs. It answers with a keyed digest of each ledger, so a stranger learns only how many there are.
  That one call replaces a call for each ledger, of which every silent one took 2 s.
- `--ledger` limits the question. Without it no node could answer for a removed validator of two separate operators, or for one that is dead.
- A side that has handed over has begun.

**Not chosen.** Validators could sum up all of their sides on the base chain, and then any gateway could answer. That needs a second copy of the verdict on each side, kept
up to date in dormant partitions. It wasn't built.

**Tests.** `a_marketplace_vouches_for_no_ledger_of_a_partition_that_it_has_not_used`, `an_operators_gateway_answers_for_a_validator_that_serves_no_other_ledger` and
`a_validator_stays_for_a_ledger_whose_charter_neither_the_command_nor_the_node_has`, in `crates/chimera/tests`.

**Cost.** The roll call has two more messages and one more field. A marketplace's gateway no longer agrees once others have opened partitions. Outside a localnet, and away
from the validator's own API, the command must reach the validator's address or be given `--ledger`.

## A hole in the fix

A model that tested the fix found that a validator named only the base chains that it ran. So an operator's gateway let it go amid a rotation of its key, and when its config omitted a ledger that still had it. It now names every ledger that its disk has joined, and apart from those the ledgers of its config. One list of both barred stops for unknown ledgers that had never taken the validator on. Counting the config for a retirement too kept a key for as long as an unrelated ledger was dark. Asking the name's former key failed, since a command may know only the latest set. The tests are `a_validator_stays_for_a_ledger_that_has_yet_to_switch_to_its_new_key` and `a_validator_names_a_ledger_that_has_it_although_its_config_omits_that`.
