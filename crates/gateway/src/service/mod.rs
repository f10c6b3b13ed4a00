//! The API's part of a partition's thread. It has no clock, socket or task of its own.

mod appeals;
mod backlog;
mod flags;
mod indexer;
mod recalls;
mod report;
mod roll;
mod sides;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chimera_consensus::{Now, Output};
use chimera_node::{Hook, Replica, SharedReplica};
use chimera_ops::limits::WAIT_MS_MAX;
use chimera_types::{Height, Identity, LedgerId, Network, PartitionId};

use self::appeals::Appellant;
use self::flags::Flags;
use self::recalls::Recalls;
use self::report::Reporter;
use self::roll::Roster;
use crate::batcher::{Batcher, Write};
use crate::changes::orphans::Lookout;
use crate::pulls::{Followed, Pulls};
use crate::queries::Queries;
use crate::reply::Outbox;
use crate::router::{Job, Router};
use crate::shared::Phase;
use crate::view::Context;
use crate::workflows::{self, Workflow};

const JOBS_ROOM_KEPT_MAX: usize = 1_024;

pub struct Service {
    router: Arc<Router>,
    partition: PartitionId,
    network: Arc<Network>,
    parts: Parts,
    flags: Flags,
    outbox: Outbox,
    /// Jobs came that will not wake the service.
    overlooked: bool,
    /// That of the last [`Context`].
    now_ms: u64,
}

/// Those that work in a [`Context`].
#[derive(Default)]
struct Parts {
    /// One for each key that may write in the partition.
    batchers: Vec<Batcher>,
    pulls: Pulls,
    queries: Queries<Workflow>,
    appellant: Appellant,
    recalls: Recalls,
    reporter: Reporter,
    roster: Roster,
    sides: sides::Herald,
    indexer: indexer::Indexer,
    orphans: Lookout,
    era: Height,
    /// Empty between calls.
    jobs: Vec<Job>,
}

impl Service {
    pub fn new(router: &Arc<Router>, partition: PartitionId, replica: &Replica) -> Service {
        let network = router.shared().network();
        let batchers = router.shared().authority.signers.iter().filter_map(|(operator, (author, secret))| {
            let gates = &router.route(partition).parties.get(operator)?.gates;
            let new = |owner, gate| Batcher::new(&network, partition, (author.clone(), owner), secret.clone(), gate);
            let joint = operator.map(|_| new(None, gates.settlements.clone()));
            Some([new(*operator, gates.writes.clone())].into_iter().chain(joint))
        });
        let pulls = Pulls::new(router.shared(), &network, partition);
        let parts =
            Parts { batchers: batchers.flatten().collect(), pulls, era: replica.app().era(), ..Parts::default() };
        let (flags, outbox, overlooked, now_ms) = Default::default();
        Service { router: router.clone(), partition, network, parts, flags, outbox, overlooked, now_ms }
    }

    fn enter<'a>(&'a mut self, replica: &'a mut Replica, now: Now) -> Turn<'a> {
        let Service { router, partition, network, parts, flags, outbox, now_ms, .. } = self;
        // Every wait runs out at once when the process is about to end.
        let skipped_ms = if router.shared().drain.has_reached(Phase::Closing) { WAIT_MS_MAX } else { 0 };
        *now_ms = now.monotonic.as_millis() as u64 + skipped_ms;
        let context = Context {
            shared: router.shared(),
            network,
            partition: *partition,
            replica,
            is_lagging: flags.is_lagging(),
            is_shut_out: flags.is_shut_out(),
            lacks_overlap: flags.lacks_overlap(),
            now_ms: *now_ms,
            wall_ms: now.wall_ms,
            outbox,
        };
        Turn { router, parts, flags, context }
    }
}

struct Turn<'a> {
    router: &'a Router,
    parts: &'a mut Parts,
    flags: &'a mut Flags,
    context: Context<'a>,
}

/// What a router runs beside this partition.
struct Beside<'a>(&'a Router, PartitionId);

impl Followed for Beside<'_> {
    fn all(&self, ledger: LedgerId) -> Vec<PartitionId> {
        self.0.running_peers(self.1, ledger)
    }

    fn has(&self, ledger: LedgerId, partition: PartitionId) -> bool {
        partition != self.1 && self.0.follows(ledger, partition)
    }
}

fn batch(batchers: &mut [Batcher], queries: &mut Queries<Workflow>, write: Box<Write>, context: &mut Context) {
    // One that a block has put off may yet take effect, and gets no error.
    if write.operator.is_none() && write.put_off.is_none() && !write.goes_ahead() && context.view().refuses_account() {
        return workflows::turn_away(*write, context.view())
            .into_iter()
            .for_each(|query| queries.enqueue(query, context));
    }
    let batcher = batchers.iter_mut().find(|batcher| batcher.takes(&write));
    let batcher = batcher.expect("only writes that this process can sign are admitted");
    batcher.enqueue(write, context);
    await_arrivals(batcher, queries, context);
}

fn await_arrivals(batcher: &mut Batcher, queries: &mut Queries<Workflow>, context: &mut Context) {
    for write in batcher.take_unanswered() {
        queries.enqueue(workflows::await_arrival(context.partition, write), context);
    }
}

impl Turn<'_> {
    fn collect(&mut self) {
        let (Parts { batchers, pulls, queries, recalls, reporter, jobs, .. }, context) =
            (&mut *self.parts, &mut self.context);
        self.router.route(context.partition).inbox.take(jobs);
        if jobs.iter().any(|job| matches!(job, Job::Write(_) | Job::PullTask(_) | Job::Query(_))) {
            context.replica.hasten();
        }
        for job in jobs.drain(..) {
            match job {
                Job::Write(write) => {
                    pulls.screen(write, context).into_iter().for_each(|write| batch(batchers, queries, write, context))
                }
                Job::PullTask(task) => pulls.enqueue(task, context),
                Job::Query(query) => queries.enqueue(query, context),
                Job::Hangup => queries.note_hangup(context),
                Job::Report { sender, roll_call } => reporter.enqueue(sender, roll_call),
                Job::Recall { ledger, key, sender } => recalls.enqueue(ledger, key, sender, context),
                Job::Consent { ledger, to, sender } => recalls.ask_consent(ledger, to, sender, context),
            }
        }
        jobs.shrink_to(JOBS_ROOM_KEPT_MAX);
    }

    fn observe(&mut self, output: &Output) {
        self.parts.indexer.observe(output, &self.router.index, self.context.partition);
        let (Parts { batchers, pulls, queries, appellant, roster, .. }, context) =
            (&mut *self.parts, &mut self.context);
        if let Output::RollCall { from, bytes } = output {
            if appellant.receive(*from, bytes, context) {
                flags::publish_destinations(context);
                queries.unblock();
            }
            return roster.receive(*from, bytes, context);
        }
        if matches!(output, Output::Executed { .. }) {
            flags::publish_admissions(context);
        }
        pulls.observe(output, context);
        for batcher in batchers {
            batcher.observe(output, context);
            for (write, reason) in batcher.take_lacking() {
                pulls.begin(write, reason, context);
            }
            await_arrivals(batcher, queries, context);
        }
        if matches!(output, Output::Decided { .. } | Output::Restored) {
            queries.unblock();
        }
        if matches!(output, Output::ReadsFresh | Output::Changed) {
            queries.unblock_on_partners();
        }
        if matches!(output, Output::Decided { .. } | Output::Restored | Output::Overlap { .. }) {
            _ = context.shared.advances.send(context.partition);
        }
        if matches!(output, Output::Overlap { .. }) {
            queries.unblock_on_overlap();
        }
        if matches!(output, Output::Changed | Output::Restored) {
            self.flags.invalidate();
        }
        if context.is_shut_out && matches!(output, Output::Decided { .. } | Output::Restored | Output::ReadsFresh) {
            roster.note_being_served();
            self.flags.invalidate();
        }
    }

    fn work(&mut self) {
        self.parts.sides.publish(self.router, &self.context);
        self.parts.orphans.turn(&self.context);
        let (Parts { batchers, pulls, queries, appellant, recalls, reporter, roster, indexer, era, .. }, context) =
            (&mut *self.parts, &mut self.context);
        let route = self.router.route(context.partition);
        if self.flags.refresh(route, roster.findings.is_unknown, context) {
            queries.end_excluded(context);
            reporter.publish_vitals(roster, self.flags.stuck_since(), context);
        }
        pulls.turn(&Beside(self.router, context.partition), context);
        pulls.take_ready().for_each(|write| batch(batchers, queries, write, context));
        for write in pulls.take_unadmitted() {
            workflows::turn_away(write, context.view()).into_iter().for_each(|query| queries.enqueue(query, context));
        }
        while let Some((partition, forwarded)) = pulls.take_forwarded() {
            self.router.send(partition, &mut forwarded.map(Job::PullTask).collect(), context.outbox);
        }
        let was = std::mem::replace(era, context.replica.app().era());
        for batcher in &mut *batchers {
            if *era != was {
                batcher.enter_era(*era, context);
            }
            batcher.turn(context);
            batcher.take_lacking().for_each(|(write, reason)| pulls.begin(write, reason, context));
        }
        queries.turn(context);
        appellant.turn(context);
        recalls.turn(context);
        let findings = roster.findings;
        roster.turn(context);
        if roster.findings != findings {
            self.flags.invalidate();
        }
        reporter.turn(route, batchers, roster, context);
        indexer.turn(&self.router.index, route, queries.in_touch_until_ms(), context);
        // A task mostly waits for its own pull, whose decision covers all earlier blocks.
        let tasks_wait = pulls.deadline_ms().is_some() && !context.replica.has_entries();
        context.replica.set_waiting_clients(tasks_wait || queries.await_blocks());
        while let Some((partition, forwarded)) = queries.take_forwarded() {
            self.router.take_along((context.network, partition), forwarded, context.outbox);
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let route = self.router.route(self.partition);
        route.inbox.watch(false);
        *route.replica.write() = None;
        self.parts.indexer.start_over(&self.router.index, self.partition);
        route.parties.values().for_each(|party| party.ready.store(false, Relaxed));
        // A gateway goes on running while it starts a partition afresh.
        let Parts { batchers, pulls, queries, .. } = std::mem::take(&mut self.parts);
        let (pulling, plain): (Vec<_>, Vec<_>) =
            batchers.into_iter().flat_map(Batcher::into_writes).partition(|write| write.pulling.is_some());
        // What these have found out rests on this replica, so they end with the reason for which they were put off.
        let pulling = pulling.into_iter().map(|write| (self.partition, write));
        for (partition, mut write) in pulling.chain(pulls.into_writes(self.partition)) {
            if let Some(reply) = write.reply.take() {
                self.outbox.post(reply, write.pending(&self.network, partition));
            }
        }
        let writes = plain.into_iter().filter_map(|write| write.for_next_service(self.now_ms)).map(Job::Write);
        let mut jobs = writes.chain(queries.into_queries(self.now_ms).map(Job::Query)).collect();
        self.router.park(self.partition, &mut jobs, &mut self.outbox);
        self.outbox.flush();
        self.router.shared().health.update(self.partition, None);
        self.router.shared().exclusions.publish(self.partition, None);
    }
}

impl Hook for Service {
    /// Only a bell: the jobs are in the inbox.
    type Request = ();

    fn request(&mut self, _: &mut Replica, (): (), _: Now) {}

    fn share(&mut self, replica: &SharedReplica) {
        // A validator's votes must never wait for a reader that has lost its core.
        let lends = self.router.shared().authority.is_gateway();
        *self.router.route(self.partition).replica.write() = lends.then(|| replica.clone());
    }

    fn collect(&mut self, replica: &mut Replica, now: Now) {
        // Certificates leave before the replica goes on to its other work.
        self.outbox.flush();
        self.flags.note_tick();
        self.network = self.router.shared().network();
        self.enter(replica, now).collect();
    }

    fn peer_down(&mut self, peer: &Identity) {
        self.parts.roster.peer_down(peer);
    }

    fn output(&mut self, replica: &mut Replica, output: &Output, now: Now) {
        self.enter(replica, now).observe(output);
    }

    fn turn(&mut self, replica: &mut Replica, now: Now) {
        // Certificates leave before anything else is done.
        self.outbox.flush();
        self.network = self.router.shared().network();
        let mut turn = self.enter(replica, now);
        turn.collect();
        turn.work();
        self.outbox.flush();
        let is_watching = self.parts.batchers.iter().any(Batcher::awaits_seal);
        self.overlooked = self.router.route(self.partition).inbox.watch(is_watching);
    }

    fn awaits_blocks(&self) -> bool {
        let Parts { batchers, pulls, queries, .. } = &self.parts;
        batchers
            .iter()
            .map(Batcher::deadline_ms)
            .chain([pulls.deadline_ms(), queries.deadline_ms()])
            .any(|due| due.is_some())
    }

    fn deadline(&self) -> Option<Duration> {
        let Parts { batchers, pulls, queries, appellant, reporter, roster, .. } = &self.parts;
        let others = [
            pulls.deadline_ms(),
            queries.deadline_ms(),
            appellant.deadline_ms(),
            reporter.deadline_ms(),
            roster.deadline_ms(),
            self.flags.deadline_ms(reporter.awaits_disk()),
            self.parts.indexer.deadline_ms(),
            self.parts.orphans.deadline_ms(),
            self.overlooked.then_some(0),
        ];
        batchers.iter().map(Batcher::deadline_ms).chain(others).flatten().min().map(Duration::from_millis)
    }
}
