# Old bugs and old data, before 0.4.0

## The problem

The scripts that show earlier bugs on real processes had [last run](earlier-bugs-under-rules-4.md) before charters, trunks and journals. Some had failed since, and nobody had asked why.

## The scripts

A model that wrote none of that code ran all 209 cases on 19a3d511, four at a time, at load averages from 40 to 350. None showed a bug. One gave no verdict, and those in the table needed another set-up.
Each of those holds with that change, and with its own load, limits and verdict. A second run of all, on 373d1537, gave the same results.

| Script | What outdated it | The change | Its guard, under `crates/` |
|---|---|---|---|
| `late-directory-makes-lost-disks-witnesses` | A new ledger has a charter. | `charters.json` comes late, in place of `directory.json`. | `chimera/tests/service/late_directory.rs` |
| `refusal-naming-added-partition-is-not-believed`, `noted-token-of-added-partition-is-lost` | A client takes no charter from a gateway, as the changelog says. | Two forms: 0.3.0 makes the additions and the client has only the genesis, or the client is given the charter. | `client/tests/client/catching_up.rs` and `tokens.rs` |
| `retired-forgets-approved-ledger`, `abandoned-proposal-blocks-retirement`, `new-partition-waits-for-partner`, `own-api-never-safe-to-stop` | No command writes a proposal. | The program of 0.3.0 writes it. All else is the new one. | `chimera/tests/service/retiring.rs` |
| `recovery-of-one-partition-never-signs` | After a kill the journals have the young log that it removes, and the partition doesn't stop. | The two validators stop cleanly, which removes their journals. The second plan succeeds, and three are allowed. | `a_partition_that_still_has_a_quorum_comes_to_rest` |
| `repeated-revoke-ends-later-bookings`, in both forms | A revocation awaits no partner where it has no booking. | A bundle is booked in `hotel+rail` first. | `a_command_that_is_repeated_with_its_key_acts_once_on_each_pool` |
| The six with hostile peers, `old-cancellation-replayed-after-pruning`, `one-faulty-source-keeps-a-validator-behind`, `partner-keeps-a-validator-behind` | Shared partitions use common trunks. | Their stand-ins open the partition's trunk, and tag their frames there. They send the same messages. | The scripts themselves |
| The eight that [rules 4 had outdated](earlier-bugs-under-rules-4.md) | `preempted`, and longer cursors | As before | As before |

`second-account-stalls-first` needs a capacity of 100,000 bookings a second, and the busy machine gave about 60,000. Its guard is `a_second_account_does_not_hold_the_first_back_while_validators_keep_up`.

## Loaded upgrades

Each network had three ledgers, eight validators and two gateways. Eight clients booked, held, confirmed, cancelled, replaced and moved, mostly in a few pools, while it was stopped by the changelog's steps.
On the new program every operation was repeated, every certificate verified, every token given to a read and every cursor resumed. Each booking had to be in the state that the answers imply, and each unit in one place.
A new archive had to get ready, and the old program had to refuse the upgraded directory. All of that held.

| Began on | Upgraded to | Operations | Certified before the stop | Cursors |
|---|---|--:|--:|--:|
| 0.1.0 | 19a3d511 | 28,051 | 27,557 | 26 |
| 0.2.0, with rail dark | 19a3d511 | 40,008 | 32,180 | 31 |
| 0.1.0, then 0.2.0 and 0.3.0 with no consent | 9d459f97 | 39,885 | 32,697 | 88 |
| 0.3.0 | 9a8df79a | 28,601 | 26,995 | 31 |

## The fixtures of 0.4.0

A repeated key shows only that a later program still has the old answer. So each stopped network now also lists operations that were never sent, with the outcome that they are due.
Those show that marks, offers' deadlines, new rules and a leaving are still enforced, and that a half-open partition still opens. With its journals removed, the network with charters fails its test, so it does depend on them.

## Untidy files

189 variants of a network's table, its round trips and an inventory file were read as spreadsheets and editors might save them. Each gave the right result or an error, with one exception:
a pool's name keeps a no-break space or a control character, and so differs from the name that looks the same. That stays, since a name is any UTF-8, and a recovery's lists must import whatever a pool is called.
