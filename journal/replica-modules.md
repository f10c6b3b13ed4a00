# Taking the replica apart

**Problem.** `Replica` had its methods in 22 files, and any of them could reach any field. The pacemaker, the chain and the mempool had become
modules, but the code between them was one call cycle: a quorum enters a view, a new view verifies the polkas that were only
authenticated, and those are quorums again.

| Option | Verdict |
|---|---|
| Free functions that take `&mut Replica` | The same cycle under another name. |
| A queue of events between the modules | It changes the order of the outputs, so the simulator's digests could no longer show that nothing else had changed. |
| Structs of borrowed modules that build and call each other | The upper ones borrow everything, and the cycle hides in them. |
| Modules return what must follow, and `replica.rs` passes that on | Chosen. |

State went to its owners: `storage/`, `executor/`, `offers.rs`, `gossip/`, `reader.rs`, `rejoin/`, `penalties.rs` and `credentials.rs`. Steps
that change several modules at once are structs that list what they borrow. A method can't lend some fields and keep others, so a small
macro builds each of those, for the replica and for the unit tests alike.

The digests of the simulator's 192 fixed seeds were the same before and after. The cycles ran through nearly every file, so it was one
commit and not one for each module.

**The cost** is that `replica.rs` has about 1,400 lines, where the largest file had 525. A fifth of that is its public interface. The rest
is the order in which things follow from each other, which used to be spread over all of those files.
