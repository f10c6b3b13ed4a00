//! The API's part of a partition's thread. It has no clock, socket or task of its own.

mod arrival;
mod lane;
mod queries;
mod read;
mod report;
mod roll;
mod survey;
mod vantage;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chimera_consensus::{Now, Output};
use chimera_node::{Hook, Replica, SharedReplica};
use chimera_ops::limits::WAIT_MS_MAX;
use chimera_types::{Height, Identity, LedgerId, PartitionId};

pub use self::arrival::Arrival;
use self::lane::Lane;
use self::queries::Queries;
pub use self::read::{Read, Source};
pub use self::report::Report;
use self::report::Reporter;
pub use self::roll::Roll;
use self::roll::Roster;
pub use self::survey::Survey;
pub use self::vantage::{Step, Vantage};
use crate::drain::Phase;
use crate::job::{self, Job, Query};
use crate::office::Office;
use crate::reply::{Answer, Outbox, Reply};

/// How often the signs on the door are checked, besides when the replica reports a change.
const SIGNS_INTERVAL_MS: u64 = 100;
/// A replica that has been fetching blocks for this long is catching up, and gives no local reads.
const LAG_MAX_MS: u64 = 1_000;
const JOBS_ROOM_KEPT_MAX: usize = 1_024;

pub struct Desk {
    office: Arc<Office>,
    partition: PartitionId,
    lanes: Vec<Lane>,
    queries: Queries,
    reporter: Reporter,
    roster: Roster,
    common: Common,
    era: Height,
    signs_due_ms: u64,
    /// Empty between calls.
    jobs: Vec<Job>,
    /// Jobs came that will not wake the desk.
    overlooked: bool,
}

/// What the desk's parts have in common: what leaves at the end of the turn, and what the signs last showed.
#[derive(Default)]
struct Common {
    outbox: Outbox,
    forwarded: Vec<(PartitionId, Query)>,
    behind_since_ms: Option<u64>,
    lacks_overlap: bool,
}

/// What each part of the desk works with.
struct Context<'a> {
    office: &'a Office,
    partition: PartitionId,
    replica: &'a mut Replica,
    now_ms: u64,
    wall_ms: u64,
    common: &'a mut Common,
}

impl<'a> Context<'a> {
    fn new(
        office: &'a Office,
        partition: PartitionId,
        replica: &'a mut Replica,
        common: &'a mut Common,
        now: Now,
    ) -> Context<'a> {
        // Every wait runs out at once when the process is about to end.
        let skipped_ms = if office.drain.has_reached(Phase::Closing) { WAIT_MS_MAX } else { 0 };
        let (now_ms, wall_ms) = (now.monotonic.as_millis() as u64 + skipped_ms, now.wall_ms);
        Context { office, partition, replica, now_ms, wall_ms, common }
    }

    fn ledgers(&self) -> &'a [LedgerId] {
        self.office.network.ledgers_of(self.partition)
    }

    fn vantage(&self) -> Vantage<'_> {
        Vantage { office: self.office, partition: self.partition, replica: self.replica }
    }

    fn answer(&mut self, reply: Reply, answer: Answer) {
        self.common.outbox.post(reply, answer);
    }

    fn forward(&mut self, partition: PartitionId, query: Query) {
        self.common.forwarded.push((partition, query));
    }

    fn update_signs(&mut self) {
        let (door, status) = (self.office.door(self.partition), self.replica.status());
        door.solo.store(!status.joint, Relaxed);
        self.common.lacks_overlap = self.replica.app().lacks_overlap();
        // A validator asks the other ledgers for their state only when a read needs it.
        let mut own = status.ledgers.iter().filter(|ledger| ledger.standing.is_some()).peekable();
        let validating = own.peek().is_some() && own.all(|ledger| ledger.ready);
        for (&side, counter) in &door.counters {
            counter.ready.store(validating || self.vantage().is_ready(side), Relaxed);
        }
        door.closed.store(self.replica.has_left(), Relaxed);
        if self.office.drain.has_reached(Phase::Draining) {
            self.replica.step_down();
        }
        door.leads.store(self.replica.is_leader(), Relaxed);
        // While solo, the blocks that it lacks may be a dark ledger's, which must not hold up the others' reads.
        let since_ms = self.common.behind_since_ms.unwrap_or(self.now_ms);
        self.common.behind_since_ms = (status.behind && status.joint).then_some(since_ms);
        door.lagging.store(self.common.behind_since_ms.is_some() && self.now_ms >= since_ms + LAG_MAX_MS, Relaxed);
    }
}

impl Desk {
    pub fn new(office: &Arc<Office>, partition: PartitionId, replica: &Replica) -> Desk {
        let signers = office.authority.signers.iter();
        let lanes = signers.filter_map(|(operator, (author, secret))| {
            let gate = office.door(partition).counters.get(operator)?.writes.clone();
            Some(Lane::new(&office.network, partition, author.clone(), secret.clone(), gate))
        });
        let (queries, reporter, common, signs_due_ms, jobs, overlooked) = Default::default();
        let (lanes, era) = (lanes.collect(), replica.app().era());
        Desk {
            office: office.clone(),
            partition,
            lanes,
            queries,
            reporter,
            roster: Roster::default(),
            common,
            era,
            signs_due_ms,
            jobs,
            overlooked,
        }
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        let door = self.office.door(self.partition);
        door.inbox.watch(false);
        *door.replica.write() = None;
        door.counters.values().for_each(|counter| counter.ready.store(false, Relaxed));
        // A gateway goes on running while it starts a partition afresh.
        let (network, outbox) = (&self.office.network, &mut self.common.outbox);
        for write in self.lanes.drain(..).flat_map(Lane::into_writes) {
            let answer = job::pending(network, self.partition, &write.command.key);
            write.reply.into_iter().zip([answer]).for_each(|(reply, answer)| outbox.post(reply, answer));
        }
        for query in std::mem::take(&mut self.queries).into_queries() {
            outbox.post(query.reply, query.task.give_up(network, job::behind()));
        }
        outbox.flush();
        self.office.health.update(self.partition, None);
    }
}

impl Hook for Desk {
    /// Only a bell: the jobs are in the inbox.
    type Request = ();

    fn request(&mut self, _: &mut Replica, (): (), _: Now) {}

    fn share(&mut self, replica: &SharedReplica) {
        // A validator's votes must never wait for a reader that has lost its core.
        *self.office.door(self.partition).replica.write() = self.office.authority.is_gateway().then(|| replica.clone());
    }

    fn collect(&mut self, replica: &mut Replica, now: Now) {
        self.office.door(self.partition).inbox.take(&mut self.jobs);
        let mut context = Context::new(&self.office, self.partition, replica, &mut self.common, now);
        for job in self.jobs.drain(..) {
            match job {
                Job::Write(write) => {
                    let lane = self.lanes.iter_mut().find(|lane| lane.operator() == write.operator);
                    lane.expect("only writes that this process can sign are admitted").enqueue(write, &mut context);
                }
                Job::Query(query) => self.queries.enqueue(query, &mut context),
                Job::Report { sender, roll_call } => self.reporter.enqueue(sender, roll_call),
            }
        }
        self.jobs.shrink_to(JOBS_ROOM_KEPT_MAX);
    }

    fn peer_down(&mut self, peer: &Identity) {
        self.roster.peer_down(peer);
    }

    fn output(&mut self, replica: &mut Replica, output: &Output, now: Now) {
        let mut context = Context::new(&self.office, self.partition, replica, &mut self.common, now);
        if let Output::RollCall { from, bytes } = output {
            return self.roster.receive(*from, bytes, &mut context);
        }
        self.lanes.iter_mut().for_each(|lane| lane.observe(output, &mut context));
        if matches!(output, Output::Decided { .. } | Output::Restored) {
            self.queries.unblock();
        }
        if matches!(output, Output::Changed | Output::Restored) {
            self.signs_due_ms = 0;
        }
    }

    fn turn(&mut self, replica: &mut Replica, now: Now) {
        // Certificates leave before anything else is done.
        self.common.outbox.flush();
        self.collect(replica, now);
        let mut context = Context::new(&self.office, self.partition, replica, &mut self.common, now);
        if context.now_ms >= self.signs_due_ms {
            self.signs_due_ms = context.now_ms + SIGNS_INTERVAL_MS;
            context.update_signs();
            self.reporter.publish_vitals(&self.roster, &mut context);
        }
        let era = context.replica.app().era();
        for lane in &mut self.lanes {
            if era != self.era {
                lane.enter_era(era, &mut context);
            }
            lane.turn(&mut context);
        }
        self.era = era;
        self.queries.turn(&mut context);
        self.roster.turn(&mut context);
        self.reporter.turn(&self.lanes, &mut self.roster, &mut context);

        let Common { outbox, forwarded, .. } = &mut self.common;
        while let Some(&(partition, _)) = forwarded.first() {
            let jobs = forwarded.extract_if(.., |(to, _)| *to == partition).map(|(_, query)| Job::Query(query));
            self.office.send(partition, &mut jobs.collect(), outbox);
        }
        outbox.flush();
        self.overlooked = self.office.door(self.partition).inbox.watch(self.lanes.iter().any(Lane::awaits_seal));
    }

    fn deadline(&self) -> Option<Duration> {
        let others = [
            self.queries.deadline_ms(),
            self.reporter.deadline_ms(),
            self.roster.deadline_ms(),
            self.overlooked.then_some(0),
        ];
        self.lanes.iter().map(Lane::deadline_ms).chain(others).flatten().min().map(Duration::from_millis)
    }
}
