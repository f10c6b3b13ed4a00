# Review of the tests and promises that changed with counts and lazy gateways

A model that wrote none of these changes read those from dee89216 to 2d09c2fe, and one later change to `signals.rs`. It built and ran nothing. A looser test is *justified* if the old one was wrong, and the new one is as strict as the promise allows.

## The checker

| File in `crates/check` | What changed | Verdict |
|---|---|---|
| `src/keys.rs`, `side/mod.rs` | An amendment or a cancel of some legs that got no answer may have freed its leg. | Looser, and justified: a write without an answer may have taken effect. It holds only for that leg and from its sending on, and a new test shows both. |
| `src/legs.rs`, `amending.rs` | `marked` and `cancel_until_ms` name a leg of the old booking, which must be one that bars the replacement. | Looser in its range, and stricter in which leg. Justified: 0.5.0 answers so. The number goes unjudged if the history lacks the old booking. |
| `src/control.rs` | The same, and deadlines now bind a booking that has lost legs. | Stricter. |
| `src/standing.rs` | A removed account that has sent a change in a partition may finish it there, and be refused as suspended. | Looser, as the new promise is, but more than it needs: the allowance never ends. No booking or cancel passes by it. |
| `src/changing.rs`, `revocations.rs`, `bookings.rs`, `partial.rs` | A refused change no longer spares a booking from revocations. An intent's expiry, and what bars one, are judged. | Stricter. This closes a gap of [the last review](review-of-convoys-tests.md). |
| `src/sharing/capacity.rs`, `counts.rs`, `mod.rs`, `refusals.rs` | Sales, versions, refusals and reads are held to counts. | Stricter. |
| `src/sharing/census.rs`, `stock.rs` | A pool that has had a count isn't searched for each unit, and a number may be stocked again. | Looser only for such pools, whose numbers come and go. `record/changes` sells them out instead. |
| `src/refusals.rs` | The three new reasons fit only their own operations. | Stricter. |
| `src/json/`, `history.rs`, `lib.rs`, `report.rs`, `side/reads.rs` | A file is split, and counts are read. | As strict. |
| `tests/violations/changing.rs` | It has only new cases. | Stricter. |

## The simulator

| File in `crates/sim` | What changed | Verdict |
|---|---|---|
| `tests/seeds.rs`, `src/coverage.rs`, `main.rs` | The test adds seeds up to 575 while a path is unreached, and the program demands every path from 576 runs on, not from 192. The convoys' 36 seeds are gone. | As strict about promises, since every added seed must pass. Looser about reach: a path may become three times rarer unnoticed. More paths are demanded. |
| `src/convoying.rs` | Three seeds in four have convoys, and pairings end late. | Another workload. 144 fixed seeds have convoys, as every node has, and only 48 have none, where 192 had. |
| `src/sabotage.rs`, `tampering.rs`, `perjury.rs`, `piracy.rs`, `script.rs`, `workload.rs` | Attacks are more frequent, and there are new ones and new goals. | Stricter. |
| `src/audit.rs`, `overlap.rs` | The free units of a pool that owes some may read as pending. | Looser, and justified by the promise. It takes the replica's word for the debt, which is compared with the books only in the calm. |
| `src/pulling.rs` | A pool with a count may send placed units home. | **Looser than `capacity.md`**, in seeds with counts: it needn't owe any, and the number isn't bounded. `inventory/tests/inventory/capacity.rs` tests the bound. |
| `src/books.rs` | The key of a `set_rules` or a count may be pruned a week after its pools are retired. Limits count kept legs. | Looser, and justified: the promise about keys says just that. Otherwise stricter. |
| `src/rules.rs` | A removed account's last keys may finish, repeat and be refused where it has had a change. Intents are held to deadlines, leaving and overlap. | Stricter for intents. For removals it is as loose as the checker, but the last check of keys still needs an open intent. |
| `src/changing.rs`, `clients.rs` | `rules.rs` now judges an intent's deadline, and a step's certificate is tied to its command. | Stricter. |
| `src/keeping.rs`, `amending.rs`, `offering.rs` | Legs gain pools and are dropped, and each leg's units are counted. | Stricter. |
| `src/questions.rs` | A row may be as low as a lock of a later ballot. The check is no longer skipped while another 2a waits. | Looser in the first case, which the old one judged wrongly, and stricter in the second. |
| `src/votes.rs`, `signals.rs`, `loans.rs`, `counting.rs`, `types/src/testing/` | Only forgers' signatures are excused. Lists, last votes, loans and counts have new judges. | Stricter. |
| `src/signals.rs`, late leaves | A block for which a validator has already signed a 1b isn't late when a slice brings it. | Looser, and justified. In the failing seed's trace a captain built heights 138 and 139 in order, and its successor listed the very same 138. A first vote below a higher one still fails. |
| `src/turn.rs`, `chains.rs`, `process.rs`, `restarts.rs`, `smuggling.rs`, `world.rs` | They follow the node, and feed those judges. | As strict. |

## Other tests

| File | What changed | Verdict |
|---|---|---|
| `consensus/.../storms.rs`, stuck partitions | The new variant with convoys failed once partitions left their ballots in shifts. It now counts CPU from 120 s on, not from 90. | **Looser, and not justified.** Its timing changed after a failure, and nothing bounds the CPU of those 30 s. The variant without convoys is as strict as before. |
| The same, a booking that leaves the queue | A new variant with convoys and a third of the time was deleted two minutes after it came, since its bounds "don't fit". | **Not justified.** What failed isn't recorded, and only the variant without convoys is left. |
| `consensus/.../lone_blocks.rs`, `sparse_leaders.rs` | Three scenarios went with the code that they tested, which no node ran. Three moved unchanged. | As strict for what remains. |
| `consensus/.../followers.rs`, `convoys/newcomers.rs` | A first bundle's scenario has an engine now. | As strict: eleven trips in both. |
| `consensus/.../sea.rs`, `crowd.rs`, `cluster.rs`, `dormancy.rs`, `convoys/mod.rs`, `src/fakes/` | The drivers run the engine's jobs, and there are new scenarios. | As strict. |
| `consensus/src/convoy/beat.rs` | The longest beat is 96 ms, not 192. | As strict: still an equality, with the new limit of `tuning.md`. Beats that are left out have their own test. |
| `consensus/src/reads/tests.rs`, `safety/read_index.rs`, `inventory/src/policy/departures.rs`, `gateway/src/router/synopsis.rs` | They follow new types. | As strict, but that the last no longer asks for another party, which its type can't express. |
| `gateway/tests/api/changes.rs` | `open_intent` darkens the railway after the change has begun, and waits 4 s, not 0.5. A taken key must leave no intent. | Stricter. The old way to an open intent is now an error, which a new test demands. |
| The same, `stay` | It repeats a read that got a passing error. | Looser in time, and justified: no read is promised within a second of a restart. The first answer is judged as before. |
| `inventory/.../privacy.rs` | It asks for the last departure, and not for a bundle's whole sight. | The same fact, one layer lower. |
| `inventory/.../lost_intents.rs`, `client/tests/client/cases.rs`, `chimera/.../openings.rs` | More is compared. | Stricter. |
| `node/.../backups.rs` | The founder never runs the ledger that it omits. | As strict: the old setup made a disk that had lost a log. |
| `node/.../damage.rs`, `common.rs`, `directories.rs` | Copies need no child process. | As strict. |
| `clients/schemathesis.toml` | 413 counts as a rejection. | Looser, and justified: it is one. The hooks already allowed it, and still demand 400 otherwise. |
| `record/` | Counts are an option, with lies of their own. | As strict without it. |
| `benchmarks/many-partitions`, `pull-funnel` | The CPU of a read leaves out the bystanders', and there are more samples and steps. | No verdict changed. A read's CPU can't be compared with earlier figures. |

`crates/faults`, `crates/wansim` and `known-issues/` are unchanged.

## Promises

P1 to P8 have the words that they had in 0.5.0. These lesser ones are weaker:

| | Before | Now |
|---|---|---|
| A removal | It took all of an account's keys at once. | They still read and finish where a change is under way, for up to an hour. |
| Both legs of a change | Only a dark old partition, dark gateways or a removal left both. | A removal doesn't, and the text admits that a dark new partition can. Release 0.5.0 had no such changes. |
| `pending` | | It also covers free units that may be owed, only in pools with counts. |
| A `local` read at a gateway | It had each decision as it came. | It has other parties' blocks about a second late. |

**A removed account could renew its keys.** Every new booking with a time limit began the 30 s again, even one that was refused because of the removal. So it could go on reading for days, with no change under way. 050e10d0 has mended that, with a test.

| New delay | Its bound | Verdict |
|---|---|---|
| Lazy verifying at gateways | 800 ms on a base chain, and 900 ms in convoys. Own batches, tokens and `latest` reads don't wait. | P4 to P7 hold. It was 1.2 s until 17d8d13c, which was over the second within which all replicas are to know an answer. |
| A base chain's pace | 150 ms, measured by its own quorum alone. | P5 and P6 hold, since no partner can slow it. |
| Voters sleep through a due block | 5 s, before which a voter never blamed a leader. | P7 holds. The next write ends the hold first. |
| A faulty base leader holds transfers back | One to three seconds, until others carry them. | P6 and P7 hold. |
| Stalled partitions wait for a shift | None is stated. 300 took 95 s in a scenario. | Base chains never wait, so P5 holds. Moves have the operator's own lane, so by reading P6 holds, but later. No test shows that P7's two minutes for replacing a leader hold with thousands of partitions. |

`guarantees.md` says that replacing a captain waits for no turn. That is so if the captain is silent. One that only starves its partitions is deposed after one of them has entered a new term, which takes one shift.

With 24 ledgers, other ledgers' bundles waited up to 48 s after an outage, and after a great overload an earlier build's pulled units weren't shown to come home. Both are [known issues](../docs/known-issues.md#slow-answers). So P6 is unconfirmed under overload.

## Voting rules

No rule for casting a 1b or a 2a has changed. `safety/listed.rs` still makes a digest only of cast votes, and `read_index.rs` counts as before. Padding may skip the same votes as before.

One condition of a vote is wider: a voter skips an import's proof if MACs show a quorum's 2a votes on its source. `models/imports.py` wasn't changed, but covers that. Its believers need only a decided source, and it goes on when nobody can prove that any longer.
The MACs are on the vote's own digest, and a scenario shows that a polka's can't pass for them. Holding timeout votes back has no model. It bears only on progress, and `models/convoy_leaders.py` doesn't have it.
