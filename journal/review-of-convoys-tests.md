# Review of the tests and promises that changed with convoys

This comes from reading the changes. Nothing was built or run. No test was deleted.

| File | What changed | Verdict |
|---|---|---|
| `sim/src/rules.rs`, `check_keys` | In an opened partition a gateway must accept none of a rival's keys. It is still an equality, and unchanged for validators, a gateway's own accounts and listed partitions. | As strict. It follows the stronger promise of privacy. |
| `sim/src/rules.rs`, `changing.rs`: intents | A finish that releases legs skips the rules of sale, and the books judge its units exactly. A suspended account must get no intent. | As strict for older operations. A gap in the new judge: deadlines, a ledger's leaving and overlap may justify an intent's refusal, but nothing fails if the intent is granted in spite of them. Its comment claims more. |
| `sim/src/books.rs`, `overlap.rs`, `audit.rs`: intents | An open intent justifies `replacement_open` and a lasting `pending`, and a revocation then takes only the legs that are to go. A booking with an intent must not read as booked, or be replaced. | Looser and stricter, only under an intent, as the new promise says. |
| `sim/src/books.rs`, `clients.rs`: give-ups | Two outcomes count as one if they differ only in the half of the digest that a give-up lacks. Certificates of intents, finishes and such give-ups are verified without their operation. | Looser, only for steps of a change. The half digest is justified. The rest is a gap: the simulator doesn't tie those certificates to a request, though the gateway's and commands' tests do for whole changes. |
| `sim/src/books.rs`, `may_be_pruned` | The key of a give-up by digest may be pruned after a week, although its pools aren't retired. | Looser. `changes.md` allows it, but `guarantees.md` doesn't. |
| `sim/src/votes.rs` | A signature on a single vote may count without having been sent, if that vote was judged in a longer list. | Slightly looser, for the sake of the simulator's forgers. The vote is still judged, but a leak of such a signature would pass. |
| `sim/src/questions.rs` | One check is also skipped while the convoy engine holds a further 2a. | As strict: the same exemption, for the new path. |
| `sim/src/retired.rs`, `turn.rs`, `wire.rs`, `adversary.rs`, `faults.rs` | The same checks and faults now reach convoys, and power cuts aim at lists. | As strict without convoys, and wider with them. |
| `check/src/amending.rs`, `keeping.rs`, `legs.rs`, `extending.rs`, `partners.rs`, `side/`, `sharing/` | Added pools are judged as sales, and kept pools must keep their units. A mark needn't stop a change that is under way. | Stricter. The exception for marks is in `changes.md`. |
| `check/src/control.rs` | Closures bind added pools, and deadlines bind intents and what a finish releases. | Stricter. |
| `check/src/refusals.rs`, `partial.rs`, `history.rs`, `json.rs` | More reasons and effects are possible, only for the new forms of request. | As strict for the older forms. |
| `check/src/bookings.rs`, `feed/` | An operator's feed needn't show a booking that has no leg of its ledger, and its reads of one go unjudged. Items of intents have their own judge. | Looser, and justified: a replacement can now drop a ledger. |
| `check/src/revocations.rs`, `changing.rs` | A booking that a change names is treated like one that lost legs, even if the new partition refused the change. No revocation is then required to end it, and later cancels aren't held to their deadline. | Looser than the promise needs, only for such bookings. Nothing here demands that a revocation takes the other legs after a failed change. The simulator does. |
| `consensus/.../convoys/sea.rs`: evidence | Any evidence used to fail. Evidence that verifies and names the twins' key now passes. | Looser, and justified: the twins do equivocate. An accused correct validator still fails. |
| `sea.rs`: the tick before `submit` | The gateway's replica gets a tick first. | As strict. A node also ticks before it serves requests. |
| `convoys/mod.rs`, `a_validator_signs_and_sends...` | Heartbeats were forbidden everywhere, and now only in opened partitions. The other bounds stand. | Looser, and justified: base chains now judge their captains. Base chains' heartbeats have no bound of their own here. |
| `scenarios/crowd.rs`, `storms.rs` | The old tests keep their bounds without convoys, and new ones run with them. | Stricter. Some events are still tried only without convoys. |
| `gateway/.../lagging.rs` | The false validator sends its quorums unasked, and no longer waits for a frame from the gateway. | The same assertions. It no longer shows that a gateway speaks first, which a dormant one needn't. |
| `gateway/.../cluster.rs` | It verifies both certificates of a change, and that they belong together. | Stricter. |
| `chimera/.../commands.rs`, `a_certificate_proves...` | It flips the bits of each bitmap, also in a quorum's parts, and demands that there is one. | As strict. One run tries only the form of quorum that it gets. |
| `chimera/.../service/selections.rs` | Only additions: a list that lacks a partition must fail. | Stricter. |
| `node/.../damage.rs`, `crashed` | It finds the journal and renames it to the fourth worker's. | As strict, and it also tries another worker's journal. |
| `node/.../cluster.rs`, `a_busy_partition...` | It now adds batches of 15,000 bookings before it expects a worker, and then demands the return to the convoys. | Looser at first: a busy thread alone needn't earn a worker. That follows the design. With all processes under load, it shows less surely that peers may disagree. Stricter at the end. |
| `inventory/.../late_evidence.rs`: former expected failures | Seven tests lose `should_panic`. One of them now runs on certificates without operations, and no longer with them. | Stricter. |
| `late_evidence.rs`: two changed cases | A hold stays expired only once a cancel has found it so. A late cancel leaves a held replacement standing, and can be repeated. | As strict, by the new rules in `recovery-cases.md`. |
| `known-issues/scripts/next-recovery-undoes-late-recovery` | It now demands that the bookings stand before the second loss. The default story no longer cancels a leg of the replacement, and `--replaced` is gone. | Stricter in its verdict, but **narrower**: no promise calls for dropping the two stories. `--resold`, which was the listed bug, keeps its story. |
| `known-issues/list`, `fixed` | Four scripts move to the fixed ones. | Stricter. Both leaks of privacy leave a smaller one, which is listed. |
| `record/lib/model/lives.py` | The model expects `replaces` in a held replacement's feed items. | As strict. The model had lagged behind the manual. |
| `wansim/src/world.rs` | It runs with convoys off. | Its checks are the same, but it **covers less**: its waits in faults say nothing of partitions in convoys, or of leaving them. Its README says that it has none. |
| `models/rejoining.py` | One more rule, with two expected results. | Stricter. |
| Unit tests in `credentials.rs`, `batcher/write.rs` and `rota.rs`; `net/tests/common`, `full_evidence.rs`, `recovery.rs`, `recovery/sides.rs`, `seeds.rs`; the simulator's `amending.rs`, `keeping.rs`, `workload.rs`, `process.rs` and `world.rs`; `check/src/keys.rs` and `lib.rs` | Mechanical edits and additions. | As strict. |

## Promises

Older promises that became weaker:

- A read may also show `pending` while a booking changes its suppliers, which can last an hour.
- A kept leg keeps its deadline only if it gains no pool with an earlier one.
- Partners and gateways now learn the term of the anchor's base chain, and the rough volume of each of a partition's ledgers.
- Two more ways to learn a ledger's partners are admitted: how far a validator has followed another ledger's handovers, and the name in a busy partition's connections.
- An operator's gateway is now said to get each account's name and keys. Every gateway got them before, so this is no loss.

Older promises that `guarantees.md` still states without an exception that they now have:

- **Errors.** "An attempt that got an `error` changed nothing." A change whose key is taken in the new partition gets `key_reused` after its intent, which uses a key and shows in the feed. Only the known issues say so.
- **Keys, and Cancels.** A key lasts until seven days after its pools are retired. A change that another gateway gave up is remembered for just a week, and a repeat is then refused for another reason.
- **Replacements.** "`replaces` ends the old booking if and only if the new one commits." A change of suppliers uses `replaces`, and leaves the old booking standing with its kept legs.
- **Closures and rules.** A revocation ends a booking on every ledger. During a change, one of a leg that is to go spares the others, unless the change fails.

Exceptions in the new promises:

- The traveler has both the old and the new legs if the old partition, or every gateway of the account, is dark until the intent expires.
- So too if a ledger of the old partition removes the account meanwhile. A repeat then says only `unauthorized`.
- Whoever validates both partitions of a change can link them by its key.
- Accounts' names and keys are hidden only in partitions that opened by themselves. Others still see when an account arrives or its keys change, and the timing on a base chain can name it.
- A process also answers about an opened partition to whoever holds a key that one of its sides has been told of, or shows a quorum's signature from it.

## After this review

`guarantees.md` now has the exceptions for replacements, give-ups and revocations. The error that changes something is a known issue, and the promise stays.

`wansim`'s test of a random third failed once its draw hit a leader: one election skipped a successor, and the skipped term was first entered 23 ms after the next, so it counted two. It now allows one such term, and none at all unless a leader is hit.
A second reading found the old count wrong, and the new test looser in just that case and still dependent on the order of the two terms.

Further judges of the simulator had a reading of their own. `freed_without_verdict` is looser, since a merge undoes void blocks and their holds expire again. `check_signatures` excuses a lone signature on a vote that was judged in a list, for the sake of its own forgers.
`check_row_before` is too loose: any 2a in the engine's queue skips it, where it should demand the least of those heights. Both are mended. A row must now reach the least of this 2a and the locks of later ballots, and a lone signature is excused only if a forger has really made it.
