# The exact conditions of the open bugs

[The known issues](../docs/known-issues.md) give each bug by its symptom. This page has what that leaves out, as it stood on 2027-01-10, before the last fixes of 0.6.0: the conditions, the figures, and the scripts that show them. A bug that is no longer among the known issues has been fixed.

## Bookings that can be lost

- From a certificate without its operation, a recovery loses `on_revoke` and `replaces` if the booking had a `traveler`, an offer or several options, or [the search for its operation](../docs/recovery-evidence.md#limits) fails. It can then revoke standing bundles, or leave a unit booked in two partitions. Keep each operation with its outcome, and run an archive.
- A bundle that only one ledger's plan has proven, or whose evidence comes after `finish`, comes back only by [another recovery](../docs/recovery-cases.md#evidence-that-comes-late) of each of its ledgers. Give every plan all of the evidence.
- Such a late recovery only names what later blocks have overtaken. So a hold that has run out since the first stays expired although it was extended, and so does a replacement although it was paid for. A further recovery from an older backup can still restore a named revocation, amendment or cancellation of some legs, and revokes the booking if such an amendment has a unit that was sold since. Make a new backup after a late recovery.
- A late recovery brings a booking back although its pool was revoked since the first, if that was before rules 6, or if a partner has kept the booking's blocks. Repeat such revocations under new keys.
- Evidence from before an earlier recovery is void if its signers that remain have less than a third of the weight. A last change of validators that nobody proves leaves two lines of validator sets.
- A revocation that only the base chain has kept misses a leg that was moved within its pool or into it before, and a booking that only a certificate restores, unless a gateway's disk shows their end. One from before rules 3 isn't carried out again at all. Repeat the revocation.
- If the last kept blocks of a shared partition changed a booking, and no evidence shows that, the plan may name the booking and list its units as doubtful although it stands. Read it after `finish`, or give a gateway's disk as evidence.
- A plan that gives up a partner with `--without` can miss a partition that lost blocks had opened with it. The units of its bundles then go on sale again, unless you give a gateway's disk as evidence. If the partner returns, [a late plan](../docs/recovery-cases.md#partners) brings the bundles back, but not once that combination has opened anew. It then takes no more bundles, and nor does it if the first plan had the gateway's disk.
- A revocation whose key an earlier release has pruned, a week after its pools were retired, is [refused if it is repeated](../docs/rules-of-sale.md#revoke-bookings), but only if the base chain still had the order at the upgrade. It hadn't if the order was made before rules 3 or reached no shared partition, and may not if its pools were pruned too. The repeat then ends any later bundle that still stands on those pools.

## Wrong answers

- A `check` doesn't count the units that others have pulled into a partition that is closed to the account, although a booking would recall them.
- For up to a day after the upgrade, an operator's gateway can show too late an `expires_ms` for a held replacement that the old booking's `cancel_until_ms` cuts short.
- After an outage, a hold has once read as `expired` about 7 s before `latest` feeds showed its end. The cause isn't traced.
- After a recovery without witnesses, the token of a write in the last kept blocks gets `cursor_pruned`, although the write stands. Cite its certificate. `record/recoveries SEED --strict` shows it.
- A `sold_out` doesn't name a partition that has free units if that [is hidden](../docs/privacy.md#whom-else-a-ledger-deals-with) from the account, since the name would show a ledger's partner.
- A booking of shared pools gets a later option if an earlier one can be neither served nor ruled out within 3 s, or if its gateway doesn't follow the base chain or has yet to hear that the pool is shared.
- A first booking that gets an error can have opened another ledger's side and pulled units, if a leaving, a suspension or a ledger's last opening comes in the round trip before its pulls. One also got a false `unauthorized` just after a new ledger's consent, which hasn't repeated.
- An account's `chimera pool` leaves out the partitions into which only others have pulled, and says how many.
- `chimera bench --metrics` sends no token, so it counts no blocks or messages of a process that serves HTTPS.

## Partitions that stop, or never begin

- A validator can't run the partitions of two charters with one name or number. `partners allow` and `validators set` refuse what would leave no quorum, but another ledger's consent in the same seconds, or a validator's loss of its disk, can still bring it about. A partition that has lost its quorum in this way stays stuck.
- A combination can never open if 0.4.0 moved units to it before `partners allow`, and that validator set has since retired. If the set is still there, `validators set` is refused until you allow that partner.

## Bookings that get no answer

- A rush of 48,000 bookings for a week's shared rooms in any of six hotels needs nearly all of a gateway's CPU. On a machine that is busy with other work, a tenth of them or more get no outcome in time.
- Just after two of a ledger's leaders have been paused for seconds, its validators take that for slow blocks. If a partner goes dark in that moment, the ledger waits for over twice the pause before it goes solo: 39 s after pauses of 15 s.
- A rush of 4,000 bundles a second from 100 combinations raises the p99 of other bundles in the same partitions by 10 to 25%, by up to half for those with placed stock, and severalfold if cores are short.
- If a rush on 200 shared rooms comes from 298 combinations at once, its losers wait 2 to 5 s on six busy cores, since each partition needs two to four blocks.
- A booking that nothing can serve can stay `pending` while an opened partition that its account hasn't used pulls units without a pause.
- In an outage, a revocation waits for the dark ledger without need if it reaches a partition in one block with another that must wait.
- Once a ledger of the old partition has removed the account, a repeat of a [change of suppliers](../docs/changes.md#if-the-account-is-removed) that is decided stays `pending`.

## Slow answers

- Some captains [don't hand off](the-common-worker.md#five-minutes), probably those with no equally well placed successor. Five minutes on twelve ledgers had about 90 votes to end such a tenure.
- If a captain is cut off only from a partner's validators, the bundles of those two ledgers stall for about 4 s. If its successor is cut off too, they stall again and again for ten seconds.
- When a large ledger returns from an outage under load, hundreds of its partitions merge at once. [On 24 ledgers](../docs/performance.md#many-ledgers-on-separate-machines) that took a minute, in which other ledgers' bundles waited for up to 48 s.
- Many ledgers don't recover promptly from overload. After twice their capacity for 15 s, 24 ledgers still committed only a third of their usual load 17 s later, and a tenth of the payments got no answer. After a greater one, an earlier build still lacked pulled units a minute later, and they weren't shown to come home.
- When a flood of 25,000 bookings a second begins on three ledgers, the slowest 1% have waited up to 2.1 s in the first 25 s, where 0.5.0 took 0.8 to 1.3 s in its two runs that turned nothing away.
- When 300 partitions are stuck at once, their elections take three of six cores for about 95 s.
- After three of an account's bundles have each pulled a pool's last unit and lost another leg to a rival, its next booking of that pool can stay `pending` for over a minute, although the unit is free.
- Asking a node for its status calls the roll in each of its partitions. With 1,000 partitions under load, asking 22 validators at once kept some bookings waiting for 3 s.
- On a starved machine, one run stalled for 31 s after a validator was replaced during an outage. The cause isn't traced.
- Shared partitions suffer first on a machine that is far short of CPU, since one thread runs all of their [convoys](../docs/internals/protocol.md#convoys) and gets no more than a base chain's. Where a base chain's bookings took 1 to 2 s, fault runs have had no bundle answered for 30 s. No answer was wrong.
- Twelve ledgers [fill a 32-core machine](../docs/performance.md#many-ledgers) at about 500 bundles a second, and a long run at 400 has turned some away. The busiest captain's thread then falls behind, and what commits beyond that falls. Gateways then turn new bookings away, but not reads, and a new marketplace's first searches make a block in every stocked partition.
- With 2,000 partitions on six busy cores, catching up after a restart of all processes takes half a minute. Bookings in idle partitions wait up to 14 s. Others wait about 4 s, but have waited 7 and 19 s where voters refused a block as too old. A dark ledger and its return need an election in each partition that has a hold, which takes minutes.
- After a validator has lost its disk, 500 partitions on six busy cores take 22 to 40 s, and other bookings wait up to 5 s. Many partitions may then elect a leader for a verdict that they take to be missing. `benchmarks/many-partitions disk` shows it.
- With 16,000 partitions, a booking has waited 17 s after a restart, and those that were only stocked take minutes to catch up. A page of a feed of all partitions takes about ten seconds. `benchmarks/partition-limits` shows both.
- A gateway pays for every block of its partitions: [1 to 3 ms for another marketplace's](lazy-gateways.md#an-idle-gateway), where the target is 0.2.
- A new network of 145 validators is slow for its first five seconds. The cause isn't traced.
- At 100,000 bookings a second, three ledgers turn some away, since [one thread of the leader and of each gateway is full](where-the-time-goes.md#tessera-at-100000-a-second).
- Beside a partition that is closed to the account, a gateway refuses bookings of at most 400 different shared pools a second, so 900 different sold-out weeks took 21 s.
- Shared pools with very scattered units are slow in a partition that the account hasn't used. A hundred with 32,000 free ranges each took 220 MB of a gateway, and kept other bookings waiting for up to 6 s.
- A restart takes longer the more pools a partition has: 4.4 s with 10 million in one run, where the target is 3 s. `benchmarks/restart --pools 10000000` shows it. Restart validators one at a time.
- [Overload](../docs/api.md#overload) lowers what commits where CPU is short: to 60 to 75% at validators, and to a third at a gateway that is offered ten times its capacity. Such a gateway turns away only the lines of open streams. Payments and operators' writes can wait for seconds.
- In an overload a node holds up to twice its bound in flight, and a client with 2,048 requests waiting to try again gives further ones `overloaded` without a repeat. A partition that is idle turns most new bookings away while three quarters of its ledger's batches are slow.
- Beside another account, a sudden sale is held back like a flood. In the simulator it gets 34,000 bookings a second in a partition, instead of 120,000.
- At three quarters of capacity, a lost region, a silent leader or a restarting validator costs two to three times the usual wait, and about a second's bookings are turned away.
- A rush on a pool with `max_per_account` gets many `pending` answers while winners cancel: for its first ten seconds, or throughout if no one partition can gather the cap. Sell such a pool in one partition.

## Outages and partners

- A partition that a ledger has left never closes. If the partner is dead, its bookings never end, a revocation of their pools stays `pending` although it acts everywhere else, and the status keeps warning that the partition is solo.
- `status --retired` objects for as long as a dark partner in a fully opened partition knows none of the present validators.
- In a very long outage, retirements, revocations, closures of shared pools and changes of accounts, caps or `shared` still take solo blocks. After about 75,000 such blocks they are `pending` until the merge, and a pool whose cap then changes isn't sold anywhere. Units can still be moved home.
- In a very long outage, a booking that passes its cap only with units in the solo partition can stay `pending` until the merge. Book another option alone.

## Upgrades

- A network that has gone back to an older release stops at its next upgrade, since no disk can tell that from a rollback. [Remove the last votes](../docs/upgrading.md) when you go back.
- A partition that was stopped under rules 2 amid very large moves may need a recovery, if a third of a ledger's weight can't replay them. To rule that out, consent to rules 3 on 0.3.0 before you upgrade.
- An added ledger or partition doesn't start if a third of the weight is on disks that can't show that they never voted there: those that were replaced, or whose logs were cut, under 0.2.0 or rules 2. Follow [the upgrade's steps](../CHANGELOG.md#upgrading-from-020).

## Recoveries that need more steps

- A recovery with witnesses still withdraws the units of a partition that its last, undecided block has opened. The lists restock them.
- A plan from an older backup [needs `--give-up-missing`](../docs/recovery-cases.md#missing-and-damaged-blocks) if any process has run beside a damaged one. No plan can be made if a block that nobody has lies below a snapshot or a partner's bundles, so keep several backups.
- When partners that were lost together go back beyond a change of validators, a signer may keep a later block than the plan, and refuse. [Make a new plan on that validator](../docs/recovery-cases.md).
- A backup that ends with a proposal and has lost a whole log file needs `recover plan --give-up-missing`, even if that file held no block.
- If a backup ends with undecided blocks of a shared partition, and a gateway runs between the two ledgers' recoveries, the second plan can be refused. Restore the backup again, as its message says, and recover both before starting a gateway.
- A partition that was opened between two recoveries from one backup, and that the second plan doesn't know, stalls when it opens again if the validators still have their last votes. Give that plan a gateway's disk, since a certificate isn't enough. If it has stalled already, recover each of its ledgers once more.
- An addition whose proposal was open during a recovery needs a second recovery. Install it first.
- A validator with over two thirds of a ledger's weight can't repair a block from below two snapshots that it has missed and that predate its weight, since no peer keeps that block. That partition then needs a recovery. Give no validator so much weight.
- A validator of two ledgers that returns with a change of validators which a recovery has dropped can stop their bundles, and any such machine can mislead an empty process. Empty its data directory.
- A partner that has heard of a change of validators which a recovery then drops can't check that ledger's new openings. Stop its processes, and remove `partners/` from their data directories.

## Privacy

- A validator tells a changed program how far it has followed another ledger's changes of validators, and so that the two allow each other.
- Between naming a ledger in its config and joining it, a validator tells anybody whether it knows a ledger of some name or number.

## Waste

- While a partner is dark in a partition that has only half opened, the other validators exchange about five statuses a second there.

## What a faulty party can still do

- An account can open 10,000 partitions and leave about 6 MB in a validator's memory in each, or more while they are solo. A rival's very first booking in a combination can wait behind those openings.
- A faulty leader may get a validator that has lost its disk to sign two merges at one height, which counts as evidence against it. No chain forks. Only [a model](padding-after-a-lost-disk.md) has shown this.
- A validator that rejoins takes a faulty partner's decision for its own vote, and so for proof that the block's time and verdict were right. Only reading has shown this.
- A faulty validator can undo the pacing of upkeep in its partitions.
- A validator that signs twice stays in a ledger that none of the validators with the evidence knows to have it.
- A partner, or one of a ledger's own validators, can use up the 128 partitions that the ledger opens for partners' large imports. An import of over a million pools into a partition in which nobody has booked then stalls, as it does if a member doesn't allow the others. Book one bundle there first.
