//! The queries that wait on one partition: first for a read barrier, then for its state.

mod contact;
mod deadline;
mod delivery;
mod losses;
mod queue;
mod read;

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use chimera_ops::{Assurance, OpError};
use chimera_types::{LedgerId, Network, PartitionId};

use self::contact::Contact;
pub use self::contact::PROBE_INTERVAL_MS;
use self::deadline::Deadline;
pub use self::delivery::Delivery;
use self::queue::Queue;
pub use self::queue::TURN;
pub use self::read::{Progress, Read, SharedPools, Subject, Untold, may_be_of};
use crate::errors;
use crate::reply::{Answer, Reply};
use crate::view::{Context, ReadView};
use chimera_admission::{FOLLOWER_WORK, Permit};

/// The work of reading one pool or booking.
pub const READ_WORK: u64 = 5;
/// Queries time out up to this late, so that many short waits cost one pass.
const EXPIRY_INTERVAL_MS: u64 = 10;

/// Anything that only waits for partitions' state.
pub trait Task: Sized {
    /// The read that it begins with, which may need a barrier.
    fn as_read(&mut self) -> Option<&mut Read>;

    /// Takes it as far as it goes here. A `patient` one still has time to wait.
    fn step(self, reply: &Reply, patient: bool, view: ReadView) -> Step<Self>;

    /// How long it may wait for this partition to advance, if that is less than its client does.
    fn wait_max_ms(&self) -> Option<u64>;

    /// The best answer there is without going further.
    fn give_up(self, network: &Network, error: OpError) -> Answer;
}

pub enum Step<T> {
    Answer(Answer),
    /// Goes on in that partition's queue.
    Forward(PartitionId, T),
    /// Tries again when the partition has advanced.
    Wait(T),
}

pub struct Query<T> {
    pub task: T,
    /// The time that is left.
    pub wait_ms: u64,
    pub reply: Reply,
    pub permit: Permit,
}

struct Waiting<T> {
    deadline: Deadline,
    query: Query<T>,
}

/// The reads that wait for the barrier with this number.
type Group<T> = (u64, Vec<Waiting<T>>);

pub struct Queries<T> {
    /// Oldest first.
    barriers: BTreeMap<Quorums, VecDeque<Group<T>>>,
    /// These need not queue behind the reads that a barrier has just let through.
    express: Queue<Waiting<T>>,
    runnable: Queue<Waiting<T>>,
    blocked: Vec<Waiting<T>>,
    /// Some of those may be waiting for further ledgers to confirm their barriers.
    awaits_partners: bool,
    next_expiry_ms: Option<u64>,
    forwarded: Vec<(PartitionId, Query<T>)>,
    contact: Contact,
    /// How many ledgers the replica had caught up with at the last turn.
    started: usize,
}

/// Who must confirm a barrier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Quorums {
    Of(LedgerId),
    All,
    Any,
}

impl<T> Step<T> {
    pub fn map<U>(self, wrap: impl FnOnce(T) -> U) -> Step<U> {
        match self {
            Step::Answer(answer) => Step::Answer(answer),
            Step::Forward(partition, task) => Step::Forward(partition, wrap(task)),
            Step::Wait(task) => Step::Wait(wrap(task)),
        }
    }
}

impl<T> Default for Queries<T> {
    fn default() -> Queries<T> {
        let (barriers, express, runnable, blocked, awaits_partners, next_expiry_ms, forwarded, contact) =
            Default::default();
        Queries {
            barriers,
            express,
            runnable,
            blocked,
            awaits_partners,
            next_expiry_ms,
            forwarded,
            contact,
            started: 0,
        }
    }
}

impl<T: Task> Queries<T> {
    pub fn enqueue(&mut self, query: Query<T>, context: &mut Context) {
        let mut waiting = Waiting { deadline: Deadline::at(context.now_ms + query.wait_ms), query };
        if waiting.query.task.as_read().is_some_and(|read| read.follows()) {
            self.contact.watch_until(waiting.deadline.ms);
        }
        match waiting.query.task.as_read() {
            Some(read) if read.exclusion(context.view()).is_some() => self.run(waiting, context),
            Some(read) if read.needs_barrier() || !read.is_ready(context.view()) => {
                self.expire_by(waiting.deadline.ms);
                let quorums = match read.confirmer(context.view()) {
                    Some(ledger) => Quorums::Of(ledger),
                    None if read.takes_any_ledger() => Quorums::Any,
                    None => Quorums::All,
                };
                let (barrier, groups) = (context.replica.begin_read(), self.barriers.entry(quorums).or_default());
                read.barrier = Some(barrier);
                match groups.back_mut() {
                    Some((last, group)) if *last == barrier => group.push(waiting),
                    _ => groups.push_back((barrier, vec![waiting])),
                }
            }
            _ => self.express.extend([waiting]),
        }
    }

    /// Ends the reads that were waiting when the gateway was shut out.
    pub fn end_excluded(&mut self, context: &mut Context) {
        if !context.is_shut_out {
            return;
        }
        let view = context.view();
        let is_excluded =
            |waiting: &mut Waiting<T>| waiting.query.task.as_read().is_some_and(|read| read.exclusion(view).is_some());
        let groups = self.barriers.values_mut().flatten().map(|(_, group)| group).chain([&mut self.blocked]);
        for waiting in Vec::from_iter(groups.flat_map(|group| group.extract_if(.., is_excluded))) {
            self.run(waiting, context);
        }
    }

    /// Has the reads that nobody awaits dropped, with the next that expire.
    pub fn note_hangup(&mut self, context: &Context) {
        self.expire_by(context.now_ms + EXPIRY_INTERVAL_MS);
    }

    /// Those that still wait, once the partition has stopped.
    pub fn into_queries(self, now_ms: u64) -> impl Iterator<Item = Query<T>> {
        let at_barriers = self.barriers.into_values().flatten().flat_map(|(_, group)| group);
        let ready = self.express.into_items().chain(self.runnable.into_items());
        let with_time_left = move |Waiting { deadline, query }| Query { wait_ms: deadline.left_ms(now_ms), ..query };
        at_barriers.chain(ready).chain(self.blocked).map(with_time_left)
    }

    /// The partition's state has changed.
    pub fn unblock(&mut self) {
        self.runnable.extend(self.blocked.drain(..));
    }

    /// A block has got overlap assurance.
    pub fn unblock_on_overlap(&mut self) {
        let accepts = |waiting: &mut Waiting<T>| {
            waiting.query.task.as_read().is_some_and(|read| read.assurance == Assurance::Overlap)
        };
        self.runnable.extend(self.blocked.extract_if(.., accepts));
    }

    /// A ledger has confirmed barriers, or the partition may have gone solo.
    pub fn unblock_on_partners(&mut self) {
        if std::mem::take(&mut self.awaits_partners) {
            let awaits =
                |waiting: &mut Waiting<T>| waiting.query.task.as_read().is_some_and(|read| read.awaits_partners);
            self.runnable.extend(self.blocked.extract_if(.., awaits));
        }
    }

    pub fn turn(&mut self, context: &mut Context) {
        self.contact.turn(context);
        self.pass_barriers(context);
        let started = context.ledgers().iter().filter(|&&ledger| context.replica.has_started(ledger)).count();
        if std::mem::replace(&mut self.started, started) < started {
            self.unblock();
        }
        // Each queue has its own share, so that neither starves the other.
        self.run_some(|queries| &mut queries.express, context);
        self.run_some(|queries| &mut queries.runnable, context);
        if self.next_expiry_ms.is_some_and(|expiry_ms| expiry_ms <= context.now_ms) {
            self.expire(context);
        }
    }

    /// Removes the queries that go on in one partition, if any do.
    pub fn take_forwarded(&mut self) -> Option<(PartitionId, impl Iterator<Item = Query<T>>)> {
        let &(partition, _) = self.forwarded.first()?;
        Some((partition, self.forwarded.extract_if(.., move |(to, _)| *to == partition).map(|(_, query)| query)))
    }

    /// Until then a follower would neither begin a probe, nor be told that the quorums are silent.
    pub fn in_touch_until_ms(&self) -> Option<u64> {
        self.contact.holds_until_ms()
    }

    /// Whether any wait for the partition to advance. A feed that is followed waits only for its party's own records.
    pub fn await_blocks(&mut self) -> bool {
        self.blocked.iter_mut().any(|waiting| !waiting.query.task.as_read().is_some_and(|read| read.awaits_changes()))
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        let at_once = (!self.express.is_empty() || !self.runnable.is_empty()).then_some(0);
        [at_once, self.next_expiry_ms, self.contact.deadline_ms()].into_iter().flatten().min()
    }

    fn pass_barriers(&mut self, context: &mut Context) {
        for (quorums, groups) in &mut self.barriers {
            let fresh = |barrier| {
                let confirms = |ledger: &LedgerId| context.replica.read_is_fresh(barrier, *ledger);
                match quorums {
                    Quorums::Of(ledger) => confirms(ledger),
                    Quorums::All => context.ledgers().iter().all(confirms),
                    Quorums::Any => context.ledgers().iter().any(confirms),
                }
            };
            while let Some((_, group)) = groups.pop_front_if(|(barrier, _)| fresh(*barrier)) {
                self.runnable.extend(group);
            }
        }
        if self.awaits_partners || self.barriers.values().any(|groups| !groups.is_empty()) {
            context.replica.renew_reads();
        }
    }

    fn run_some(&mut self, queue: fn(&mut Self) -> &mut Queue<Waiting<T>>, context: &mut Context) {
        if queue(self).is_empty() {
            return;
        }
        let start = Instant::now();
        while let Some((mut waiting, is_late)) = queue(self).pop() {
            if is_late && waiting.query.task.as_read().is_some() {
                context.answer(waiting.query.reply, Answer::error(None, errors::overloaded()));
            } else {
                self.run(waiting, context);
            }
            if start.elapsed() >= TURN {
                break;
            }
        }
        queue(self).spend(start.elapsed());
    }

    fn run(&mut self, Waiting { deadline, mut query }: Waiting<T>, context: &mut Context) {
        let patient = context.now_ms < deadline.ms;
        if let Some(read) = query.task.as_read().filter(|read| !patient && read.follows()) {
            read.lacks_contact = self.contact.is_lost(read.mover(context.view()), context);
        }
        match query.task.step(&query.reply, patient, context.view()) {
            Step::Answer(answer) => context.answer(query.reply, answer),
            Step::Wait(task) if !patient => {
                // A write that waits for its arrival is answered `pending`.
                query.permit.keep_key();
                context.answer(query.reply, task.give_up(context.network, errors::behind()))
            }
            Step::Wait(task) => {
                let deadline = task.wait_max_ms().map_or(deadline, |ms| deadline.no_later_than(context.now_ms + ms));
                query.task = task;
                if let Some(read) = query.task.as_read().filter(|read| read.awaits_partners) {
                    read.barrier.get_or_insert_with(|| context.replica.begin_read());
                    self.awaits_partners = true;
                }
                if query.task.as_read().is_some_and(|read| read.awaits_changes()) {
                    query.permit.shrink_to(FOLLOWER_WORK);
                }
                self.expire_by(deadline.ms);
                self.blocked.push(Waiting { deadline, query });
            }
            Step::Forward(partition, task) => {
                (query.task, query.wait_ms) = (task, deadline.left_ms(context.now_ms));
                self.forwarded.push((partition, query));
            }
        }
    }

    fn expire_by(&mut self, deadline_ms: u64) {
        self.next_expiry_ms = Some(self.next_expiry_ms.map_or(deadline_ms, |next_ms| next_ms.min(deadline_ms)));
    }

    /// Fails the reads whose barrier is late, and gives the other late queries a last try.
    fn expire(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        let late = |Waiting { deadline, query }: &mut Waiting<T>| {
            deadline.ms <= now_ms || (query.task.as_read().is_some() && query.reply.mailbox.is_closed())
        };
        self.runnable.extend(self.blocked.extract_if(.., late));
        for groups in self.barriers.values_mut() {
            for Waiting { mut query, .. } in groups.iter_mut().flat_map(|(_, group)| group.extract_if(.., late)) {
                // A local read has waited only for this node to catch up.
                let is_local = query.task.as_read().is_some_and(|read| !read.needs_barrier());
                let error = if is_local { errors::behind() } else { errors::unconfirmed() };
                context.answer(query.reply, Answer::error(None, error));
            }
            groups.retain(|(_, group)| !group.is_empty());
        }
        let left = self.barriers.values().flatten().flat_map(|(_, group)| group).chain(&self.blocked);
        self.next_expiry_ms = left.map(|waiting| waiting.deadline.ms.max(now_ms + EXPIRY_INTERVAL_MS)).min();
    }
}
