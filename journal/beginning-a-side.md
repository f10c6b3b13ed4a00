# Beginning a side

A partition that opens at first use has no genesis to name its validators. Each ledger opens its side when it is asked to, in whatever epoch it then
is, and a partner may never open at all. So a side must begin alone, and later prove to its partners which set it began with.

## What proves an opening

None of these was measured. They were weighed on paper.

| Option | For | Against |
|---|---|---|
| A leaf among the base block's outcomes | No further votes. | The path is gone after a snapshot, and the header shows how busy the ledger is. |
| A leaf in the tree of heads, in any later base block | No further votes, and it can be made at any time. | Consensus would have to know the application's tree, and a handover would need a new stored form. |
| **The opening set signs "we begin here", inside the partition** | It is an ordinary handover at height 0. It names no base block, so one block can open any number of sides and partners learn of none. | One more one-way trip and a pairing, once for each side. |

The third was built. A validator takes its own side's opening from its base chain, unsigned, and votes on it. A collector in each region adds up the votes. The statement
follows from decided state alone, so signing it is safe on any disk.

## The rules

- Until its opening a side has an empty set with the highest epoch. Set 0 would not do: its keys may have retired, and a validator of both ledgers would vote for a side that hasn't opened.
- An opening's set must be on its ledger's line of base handovers, which a process holds once, in `Lineages`. A replica fetches what it lacks of that line from whoever showed it the opening.
- A side's first block that is no merge carries the set, as `Entry::Opening`. If the state took the set from the replica, two openings would make correct replicas execute one block differently.
- Two openings are rivals, also if they are of different epochs.
- Until a block is committed, nobody casts a joint 1b with a set that it knows to have retired. A real side that is behind its base chain hands over solo first.
- Whether a key may have voted before is settled for each ledger, not for the replica. A validator of two ledgers may have seen one open, and have voted for the other on a lost disk.
- The first leader waits for no reports. Proposals and votes that overtake an opening are kept. A side goes solo two timeouts after the last opening that it saw.

## What was measured

On the scenarios' virtual clock, where a message takes 20 ms, a first bundle took 431 ms. The gateway asked for the openings before they were signed, and asked again
only 250 ms later. Validators now keep such a question, and the bundle is within the scenario's 240 ms. Nothing was measured on real processes.

## What is left

- The node doesn't start such replicas, and stores no record that its disk had caught up before an opening.
- Nothing follows a partner's base handovers in the background. Two ledgers that have both replaced all their validators can't find each other, and the rule on retired sets helps only as far as a process has heard.
- `Lineages` keeps a partner's handovers in memory, without a bound, and loses them at a restart. Each partition's log still has its own copy of each set.
- `modelcheck` has no openings. The new conditions on votes have scenarios but no model of the code, and were not each removed to see a test fail. Do that before openings are switched on.
- A recovery's block on a side without blocks needs an `Entry::Opening`. That recoveries give an epoch the same set in every partition is unchecked.
- No budget spans a ledger's partitions, no bound spans a process's caches and replay, and a dead partner still uses up a ledger's quota for handovers.
- A replica asks a member that hasn't opened every 8 s, for ever. No scenario has three ledgers.
- `docs/protocol.md` doesn't describe openings yet.
