# Checking the voting code exhaustively

## The problem

The solver models in `models/` restate the rules, so they can't see a slip in the code. They also have no verdicts,
handovers or lost disks. `crates/modelcheck` runs the production code through every schedule at a small size.

```sh
cargo test -p chimera-modelcheck                             # the quick scenarios: seconds on 2 cores
cargo run --release -p chimera-modelcheck -- locks-large     # any scenario by name
```

## How, and what else was weighed

Whole replicas as stateright actors were ruled out on paper: timers, hubs and messages in flight multiply the states,
and none of them bears on safety. Validators affect each other only through quorums, and a quorum only ever enables a
step. So the model has no network and no leader. A scenario lists what may be proposed in each ballot, Byzantine
validators have signed all of it, and each correct validator may use any existing quorum at any time.

| Part | Comes from |
|---|---|
| 1b, 2a, locks and burial | the real `Acceptor`, run through every order of votes |
| Gates on verdicts, merges and handovers | a real `Replica`, shown each set of up to three quorums until it votes |
| What a certificate proves, and what a quorum is | the real `Proof::verify` and `Committee` |
| Rejoining after a lost disk; a 2a needing a full polka; what a merge voids | restated in the model |

The first plan was to move the gates into a pure function for the checker to call. Probing the replica from outside
needs no such seam, and tests the conditions as they are really combined.

The search takes one bad set of quorums at a time. It drops a state once one of those can't form, forgets votes that
can't complete a quorum, and counts states that only swap like validators as one.

## Results

States are summed over a scenario's searches. Times are for one core of a busy AMD EPYC.

| Scenario | What is at stake | States | Seconds |
|---|---|--:|--:|
| `locks`, `burial` | a base chain, over three and four ballots | 349,684 | 1.5 |
| `byzantine-partner` | a ledger beside a wholly Byzantine one | 15,632 | 0.1 |
| `overlap`, `overlap-mirrored` | `overlap` certificates with the margin intact | 115,506 | 0.9 |
| `breached-margin` | `overlap` must break, and `full` must not | 190,442 | 1.1 |
| `verdict`, `merge`, `second-merge` | settling, voiding, and a merge that one ledger drops | 29,941 | 4.6 |
| `handover`, `joint-handover` | rival handovers; two ballots of the same rank | 63,278 | 1.3 |
| `lost-disk` | one validator wiped and another Byzantine, of four | 27,435 | 0.1 |
| `locks-large` | four blocks in each of three ballots | 19,088,858 | 161 |
| `overlap-large` | two joint and two solo ballots | 4,880,874 | 36 |
| `handover-large` | two overlapping sets, two ballots each | 3,520,516 | 25 |
| `lost-disk-large` | three ballots | 593,361 | 3.3 |
| `merge-large` | a merge with one ledger of four validators | 537,068 | 4.9 |

All pass. The last five are not in CI. A single scenario with four validators, two merges and ten proposals was stopped
after six minutes with no answer, and split into `merge-large` and `second-merge`.

## Can it fail?

Each rule was broken in turn in a scratch copy, and the quick scenarios were run, all but `second-merge`.

| Broken rule | Promise that fails | In, among others |
|---|---|---|
| Any polka against the lock buries it | `NoFork` | `locks` only |
| The latest 2a is the lock | `NoFork` | `locks`, `burial` |
| A higher 1b for a lower block, such as an ancestor, allows a late 2a | `NoFork` | `locks` |
| A solo 2a counts for overlap | `OverlapStands` | `overlap` only |
| A late 2a is always allowed | `NoFork` | `locks` |
| A 1b may leave the ballot's chain | `NoFork` | `locks` |
| A 1b may go to a lower ballot | `NoFork` | `locks` |
| A 1b ignores the lock | `NoFork` | `locks` |
| A polka older than the lock buries it | `NoFork` | `burial` |
| A joint 2a locks only the first ledger | `NoFork` | `overlap` |
| A joint 2a is checked only for the first ledger | `NoFork` | `overlap` |
| One ledger's decision makes a `full` certificate | `FullStands` | `breached-margin` |
| A merge's child needs no decision | `FullStands` | `merge` only |
| A merge's child needs one ledger's decision | `FullStands` | `merge` only |
| A block may settle what isn't committed | `VerdictStands` | `verdict` only |
| Unvoted ancestors skip the gates | `VerdictStands`, `FullStands` | `verdict`, `merge` |
| The old set may vote past its handover | `NoFork` | `handover` only |
| The new set may vote before it has executed the handover | `NoFork` | `handover` only |
| A wiped validator votes at once (in the model) | `NoFork` | `lost-disk` only |
| It rejoins on a decision without its nonce (in the model) | `NoFork` | `lost-disk` only |
| After rejoining it sends 2a for older blocks (in the model) | none | |
| Ranks leave out the epoch | none | |

Two of these first went unnoticed, the loose burial and the old set's votes, because no scenario had the block that the
attack needs. The blocks were added. The check is exhaustive only over what a scenario proposes.

The last two seem to be redundant for safety. The marker's polka is made without the wiped validator, so it meets any
older 2a quorum in someone who remembers. And the handover gates keep epochs apart whatever the ranks are.

## What review found

These came from reading the design and the code. Only the first is within the model, which reproduces it with no
Byzantine voter.

| Hole | Schedule | Remedy |
|---|---|---|
| Gates applied only to the block voted on | A leader puts a false verdict, a merge's child or a false time in a block, and asks for votes only on its child. | Check every ancestor that has no polka. |
| Rogue keys | A Byzantine ledger hands over to a key that cancels its partner's keys, then forges joint quorums. | Check proofs of possession on adoption. |
| Pruning on a joint decision | Byzantine B withholds its 2a on R, has A decide a merge whose B side forks below R, then releases the 2a. A prunes its own decided block. | Prune only to a block that each ledger's chain has settled. |
| Stale read across a handover | A lagging reader learns of the new set, whose members know nothing yet and answer height 0. | Count no answer before deciding the handover. |
| Voiding by height | Both sides hold a merge and only one its child, so a later merge takes the other side's void blocks for settled. | Compare chains, not heights. |

## Not covered

Liveness, three ledgers, unequal weights, two lost disks without a [recovery](way-back.md), a rolled-back disk that is trusted, pruning, snapshots, reads
and the inventory's own undo. Those are left to the simulator.
