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

## What an empty folder means

A side's folder is made on demand, so its absence can't mean a lost disk, as it does for a listed partition. The scenario `lost-side-taken-for-new` forks if it means a new side.

| Option | Why not |
|---|---|
| Every side counts as lost on a disk that isn't the key's first | A restart of all between an opening and its first vote would stop that side for good. |
| Sync a mark before a side's first vote | It adds a sync to every first booking. |
| **Record which sides were open when the disk first caught up, and lazily those with votes** | Chosen: `Births`. A record that lags makes the disk look like an old copy, which never votes at once. A backup leaves the record out. |

## Finding a partner's validators

With one validator for each ledger, both replaced and then stopped, a first bundle stayed pending for all of 60 s.

| Option | Why not |
|---|---|
| Poll each partner | It costs connections at rest, and a poll can come after the old validators have gone. |
| Have `status --retired` wait for the partners | A dead partner, or one that never opens its side, would keep a key for ever. |
| **After a handover, call the partners' validators until each has it** | Chosen: `Herald`. It costs nothing in a ledger's first epoch, and later one call for each pair of validators at each handover or start. |

Calling at the next pulse was too late for old validators that were stopped at once, so a handover wakes the caller. The same bundle now commits.
Partners' handovers are verified on one thread of their own. Four of each ledger stay in memory, and 256 MiB on disk.

## What is left

- Each partition's log still has its own copy of each set. An opening that is older than those 256 MiB can't be checked by a process that lacks it.
- A validator that loses its disk isn't called again until the caller restarts or hands over. It still fetches the handovers behind any opening that it is shown.
- A recovery doesn't ask mere partners which handovers they have.
- A validator that has left looks only 16 sets back for those that it was in.
- No budget spans a ledger's partitions, no bound spans a process's caches and replay, and a dead partner still uses up a ledger's quota for handovers.
- A replica asks a member that hasn't opened every 8 s, for ever.
- [The simulator](bugs/openings-in-the-simulator.md) has no recoveries, and its Byzantine ledgers sign no rival openings. `modelcheck` and the scenarios have both.
