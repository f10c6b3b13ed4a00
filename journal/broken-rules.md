# Can the checks fail?

Each rule was broken alone, in a scratch copy in which an environment variable chose the rule, so that one build served
all. The simulator ran CI's 300 seeds, which pass with nothing broken, and stopped at the first failure. A blank was not
run, and neither was `chimera faults`: its validators are honest and `kill -9` keeps unsynced writes.

| Broken rule | Simulator | Tests |
|---|---|---|
| The replica doesn't hold a vote for its sync | seed 1: a correct validator signs twice | `node/tests/guards.rs` |
| The node sends a held vote at once | | `node/tests/guards.rs` |
| Votes aren't logged | seed 1: a rollback is noted | |
| An import claims its known transfers again, beside new ones | seed 1: P3 | `inventory`'s `moving.rs` **misses it** |
| A wholly known import is claimed again | seed 1: P3 | `moving.rs` |
| An import needs no proof, or only a partner's quorum | | `moving.rs`, both |
| A read ignores its token | | `gateway/tests/api/operations.rs` |
| A read is fresh before it reaches the reported heights | seed 1: P4 | |
| A block's results aren't compared | seed 28: a vote for wrong outcomes | |
| A 1b ignores the lock | seed 89: P1, a fork | |
| Any polka against the lock buries it | **misses it** | `modelcheck`: `NoFork` |
| The latest 2a is the lock | seed 39, by a side effect: a rollback is noted | `modelcheck`: `NoFork` |
| A higher 1b for a lower block allows a late 2a | **misses it** | `modelcheck`: `NoFork` |
| A solo 2a counts for overlap | **misses it** | `modelcheck`: `OverlapStands`; the client's vectors |
| A seal isn't checked | **misses it** | only `forgeries.rs` |
| A sealed polka needs no quorum | **misses it** | only `forgeries.rs` |
| A quorum's signature isn't checked | seed 42, only as a stall | only `forgeries.rs` |
| A snapshot's signature isn't checked | seed 284: a bad snapshot | only `forgeries.rs` |
| A proposal's signature isn't checked | | only `forgeries.rs` |
| A follower's credentials aren't checked | | only `forgeries.rs` |

`consensus/tests/scenarios/forgeries.rs` was written for this. "Only" means that the 14 older scenarios still passed.

The simulator misses false seals because its liars put them on polkas that are real, so believing them does no harm.
It also misses three of the four misreadings, which need rival polkas in a particular order. Those rest on the model
check; `model-check.md` breaks more of the voting rules.

## Later checks

The same method, on seeds 0 to 95. The first four put back what 0.1.0 did; [block time](block-time.md#does-the-simulator-see-it) has the rest of those.

| Broken rule | Seeds that fail | How |
|---|--:|---|
| A later batch vouches for an earlier one whatever its signature | 7 | a vote for the altered block |
| A retired set's proof counts for an import | 33 | P3: the import is admitted |
| A validator takes a retired set's word on another past | 29 | P1: a block without a quorum |
| A validator that has left is sent later blocks | 33 | P8 |
| A gateway takes a retired set's word on another past | 24 | P1 |
| A gateway says that it lacks an account's records | 96 | P4 |
| A solo block puts off a move although no unsettled block freed its units | 30 | P6 |
| The copies of log headers are ignored | 29 | votes are lost to damage that doesn't touch them |

The first row was 0 at first. A header has come to depend on every byte of the entries, so the adversary's block was refused for its results, whatever became of the
signature. It now executes its forgery. The three rows about gateways and moves are the places where [an outside check](outside-check.md#looser) had found the simulator looser.
In 2,400 new seeds the stricter check of gateways failed twice: a gateway takes a snapshot that leaves out a share, since it can't tell whether that is still owed, and starts afresh
once it knows. That costs a second download and no wrong answer, so the check allows it until the gateway answers reads.
