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
