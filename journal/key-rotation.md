# Rotating a validator's key

**Problem.** A validator in several ledgers must change its key without losing its name or weight. Each ledger's operator decides
alone, and perhaps days apart.

| Option | Against |
|---|---|
| Join under a new name, and remove the old | Names drift, weights are typed again, and nothing tells when the old key may go. |
| Stop the process, and start it on the new key | The validator is down in each ledger until that ledger's operator acts. |
| One process with two keys | A second identity in the transport, the log and the recovery rules, for a rare event. |
| Two processes side by side, and a swap of cards under one name | A second disk and port for a while, and one copy of the state. |

**Choice.** The last. The ledger already let a card be replaced, so the protocol is unchanged. The validator is missing only while
the new process catches up, and between the first and the last swap it counts toward no overlap. In a network of four validators
that took the margins from 15% and 18% to 0, which the command warns of.

**Wrong guess.** The manual said to destroy a key once `status --stop` allowed stopping it. That only says that a quorum is left,
and said so of a key that another ledger still relied on. `status --retired` asks by card, since two keys share the name.
