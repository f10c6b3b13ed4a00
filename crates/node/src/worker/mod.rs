//! A *worker* is a thread with one trunk's links, which visits each of its partitions whenever that has something to do.
//!
//! Each base chain has a worker of its own, so no partner can hold it up. Every other partition lives on the *common* worker,
//! where it costs nothing while it is idle, and moves to a worker of its own for as long as it is busy and its
//! ballot isn't lent.

mod absent;
mod common;
mod convoys;
mod crew;
mod housekeeping;
mod links;
mod rota;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_consensus::convoy::Convoys;
use chimera_net::{Endpoint, Event, HANDSHAKE_TIME_MAX, Trunk};
use chimera_types::PartitionId;
use parking_lot::Mutex;

use self::common::Usage;
pub(crate) use self::common::{Arrival, Porch, start_common};
pub(crate) use self::convoys::Harbor;
use self::convoys::Quay;
use self::crew::Crew;
pub(crate) use self::crew::Kit;
use self::housekeeping::Housekeeping;
pub(crate) use self::links::{ARRIVALS_INTERVAL, Links};
use self::rota::Rota;
pub(crate) use self::rota::Users;
use crate::Hook;
use crate::journals::SharedLog;
use crate::launcher::Launcher;
use crate::mailbox::{Calls, weight};
use crate::partition::{Next, Partition};
use crate::rate_limiter::{RateLimiter, cpu_time};

/// Timers that come due together are served in batches, with the links' news in between.
const TIMERS_PER_ROUND_MAX: usize = 32;
/// Beyond so many bytes of frames, they wait in the links.
const WAITING_BYTES_MAX: usize = 8 << 20;
/// A busy partition goes back once its worker has used no more than this in such a period, which is 2% of a core.
const CALM_PERIOD: Duration = Duration::from_secs(20);
const CALM_CPU_MAX: Duration = Duration::from_millis(400);

/// What a worker's partitions share.
struct Tools {
    pub links: Links,
    pub rate_limiter: RateLimiter,
    /// Only a validator's common worker has one.
    pub journal: Option<SharedLog>,
    /// Only the common worker has one.
    pub convoys: Option<Convoys>,
}

struct Resident<H: Hook> {
    partition: Box<Partition<H>>,
    events: Vec<Event>,
    /// Its entry in the agenda.
    due: Option<Instant>,
    is_ready: bool,
    /// It has been visited since it last let go of its files.
    is_stirred: bool,
    usage: Usage,
}

struct Worker<H: Hook> {
    launcher: Arc<Launcher<H>>,
    trunk: Trunk,
    calls: Arc<Calls>,
    tools: Tools,
    residents: BTreeMap<PartitionId, Resident<H>>,
    agenda: BTreeSet<(Instant, PartitionId)>,
    ready: Rota,
    /// Of the events that wait for their visits.
    waiting_bytes: usize,
    housekeeping: Housekeeping,
    quay: Quay,
    crew: Crew,
}

impl<H: Hook> Worker<H> {
    fn new(launcher: Arc<Launcher<H>>, trunk: Trunk, calls: Arc<Calls>, links: Links) -> Result<Worker<H>> {
        launcher.shared.shutdown.wake_at_end(trunk, Some(calls.waker.clone()));
        let convoys = (trunk == Trunk::Common).then(|| convoys::engine(&launcher)).transpose()?;
        let tools = Tools { links, rate_limiter: RateLimiter::new(), journal: None, convoys };
        let (residents, agenda, ready) = Default::default();
        Ok(Worker {
            launcher,
            trunk,
            calls,
            tools,
            residents,
            agenda,
            ready,
            waiting_bytes: 0,
            housekeeping: Housekeeping::new()?,
            quay: Quay::default(),
            crew: Crew::default(),
        })
    }

    fn has_ended(&self) -> bool {
        self.launcher.shared.shutdown.has_ended()
    }

    fn take_in(&mut self, mut partition: Box<Partition<H>>) {
        let (id, usage) = (partition.id(), Usage::default());
        partition.move_in(self.calls.clone(), &mut self.tools.links);
        let resident = Resident { partition, events: Vec::new(), due: None, is_ready: false, is_stirred: false, usage };
        self.residents.insert(id, resident);
        self.call(id, None);
    }

    fn take_out(&mut self, id: PartitionId) -> Box<Partition<H>> {
        let Resident { partition, due, .. } = self.residents.remove(&id).expect("it lives here");
        due.inspect(|&due| _ = self.agenda.remove(&(due, id)));
        self.drop_from_convoys(id);
        partition
    }

    /// Has a partition visited in its turn, if it lives here.
    fn call(&mut self, id: PartitionId, event: Option<Event>) {
        if let Some(resident) = self.residents.get_mut(&id) {
            self.waiting_bytes += event.as_ref().map_or(0, weight);
            resident.events.extend(event);
            if !std::mem::replace(&mut resident.is_ready, true) {
                self.ready.push(id, &resident.partition.users, Instant::now());
            }
        }
    }

    /// Sleeps until there is something to do, or `until`. Calls those that were rung or are due, and leaves the events to the caller.
    fn wait(&mut self, until: Option<Instant>, events: &mut Vec<Event>) -> Result<()> {
        let due = self
            .agenda
            .first()
            .map(|(due, _)| *due)
            .into_iter()
            .chain(until)
            .chain(self.convoys_due())
            .fold(self.housekeeping_due(), Instant::min);
        self.tools.links.poll(if self.ready.is_empty() { due } else { Instant::now() }, events)?;
        let (now, called) = (Instant::now(), std::mem::take(&mut *self.calls.partitions.lock()));
        self.tools.rate_limiter.begin_round(now);
        called.into_iter().for_each(|id| self.call(id, None));
        let due = self.agenda.iter().take_while(|(due, _)| *due <= now).take(TIMERS_PER_ROUND_MAX);
        for entry @ (_, id) in Vec::from_iter(due.copied()) {
            // Its turn may be rounds away, and it must not hide the timers behind it until then.
            self.agenda.remove(&entry);
            self.residents.entry(id).and_modify(|resident| resident.due = None);
            self.call(id, None);
        }
        Ok(())
    }

    /// Visits those whose turn it is, until none is left or each thread has used about `budget`, which doesn't count while too many
    /// frames wait. Returns what each visit has cost, or `None` if its partition doesn't go on.
    fn visit_ready(&mut self, budget: Duration) -> Result<Vec<(PartitionId, Option<Duration>)>> {
        if self.ready.is_empty() {
            return Ok(Vec::new());
        }
        let (count, kit) = (self.ready.len(), self.tools.kit());
        let line = Mutex::new((&mut self.ready, &mut self.residents, &mut self.waiting_bytes));
        let next = |has_time: bool| {
            let (ready, residents, waiting_bytes) = &mut *line.lock();
            let id = (has_time || **waiting_bytes > WAITING_BYTES_MAX).then(|| ready.pop())??;
            let resident = residents.remove(&id).expect("it leaves only after a visit");
            **waiting_bytes -= resident.events.iter().map(weight).sum::<usize>();
            Some((id, Resident { is_ready: false, ..resident }))
        };
        // A lone partition's visits aren't timed.
        let clock = || if budget.is_zero() { budget } else { cpu_time() };
        let visits = self.crew.share(count, || {
            let (began, mut visits) = (clock(), Vec::new());
            let mut cpu = began;
            while let Some((id, mut resident)) = next(cpu <= began + budget) {
                let next = resident.partition.visit(&kit, &mut resident.events);
                line.lock().1.insert(id, resident);
                let before = std::mem::replace(&mut cpu, clock());
                visits.push((id, next, cpu - before));
            }
            visits
        });
        kit.flush();
        let note = |(id, next, spent): (_, Result<Next>, _)| {
            let Next::Visit(due) = next? else { return Ok((id, None)) };
            self.schedule(id, due);
            Ok((id, Some(spent)))
        };
        visits.into_iter().flatten().map(note).collect()
    }

    fn schedule(&mut self, id: PartitionId, due: Option<Instant>) {
        if let Some(resident) = self.residents.get_mut(&id).filter(|resident| resident.due != due) {
            std::mem::replace(&mut resident.due, due).inspect(|&old| _ = self.agenda.remove(&(old, id)));
            self.agenda.extend(due.map(|due| (due, id)));
        }
    }

    /// One round of a worker that has just this partition. Returns whether that goes on.
    fn serve_alone(&mut self, id: PartitionId, until: Option<Instant>, events: &mut Vec<Event>) -> Result<bool> {
        self.wait(until, events)?;
        for event in events.drain(..) {
            match &event {
                Event::Frame(from, _) => self.tools.links.note_talk(id, *from),
                Event::Down(peer) if self.tools.links.take_talkers(peer).is_empty() => continue,
                Event::Down(_) => {}
            }
            self.call(id, Some(event));
        }
        let goes_on = self.visit_ready(Duration::ZERO)?.iter().all(|(_, spent)| spent.is_some());
        self.tools.links.take_lost().into_iter().for_each(|peer| self.call(id, Some(Event::Down(peer))));
        self.keep_up();
        Ok(goes_on && !self.has_ended())
    }
}

impl<H: Hook> Drop for Worker<H> {
    fn drop(&mut self) {
        self.launcher.shared.connected.record(self.trunk, Default::default(), 0);
        self.launcher.shared.shutdown.wake_at_end(self.trunk, None);
        // After a panic, a replica's state is unknown.
        let residents = std::mem::take(&mut self.residents).into_values().filter(|_| !std::thread::panicking());
        // The process is ending. A failure to open one again would hide why.
        residents.for_each(|resident| self.launcher.close(resident.partition, false));
    }
}

fn own_worker<H: Hook>(launcher: &Arc<Launcher<H>>, links: Links, partition: Box<Partition<H>>) -> Result<Worker<H>> {
    let calls = Arc::new(Calls { waker: links.endpoint.waker(), partitions: Default::default() });
    let mut worker = Worker::new(launcher.clone(), Trunk::Own(partition.id()), calls, links)?;
    worker.take_in(partition);
    Ok(worker)
}

pub(crate) fn run_base_chain<H: Hook>(
    launcher: Arc<Launcher<H>>,
    endpoint: Endpoint,
    partition: Box<Partition<H>>,
) -> Result<()> {
    let (id, mut events) = (partition.id(), Vec::new());
    let mut worker = own_worker(&launcher, Links::of_base_chain(endpoint), partition)?;
    while worker.serve_alone(id, None, &mut events)? {}
    // The trunk must be free before the partition is opened again.
    let partition = { worker }.take_out(id);
    launcher.retire(partition);
    Ok(())
}

fn run_busy<H: Hook>(launcher: Arc<Launcher<H>>, endpoint: Endpoint, partition: Box<Partition<H>>) -> Result<()> {
    let (id, mut events) = (partition.id(), Vec::new());
    let porch = launcher.porch(id).expect("it came from a common worker");
    let mut worker = own_worker(&launcher, Links::of_busy(endpoint, porch.desk.clone()), partition)?;
    let (mut period_end, mut cpu_before) = (Instant::now() + CALM_PERIOD, cpu_time());
    let (mut goes_on, mut is_calm) = (true, false);
    while goes_on && !(is_calm && (worker.tools.links.endpoint.connection_count() == 0 || Instant::now() >= period_end))
    {
        goes_on = worker.serve_alone(id, Some(period_end), &mut events)?;
        let is_lent = worker.residents[&id].partition.is_lent();
        if !is_calm && (is_lent || Instant::now() >= period_end) {
            let cpu = cpu_time();
            is_calm = cpu - std::mem::replace(&mut cpu_before, cpu) <= CALM_CPU_MAX || is_lent;
            period_end = Instant::now() + if is_calm { HANDSHAKE_TIME_MAX } else { CALM_PERIOD };
            if is_calm {
                worker.tools.links.wind_down();
            }
        }
    }
    let partition = { worker }.take_out(id);
    porch.leave(if goes_on { Arrival::Running(partition) } else { Arrival::Stopped(partition) });
    Ok(())
}
