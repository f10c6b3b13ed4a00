# Adding ledgers and partitions

**Problem.** A fourth company needed a new genesis, which loses every booking. Ids were positions in the genesis, channels came from
it, and a partition began with the genesis's keys. The ledgers don't trust each other, and no chain orders things for all of them.

## Who says what the network is

| Option | Against |
|---|---|
| Operators sign the addition with their keys | It is small and quick to verify. But an outsider knows only the genesis's keys, so a rotated key would keep its power, and a destroyed one would stop growth for good. |
| Each process believes its own base chains | No file to hand round. But a validator that serves two ledgers can't tell which of them lies, and a Byzantine one could keep it out of the other's new partition. |
| One chain of all ledgers orders additions | It is a partition like any other, so it holds eight ledgers at most, and must itself be replaced when one joins. |
| **Every base chain certifies it, and the proofs travel with it** | Chosen. Processes, commands and clients run one check. A proof holds the handovers since the addition before, so its size grows with churn. |

The directory is a file that each administrator installs. Gossip would save that step, but a proof has no bound on its size, and
installing is also a validator's consent to the new work.

## Two at once, and one that is given up

I first wanted one irrevocable approval for each place. Then two ledgers that approve different proposals, or one that says no, end growth
for good. Burning ids avoids that, but allows two partitions of the same ledgers, and a key could then book in both. So a base chain
refuses a rival unless its operator says `replace`, and refuses even that once its channel has opened. The directory can fork only if every
correct operator replaces an approval while a Byzantine one holds its own back.

## Opening channels

A channel that opened at the approval would fill up if the others never approved, and then hold up retirements. A second operation by
each operator would double the work of people. So the approval makes a closed channel with one inert item, and the new partition's
acknowledgement opens it. That proves that a quorum of this ledger runs the partition.

A closed channel hears of no handover if its partition never starts, so retired keys could later forge that acknowledgement, and then
units. It therefore takes only the present set's word, and greets again when the partition has caught up with a handover.

Routing all moves through the base chain would have spared the introductions between shared partitions. Pulls, searches and the wait for
an arrival all assume a direct channel, though. An introduction carries the sets that the base chain knows, so that no channel starts on
old keys, and a partner's validators never need the directory to execute a block.

A proposal must name each ledger's present set exactly. Tolerating some churn would have let retired keys and faulty members add up to a third.

## What went wrong

The simulator's first runs stalled base chains for good in 9 of 96 seeds. The order of leaders had come to depend on how many partitions the
network has, so a replica that restarted after an addition named another leader than its peers. The tests on real processes had passed,
since they restart all at once. Every replica now gets the network as it was when its own partition was added, so nothing in consensus can
depend on later ones.

A new channel was at first billed to its block at the largest size that an introduction may have, 512 KB. With the simulator's small quota, three of
those put a ledger over it for good when the newcomer never settled anything, and its units could not come home. That was 6 of about 460 seeds. It is now
billed at its real size.

A [recovery](../docs/recovery.md) from a backup that was older than an addition could not work. A partition that had never heard from the base
chain knew no operator's key, so nobody could sign for it. A base chain that had forgotten its approval had no channel to the partition, and could
not approve it again, since its epoch had moved on. For the same reason it would have refused every later addition. Refusing such a plan, as for a
forgotten handover, would have lost the ledger for good. So the plan opens the missing channels and records the last addition. It
opens them at both ends at once, without a greeting: the signers are a quorum, and show by signing that they run the partition.

## Figures

One run of a development build on a busy machine, with seven validators and 200 bundles a second: `ledger add` took 2.8 s and `partition add` 2.2 s.
None of 2,800 bundles was missed, and the history was sound. Each second's p99 was 163 to 329 ms before, 176 to 357 during, and 146 to 226 after.
