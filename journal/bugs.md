# Bugs, and how each was found

Seeds aren't listed, because a seed means another run after any change to consensus.

## By review and the exhaustive check

| Bug | Fix |
|---|---|
| A 1b was checked only for the offered block, though it decides the ancestors too. One Byzantine leader could hide a false verdict or time in a parent (P2, P3). | Check every ancestor that has no polka. |
| A reader that had adopted a handover above its own height took answers from new members who knew nothing yet (P4). | Count no answer until the handover is reached. |
| A Byzantine partner withheld its votes on block R, had a merge decided whose other side forked below R, and then released them. Replicas made R their root and lost their own ledger's decided block (P6). | The root moves only to a height that every ledger's chain has settled. A joint block settles only what all decided in one ballot, and a merge on top of it may bring in nothing that forks lower. |
| A copy of a disk from before the key's first start voted at once when restored. | A first start is a restart: see `rejoining.md`. |
| A partner could fill every replica's memory and log with solo blocks, rounds, stock or handovers (P6). | Allowances: see `allowances.md`. |
| A solo chain of over 4,096 blocks could never be fetched, so a ledger that had long been solo could not merge. Blocks come from the top, and the oldest arrival was dropped first. | Waypoints. |
| Faulty leaders could fill the log with abandoned blocks, and so end a partition's bundles or fill a base chain's disk. | A leader's requests for a snapshot: see `allowances.md`. |
| A Byzantine ledger could name any validator in its set, and so make it store that ledger's base chain without limit (P6). | A validator serves only the ledgers that it has agreed to. |
| A hub that passed nothing on was never replaced if its region was needed for a quorum. The leader's retries brought the region's votes, and they counted for the hub. The scenario for this passed by 9 ms, until another change moved its timing. | Votes on a retried block don't count for a hub. The scenario now also checks that the hub is gone. |
| A verifier that had only the genesis dropped a checkpoint's sets for added partitions. After a restart a client therefore believed those partitions' retired keys again. | It keeps them by name until it learns of the addition. |
| Signers of a recovery took the planner's repairs on trust, and the operator was shown few of them. One faulty validator could retire any pool, or leave on sale the units that lost blocks had sold (P3). | Each signer compares the sides itself. |
| `status --retired` told an operator to destroy keys with which a partition that was approved, and not yet installed, had to start. That partition could then never run. | The status lists the base chain's channel to it as an unrecorded handover. |
| `validators set` said that every partition had the new set when some were missing from the status, as a busy one is. | It counts a missing partition as not done. |
| Validators voted for a block with a recovery. An added partition that knows no operator yet takes any key's, so one solo leader could hand its ledger's side there to a set of its own (P3, P6). | No vote on a recovery: see `code-read.md`, also for the next six. |
| Reads miss what an undecided block has pruned. With a made-up extract a leader could hide an older booking or its cancellation from a gateway, and with a false time a retired pool's bookings from a validator (P4). | Such a block waits for a quorum. |
| A leader could replay an account's old batches until its share of each block was spent. The new ones were ordered and put off, so nobody complained (P7). | The view fails after ten seconds. |
| A leader that paused after each block never counted as busy for two minutes, and so was never voted out (P7). | Only a pause of ten seconds starts the count again. |
| A booking that was replaced between an order to revoke it and the order's turn kept its units, and the operator was told that it was revoked. | The replacement is put off until then. |
| An account could have quota sent into a closed or slow channel, and so congest it and hold up its operator. | The quota stays in the remainder. |
| A peer that acknowledged parts and no packets made a link keep a record of every packet. | Old packets are forgotten once their parts are delivered. |

## By fault runs on real processes

| Bug | Fix |
|---|---|
| After every process was killed, a validator trusted its log and answered from before a certified block that lived only in locks (P4). The simulator had no check for this. With one, 4 of 150 seeds failed. | It votes at once, but answers only after one linearizable read. |
| On a saturated machine a wiped validator took 32 s to be ready, against a fault run's limit of 30. | Faster padding: see `rejoining.md`. |
| A gateway with a new key found, just as it caught up, that it had to start a partition afresh. It said that it was ready until it had noted that on disk, and then answered `behind`. A test met this once in 64 runs. | A partition that must start afresh isn't ready. |

## By the simulator

None of these forked a chain or booked a unit twice. All but the last two were stalls that never ended.

| Bug | Needed | Fix |
|---|---|---|
| An import that a leader ordered before the handover it depends on had no effect, and was forgotten as decided. The units never arrived. | a handover and a change of leader | A carried entry is offered until the state calls it stale. |
| Once one ledger had handed over, a joint polka above that height no longer had all its quorums, and was discarded. Another ledger's validators who were locked on it could never convince a leader. | a dropped joint block, then a handover while solo; nobody Byzantine | The polka still counts for the other ledgers. |
| Some validators entered a term on a ticket that the rest, two handovers on, no longer believed. Neither group was a quorum. | two quick handovers | An old set's ticket is believed up to 16 terms beyond the latest handover. |
| A restart from a snapshot that was never certified hid the log below it, and there was no snapshot to offer in its place. | power loss on all machines | Without a certified snapshot, replay from the origin. |
| A replica was offered a snapshot whose block it had executed, ignored it, and never asked for the blocks above. | a restart, one block behind | Fetch from the snapshot's height. |
| An entry counted as ordered because an abandoned joint block held it, so nobody objected when the solo leader left it out. | a twin as leader | Only the chain being proposed counts. |
| Every snapshot download waited on a peer that never answers, until the others had moved on. The straggler's resubmissions kept them moving. | one withholder | Pass over silent peers, answer a request for a dropped piece with the newer snapshot, and don't resubmit while behind. |
| Quorums on blocks that don't exist starved the fetching of real ones. | a Byzantine partner | Draw the block to fetch by ledger, and bound each ledger's waiting quorums apart. |
| A gateway spoke only to leaders, all of them the partner's, who said that nothing had happened. | a Byzantine partner | While a ledger is quiet, ask its validators in turn. |
| Every solo leader recorded a verdict that one needed validator couldn't verify, because the partner had shown it a false handover. | a Byzantine partner | After a failed solo round, decide a block before recording any verdict. That alone gave one block for each timeout, so after two failed verdicts the leader leaves them to the merge. |
| A joining validator refused the only snapshot, because the partner had shown it a false handover below that height. | a Byzantine partner | A snapshot needs a quorum of every set that it names, and one of them still in office at its height. |
| Shared validators wished for a new term on behalf of one ledger just as the other went solo, and the two took turns undoing each other. | a ledger that can sign tickets but not blocks | A validator wishes for a joint term only if none of its ledgers needs solo time. |
| A wiped validator rejoined, restarted before its next vote, and took a vote from before the wipe for another rollback. | a wipe, then a crash | Rejoining records the decided block as its latest vote. That first let it repeat a joint vote that only one of its ledgers had on record, which the simulator caught in its next run. |
| A download counted a piece as present that the store was about to drop. | a restart during a download | Ask whether the piece is stored, not whether it can be read. |

The long run, after resting and adaptive timeouts were added, found these:

| Bug | Needed | Fix |
|---|---|---|
| No entry counted as ignored until a view had decided a block of its own kind, which its leader could put off for ever. | a Byzantine leader | That allowance ends after three timeouts. |
| A validator that had each ledger's quorum on a block apart took the quorum of all for old news. It then refused every block that settled that one, until a solo round. | votes more than 150 ms apart at one hub; nobody need be Byzantine | A quorum is news unless one known quorum covers all its ledgers. |
| The leader's retry waited three fifths of a timeout that had grown to 16 s, and every block needed one. | a withholding hub | The retry waits four base timeouts at most. |
| Every short view doubled the timeout, even a solo round that had done its work. Five silent leaders then took 80 s. | twins as leaders in a row | Such a round doesn't count, and a silent leader gets 8 s at most. Leaders are chosen by region and not by weight, so light faulty validators can still lead several views in a row. |
| An entry counted as ordered because the newest proposal held it, though a rival of that proposal had been decided. | an equivocating solo leader | A proposal that conflicts with the decided block holds nothing. |
| Every change of a partner's leader restarted the wait of this ledger's ignored entries too, so its own censor was never replaced (P6). | a Byzantine partner and a censoring solo leader | Only the entries of the ledgers that changed start over. |
| A partner's false handover disowned its own earlier quorum. Left in a proof, that spoiled the certificate of the other ledger's own business (P1). | a Byzantine partner | A proof holds only quorums that still count. |

The first 1,500 seeds reached a void block in 18 runs and a dropped merge in 2, and the next 3,000 no dropped merge at all.
Cutting a ledger off at the moment of a proposal, and drawing less overlap, raised that to 75 and 17 in 1,500. The polka bug
appeared in the first run after.

## With a wider workload and a stronger partner

Accounts, keys, retirement, pruning and old disks joined the workload, and the wholly Byzantine ledger learned rival sets, rival
merges and false snapshots. None of these forked a chain or booked a unit twice.

| Bug | Seeds that failed | Fix |
|---|---|---|
| A partner signed two sets under one number. A joint ticket under one took half of the honest ledger into a term that the other half couldn't verify, and neither half was a quorum again (P6). | 4 of 2,000 | Replicas find the rival handover, stay solo for good, and enclose the disputed sets in joint quorums. |
| A false set enlisted honest validators. They wished for term 2³² − 1 on its behalf, and took their own ledger there (P6). | 1 of 2,000 | A joint wish is for the term after the lowest of a validator's ledgers. |
| Two replicas sent each other a handover that one couldn't adopt, and a status, for ever. | 4 of 2,000 | Handovers go only to a peer on the same line, and such statuses are rate-limited. |
| A partner alone certified a snapshot, in a solo ballot and at any height. No later one was news, so the log was never dropped again. | 17 of 800 | A snapshot's quorum must be joint. |
| The first fix for rival sets let anybody enclose a made-up set, and so claim `overlap` for ledgers that aren't connected. | by reading | No overlap assurance on an enclosed set. |
| Handovers were replayed by height, and a partner can name any. The honest *base chain's* snapshots then couldn't be restored. | 1 of 600 | Keep them in the order of their adoption. |
| A partner stuffed its set with 200 validators that never answer. A replica that was behind asked each in turn, for 750 ms (P6). | 2 of 1,600 | Ledgers take turns in being asked. |
| A booking that named a pool before it was stocked was pruned after a week, while the pool was on sale. A retry could then book. | 9 of 600 | Such a key is kept. |
| Once operators' keys were pruned too, anybody could send an old signed batch again, and readmit a revoked key or a removed validator. | 5 of 800 | A key that names no pool is kept. |
| A validator restored from before its first start answered reads at height 0 (P4). | 24 of 300 | It answers only after a linearizable read. It still votes at once, and counts against the bound. |
| A change of leader erased the time of the last progress. A restarted validator took that for a stall, and trusted its log though the ledger was moving. | about 1 of 100 | The time outlives the view. |
| A validator that restarted in an idle solo round had nothing to wait for, and never asked to leave it. | 1 of about 1,000 | It wishes for a joint term. |
| A hash of the ballot chose whether to build on locks that nobody could prove. For terms 14 to 20 it always said no, and each took 16 s. | 1 of 36,000 | Steps of the golden ratio, which make the same one of two choices twice in a row at most. |
| A piece that was damaged on disk stood in for the same piece of a later snapshot. Its records were dropped from memory, and the next read of them stopped the node. | 2 of 96,000 | A piece from before the start is checked before a snapshot relies on it. |
| After a power loss, two validators of three had executed an abandoned block that held an import. So they called it early, and didn't join the third in asking for a leader (P6). | 1 of 96,000 | A carried entry that waits behind an undecided block counts as something to decide. |
| A partner's false handover disowned its quorum on a block. Validators who were locked on a later block, which settled that one, refused it in every solo round (P6). | 1 of 60,000 | In a solo ballot a polka vouches for its block's verdict, as it did for an ancestor's. |
| A replica that caught up on a few hundred blocks at once was billed for them until its next turn, and reported that a partner had ended the bundles. | 1 of 9,000 | Blocks are refunded when they are settled, not when they are pruned. |
| Faulty leaders of two correct ledgers each wasted a share of the allowances, and the sum stopped all joint votes. | 2 of 100,000 | Only blocks under a quorum count toward the sum. |
| A restarted validator trusted its log because a peer had said that it wasn't ready, before that peer was in the set. | 1 of 100,000 | A peer's standing counts only for the set that it names. |
| With the margin breached, a replica announced `overlap` for a polka that a handover had disowned. Its proof rightly didn't show it. | 1 of 100,000 | One test serves both. |
| A replica that had seen the other fork of a Byzantine partner never committed or pruned again. Its memory grew, and in the end it ignored its own ledger as overdrawn (P6). | 1 of 100,000 | A newer quorum of every ledger moves it to the fork that the others are on. |
| Anybody could replay an operator's pruned batches, which counted as vital and used up what a ledger keeps for going home (P6). | 1 of 100,000 | An operation on retired pools alone isn't vital. |
| An import that a new leader still called early lay in an old block, to no effect. The leader took it for ordered, for ever. | 1 of 100,000 | Deciding a block frees an early carried entry too. |
| Leaders whose own lock was unprovable built below it in every term that they got, and so couldn't vote for their own blocks. | 1 of 100,000 | A leader never builds below its own lock. |
| The polka that proves a sealed lock's rank was lost in a restart, so no leader could build on that lock. | 1 of about 90,000 | It is logged with a ballot's first sealed lock. |
| Whenever a laggard had asked all of a Byzantine partner's validators in vain, it gave them another chance. They were in its own ledger too, so the two who had the blocks never got theirs. | 1 of 100,000 | Everyone gets another chance. |
| A Byzantine partner voted for every merge and for nothing after it. Each merge counted as a term's success, so a ledger never went solo, and its move waited for ever (P6). | 1 of 100,000 | A merge alone doesn't reset the count of failed terms. |
| An approval that replaced another began its channel anew with the same count of transfers, so validators saw nothing new to carry. The new partition had only a retired set's greeting, and its channel stayed closed until the base chain next sent something. | 1 of 550 in which a ledger joins (seed 4303603085) | What a side has to export is told apart by its approval too. |
| A validator carries eight exports of a channel at a time. On a closed channel the oldest held a retired set's answer, which could never be ordered, and the handovers that would have outdated it waited behind. The channel never opened. | 1 of 4,000 in which a ledger joins | Such an answer isn't carried. |
| A validator's base chain was behind, and still had the channel of a proposal that was given up. An export from the real partition named a ledger that it had never heard of, and it panicked. | 1 of 4,640 in which a ledger joins | An export waits until the channel is of the same ledgers. |
| A gateway had been shown a Byzantine partner's rival set, and needed a snapshot. The offers lacked the set that had signed it, since a gateway's offer was made after the disputed sets had been enclosed. | the same | Enclosing is the last step before sending. |
| A Byzantine partner had kept a third of a solo ledger from believing a verdict, and a liar reported a lock on the block that recorded it. Leaders try such a lock in half of the ballots, and for 90 s those were all that correct leaders got. | 1 of 70,000 | A leader passes over a reported lock whose verdict it would refuse itself. |

Each new check was shown to fail, by breaking the inventory in one place and running the 192 fixed seeds:

| Break | Seeds that failed |
|---|--:|
| A suspension is ignored | 84 |
| A token is taken one block early | 65 |
| A limit is one too high | 53 |
| Execution doesn't check a batch's signer | 53 |
| `min_margin` isn't changed | 26 |
| `require_overlap` is inverted | 23 |
| Keys are pruned after half a week | 2 |

One more took a second look. A ledger was locked on a solo handover that it hadn't decided, and no term can build on that. Each term still had its full
timeout, and its validators then wished for a solo round and the next term together. So each solo round was cut short by the term's ticket, for 14 s, and a read that
waited for the lock was given up. Such a ledger now asks only for a solo round. Following that read showed a second bug, in the gateway: a lone read with a
long `wait_ms` was never asked for again after 10 s, and failed although its ledger was back.

In the next 100,000, a faulty solo leader fed large blocks to one heavy voter, which became thrifty alone. Correct leaders put a marker in their first block, so it
refused all that followed, and a move home waited for its own turn to lead. After two failed rounds, vital entries now go first.

A leader with a twin sent two heartbeats in turn, and one of them always made it seem that the missing proposals were on their way. A restarted validator that lacked
seven blocks therefore never fetched them, and its ledger needed its vote (seed 8309376). A feed that gets no higher is now waited for only as long as an answer to a fetch.

A gateway blamed a validator for missing outcomes only if the block was under 1.5 s old by its own clock. One whose clock was 4.5 s ahead of the leader's kept a source
that sent none, and answered nothing (seed 8311546). A proposal must now have its outcomes at any age.

A leader sent a missed proposal again only once for each direct feed, and every further question prolonged that feed. When broken connections lost the second copies too,
the voters asked in vain for good (seed 8489445). A proposal that is still asked for 2 s later is now sent once more, within the same budget.

The room for outcomes was a multiple of the chunks kept in memory, so a replica that keeps none dropped them as each block settled. A gateway whose source sent no proposals
fetched every block too late (seed 8486136). Only the simulator runs such replicas, and they now have the room of one chunk.
A gateway now also leaves a source that has sent under half of the decided blocks, twice in a row, and follows the nearest aggregator for 30 s. In the scenario test a bundle then
waits 155 ms again, and not 437. My first count took proposals from anybody, and never fired, because the leader was sending the missed ones late.

A replica asked for a lost block by height alone, which a peer answers only from below its root. The last copy lay with a validator that had lost the block's decision,
and so held it unsettled, and that validator needed later blocks which the others couldn't serve past their holes (seeds 8468299 and 8498017). The question now names the block.

In that run nobody had replaced the leader either. Its heartbeats announced blocks that no voter had, and the gateway, which had them, took its batch for
served. So a faulty leader could have stopped an account for good, by showing its blocks to that gateway alone. An announced block now counts as undecided
work, and a gateway complains of a batch whose block stays undecided.

A gateway's clock for complaints started again whenever it lacked a decided block. A leader that sent it decisions and no blocks was never complained of
(seed 10024949). The wait is now measured up to the last moment whose decisions the gateway has executed.

A gateway counted its extracts against the validators' limit on the log. Those of replayed batches were far larger than their blocks, so it reached the limit before any
validator asked for a snapshot, and blamed a partner (seed 10046821). It now counts only what isn't settled. A newcomer raised the same alarm while one ledger's decisions
didn't count yet, for want of the headers below a handover (seed 10064295). The alarm now waits for the handover.

Reading the quota for those showed a hole that no seed had. A faulty leader of a restricted ledger could put one pending move on each block of an abandoned chain, and
each copy was charged until a snapshot, which a solo ledger never gets. Past the quota no move home could be ordered. Such a ballot now has one chain.
A validator that couldn't restore its snapshot served none of the blocks above it, although its log had the last copies (seed 8628073). Blocks that a replica can't execute
are now served by their hashes.

Below a snapshot without a quorum, a start archives every logged block unexecuted, those of forks too. When damage then took such a fork's block, the replica asked for it for
ever (seed 10063867). What that stretch lacks is now found by following the chain down from the snapshot.

A gateway that started afresh always drew the same block to fetch first. It lay on a Byzantine ledger's fork, whose validators didn't know of a key's admission and left out its
parts, so the gateway started afresh 181 times (seed 10058327). The draws now depend on the start's nonce.

A restricted ledger waited twice as long after each failed merge, to spare its quota. But one faulty leader is enough to fail a merge, and five in a row put the next off for
minutes (seeds 12730061 and 4307163339). The wait now doubles once for each cycle of six leaders, which costs a few MB of the quota at most.
A read was repeated to every validator at most once in four timeouts, and a liar with false heights was in the nearest quorum. With a timeout of 5.7 s the read lapsed first
(seed 12444124). That ration is for outages, so it no longer applies while a quorum answers, and a read is repeated at least every 3.3 s.

The three faults in reads that accept `overlap`, and two mistakes of their judge, are [with the suppliers' features](suppliers.md#reading-on-overlap).

### Reaching the rare paths

A dropped merge came once in 150 runs, so the test added seeds until it saw one, up to 1,200. The cause was an ambush of 1 to 3 s,
where a ledger needs about 4 s to go solo again after an outage. Ambushes of a merge now last 5 to 8 s and spare the leader, and
every other seed has a theme. Of 1,600 seeds, 138 drop a merge, and the rarest path, a rival merge, is in 62. The test is a
fixed 192 seeds.

## Where the simulator was wrong

| Check | Why it was wrong | Now |
|---|---|---|
| An exhaustion phase's quota allows 16 KiB for each earlier solo block. | Blocks with handovers took 31 KB, so the ledger began beyond a quota that it had never been held to (seed 8477462). | The same, unless that leaves less than the three eighths which the rules keep for essential entries. |
| The adversaries are sated within 90 s. | They send markers at a fixed pace, and a large quota needs more than fit (seeds 8621174, 10082198, 10014509). | The same number of markers, and the time that sending them takes on top. |
| A side shows the bookings of the replica's committed height. | A side's own chain may have settled more than the replica has seen quorums for. | The same exact comparison, at the greater of the two heights. |
| That settled height is the one in the side's last block. | A merge names the least of its parents', so an earlier block may have settled more. | The greatest on the side's chain. |
| Every replica reaches the latest height. | An adversary can keep a chain growing, and a distant replica is then always a block behind. | Every replica reaches the height of the moment when the check began. |
| A block with overlap assurance has a proof. | On a Byzantine ledger's own chain it may be a fork, and pruned at once. | Checked in partitions whose ledgers are all within their bounds. |
| Transfers have arrived once a gateway is at the latest height and shows none on its way. | The same moving goal, kept moving by a twin's requests to rejoin. | The heights of the moment when the check began. |
| A flipped bit in the first half of a log is always noticed. | In a young log that can be the last write, which looks torn. It made a correct validator vote twice, by a rollback that the guarantees exclude. | Any byte before the last write. |
| A disk that nobody has tampered with is never called damaged. | A wipe cleared that mark, and an amnesiac then restored a damaged copy. | The mark goes with the copy. |
| Seeds 0 to 299 reach every path. | A merge was dropped in about one run of 120, so any change had a 1 in 12 chance of failing the test. | Themes; see above. |
| Each operation's signer is valid when it runs. | A batch is authorized as a whole, and may rotate its own key away. | Each batch's signer. |
| A read knows a key until a committed block may have pruned it. | A read already misses what an undecided block has pruned, which is also after the week. | Until the replica's clock says that it may be pruned. |
| A gateway's feeds equal a validator's until bookings are pruned. | An undecided block that had pruned only an operator's keys made one of them refuse the cursor (seed 8313162). | That one may refuse it, for as long as it has an undecided block. |
| No correct validator's votes are evidence. | One on an old disk, in a wholly Byzantine ledger, wasn't excused as it is in a sound one. | It is. |
| A rollback is within the bound if it is so in the sets in force. | An old disk goes back to a retired set. In 5 of 60,000 runs that validator alone was the set's quorum, so it asked nobody and answered from the past. | No rollback that makes the faulty a whole quorum of any past set. |
| A saboteur that ignores its false sets answers every status. | It and a correct peer then answered each other at the speed of the network, and the run hit its limit of events. | It drops three statuses in ten. A correct replica still answers each status that it gets; the node's rations bound that. |
| Once a ledger's moves home have arrived, it has all its free units. | Its own earlier move, which had been put off for a verdict, ran just then and sent a unit out again (seed 4303603006). | If such a move has run, the moves home are repeated, and the unit must then be home. |
| A pull that the books have when a ledger starts to bring its units home has been waited for. | The books have a block once its votes are sent, and the wait was for the blocks that some replica had seen decided (seeds 10025436, 10028214 and 10045440). | A pull that no replica had seen decided by then counts as a later one. |
| A hold that has run out comes home unless it, or its replacement, ends in a block that awaits its verdict. | It was itself a replacement, and had ended with its original in such a block (seed 10049491). The protocol lets no such hold lapse. | Or its original. |
| A solo block says `unsettled` only if the unsettled blocks below it have freed units. | It repeated the outcome of an old key (seed 12928152). | Only an outcome of that block is judged by it. |
| A partition refuses by a pool's rule only once its base chain has told it. | It had heard nothing from there, and the rule had come ahead of units from another partition (seed 12662177). | Until it has heard, it may refuse by any rule that the pool has had. |
| One booking is revoked by the first joint block that has the order. | In old age the order queued behind a pool's, whose pass over the records took more than a block (16 of 70,000 seeds). The answer is `pending` meanwhile. | In old age, and while a pool's revocation is open, it is revoked in the block that a validator shows, or else in the first after that revocation. |
| A validator trusts its log only if peers that it needs were unready at the end of some recent turn. | A peer became a member, said that it was starting, and rejoined, all in one turn (seed 14456050). | A turn in which a peer rejoins counts too. |

## The long run

Seeds 2,000 to 139,999 ran once each, and fixes went in as they were made. Of these 138,000, 18 failed: 12 on the bugs above
and 6 on mistakes of the simulator. None forked a chain or booked a unit twice. Only the last row had every fix.

| Commit | Seeds | Failed |
|---|---|--:|
| `29aa131` | 2,000 to 25,499 | 5 |
| `997e8be`, before its change of pace | 25,500 to 31,749 | 1 |
| `ba986ab` | 31,750 to 36,999 | 2 |
| `b4d4ae3` | 37,000 to 40,249 | 0 |
| `6071f5b` | 40,250 to 50,499 | 2 |
| `60b4d15` | 50,500 to 74,499 | 4 |
| `b60d32a` | 74,500 to 78,999 | 1 |
| `76e763b` | 79,000 to 107,749 | 3 |
| `c174e02` | 107,750 to 112,249 | 0 |
| `1b527cb` | 112,250 to 139,999 | 0 |

With the wider workload, each seed again ran once. The fixed test went from 300 seeds or more to 192, for the same CPU time
(113 to 124 s before, 115 to 125 s after, on a busy machine), so seeds 0 to 1,199 ran on the last two commits too, and passed.

| Commit | Seeds | Failed |
|---|---|---|
| `f626d78` | 20,000 to 115,999 | 5: two stalls, one panic twice, one mistake of the simulator |
| `8abe388` | 116,000 to 175,999 | 6: one stall, and five rollbacks beyond the fault bound |
| `0082a09` | 200,000 to 301,999 | 0 |
| `688c757` | 400,000 to 500,199 | 0 |
| `a6badf5`, with allowances and first starts as restarts | 7,000,000 to 7,008,999 | 1 |
| With its fix | 8,000,000 to 8,099,999 | 4 |
| With theirs | 8,100,000 to 8,199,999 | 4 |
| With three of theirs | 8,200,000 to 8,299,999 | 0 |
| `8195317` | most of 8,300,000 to 8,399,999 | 1 |
| `6dd2246` | 8,400,000 to 8,499,999 | 0 |
| `a7a1356` | 8,600,000 to 8,700,159 | 1 |
| `bbeb643` | 8,800,000 to 8,900,199 | 1 |
| `edbc702` | 9,000,000 to 9,100,079 | 1 |
| With its fix, and requests for snapshots | 10,000,000 to 10,007,999, and 10,100,000 to 10,200,799 | 0 |
| `3bfdcb5` | 10,300,000 to 10,302,499, and 10,400,000 to 10,500,799 | 1 |
| `23aaf55` | 10,600,000 to 10,700,799 | 0 |
| `8ee2f18` | 10,800,000 to 10,900,799 | 0 |
| With false alarms counted | over a third of 11,000,000 to 11,100,799; stopped for the next change | 0 |
| `1968fa4` | 11,200,000 to 11,201,499, and 11,300,000 to 11,400,799 | 0 |

So a clean run of 100,000 doesn't show that no stall is left.

The sweeps for 0.3.0 got few cores, and stayed far below the 20,000 and 2,000 seeds that were planned.

| Commit | Seeds | Failed |
|---|---|---|
| `fec3ed5`, with the mended judge of revocations | 1,000 each from 90,000,000, 90,002,000, 90,004,000 and 90,006,000 | 2: [a stall](bugs/forgotten-gateway-misses-outage.md), and [the bound on charges](stricter-judges.md#a-second-pass) |
| The same | 250 each from 2,200,003,000, 4,400,001,000 and 4,400,005,000 | 1: [a stall](bugs/partner-silences-leaving-validators.md) |
| `e22a5ff6` | 90,007,000 to 90,008,999 | 3: [a stall](bugs/stale-offers-are-waited-out.md), and twice the first judge of overlapping floods |
| Just before `592c7692` | 250 from 4,410,000,000 | 2: [an open stall](bugs/gateway-stranded-on-rival-set.md) |
| `592c7692` | 250 each from 91,000,000 and 4,400,009,000 | 0 |

## Known and not fixed

- A validator that alone had over two thirds of a set's weight, restored to a disk from that time, votes and answers at once. It
  can't tell that from a restart. That is beyond the fault bound.

Seed 18338018 on 8f3b3eb: a read that accepts overlap named a hold's pool wrongly. A rival block had taken the partner's side off the counted block's branch, which had
brought that pool. Such a block is now not counted until the side is back, so its bookings read as pending.

Seed 18070096 on 8f3b3eb was a mistake of the simulator. A partner had ordered one booking revoked in a block that only it decided. The merge's child carried
that out, and a move then rightly waited for the child's verdict. The check looked for such orders on one chain, and now also on the partners' chains below that merge.

Seed 18562013 on 8f3b3eb: a solo leader with a slow clock put off a hold's lapse, and its successor's first block passed the hold over for want of a verdict.
Voters now wait for [both kinds of block](holds-in-an-outage.md#what-a-solo-leader-owes).
