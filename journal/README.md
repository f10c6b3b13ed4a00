# The journal

Each file records one decision or check: the problem, the options with their numbers, and what failed. Files describe the code as it was when they were written, so [the manual](../README.md#documentation) has today's behaviour. All testers and readers named here were models.

## Consensus

- [Which protocol](protocol.md): why bundles use a stricter Heterogeneous Paxos, and not the published one.
- [Two-phase commit](two-phase-commit.md): bundles beside the usual way of booking across ledgers.
- [A block's time](block-time.md): how far a leader may move a chain's clock.
- [Spreading and gathering](spreading-and-gathering.md): why blocks and votes pass through one validator in each region.
- [Changing leaders](changing-leaders.md): what shortens the wait after a leader fails.
- [The pacemaker](pacemaker.md): one failure detector, and when a leader is replaced.
- [Losing a validator](losing-a-validator.md): keeping that loss out of the p99.
- [Starvation](starvation.md): going on when every validator is short of CPU.
- [Unsynced votes](unsynced-votes.md): why a first vote must be synced before it is sent.
- [Catching up](catching-up.md): how a replica that is behind finds its blocks.
- [One round of reads](one-round-of-reads.md): one question serves the linearizable reads of all partitions.

## Outages and faulty partners

- [Merging](merging.md): joining a partition's chains after solo work.
- [Dark partners](dark-partners.md): going solo and merging again within 3 s.
- [Holds in an outage](holds-in-an-outage.md): how a hold ends while a partner is dark.
- [Unsettled units](unsettled-units.md): moving units that a cancellation has just freed.
- [Allowances](allowances.md): bounding what a partner can make a replica hold.
- [Rival sets](rival-sets.md): a partner that signs two validator sets for one epoch.
- [Message costs](message-costs.md): bounding the work that one message can cause.

## Convoys

- [Listed votes](listed-votes.md): one signature for the votes of many partitions.
- [The convoy engine](convoy-engine.md): one leader sends the blocks of all its partitions together.
- [Imports](imports.md): who checks a transfer between partitions.
- [Filling convoys](filling-convoys.md): why the first engine saved little, and what did.
- [The common worker](the-common-worker.md): what fills the one thread of all shared partitions.
- [Long runs](long-runs.md): needless snapshots, and what was measured before it could be deleted.
- [Lazy gateways](lazy-gateways.md): which blocks a gateway may verify later.
- [A rare bundle's way](a-rare-bundles-way.md): fewer and cheaper blocks for a booking that pulls.
- [Failing captains](failing-captains.md): replacing a captain by one election.
- [Faulty peers in convoys](faulty-peers-in-convoys.md): the engine's limits on what others send.
- [Many stalls](many-stalls.md): taking turns at elections when many partitions stall.
- [Housekeeping and backlogs](housekeeping-and-backlogs.md): what may wait in a stalled partition, and how a busy captain is told from a faulty one.
- [Upkeep](upkeep.md): one queue for what partitions do of their own accord.
- [Sweeps](sweeps.md): that upkeep, in convoys.

## Many ledgers and partitions

- [Joining](joining.md): adding ledgers and partitions without a new genesis.
- [Charters](charters.md): joining with only the partners' consent, and leaving them.
- [Partition ids](partition-ids.md): naming a partition that nobody has listed.
- [Opening](opening.md): a base chain opens its side at the first use.
- [Beginning a side](beginning-a-side.md): how that side proves its first validators.
- [The star](star.md): why all units travel by way of the base chain.
- [Workers](workers.md): threads, links and syncs that partitions share.
- [Rest](rest.md): a partition that nobody uses costs nothing.
- [Sparse partitions](sparse-partitions.md): many partitions with a few bookings each.
- [First visits](first-visits.md): what a gateway pays to begin following a partition.
- [Sixteen thousand partitions](sixteen-thousand-partitions.md): raising the limit for one ledger.
- [Reads without partitions](reads-without-partitions.md): lookups, feeds and checks that name none.
- [Synopses](synopses.md): such a read visits few.

## Inventory and bookings

- [The inventory's state](inventory-state.md): cheap to change, to undo and to snapshot.
- [The booking store](booking-store.md): keeping 100 million bookings and their keys.
- [Fragmented pools](fragmented-pools.md): how free units are kept.
- [Work](work.md): what one operation may cost.
- [The wire form](wire-form.md): what a validator receives and signs for.
- [Pulls](pulls.md): selling a shared pool in any partition.
- [The atlas](atlas.md): a refusal visits few of a pool's holders.
- [Rebalancing](rebalancing.md): following demand between partitions.
- [Caps](caps-across-partitions.md): a limit for one account that holds across partitions.
- [Counts](counts.md): a supplier says only how many units are left.
- [Suppliers](suppliers.md): closures, rules of sale and revoking.
- [Offers](offers.md): prices that a supplier signs.
- [Amending](amending.md): a supplier changes its own leg.
- [Keeping legs](keeping-legs.md): a replacement keeps a leg, and a revocation takes only one.
- [Changing suppliers](changing-suppliers.md): a standing trip swaps a flight for a train.
- [Statements](statements.md): certified totals to bill from, and more time for a hold.
- [Importing stock](stock-import.md): fast, and safe to repeat.
- [Retired pools](retired-pools.md): letting past dates go.

## Gateways, clients and overload

- [The gateway](gateway.md): its threads, and what an answer may claim.
- [Admission](admission.md): what a gateway takes on, and what it turns away.
- [The fair queue](fair-queue.md): accounts take turns at the leader.
- [Clients](clients.md): one verifier for three languages.
- [HTTPS](https-without-restarts.md): renewing a certificate without a restart.
- [The roll call](roll-call.md): who counts as reachable in `chimera status`.

## Privacy

- [Private gateways](private-gateways.md): a marketplace is sent only its own bookings.
- [What partners are told](what-partners-are-told.md): a shared partition hears only of its own pools and accounts.
- [Aliases](aliases.md): hiding whom a ledger deals with.

## Disks and transport

- [The log](log.md): how a vote is synced.
- [Last votes](last-votes-in-one-file.md): one file for all shared partitions.
- [Snapshots under load](snapshot-stall.md): writing them without a stall.
- [Replay time](replay-time.md): how long a restart takes.
- [Damaged disks](damaged-disks.md): repairing them from peers.
- [Rejoining](rejoining.md): voting again after a lost or old disk.
- [Padding](padding-after-a-lost-disk.md): why that still takes 64 blocks.
- [The transport](transport.md): threads, sockets and injected delay.
- [Datagrams](datagrams.md): why they replaced TCP.
- [Fewer packets](packets.md): 1,000 validators, narrow links and the highest rate.
- [Idle traffic](idle-traffic.md): what a network sends when nobody books.

## Recovery

- [The way back](way-back.md): a ledger that has lost too many disks.
- [Archives](archive.md): keeping every block at another site.
- [Evidence](evidence.md): restoring the bookings that anybody can prove.
- [Late evidence](late-evidence.md): one rule for proof that comes after a recovery.
- [Recovering sides](recovering-sides.md): partitions that had opened by themselves.
- [The limits of a recovery](recovery-limits.md): those that stay, and why.

## Keys, upgrades and long lives

- [Key rotation](key-rotation.md): a validator keeps its name and weight.
- [Retired keys](retired-keys.md): what an old validator set can still prove.
- [Old handovers](old-handovers.md): keeping them for ever, and starting without them.
- [Upgrading](upgrading.md): a network whose rules change.
- [One step to rules 4](one-step-to-rules-4.md): why an upgrade stops the network once.
- [Lifetimes](lifetimes.md): what only grows.
- [Growing limits](growing-limits.md): fixed limits that use can reach.

## The code's shape

- [A node's threads](node-threads.md): how a pure replica gets sockets and a disk.
- [The replica's modules](replica-modules.md): breaking its cycle of calls.
- [The inventory's layers](inventory-layers.md): breaking its cycle of imports.
- [The table of operations](operations-table.md): one row for each.
- [CI's time](ci-time.md): making the checks quicker without weakening one.

## Measurements

- [Where the time goes](where-the-time-goes.md): each stage of a booking, at full size.
- [Convoys on separate machines](convoys-on-machines.md): 24 ledgers, with faults and overload.
- [Full-size runs of 0.6.0](full-size-runs-of-0.6.0.md): 3, 24 and 64 ledgers, power cuts, and why pools were short after an overload.
- [The reference layout](reference-layout.md): three ledgers on 30 machines, stage by stage.
- [Separate machines](separate-machines.md): the first runs on more than one.
- [One machine](one-machine.md): what the work for separate machines cost there.
- [The figures of 0.2.0 to 0.5.0](figures-up-to-0.5.0.md), and [their timings of single features](timings-up-to-0.5.0.md).
- [The figures of 0.1.0](figures-of-0.1.0.md), and [the baseline](baseline.md) that later versions are measured against.
- [Mysticeti](mysticeti.md): a comparison, and why the first was wrong.
- [A block's cost](block-cost.md), and [its roofline](block-roofline.md).
- [A booking's cost](booking-cost.md) at a validator.
- [A request's cost](gateway-cost.md) at a gateway.
- [An extract's cost](extract-cost.md): what privacy takes of a validator.
- [A third pass over the CPU](cpu-third-pass.md), and [the costs that larger blocks don't spread](costs-beside-blocks.md).
- What the fixes of [0.3.0](cost-of-the-fixes.md) and of [0.5.0](cost-of-the-fixes-of-0.5.0.md) cost.
- [The load generator](load-generator.md), and [its workloads for many ledgers](many-ledgers-rig.md).

## Ways of checking

- [The model check](model-check.md): the voting code through every schedule.
- [The history checker](history-checker.md): judging millions of answers.
- [Judging counts](judging-counts.md): pools whose size changes with no trace in any outcome.
- [Convoys in the simulator](convoys-in-the-simulator.md), and [on real processes](convoys-on-real-processes.md).
- [Fuzzing](fuzzing.md): inputs that get past the signatures.
- [Broken rules](broken-rules.md): whether the checks can fail.
- [Stricter judges](stricter-judges.md): narrowing those that had been loosened.
- Readings of [the core](code-read.md) and of [the edges](code-read-edges.md), for what one faulty party can do.

## Checks of releases

- [The outside check](outside-check.md): the promises, against records of clients under faults.
- [Fault runs](fault-runs.md) of release builds.
- Reviews of the tests that changed with [convoys](review-of-convoys-tests.md), with [counts and lazy gateways](review-of-counts-and-lazy-gateways.md), and [for 0.6.0](review-of-0.6.0.md).
- The checks before [0.4.0](checks-of-0.4.0.md) and [0.5.0](checks-of-0.5.0.md), and [the outside check of 0.6.0](checks-of-0.6.0.md).
- [The seeds of 0.6.0](seeds-of-0.6.0.md): fresh sweeps, narrower judges, and the convoys' rules taken out again.
- [Releasing 0.6.0](releasing-0.6.0.md): upgrades from every release, fixtures and installs.
- The scripts of earlier bugs [under rules 4](earlier-bugs-under-rules-4.md), [before 0.5.0](checks-of-0.5.0-scripts.md) and [before 0.6.0](checks-of-0.6.0-scripts.md).
- Promises that got weaker [after 0.2.0](promises-since-0.2.0.md) and [after 0.3.0](promises-of-0.3.0.md).

## Bugs

- [Bugs, and how each was found](bugs.md). The later ones each have a file in [bugs/](bugs).
- [The last wrong answers before 0.4.0](last-wrong-answers.md).
- [The exact conditions of the open bugs](open-bugs.md).
- What [0.5.0](left-open-in-0.5.0.md) and [0.6.0](left-open-in-0.6.0.md) left open, and which fixes were tried.
- [Admitted limits](admitted-limits.md): those that follow from the design.
