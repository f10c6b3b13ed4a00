# A cap that holds across partitions

**Problem.** `max_per_account` limits an account's units of a pool, but the pool's units are sold in several partitions that share no order.

**Options.**

| | Why not |
|---|---|
| The whole cap in each partition | An account gets a multiple of it. |
| An equal share for each partition | A cap of one can't be split, and one-sided demand gets a fraction. |
| Asking the base chain for each booking | Every booking of a capped pool pays two more blocks, and stops with the base chain. |
| Partitions tell each other what they sold | Two can use the last of a cap at once. |

**Choice.** Escrow. A partition books out of a quota, and the base chain keeps the remainder. A booking that lacks quota is put off, and its
gateway pulls quota as it pulls units. Everything passes through the base chain, so one chain always knows an upper bound for each partition.
Quotas are their ledger's own business, so no merge takes one back.

A change of the cap begins a round. Each partition reports how many units may be booked there, and every account is charged for all of them
until a pass over the records has found their owners. So a new cap is safe from its first block, without stalling a large partition.

**Limits.** A quota in a partition whose own ledger can't decide there is out of reach. The cap is judged after the options are chosen, so a
booking isn't steered to another option by it. Neither the pass nor a pull of quota has been timed on a large partition.
