# Taking the replica apart

**Problem.** `Replica` had its methods in 22 files, and any of them could reach any field. The pacemaker, the chain and the mempool had become
modules, but the code between them was one call cycle: a quorum enters a view, a new view verifies the polkas that were only
authenticated, and those are quorums again.

| Option | Verdict |
|---|---|
| Free functions that take `&mut Replica` | The same cycle under another name. |
| A queue of events between the modules | It changes the order of the outputs, so the simulator's digests could no longer show that nothing else had changed. |
| Structs of borrowed modules that build and call each other | The upper ones borrow everything, and the cycle hides in them. |
| Modules return what must follow, and `replica.rs` passes that on | Chosen at first. |

State went to its owners: `storage/`, `executor/`, `offers.rs`, `gossip/`, `reader.rs`, `rejoin/`, `penalties.rs` and `credentials.rs`. Steps
that change several modules at once are structs that list what they borrow. A method can't lend some fields and keep others, so a small
macro builds each of those, for the replica and for the unit tests alike.

The digests of the simulator's 192 fixed seeds were the same before and after. The cycles ran through nearly every file, so it was one
commit and not one for each module.

That left `replica.rs` with 1,452 lines, since the order in which things follow from each other now stood in that one file.

## The second cut

Reading its calls showed that only one knot is really recursive: a quorum enters a view, the view has polkas verified, and a decision
adopts a handover, which is a new ballot too. Everything else either calls into that knot or is called from it. So the knot became
`steps/deciding.rs`, and the rest became ten more steps below and above it, one to a commit. To get `views.rs` out of the knot, it returns
the ledgers whose ballot changed, and `deciding.rs` verifies the polkas. `replica.rs` has 565 lines.

The table above had rejected steps that call each other, since a cycle could hide in them. `.ci/imports` now fails on one. The other
objection stands: a quorum concerns every module, so `deciding.rs` and the four steps above it borrow them all. The eleven below name
what they read and change, and the compiler holds them to it.

A step's struct and its builder took 30 lines each, so one macro declares both. Its builder works on the replica, on a later step and on
the tests' fixture alike. The application had to be boxed for that, since `&mut &mut dyn Application` doesn't coerce.

The digests of 64 seeds were the same before and after the series.

The modules that own state still import each other's types in places. A message holds a `Mark` of `safety`, for example, and `safety` reads
the `Context`, whose membership sends messages. None of them calls a step.
