# Two sets under one number

**Problem.** A quorum's signers are a bitmap over the union of its ballot's sets. A partner that is two thirds Byzantine can
sign two handovers to one epoch. Replicas of the honest ledger that adopted different ones can't read each other's joint
tickets, polkas or decisions. The simulator's adversary for it stalled 4 of 2,000 seeds for ever: a joint ticket took half of
the honest ledger into a new term, and the other half couldn't verify it. That breaks P6.

| Option | Why not, or why |
|---|---|
| Decide again in a solo round | Views and locks still rest on joint quorums that some replicas can't read. |
| Send the sum of the other signers' keys | Unsound: that sum can be chosen to cancel the honest keys. |
| One aggregate for each ledger | Changes every certificate and all three verifiers, and costs a pairing for each ledger or a random combination. |
| Sign the sets' hashes in the ballot | My first plan. It tells a replica that it lacks a set, but not where to get it: the only holder may be faulty. Caches of rival sets need a bound that a partner can exhaust. |
| **Enclose the disputed sets in the quorum** | Chosen. The quorum is readable wherever it goes, in logs and imports too. Nothing changes in good times. |

The honest ledger's rules never depend on who the partner's voters are, only on their keys being proven, so the enclosed set
needn't be signed. It weighs nothing. Tickets and polkas with a foreign set count only once the replica holds proof of rival
handovers. Otherwise one faulty validator could invent the partner's consent, and drive the two ledgers' terms apart.

After that proof, joint ballots get no vote. Carrying on would leave the replicas of the minority's line unable to commit or
prune. The price is that leaked keys of a retired set can end a partition's bundles.

**What went wrong.** My first version took margins from the enclosed sets, so anybody could make unconnected ledgers look
connected and forge `overlap` assurance. Reading the code found that, and no test had. It also sorted handovers by
height, which a Byzantine partner chooses.
