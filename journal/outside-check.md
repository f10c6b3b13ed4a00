# An outside check of the promises

A model that wrote none of the code listed the promises, recorded what clients sent and got back while nodes failed, and checked
each record. It also reviewed every change to an existing fault test since 0.1.0 (207feaa). Unless stated, runs were on `small`, on one
machine with 32 cores that other builds and simulations kept busy. There were three checks: [the last before the release](#the-check-of-8f3b3eb),
[one of 0.2.0's features](#the-check-of-020), and [an earlier one](#the-check-of-46dc246), whose failures are kept here.

## The promises

| | Promise | Judged here by |
|---|---|---|
| P1 | A certified bundle stays on every ledger, through crashes of any or all processes. | both checkers |
| P2 | No reader sees some legs of a bundle and not others. | both |
| P3 | No unit is held by two committed bundles, in one partition or two. | both |
| P4 | A read shows a prefix of the order and includes its tokens. A `latest` read is linearizable. | both |
| P5 | Base chains keep committing while a ledger is cut off or overlap is lacking. | `chimera faults` |
| P6 | A ledger doesn't fork, and can bring its free units home whatever a partner does. | `chimera faults`, for a dark partner only |
| P7 | No validator or account can stop another account's bookings or move the end of its holds. | one scripted case of a costly booking; faulty validators are left to the simulator |
| P8 | A marketplace is sent nothing of another's bookings beyond availability. | a search of gateways' disks, and their reads |
| API | Keys, refusals, lowest units, holds, moves, searches, feeds, retirement, caps, rotation and `overlap` answers are [as documented](../docs/guarantees.md#promises). | `chimera check` |
| Disks | An old, empty or damaged disk is caught up or repaired before it votes or answers. | both, and scripted cases |
| Progress | Each step of a fault run takes under 30 s. | `chimera faults` |

## The check of 8f3b3eb

Another model, which also wrote none of the code, judged the promises above and those of [each operation](../docs/guarantees.md#what-each-operation-promises)
on release builds. **No run gave a wrong answer. Three fault runs failed to make progress:** two on a starved machine, and one through a fault of the product.

### On the reference layout

Each run had 145 validators on 25 machines, 0.1% loss, two marketplaces and 30 s of load, with its faults from the 15th second. `chimera check --scope all` found no
violation in the 19.5 million lines, and every booking got a final answer. Each of the five generators has pools of its own, and its history was checked alone.

| Workload, at 25,000 a second unless stated | Faults | p50 / p99 / p99.9 in ms | Longest gap |
|---|---|--:|--:|
| `rush` | All validators of us-east are killed for 3 s. Later a heavy validator restarts on an empty disk. | 287 / 1,592 / 3,369 | 0.9 s |
| `hot-city` | Three machines are paused for 4 s. Then a marketplace's gateway and an operator's are killed. | 261 / 2,370 / 3,826 | 3.1 s |
| `moves` | Every process is killed for 1 s. | 269 / 7,045 / 7,934 | 6.3 s |
| `holiday` | Five changes of validators take the hotel's margin away and give it back, and a heavy validator leaves rail and rejoins. A machine is killed. | 257 / 717 / 915 | 0.5 s |
| `holiday` at 5,000, beside `faults --wide --url` | Two machines are killed, one is paused, and then a machine with two gateways is killed. | 259 / 1,521 / 3,043 | 2.6 s |

The fourth run stands in for `churn`, which needs a localnet. Only the fifth has pulls, caps and revocations; its own 14,000 lines passed too. It has a lower
rate because those clients read every feed to its end.

### On one machine

A new client and checker of about 130 lines of Python has two marketplaces compete for shared, capped pools in four partitions, with holds, cancels and revocations.
Meanwhile it kills, pauses, cuts off, wipes and damages validators and gateways. It checks each outcome, double sales, caps, fresh reads, lost units, each account's feeds and
gateways' disks. It found the three lies that were planted in each record. An upgrade stops a localnet of 207feaa under `moves`, starts the new program on
its files, reads every booking back, repeats 1,000 keys, confirms an old hold and verifies an old certificate.

| Run | On a slightly earlier build | On 8f3b3eb |
|---|---|---|
| `faults --wan --loss 1 --wide` (801001) | **Failed**, with a gap of 31 s. Repeated at a lower load, it passed with a gap of 22 s. | **Failed**: some damage was never repaired. Its longest gap was 21 s. |
| The same with `--drills` (801002) | **Failed**, with a gap of 38 s. Repeated at a lower load, it passed with a gap of 15 s. | Passed, with a gap of 7 s. |
| `faults --wide --faults damage,wipe,rollback,kill-all` (801003) | Passed. | Passed. |
| `bench` and `check`: `hot-city`, `moves`, `rush` and `churn` at 1,500 a second, with two marketplaces, WAN delay and 1% loss | Passed, 502,000 lines. | Passed, 504,000 lines, with a validator killed in the first three. |
| The new checker | Passed twice: 2,704 bookings, and 1,029 sales of a unit last sold in another partition. | Passed: 1,253 bookings, and 506 such sales. |
| The upgrade | Passed: 32,189 certified bookings were read back. | Passed: 35,012 were. |

**Starvation still stops bundles.** The first two failures came while other work raised the load average from 75 to several hundred. Each partition's thread needs
about a sixth of a core in these runs, and a profile showed no hot spot. The partition of all three ledgers costs most and stopped first, and its live leaders were replaced up to
eight times in 35 s. The repeats were made to tell load from a bug, and don't cancel the failures. Their long gaps came in both networks in the same seconds, in one of them with no process down.

**A validator never repairs its copy of a partition that it has left.** `churn` had removed a validator from air, and `damage` then hit its old copy of air's base chain.
Peers don't serve a former member, so it went on reporting that it was repairing the damage. No ledger needs that copy, and no answer was wrong. It was not mended in that build.

### Changes to tests since 7fc4a5a

No seed was changed, and no limit on the product's time was raised.

| Commit | Change | Judgement |
|---|---|---|
| a44e4be | The simulator's quota for exhaustion is raised to cover what a ledger has already used, and the adversaries get longer to send their markers. | A limit and a deadline grew, but both belong to the set-up. The markers needed grow with the quota, and the product's deadlines are the same. |
| 5fa7186 | The moves home are repeated if a put-off move ran meanwhile. A pull that no replica had seen, and a replacement that ended with its original, are excused. | **Slightly looser**, in cases that a ledger can't wait for. |
| ea33aee | Until a side has heard from its base chain, any version of a pool's rules so far justifies a refusal. | **Slightly looser.** Only the version that came with the units could be right. Sales are judged as before. |
| 3ffe65d | An `overlap` read may show a hold as expired if it has lapsed on any ledger. | **Slightly looser**, since the lapse may have come after the read. Its other change, to the feed's cursor, is as strict. |
| f02cc72 | In old age, while a pool's revocation is open, the product's feed says in which block a single revocation takes effect. | **Slightly looser**, since it takes the word of the code under test. The revocation is still due once the pool's is done. |
| 97a6266 | Revocations of pools take a third of single revocations' share, and conditional moves 20 of ordinary moves' 85. | Old cases are rarer, and none is gone. The new judge learns the block from the product, but checks that exactly the covered bookings end. |
| 6ffa608, 6e285e0 | An `unsettled` answer is judged only in the block that first gave it. A validator counts as unready in the turn in which it rejoins. | As strict. The old judges were wrong. |
| f14925b | `check` judges shared pools, deadlines, terms and operators' reads. A read that counted an `overlap` block no longer binds later reads. | Stricter. The exception follows the API. |
| d3d2058, d34f657, 59c84ad, 2f713d9, baafd83, f1b3384 | They add judges and assertions, or shorten a wait. | Stricter. |
| 58e5b45, 10a728e, 04960cb, a5573a3, fd0cf2b | Retries get new keys, an old answer is put straight into a block, a scenario's heights grow by 200, a pass may wait a second, and packets may be jumbo. | As strict. The last two follow the product. The fuzzer now allows jumbo packets at both ends, but `links.rs` keeps the small limit. |
| 201f1f4 | The timed simulator can make restarts slow. | The default is unchanged. |
| 715b496, e687e8d, 166730d, e93e46f, 637d14f | Tests and checks run side by side, and cycles of imports fail. The experiments are no longer built. | As strict for the product. |

The other commits add tests, or rename and move code with the same assertions.

### What was read, and what was not checked

Reading found no way for one faulty leader, account, gateway or partner to cause a wrong answer. It covered the new check of summed votes, passing over reported locks, changing
the view early, the spreading of overlap proofs, jumbo packets, reloading tokens, and how ledgers serve pulls, charge caps and revoke. One weakness was read and not tried: a revocation
of one booking names its key, so it misses a replacement that is made while it waits behind a pool's revocation. Revoking the pools would still end that.
The simulator did find what this reading missed: an `overlap` read could misname a new pool after a rival block, which 21c4a44 mends.

The code for joining ledgers and the gateway's side of pulls was not read. No run had real power cuts, Byzantine processes or a ledger that joins, and the new checker met
no `overlap` answer. 7e3a512 and 21c4a44 came after 8f3b3eb, and were read but not run.

## The check of 0.2.0

No run sold a unit twice, broke a cap or lost a certified bundle. The check found one wrong answer, a `sold_out` that came too
early, and that was mended before c4782b4. The binaries were built with the `sim` profile.

### What is new, and how it was judged

A new client and checker of about 300 lines of Python was written from `docs/api.md`. Two marketplaces book scarce units in five
partitions with 36 or 72 writers, with WAN delay and 1% loss. Meanwhile it kills one validator, two, some gateways or every process. It pauses
processes, cuts off a region, darkens air, changes validators, and restarts validators and gateways on old and empty disks. It ends
by killing everything, and reads every booking and feed, and every pool at every validator. About 3% of the certificates go through `chimera verify`.
No workload of `chimera faults` or `bench` has shared pools or caps, so these are their only fault runs on real processes.

| Promise | Judged by |
|---|---|
| A pulled unit is sold once, and none is lost. | No two bookings' times of certain holding overlap. At the end each unit is in exactly one partition, and one partition can sell out each scarce shared pool. |
| A booking pulls for up to 6 s, and passes a source over after 3 s. | Four clients book from a pool that has plenty, all on the base chain, and each refusal is timed. |
| `max_per_account` holds over all partitions. | What an account certainly holds never passes the cap. At the end each account can take exactly its cap, so no quota was lost. Some runs change the cap amid kills, and judge by the highest. |
| A revocation ends whole bundles, and closed or retired units aren't sold. | Each booking's state and every leg's pool are compared with a replay, as they are for holds, replacements and cancels of some legs. |
| A move with `same_units` or `all_or_none` keeps its condition, and takes no booked unit. | Each outcome. |
| A read with `overlap` shows such bundles, and they are upheld. | Such reads are replayed like the others, and each booking that accepted `overlap` is repeated for a `full` answer. |
| A ledger and a partition can be added to a running network. | Both are added under load in every run. The new partition then pulls, shares the caps and meets the remaining faults. |
| A checkpoint serves after a change of validators. | A command books from one in three partitions. |
| A dormant partition wakes. | After 50 s of quiet its leader is killed. The next booking took 0.4 s. |
| Pruning takes only what is retired, and a retired name stays so. | Another script retires 3,072 of 12,288 pools, and restarts the network five times with its clocks up to 33 days ahead, with a kill each time and empty disks at the last. |
| P8 | No gateway's disk or feed has a key of the rival's. |

Five lies were planted in each of three records: a double sale, a unit over the cap, a lost booking, a lost unit, and a revoked bundle that
keeps a leg. All were found. The checker's first draft had two mistakes that gave false alarms and hid lies: it expected a revocation to end a
booking whose leg on that pool was already cancelled, and it counted later bookings in the final reads.

### Runs

| Run on c4782b4, at a load average of 25 to 150 | Result |
|---|---|
| `faults` with the three command lines and seeds that [failed on 46dc246](#the-last-runs-of-that-check): 779001, 779002 and 779003 | Passed, 267,000 lines. |
| The same with the seeds 791001, 791002 and 791003 | Passed, 312,000 lines. |
| `bench` and `check`: `rush`, `hot-city`, `moves` and `churn`, for 15 s each at 1,500 a second, with two marketplaces, WAN delay and 1% loss | Passed, 502,000 lines. |
| The new checker, three runs | Passed: 5,561 bookings, and 2,613 sales of a unit that was last sold in another partition. After a fault, bookings resumed within 5.3 s. |
| Pruning | Passed. The 512 old bookings read as `unknown` with `pruned_ms` from day 9, the 411 others stood, and no retired pool could be stocked or booked. |
| An upgrade of a localnet that 0.1.0 ran, stopped under load | Passed. All 27,405 bookings were read back, 1,000 keys gave their first outcomes, an old hold was confirmed and an old certificate verified. |
| The tutorial, but for `cargo install` | Every command did what it says. |

On 1f9b74a, which changes the repair of lost blocks, the runs with `damage` (779003 and 792003) and one of the new checker passed too.
On 16fc46f, after four more fixes, so did one with `damage` (793003), `faults --wan --loss 1 --wide` (793001) and another of the new checker.

The same runs passed on c418a08, without the fresh seeds. The three old failures came at a load of 125 to 230, and their seeds were repeated
only at up to 105. A seed doesn't fix the timing either, so these passes don't show that starvation is cured.

**A shared pool was called sold out while hundreds of its units were free.** On c418a08 and a build shortly before it, that happened nine times in two runs,
just after a restart, a pause or a cut. Seven of those final refusals came within 0.25 to 2 s, where a source is promised 3 s. A gateway passed over any
source that it was still catching up with. a1fa534 made it wait, but one refusal in two further runs still came after 0.34 s, because such a source
wasn't even on its list. 06de692 mends that, and none has come early since.

Five such refusals remained in the runs on c4782b4, after 4.1 to 6.5 s in which the gateway or the ledger was away. The API allows them, but a
marketplace can't tell them from a real `sold_out`.

**`chimera check` judges little of shared pools.** Once a pool has been shared, it finds double sales and units that were never stocked, but
no lost unit and no false refusal. It doesn't enforce a cap that only `--inventory` gives.

### Changes to existing tests since 0843ff6

No limit on time or events was raised.

| Where | Change | Judgement |
|---|---|---|
| Simulator, `sell_a_unit` | The sale at home may be refused if any unit of that pool was pulled meanwhile. | **Slightly looser.** It accepts any reason, where only `sold_out` could be right. |
| Simulator, `check_feeds` | A comparison is skipped if just one side calls the cursor pruned, and that side has an undecided block. | **Slightly looser.** Any undecided block serves, not only one that prunes. |
| Schemathesis | `/v1/sets` may answer 400 to a request that fits the schema, and so may an approval's `partners`. | **Slightly looser.** The clients' tests would still see a route that always refuses. |
| Simulator, the mix | Pulls are 6% of orders, so accounts' others are 56% for 62%. A faulty leader no longer follows a twin's forged block with more. | Each old case is a little rarer, and none is gone. |
| Simulator, `check_holds_came_home` and `check_all_came_home` | They excuse the very units that were pulled after the moves home began. The first also excuses a hold whose held replacement runs out in an unsettled block. | As strict, by the documented limits. |
| Simulator, `calm_down` | A move that was rightly put off needs no answer in a partition with a Byzantine ledger. | Follows the guarantees. Sound partitions must still answer it. |
| Simulator, `check_stock` | A shared partition need not show a pool as retired if it lacks the pool or was added later, and shows none of its units. | As strict for every unit. |
| Simulator, `await_whole_disks` | A gateway that restarts during the repairs is scrubbed again. | The goals and the last check of each disk are the same. |
| Simulator, lapsed holds | A hold that lapsed in a solo block must end in the next joint block, even if that block's time is before its deadline. | As strict. It demands one outcome, the documented one, and arises only when a ledger's clocks were fast. |
| `disks.rs`, a lost block | The scenario loses all of that validator's fetches, since a repair now names its block. | As strict. |
| Simulator, added partitions | Chains, rules, restarts and coverage are judged from the partition's own beginning. | The old seeds add no partition. |
| Simulator, `covers`, unsettled moves, forged pasts and decay | A gateway needs a reason to lack records, and a move to be put off. Gateways are offered forged pasts again. Damage before the latest votes must not take them. | Stricter, and it closes gaps that the earlier check found. |
| `partner.rs` | The limit of 16,384 handovers is gone, so the test asserts that 16 stay in memory. | Follows the feature. |
| The inventory's tests of pruning, and the log's | They follow pruning in steps, and the headers' copies. | As strict. |

### Not checked in 0.2.0

Real power cuts, separate machines, `tessera`, Byzantine processes, a release build, and a process that starts from a checkpoint. The API doesn't
show whether a retired pool has itself been pruned, so only its answers were judged. The new checker met only 16 `overlap` answers and 83 such reads
on c4782b4. Of the rules it tried only `shared` and `max_per_account`.

## The check of 46dc246

### Method

Besides `chimera faults`, `bench` and `check`, there was a second client and checker of about 220 lines of Python, written from
`docs/api.md` alone. Its 40 writers book, cancel and move scarce units in two partitions, and its 16 readers favour the process
that was just hit. It kills all validators or all processes at once, pauses and cuts off a minority or half of the core, darkens a
ledger, and restarts validators and gateways on old and empty disks, also together with a kill of all validators. It then kills
everything, repeats 1,000 keys, and reads every booking, and every pool at every validator. Each read must equal a replay of the
answers up to its height. Four lies are planted in each record, and all must be found. It has no BLS code, so a sample of 3% of
the certificates goes through `chimera verify`.

There were also 28 scripts that each reproduce one fault of 0.1.0: eight of disks and twenty of answers, keys and clients.

### The last runs of that check

No run gave a wrong answer. **Three fault runs failed to make progress on 46dc246, and their causes were not mended then.** The load
average was 125 to 230 while they failed.

| Run on 46dc246 | Result |
|---|---|
| `faults --wan --loss 1 --wide` (779001) | **Failed.** After two of the four core validators were killed and came back, the partition of all three ledgers had a gap of 35 s and went through ten terms. So starvation is eased but not cured. |
| `faults --wide --faults damage,wipe,rollback,kill-all` (779003) | **Failed**, and not through load. A bad page hit the header of the newest log file on two validators, which costs the whole file with its latest votes. They hold 44% of rail, which stopped in `air+rail` for the remaining 200 s. That fault is meant to stay within what the network repairs by itself, so it will fail again now and then. |
| `faults --wan --loss 1 --wide --drills` (779002) | **Failed**: the last `validators set` of `lose-overlap` changed nothing. The runner shows only standard error, which was empty. Probably the command refused for fear of losing the quorum. |
| `faults` (779004), `faults --wan` (779011) | Passed, at a lower load. |
| `bench` and `check`: `holiday`, `rush`, `hot-city`, `moves` and `churn`, for 15 s each at 1,500 a second, with two marketplaces, WAN delay and 1% loss | Passed, 620,000 lines. |
| The second checker, with WAN delay and 1% loss | Passed: 9,711 bundles and 30,000 reads. |
| The second checker, with neither | Passed: 18,217 bundles and 40,000 reads. |
| P8 | A gateway with only its account's key has none of its rival's booking keys on its disk, and shows none in reads. |
| The scripts | 26 passed, and two don't build. |

Two commits followed, on standbys' heartbeats and on the outcomes that validators keep. They address none of those failures, so the
passes below, with new seeds and at a lower load, don't cancel them.

| Run on 19e6058 | Result |
|---|---|
| `faults`: `--wan --loss 1 --wide` (780001), the same with `--drills` (780002), `--wide --faults damage,wipe,rollback,kill-all` (780003) | Passed, 380,000 lines. |
| `bench` and `check`, as above | Passed, 620,000 lines. |
| The second checker, with WAN delay and 1% loss | Passed: 9,723 bundles and 29,000 reads. |
| The scripts | 23 passed, and two don't build. The three of the Python and TypeScript clients weren't repeated. |

The second of those three failures was [mended afterwards](damaged-disks.md#a-lost-header), and so was [the probable cause of the third](roll-call.md#false-refusals).

### Earlier runs, and what they found

| Commit | Run | Result |
|---|---|---|
| 337f312 | `faults`: `--wan --loss 1 --wide` (seed 771001), `--wide --faults damage,wipe,rollback,kill-all` (771003), no flags (771004) | **All three failed** the 30 s limit, at a load average of up to 290. No wrong answers. |
| 337f312 | `faults --wan --wide --drills` (771002) | **Failed**: `validators set` ended with an error in `lose-overlap`. No wrong answers. |
| 337f312, 0.1.0 | `faults --wan` (771011), side by side | **337f312 failed**, with no bundle for 33.6 s after `kill-all`. 0.1.0 passed, with 5.5 s. |
| 337f312 | `bench` and `check`, five workloads | Passed, 680,000 lines. |
| 337f312 | The scripts | 23 passed, and two don't build. Three were started together and spoiled each other's build of the clients; one at a time they passed, on a later commit. |
| 337f312, 2afba03 | The second checker, with WAN delay and 1% loss | Passed, with 8,202 and 9,741 bundles. |
| ad7bd2c | `faults --wan --loss 1 --wide --drills` (772002) | Passed. |
| efef195 | `faults --loss 1 --wide --faults damage,wipe,rollback,kill-all` (774003) | Passed. |
| efef195 | `faults --wan --loss 1 --wide` (774001) | **Failed** with 320 violations, all false. |
| 58c7804 | Seeds 771003, 771004 and 771011 again, after the fix below, at a load of 190 to 297 | Passed. The longest gap was 31.7 s, in 771004. In 771011 it was 12.0 s, as for 0.1.0 beside it. |

**Starved validators never settled on a leader.** The first guess was that the machine was just too busy, and the run beside 0.1.0
disproved that. Threads lagged by over a second, yet each new leader was called silent within 0.7 s, because the margin ignored
long stalls. 9025990 lengthens it.

**The checker took a `pending` answer for an error.** A move that was answered `pending` with the reason `unsettled` committed
0.9 s later, as the API allows. The checker assumed that it had changed nothing. With the reason taken off the two such lines, the
same history has no violation. 18d3aee mends the checker, which now passes that history unchanged.

**The tools for trying several marketplaces give no privacy.** `localnet up --marketplaces` and `deploy/generate.sh` give every
gateway every operator's key, so each stores its rivals' booking keys. P8 was therefore checked on a gateway with those keys taken
out of its config, after a restart of the network. Without that restart it went on being sent them, as `docs/privacy.md` warns.

### Changes to existing tests

No limit on time or events in an existing test was raised. The simulator's seeds give other runs after any change of the code, so they can't be compared.

#### Looser

| Where | Change | Judgement |
|---|---|---|
| `check`, holds | A hold counted as possibly released from 9 s after its deadline, measured from when it was first *sent*. | **Wrongly looser.** A planted double sale that 0.1.0 reports passed. Mended in a70444b, and now caught. |
| `check`, cancels of some legs | Such bookings were left out of the comparison between partitions. | **A hole** in a new feature: a planted double sale passed. Mended in a70444b, and now caught. |
| `check`, `unsettled` | Any answer with that reason counted as having no effect. | Wrong for `pending` ones, and gave false alarms. Since 18d3aee only refusals count so. |
| `check`, other cases | It doesn't judge lowest units for legs that share a pool or on pools with closures or rules, the units that a move says it left, or the last height of a feed's page that ends in a solo move. Retired pools don't count against a cap. | Each follows a documented change of the API. |
| Simulator, 0ec6f72 | During an outage, a move that is put off as `unsettled` need not be answered. | Follows the API. It must be answered after the merge, and free units must still come home. The new guard is coarse: any unsettled joint block excuses it, even an empty one. |
| Simulator, ecd7329 | That guard skips a put-off revocation of one booking, and revocations need no answer during an outage or with a rogue partner. | A new operation, which needs every ledger. No check of 0.1.0 is lost. |
| Simulator, holds and caps | A lapsed hold may read as expired and its units may be moved. Retired pools may stop counting against a cap at once. | Documented. New checks forbid confirming such a hold, and require that its units come home. |
| Simulator, damaged logs | Damage need no longer cost a validator its standing. | Replaced by an exact check: it does so if and only if its latest votes may be missing. |
| Simulator, gateways | Booking reads go unchecked where a replica says that it doesn't cover the account. Gateways are no longer offered a forged past, and their snapshots aren't compared. | **Partly looser.** The first takes the word of the code under test. Comparing their feeds with validators' makes up for some of it. |
| Simulator, the mix | There are 19 draws of adversaries for 15, and moves and withdrawals are 7% of orders for 10%. | Each old case is a little rarer in a seed, and none is gone. |
| `faulty_leaders.rs`, a locked tail | The case of a sent 1b that is missing from the log now has it logged, with 60 s for 300. | Sound only because every 1b is synced again. |

#### As strict, or stricter

| Where | Change |
|---|---|
| `modelcheck`, the probe replica | It has a vote key of its own, one more way to be given blocks, and 30 ms in which to fetch them. Any way that yields a vote counts, so the model allows more votes than before. |
| `modelcheck`, `start_together` | Peers report the replica's latest set in place of epoch 0, so it still votes after a handover. Old scenarios and their expectations are unchanged. |
| `setup.rs` | The old command must now be refused, and another that adds the same validator must succeed. |
| `faults.rs`, `chimera faults` | There are 13 rounds for 12, and a test of six more drills. The limits are the same. Damage comes last, so a seed gives another order. Certificates are checked against the whole request. |
| `hostile.rs`, `delivery.rs` | Only the wire's version, header length and greeting changed. |
| `forgeries.rs`, `long_solo.rs`, `gluttony.rs` | Markers come from members or give way to bundles, since others' are now refused. The assertions are the same. |
| `partner.rs`, `waste.rs`, `guards.rs`, the fakes | Helpers and signatures changed, and no assertion. |
| The checker's own tests | Three sound histories had to become more exact to pass. The inventory test builds its stock without a CSV file. |
| Simulator, the rest | It has one more clock skew, checks of block times, merges and disclosure, and more faults. Forged imports start from one in 32 of validators' decisions, for one in 8 of the fewer gateways'. |

Peers on one machine use datagrams only when loss is injected. So the fault tests in `chimera/tests/faults.rs`, which inject
none, ran over TCP alone. The runs above with `--loss 1` cover datagrams, and so does a test that was added afterwards.

### Not checked

Real power cuts, separate machines, `tessera`, Byzantine processes, and closures, rules, revocations and cancels of some legs under
faults on real processes. Two scripts, which forge certificates with one ledger's keys or with retired keys, couldn't be built,
since they need a `blst` library with LTO bitcode and the local build has none.

## The record for 0.4.0

A model that wrote none of the product extended `record/` to `extend`, `amend`, `attest`, `statement`, `keep`, marks, `on_revoke`, merged rules, `check` and reads without a partition. It computes a statement's hash from `crates/ops/FORMAT.md`. It read the product's code for the order of an extension's refusals, which the manual doesn't give.

| What failed | Who was wrong |
|---|---|
| `check` offered an option to an account at its cap, while it passed over the partition that had the account's units. | The product, since fixed. |
| Every move home from an opened partition stayed `pending`, although its units arrived. | The product: aliases had hidden the channel from the gateway. Since fixed. |
| After `weeks`, the audit took a booking for lost. | The model. A revocation's key is pruned with its own ledger's pools, while a bundle lasts as long as any of its pools. The repeat then counts as new, and ends the bundle. In a short script it got its first outcome on day 8, and acted anew on day 16. The model now applies it, and excuses nothing as pruned before seven days have passed. |
| A revocation committed in an outage, while the model still had a hold on its pool. | The model. That hold had lapsed 7 s before, and ended as expired at the merge. Only such a hold is excused. |
