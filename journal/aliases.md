# Hiding whom a ledger deals with

**Problem.** An opened partition's id spells its members' numbers. `crates/chimera/tests/privacy/partners.rs` has a hotel deal with three ledgers, and searches what one partner and one marketplace get.
At 19a3d511 it found both other partitions in the base chain's blocks, in its snapshot and on the gateway's disk, and one on the partner's disk. It found no charter's name or id anywhere.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| What a gateway sees of other sides | Nothing | A true `sold_out` needs every holder, and each channel's counts. | The same data, under an alias |
| The alias | A salted hash of the id | Whoever can compute its own can try all 255 numbers. | The side's number in the order of opening |
| Who is told an alias | The accounts that have used the side | A read couldn't tell that a partition hasn't opened, and a search would miss stocked ones. | Accounts that have declared all its members |
| When an account declares | For each read | A block for each read | Once, when its gateway first sees a side that it doesn't know |
| Where a mirror translates | It renames its state when told | The holders would need a scan, and decided and executed state would differ. | In each read |
| A pull from a sibling, before its destination has an alias | Wait for the opening | Two more commits | It goes to the base chain, and the next round pulls from there. |

Other pulls and refusals take the same steps as before. They were not timed.

**What failed.** A mirror judges an operator's stock by its channels too, which I had overlooked. And a search asked to be introduced to an alias, which made its whole batch invalid. I first blamed that on how dormant partitions are followed.

**A gain.** At 19a3d511 a search gave no `elsewhere` at all if the gateway lacked the charter of any of the ledger's partners.

## What is left

- A declaration isn't proven. An account could already try ledgers one by one, since a base chain opens without asking a partner, or says `not_allowed`. Closing both needs a proof of admission from each member's base chain, which voters would check like an import.
- An operator's move between siblings names each to the other. The destination is in the operation's digest, which the client checks, and the certificate names it, so an alias needs a salted digest and a change of every verifier. Two moves by way of the base chain name nothing.
- A recovery names the ledger's partitions.
