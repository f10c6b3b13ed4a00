# What a shared partition is told

**Problem.** A base chain broadcast every account, cap, closure, rule and retirement to all of its ledger's partitions. Every pool is
retired in the end, so the airline's validators learnt the hotel's whole catalogue, and every corporate account with its cap.
[Privacy](../docs/privacy.md#what-a-partners-validators-learn) has the result. The options below were reasoned through; only the chosen ones were built.

## Pools

The base chain doesn't know where a pool's units are, since they move and are pulled straight from one shared partition to another.

| Option | Why not |
|---|---|
| Send every move through the base chain, which then knows each pool's partitions exactly. | A move or a pull takes two hops for one, and a dark destination's backlog lands on the base chain. |
| A partition that gets units of a new pool asks the base chain for its policy, and sells nothing until the answer. | The first move to each partition takes three hops, and "moved units can be sold" would need a new kind of waiting. |
| Policy follows the units, from each partition to those that it has sent some to. | Exact, but a `close` could only be answered after several rounds over all channels, and partitions other than the base chain could overwrite policy. |
| Broadcast digests in place of names. | Pool names are a product and a date, and are easily guessed. |
| **One bit a pool: has any unit ever left?** (chosen) | It costs no hop. A pool that is sold with rail only is still named to the airline when it is closed, given rules or retired. |

The bit is in a bitmap that blocks share, and is set only for pools stocked on the base chain. The first guess was to need no bit, by
comparing the units issued with those present. That fails for a pool whose units have all come home: other partitions still
have it, and would keep a stale policy.

Disclosing a pool opens a race that broadcasts didn't have. A closure that was answered long ago now travels to the third partition at
the same time as the units, which can overtake it by way of the second. So a shared partition sends a pool's policy ahead of its units.
The receiver uses that only if it has never heard of the pool, so the base chain stays the only one that can change a policy.

A private pool's `max_per_account` is wholly the base chain's. Disclosure begins a new round, which divides it.

## Accounts

A partition needs an account only if all of its ledgers admit it, and no base chain knows what the others admit. That is a private set intersection.

| Option | Why not |
|---|---|
| The operator names the partitions in `admit_account`. | Existing programs name none, so the default would have to be all, and leak. |
| Both sides send the same hash of name and key, and the partition asks for those that match. | A partner could copy the hashes. |
| Hashes that name the ledger, which each base chain matches and answers with the account. | Three hops, and one side's items would be caused by another side's state. |
| **Send it encrypted at once, and let the ledger's validators reveal the key** (chosen) | It adds one block to an account's first admission, and nothing to later changes. |

A ledger's validators run its base chain and the shared partition, so they can compare the partner's tags with their own accounts
outside consensus. A reveal needs no proof or signature: only they know the key, and any one of them could leak the account anyway.
The key belongs to the account and not to its signing keys, so an order that shuts out a thief by replacing all of them still takes effect
with its import.

The simulator's check that a gateway has its parties' records failed in 14 of 4,350 seeds, all for the one account outside the genesis. It
took an account for accepted as soon as every admission had arrived. It now allows for the reveal, and each run ends by demanding that
every partition accepts exactly the keys that all of its ledgers admit.
