//! A booking that lacks units of shared pools, or quota under a cap, fetches them from the ledger's other partitions.
//!
//! Such a booking becomes a [`PullTask`], which travels between the partitions' services. It looks at what each has, has
//! the sources' [`Sender`]s pull, and is sent once the blocks that bring its units are executed. All that it goes by is
//! availability and the account's own receipts. A booking that fits is only given [`chimera_ops::Advice`].

mod agenda;
mod closed;
mod consent;
mod declaring;
mod first_use;
mod forecast;
mod gains;
mod introducing;
mod listing;
mod mapping;
mod order;
mod promises;
mod quick;
mod quota;
mod recalling;
mod round;
mod sender;
mod strangers;
mod task;
mod units;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_consensus::Output;
use chimera_inventory::{Headrooms, has_rival_legs, plan};
use chimera_ops::{OpError, Reason};
use chimera_types::{LedgerId, Network, PartitionId};

use self::agenda::{Agenda, Next, SLICE};
use self::gains::Gains;
use self::promises::Promises;
use self::sender::Sender;
use self::task::Progress;
pub use self::task::{Followed, Peers, PullTask};
use crate::batcher::Write;
use crate::errors;
use crate::shared::{Shared, batch_signer};
use crate::view::Context;

/// How often tasks that wait are looked at for their time's sake.
const REVIEW_INTERVAL_MS: u64 = 25;
/// Those that wait for a block need a look only when their source may have fallen silent.
const BLOCK_WAIT_MS: u64 = 500;
/// A booking is tried for this long from its first turn even if its client doesn't wait, and after that only while it does.
const PATIENCE: Duration = Duration::from_secs(6);
/// While more than this many wait in a partition, none outlasts that. Each takes room that others need to pull.
const CROWD: usize = 256;
/// A newcomer that has waited this long while more keep coming is turned away. A burst is waited out.
const TURN_WAIT_MAX_MS: u64 = 2_000;

/// A booking that waits for its first turn. Nothing has been done for it, so it costs nothing while it waits.
struct Newcomer {
    write: Box<Write>,
    /// It has been found not to fit.
    lacks_units: bool,
    came_ms: u64,
}

/// The tasks that are in one partition. While one is here, its write's `wait_ms` counts from the service's time 0.
#[derive(Default)]
pub struct Pulls {
    /// The account's, and the operators' for their amendments.
    senders: [BTreeMap<LedgerId, Sender>; 2],
    gains: Gains,
    promises: Promises,
    declarer: declaring::Declarer,
    introducer: introducing::Introducer,
    mapper: mapping::Mapper,
    #[expect(clippy::vec_box, reason = "tasks travel in boxes")]
    waiting: Vec<Box<PullTask>>,
    due: Agenda<Box<PullTask>, Newcomer>,
    /// What new bookings have taken since the last turn, by searches or by being found not to fit.
    screened: Duration,
    /// When the last newcomer came.
    last_came_ms: u64,
    /// Something has happened that a task may wait for.
    has_news: bool,
    next_review_ms: u64,
    /// When the first of the waiting tasks needs a look.
    wake_ms: Option<u64>,
    #[expect(clippy::vec_box, reason = "tasks travel in boxes")]
    forwarded: BTreeMap<PartitionId, Vec<Box<PullTask>>>,
    #[expect(clippy::vec_box, reason = "writes travel in boxes")]
    ready: Vec<Box<Write>>,
    unadmitted: Vec<Write>,
}

fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let begun = Instant::now();
    let result = work();
    *spent += begun.elapsed();
    result
}

fn fail(write: Write, error: OpError, context: &mut Context) {
    write.fail(error).into_iter().for_each(|(reply, answer)| context.answer(reply, answer));
}

/// Only the old booking tells what the additions to its legs want.
fn fit_additions(write: &mut Write, context: &Context) {
    if write.command.body.bundle().is_some_and(|bundle| bundle.added != 0) {
        let account = write.account(context);
        write.command.body.bundle_mut().into_iter().for_each(|own| context.replica.app().fit_additions(&account, own));
    }
}

fn advise(write: &mut Write, context: &Context) {
    if let Some(bundle) = write.command.body.bundle_mut() {
        bundle.advice = context.replica.app().advice_for(bundle).map(Into::into);
    }
}

impl Pulls {
    pub fn new(shared: &Shared, network: &Arc<Network>, partition: PartitionId) -> Pulls {
        let sender = |ledger: LedgerId, is_operator: bool| {
            let (author, secret) = shared.authority.signers.get(&is_operator.then_some(ledger))?.clone();
            Some((ledger, Sender::new(ledger, batch_signer(network, partition, author, secret))))
        };
        let all =
            |is_operator| network.ledgers_of(partition).iter().filter_map(|&own| sender(own, is_operator)).collect();
        let mapper = mapping::Mapper::new(shared, partition, &network.ledgers_of(partition));
        Pulls { senders: [false, true].map(all), mapper, ..Pulls::default() }
    }

    /// Gives a new write back at once, unless it may be able to pull the units that it lacks, or must open its partition.
    pub fn screen(&mut self, mut write: Box<Write>, context: &mut Context) -> Option<Box<Write>> {
        fit_additions(&mut write, context);
        if write.operator.is_none() && strangers::is_opening(context) {
            self.begin(write, Reason::SoldOut, context);
            return None;
        }
        let Some(bundle) = write.command.body.bundle().filter(|own| context.replica.app().needs_advice(own)) else {
            return Some(write);
        };
        let (client, searches) = (write.permit.client(), has_rival_legs(bundle));
        // A crowd must not keep the thread from those that it has begun, if only by being looked at.
        let has_time = self.screened < SLICE && !self.due.newcomers().has_any_of(client);
        // A repeat that has its answer doesn't queue behind those that have none.
        if has_time || write.is_foregone(context) {
            let begun = Instant::now();
            let fits = self.fits(&mut write, context);
            if searches || !fits {
                self.screened += begun.elapsed();
            }
            if fits {
                return Some(write);
            }
        }
        if searches {
            // Its task finds out whether it fits, after all that cost less.
            advise(&mut write, context);
            self.begin(write, Reason::SoldOut, context);
        } else {
            self.welcome(Newcomer { write, lacks_units: has_time, came_ms: context.now_ms }, context);
        }
        None
    }

    fn welcome(&mut self, mut newcomer: Newcomer, context: &mut Context) {
        self.last_came_ms = context.now_ms;
        if !newcomer.write.permit.step_aside() {
            return fail(*newcomer.write, errors::overloaded(), context);
        }
        newcomer.write.wait_ms += context.now_ms;
        self.due.newcomers().push(newcomer.write.permit.client(), newcomer);
    }

    /// Advises a new booking, and returns whether it can be sent as it is.
    fn fits(&self, write: &mut Write, context: &Context) -> bool {
        advise(write, context);
        let Some(bundle) = write.command.body.bundle().filter(|bundle| bundle.advice.is_some()) else { return true };
        let app = context.replica.app();
        let own = || app.up_to_first_shared(bundle, app.own_supply(&write.account(context), bundle));
        let spare = || self.promises.spare(context.partition, &bundle.pools, own());
        write.is_foregone(context) || plan(bundle, (&spare(), &Headrooms::default()), &[], 0).is_ok()
    }

    fn take_up(&mut self, Newcomer { mut write, lacks_units, .. }: Newcomer, context: &mut Context) {
        write.wait_ms = write.wait_ms.saturating_sub(context.now_ms);
        if lacks_units || !self.fits(&mut write, context) {
            return self.begin(write, Reason::SoldOut, context);
        }
        write.permit.resume();
        self.ready.push(write);
    }

    /// For a booking of this partition that would be refused for this reason.
    pub fn begin(&mut self, mut write: Box<Write>, reason: Reason, context: &mut Context) {
        if !write.permit.step_aside() {
            return fail(*write, errors::overloaded(), context);
        }
        fit_additions(&mut write, context);
        self.enqueue(PullTask::new(write, reason, context), context);
    }

    pub fn enqueue(&mut self, mut task: Box<PullTask>, context: &Context) {
        task.write.wait_ms += context.now_ms;
        self.due.push(task.rank(), task);
    }

    fn advance(&mut self, mut task: Box<PullTask>, peers: Peers, context: &mut Context) {
        let senders = &mut self.senders[usize::from(task.write.operator.is_some())];
        let progress = task.advance(senders, (&mut self.gains, &mut self.promises), peers, context);
        if !matches!(progress, Progress::Wait) {
            task.write.wait_ms = task.write.wait_ms.saturating_sub(context.now_ms);
        }
        match progress {
            Progress::Wait => {
                let look_ms = if task.awaits_block() { context.now_ms + BLOCK_WAIT_MS } else { 0 };
                let wake_ms = task.write.reply.as_ref().map_or(look_ms, |_| look_ms.min(task.write.wait_ms));
                self.wake_ms = self.wake_ms.into_iter().chain([wake_ms]).min();
                self.waiting.push(task)
            }
            Progress::Forward(partition) => self.forwarded.entry(partition).or_default().push(task),
            Progress::Book => {
                task.write.permit.resume();
                self.ready.push(task.write)
            }
            Progress::TurnAway if task.write.put_off.is_none() => self.unadmitted.push(*task.write),
            Progress::TurnAway => fail(*task.write, errors::key_not_accepted(), context),
            Progress::Fail(error) => fail(*task.write, error, context),
        }
    }

    pub fn observe(&mut self, output: &Output, context: &mut Context) {
        self.mapper.follow_blocks(context);
        self.senders.iter_mut().flat_map(BTreeMap::values_mut).for_each(|sender| sender.observe(output, context));
        self.gains.observe(output, context.replica.app());
        self.has_news |= matches!(
            output,
            Output::Executed { .. }
                | Output::Decided { .. }
                | Output::Dropped(_)
                | Output::ReadsFresh
                | Output::Restored
        );
    }

    pub fn turn(&mut self, peers: Peers, context: &mut Context) {
        self.has_news |= self.mapper.turn(context);
        let is_time = context.now_ms >= self.next_review_ms;
        if std::mem::take(&mut self.has_news) || is_time {
            self.wake_ms = None;
            self.waiting.drain(..).for_each(|mut task| self.due.push(task.rank(), task));
        }
        if is_time {
            self.next_review_ms = context.now_ms + REVIEW_INTERVAL_MS;
            self.review(context);
        }
        let mut spent = Duration::ZERO;
        self.due.begin_slice();
        while spent < SLICE
            && let Some(next) = self.due.pop()
        {
            timed(&mut spent, || match next {
                Next::Task(task) => self.advance(task, peers, context),
                Next::Newcomer(newcomer) => self.take_up(newcomer, context),
            });
        }
        self.screened = Duration::ZERO;
        self.declarer.turn(&mut self.senders[0], context);
        self.introducer.turn(&mut self.senders[0], context);
        self.senders.iter_mut().flat_map(BTreeMap::values_mut).for_each(|sender| sender.turn(context));
    }

    /// Answers those whose time is over. All tasks must be due.
    fn review(&mut self, context: &mut Context) {
        // One that was answered `pending` must go on.
        let is_late =
            |_, own: &Newcomer| own.write.reply.is_some() && self.last_came_ms > own.came_ms + TURN_WAIT_MAX_MS;
        for Newcomer { write, .. } in self.due.newcomers().take_late(is_late) {
            fail(*write, errors::overloaded(), context);
        }
        for Newcomer { write, .. } in self.due.newcomers().iter_mut() {
            if let Some(reply) = write.reply.take_if(|_| write.wait_ms <= context.now_ms) {
                context.answer(reply, write.pending(context.network, context.partition));
            }
        }
        self.promises.forget_ended();
        let is_crowded = self.due.tasks() > CROWD;
        self.due.retain(|task| {
            let is_old = task.pulling().begun.elapsed() >= PATIENCE;
            let PullTask { write, home, .. } = &mut **task;
            // The booking goes on, as one does that is in a batch.
            let is_over = write.wait_ms <= context.now_ms || (is_old && is_crowded);
            if let Some(reply) = write.reply.take_if(|_| is_over) {
                context.answer(reply, write.pending(context.network, *home));
            }
            !is_old || write.reply.is_some()
        });
    }

    /// The bookings that are to be sent now, each with the time that is left.
    pub fn take_ready(&mut self) -> impl Iterator<Item = Box<Write>> {
        self.ready.drain(..)
    }

    /// The writes for other partitions whose account this base chain seems not to admit.
    pub fn take_unadmitted(&mut self) -> Vec<Write> {
        std::mem::take(&mut self.unadmitted)
    }

    /// Removes the tasks that go on in one partition, if any do.
    pub fn take_forwarded(&mut self) -> Option<(PartitionId, impl Iterator<Item = Box<PullTask>>)> {
        self.forwarded.pop_first().map(|(partition, tasks)| (partition, tasks.into_iter()))
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        let review =
            if !self.due.is_empty() { Some(0) } else { self.wake_ms.map(|wake_ms| wake_ms.max(self.next_review_ms)) };
        let senders = self.senders.iter().flat_map(BTreeMap::values).filter_map(Sender::deadline_ms);
        senders.chain(review).chain(self.mapper.deadline_ms()).min()
    }

    /// The writes that are still here once the partition has stopped, each with its own partition.
    pub fn into_writes(self, here: PartitionId) -> impl Iterator<Item = (PartitionId, Box<Write>)> {
        let (due, newcomers) = self.due.into_parts();
        let tasks = due.chain(self.waiting).chain(self.forwarded.into_values().flatten());
        let own = newcomers.into_iter().map(|newcomer| newcomer.write).chain(self.ready);
        tasks.map(|task| (task.home, task.write)).chain(own.map(move |write| (here, write)))
    }
}
