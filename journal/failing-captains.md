# Captains that fail

## Problem

[A captain](convoy-engine.md) sends no heartbeats, and its base chain was dormant while it sailed. One that was cut off stayed in office until pulses missed it, after 2.5 s. That is about when
its partitions begin terms of their own, and one election would then become thousands. A captain that starved a partition was never deposed: the partition elected a leader, lent again and was starved again.
A captain also went on building blocks for a dark ledger's partitions, which every live voter executed and synced in vain.

Times are from `consensus/tests/scenarios/convoys/captains.rs`, with 80 ms between regions and a beat of 25 ms. A bundle usually takes 190 ms there.

## A silent captain

| Option | Verdict |
|---|---|
| An empty block on the base chain for each beat | It would cost each anchor about as much again as its convoys. |
| A detector in the engine, on the arrival of slices | A second set of margins and excuses, and slices come through aggregators that may fail too. |
| **Tell the base chain that its leader is busy** | Chosen. Heartbeats, margins, tenure and handoffs are the existing ones. The longest wait under load is 764 ms, with one election and none in any partition. |

The base chain counts as busy only after half a second of convoys. Otherwise a lone booking would bring 20 heartbeats to each of the anchor's validators.

A dormant captain that hangs took 1,823 ms to replace, where a dormant leader takes 929. The gateway's complaint came a deadline late, since a lent ballot adds that to every wait.

- Complaining sooner was rejected. After each change of captain, every partition with an entry would complain to all of its validators.
- Waiting for the gateway to suspect the captain changed nothing. A gateway that wakes in a lent ballot sends no probe for two seconds, on purpose.
- **The gateway's engine tells the anchor's validators once for all partitions**, when an entry has waited a timeout or the captain's connection has broken. They probe the captain. The wait is then under 1,100 ms.

## A captain that starves a partition

The first design deposed it when a partition was one deadline late with all ledgers present. But a voter hears its partners only through aggregators, and pulses take 2.5 s to show a dark ledger. Each late
partition would have had to probe all of its validators, or every outage of a partner would have cost each anchor an election.

**The partition's own election is the proof.** A joint term needs a quorum of every ledger, so none is dark. Validators who had themselves timed out then vote against the base chain's leader, if that has led for ten seconds.
That one rule spares a new captain the blame for the last, and bounds what a faulty partner can do. The price is that the first starved entry waits for both deadlines. A captain whose convoy worker hangs while
its base chain's thread beats costs an election in each partition that has an entry at that moment.

## A dark ledger

| The captain takes a set for dark when | Blocks for it in 900 ms, of 180 due |
|---|--:|
| A list that was made again has missed it too | 149. Under load only a partition's newest block is listed again, and by then there is a newer one. |
| **It has missed a convoy that left after its first miss was noticed** | at most 3 |

The second convoy has other aggregators if the first ones failed. A quorum on any later list ends the absence, so a set that only lacks one partition is never taken for dark. One block in 300 ms goes as a scout.

## A lost journal

A start marked as lost the partitions of the worker whose journal was missing. A process that was killed with four workers and started with one would have marked none for journals 1 to 3, and their
partitions could have voted twice. Any lost journal now puts all shared partitions in doubt.
