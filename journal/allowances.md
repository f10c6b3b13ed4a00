# What a partner can make a replica hold

**Problem.** A shared partition prunes only what every ledger has settled, so a wholly Byzantine one could fill its partners' memory
and disk. With the limits below switched off, the simulator's gluttons leave 50 to 90 MB in a replica whose bound is 9 MB, and stop
only because the run does. The ways, found by reading every collection and every append to the log:

1. Solo blocks: decided, with only a polka, or only proposed; on one chain or on forks.
2. Joint blocks, or solo blocks *of the victim*, made up and certified by the partner alone, or put under a merge.
3. Tickets for endless rounds, and quorums from endless ballots on one block or on none.
4. Joint blocks that are committed and never settled. One faulty leader can do that too.
5. No signature on snapshots, so that the log is never pruned.
6. The victim's own chain: anybody who follows can send markers, which cost 65 blocks each, or replay old batches. Each failed merge costs a block too.
7. Its side: pools, scattered units, operator keys, accounts, transfers that nobody acknowledges, and names of any length in imports.
8. Handovers, which are kept for ever, and their headers' lists.
9. Followers, 1,024 more with each rotation of its operator's keys.

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Follow only one's own ledgers without limit | Wherever there is a margin, over a third of the victim is in the partner too. A partner can also name any validator in its set. And a merge would still bring in the whole chain. |
| A rate in place of a limit | Always live, but no bound: one small block a second is 400 MB a day. |
| Snapshots of one side, so that a solo chain is pruned | The only way to let a ledger work solo without limit. But a ledger that was away must take such a snapshot on its partner's word, so all state becomes hostile input, and replicas that loaded it may differ from those that executed the chain. Ways 2 to 9 would need limits all the same. |
| **An allowance for each ledger, half of it kept for going home** | Chosen. It only withholds votes and attention, so it can't fork anything, and it changes no header or certificate. |

A replica can't tell a busy correct ledger from a Byzantine one, so the limit binds both. What lets a correct one always merge is that
it stops first. What lets it always go home is that past the half only its own operator can spend. Ways 7 and 8 are state, and have plain
limits in execution. The price is in `docs/guarantees.md`.

**Wrong guesses.**
- I first billed a block to the ledger whose chain it is on. A partner can make up the victim's blocks. Billing the signer wasn't
  enough either: the victim's quorum may decide a merge over such blocks, and its laggards would then have found it overdrawn.
- I first left releases unbilled, since a side is bounded. On forks the same units leave any number of times. They are billed, and
  refunded when decided.
- I first forgave a bill when the root moved. Abandoned blocks leave memory then, but not the log.
- I took for granted that a long solo chain could be merged. Beyond 4,096 blocks it couldn't be fetched. Each decision and each
  proposal also walked the whole chain: a test with 5,000 blocks went from 70 s to 14.
- The first version looked at a block's first link before its shape was checked. The fuzzer's seeds panicked on it.

**Two rules that the simulator overturned.** Only the chosen options were built, so the others have no figures.

*Faulty leaders alone could reach the sum that stops joint votes* (2 seeds of 100,000).

| Option | |
|---|---|
| Raise the sum to all that such leaders can waste, 3n + 2 | It raises the promised bound on memory too. |
| Weigh only the proposed block's ancestors | A partner could then have several heavy forks certified. |
| **Weigh all that lies under a quorum, with the proposed block** | It walks the tree, but only while the bills are over the sum. |

*A replica that saw a partner's other fork never pruned again* (1 of 100,000).

| Option | |
|---|---|
| Refund its bills without pruning | It would follow its own ledger again, but its memory would still grow. |
| Restore the next certified snapshot | That takes decisions back, and may drop blocks that it is locked on. |
| End the bundles for good, as with rival sets | Peers that have pruned below the fork can't check the evidence. |
| **Move to the fork that a newer quorum of every ledger builds on** | That ledger's side, and bundles that only its fork had committed, can change at this replica. |

**Abandoned blocks.** Snapshots follow the work on the chain, and abandoned blocks add none. So faulty leaders within the bound could log 8 GiB
of them and end a partition's bundles, or fill a base chain's disk. `scenarios/waste.rs` shows both on the old rules. Only the last option was built.

| Option | |
|---|---|
| Pad the chain with empty blocks | A snapshot takes 80,000 of them, which is over half an hour. |
| A snapshot every hour, by block time | Bundles could still stop for an hour, and idle partitions would write their whole state. |
| Rewrite the log without them | The archive and the tree hold positions, and a crash in between needs its own recovery. |
| Let any validator order a snapshot | A faulty one could have one written all the time. |
| **A leader's request, worth an eightieth of a snapshot** | A faulty leader gains nothing, since 80 full blocks did the same. If only some validators' logs are long, they refuse other blocks until one of them leads. |

**Being named.** A validator used to run the base chain of any ledger that put it in a set, so one Byzantine ledger could fill every
validator of another, against P6. I had listed that as a limit, with an option to avoid it. Now a validator serves only the ledgers of its genesis entry or its
config. Taking the first ledger that names a new key would have spared a flag, but a rival who sees the card can be first.

**Left.**
- A base chain has no limit. A validator that agrees to serve a ledger can be filled by it, until its company withdraws that.
- A leader queues 64 MiB for each validator, for 5 s. A partner with 1,000 validators is bounded only by that and the network.
- If a partner has a merge settled over more than 512 blocks that no decision covers, a laggard can't fetch them from the log. It
  catches up at the second snapshot after.
