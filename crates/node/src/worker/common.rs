//! The common worker: it sorts its trunk's frames by partition, and sends away the partitions that get busy.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_net::{Endpoint, Event, HANDSHAKE_TIME_MAX, Trunk};
use chimera_types::PartitionId;
use parking_lot::Mutex;

use super::crew::Crew;
use super::links::Desk;
use super::{Links, Worker};
use crate::Hook;
use crate::contacts::Contact;
use crate::journals::SharedLog;
use crate::launcher::Launcher;
use crate::mailbox::{Allowances, Calls, Mailbox};
use crate::partition::Partition;

/// A partition is busy once it has left the convoys for its load, or one visit has taken this long, or all within such a period have and its worker is crowded.
const BUSY_CPU_MIN: Duration = Duration::from_millis(100);
/// Until then moving costs more than it saves: handshakes, and a second thread for each frame to the peers that haven't.
const CROWDED_CPU_MIN: Duration = Duration::from_secs(1);
const BUSY_PERIOD: Duration = Duration::from_secs(2);
/// Then the links are read again, so that a party with little to do gets its next turn.
const ROUND_CPU_MAX: Duration = Duration::from_millis(5);
/// Further busy partitions of one trunk stay where they are.
const AWAY_MAX: usize = 32;

/// CPU time in the present [`BUSY_PERIOD`].
#[derive(Default)]
pub(super) struct Usage {
    since: Option<Instant>,
    used: Duration,
}

impl Usage {
    fn add(&mut self, spent: Duration, now: Instant) -> Duration {
        if self.since.is_none_or(|since| now > since + BUSY_PERIOD) {
            *self = Usage { since: Some(now), used: Duration::ZERO };
        }
        self.used += spent;
        self.used
    }
}

/// Where other threads leave things for a common worker.
pub(crate) struct Porch<H: Hook> {
    pub(super) desk: Arc<Desk>,
    arrivals: Mutex<Vec<Arrival<H>>>,
}

pub(crate) enum Arrival<H: Hook> {
    Running(Box<Partition<H>>),
    /// It has stopped on a worker of its own.
    Stopped(Box<Partition<H>>),
}

impl<H: Hook> Porch<H> {
    pub fn new(endpoint: &Endpoint) -> Porch<H> {
        let calls = Arc::new(Calls { waker: endpoint.waker(), partitions: Mutex::default() });
        Porch { desk: Arc::new(Desk::new(calls)), arrivals: Mutex::default() }
    }

    pub fn leave(&self, arrival: Arrival<H>) {
        self.arrivals.lock().push(arrival);
        self.desk.calls.waker.wake();
    }

    pub fn take(&self) -> Vec<Arrival<H>> {
        std::mem::take(&mut self.arrivals.lock())
    }

    pub fn seek(&self, peers: impl Iterator<Item = Contact>) {
        let peers = Vec::from_iter(peers);
        self.desk.sought.lock().extend(peers);
        self.desk.calls.waker.wake();
    }
}

/// A frame for a partition that isn't running here. A peer may just have opened it sooner, so it waits as long as a dial would.
struct Parked {
    partition: PartitionId,
    event: Event,
    is_known: bool,
    until: Instant,
}

struct Common<H: Hook> {
    worker: Worker<H>,
    /// The trunk's partitions that have workers of their own.
    away: BTreeMap<PartitionId, Arc<Mailbox<H::Request>>>,
    parked: VecDeque<Parked>,
    allowances: Allowances,
    /// Peers that were dialled ahead stay known until their partition has had time to start.
    sought: VecDeque<(Instant, Contact)>,
    /// That of all visits.
    usage: Usage,
}

pub(crate) fn start_common<H: Hook>(launcher: &Arc<Launcher<H>>, endpoint: Endpoint) -> Result<()> {
    let (desk, contacts) = (&launcher.porch.desk, launcher.contacts.subscribe(endpoint.waker()));
    let links = Links::common(endpoint, contacts, desk.clone());
    let worker = Worker::new(launcher.clone(), Trunk::Common, desk.calls.clone(), links)?;
    let (away, parked, allowances, sought, usage) = Default::default();
    launcher.spawn("worker".into(), move || Common { worker, away, parked, allowances, sought, usage }.run())
}

impl<H: Hook> Common<H> {
    fn run(mut self) -> Result<()> {
        let mut events = Vec::new();
        self.worker.crew = Crew::hire()?;
        while !self.worker.has_ended() {
            self.worker.wait(self.parked.front().map(|parked| parked.until), &mut events)?;
            if self.worker.tools.links.endpoint.take_call() {
                self.clear_porch()?;
                self.worker.take_terms();
            }
            events.drain(..).for_each(|event| self.sort(event));
            self.worker.run_convoys()?;
            for (id, spent) in self.worker.visit_ready(ROUND_CPU_MAX)? {
                if let Some(spent) = spent {
                    self.charge(id, spent)?;
                } else {
                    let partition = self.worker.take_out(id);
                    self.retire(partition);
                }
            }
            self.worker.keep_up();
            self.worker.write_journal()?;
            self.expire();
        }
        Ok(())
    }

    fn clear_porch(&mut self) -> Result<()> {
        let launcher = self.worker.launcher.clone();
        for arrival in launcher.porch.take() {
            match arrival {
                Arrival::Running(partition) => self.take_in(partition)?,
                Arrival::Stopped(partition) => self.retire(partition),
            }
        }
        let until = Instant::now() + HANDSHAKE_TIME_MAX;
        self.sought.extend(self.worker.tools.links.dial_ahead().into_iter().map(|peer| (until, peer)));
        Ok(())
    }

    fn take_in(&mut self, mut partition: Box<Partition<H>>) -> Result<()> {
        let (id, Worker { launcher, tools, calls, .. }) = (partition.id(), &mut self.worker);
        if tools.journal.is_none() && launcher.validates() {
            tools.journal = Some(SharedLog::begin(launcher.data.path(), launcher.new_writes(), calls.waker.clone())?);
        }
        self.away.remove(&id);
        // A start brings thousands at once.
        partition.users.can_wait &= !partition.mailbox().has_haste() && self.parked.iter().all(|it| it.partition != id);
        self.worker.take_in(partition);
        self.parked.retain(|Parked { partition, event, is_known, .. }| {
            if *partition == id {
                self.allowances.release(event, *is_known);
                self.worker.tools.links.note_talk(id, event.peer());
                self.worker.call(id, Some(event.clone()));
            }
            *partition != id
        });
        Ok(())
    }

    fn retire(&mut self, partition: Box<Partition<H>>) {
        self.away.remove(&partition.id());
        self.worker.tools.links.reset_all(partition.id());
        self.worker.launcher.retire(partition);
    }

    fn sort(&mut self, event: Event) {
        if matches!(&event, Event::Frame(from, frame) if self.worker.take_signal(*from, frame)) {
            return;
        }
        let (peer, links) = (event.peer(), &mut self.worker.tools.links);
        let Event::Frame(_, frame) = &event else {
            self.worker.tools.convoys.iter_mut().for_each(|convoys| convoys.peer_down(peer));
            for id in links.take_talkers(&peer) {
                self.deliver(id, event.clone());
            }
            return;
        };
        match Event::of_tagged(peer, frame) {
            Some((id, event @ Event::Frame(..))) => self.deliver(id, event),
            Some((id, reset)) if links.end_talk(id, &peer) => self.deliver(id, reset),
            Some(_) => {}
            None => _ = self.worker.launcher.shared.metrics.totals.peer_messages_malformed.inc(),
        }
    }

    fn deliver(&mut self, id: PartitionId, event: Event) {
        let (peer, is_frame) = (event.peer(), matches!(event, Event::Frame(..)));
        let links = &mut self.worker.tools.links;
        if self.worker.residents.contains_key(&id) {
            self.worker.call(id, Some(event));
        } else if let Some(mailbox) = self.away.get(&id) {
            if !mailbox.forward(event, links.endpoint.knows(&peer)) {
                if links.end_talk(id, &peer) {
                    mailbox.forward(Event::Down(peer), false);
                }
                return self.worker.report_loss(id, peer);
            }
        } else if is_frame {
            let (is_known, until) = (links.endpoint.knows(&peer), Instant::now() + HANDSHAKE_TIME_MAX);
            self.worker.answer_for_absent(id, &event);
            if !self.allowances.admit(&event, is_known) {
                return self.worker.report_loss(id, peer);
            }
            self.parked.push_back(Parked { partition: id, event, is_known, until });
            return self.worker.launcher.knock(peer, id);
        }
        if is_frame {
            self.worker.tools.links.note_talk(id, peer);
        }
    }

    fn expire(&mut self) {
        let now = Instant::now();
        while let Some(Parked { partition, event, is_known, .. }) = self.parked.pop_front_if(|one| one.until <= now) {
            self.allowances.release(&event, is_known);
            self.worker.report_loss(partition, event.peer());
        }
        while self.sought.pop_front_if(|(until, _)| *until <= now).is_some() {}
    }

    /// Notes what a visit has cost, and gives the partition a worker of its own if that makes it busy.
    fn charge(&mut self, id: PartitionId, spent: Duration) -> Result<()> {
        let now = Instant::now();
        self.worker.stir(id, now);
        let used = self.worker.residents.get_mut(&id).expect("it was just visited").usage.add(spent, now);
        let is_crowded = self.usage.add(spent, now) >= CROWDED_CPU_MIN;
        let partition = &self.worker.residents[&id].partition;
        let is_busy = || (if is_crowded { used } else { spent }) >= BUSY_CPU_MIN || partition.is_bulky();
        if partition.is_lent() || self.away.len() >= AWAY_MAX || !is_busy() {
            return Ok(());
        }
        self.usage.used = self.usage.used.saturating_sub(used);
        let launcher = self.worker.launcher.clone();
        // Without descriptors to spare, it can still work here.
        let Ok(endpoint) = launcher.transport.endpoint(Trunk::Own(id)) else { return Ok(()) };
        let partition = self.worker.take_out(id);
        self.away.insert(id, partition.mailbox().clone());
        let name = launcher.shared.network().partition_name(id).into();
        self.worker.launcher.spawn(name, move || super::run_busy(launcher, endpoint, partition))
    }
}
