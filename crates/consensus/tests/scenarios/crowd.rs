//! Many partitions on a virtual clock, in processes that have one core each. Every turn and message takes its time there.
//!
//! The hub shares all partitions but one with a partner, and that one is the partner's with a third ledger. Four validators
//! serve every ledger. A fifth serves only the hub, which is dark without it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::convoy::{Convoys, Fleet, Signal};
use chimera_consensus::*;
use chimera_types::testing::take_simulated_work;
use chimera_types::*;

use crate::cluster::{secret, set};
use crate::fakes::{self, ACCOUNT, Command, MemoryDisk, Tape};
use crate::openings::signed_handover;

pub const HUB: LedgerId = 0;
pub const PARTNER: LedgerId = 1;
const THIRD: LedgerId = 2;
pub const HUBS_OWN: usize = 4;
pub const GATEWAY: usize = 5;
pub const VALIDATORS: std::ops::Range<usize> = 0..GATEWAY;

const DELAY: Duration = Duration::from_millis(2);
const REGIONS: [&str; 3] = ["r0", "r1", "r2"];
const TURN_COST: Duration = Duration::from_micros(100);
const MESSAGE_COST: Duration = Duration::from_micros(100);
/// For a message that is signed or has a signature to check.
const SIGNATURE_COST: Duration = Duration::from_millis(1);
const BYSTANDERS_GAP: Duration = Duration::from_millis(200);

enum Event {
    /// `None` is the news that the connection has broken.
    Message(usize, PartitionId, Option<Box<Message>>),
    Pulse(usize, Option<Pulse>),
    Read(usize, Option<ReadMessage>),
    Signal(usize, Signal),
    Timer(PartitionId),
    Engine,
    Lookout,
    Work,
}

struct Seat {
    replica: Replica<Tape, MemoryDisk>,
    inbox: Vec<(usize, Option<Message>)>,
    timer_at: Duration,
    is_ready: bool,
    /// The hub's news that has yet to be carried, as a relayer keeps it.
    news: Option<Entry>,
}

struct Seats<'a>(&'a mut BTreeMap<PartitionId, Seat>);

impl Fleet for Seats<'_> {
    type App = Tape;
    type Disk = MemoryDisk;

    fn visit<T>(&mut self, id: PartitionId, step: impl FnOnce(&mut Replica<Tape, MemoryDisk>) -> T) -> Option<T> {
        self.0.get_mut(&id).map(|seat| step(&mut seat.replica))
    }
}

struct Engine {
    convoys: Convoys,
    inbox: Vec<(usize, Signal)>,
    timer_at: Duration,
    /// It takes turns with the replicas.
    was_last: bool,
}

struct Process {
    is_up: bool,
    engine: Option<Engine>,
    seats: BTreeMap<PartitionId, Seat>,
    lookout: Lookout,
    reads: Reads,
    /// Those that can wait have a queue of their own, and the two take turns, as on a node's worker.
    ready: [VecDeque<PartitionId>; 2],
    next: usize,
    is_working: bool,
}

impl Process {
    fn new(index: usize, (network, beat): (&Arc<Network>, Option<Duration>), now: Duration) -> Process {
        let convoys = |beat| Convoys::new(network.clone(), secret(index), Hash::of("run", &now.as_micros()), beat);
        let engine =
            beat.map(|beat| Engine { convoys: convoys(beat), inbox: Vec::new(), timer_at: now, was_last: false });
        let (run, (seats, ready)) = (now.as_micros() as u64, Default::default());
        let (lookout, reads) = (Lookout::new(run, now), Reads::new(secret(index).identity(), run));
        Process { is_up: true, engine, seats, lookout, reads, ready, next: 0, is_working: false }
    }
}

/// What has happened since it was last taken.
#[derive(Debug, Default)]
pub struct Tally {
    pub cpu: Duration,
    pub timeout_votes: usize,
    /// When a validator last had a block of the hub's partitions decided.
    pub decided_at: Duration,
    /// The bystander books five times a second. A wait that goes on counts as it stands.
    pub longest_wait: Duration,
}

pub struct Crowd {
    network: Arc<Network>,
    beat: Option<Duration>,
    lineages: Lineages,
    pub hubs: Vec<PartitionId>,
    bystanders: PartitionId,
    processes: Vec<Process>,
    identities: Vec<Identity>,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    count: u64,
    pub now: Duration,
    tally: Tally,
    booked_at: Duration,
    unanswered: BTreeMap<u64, Duration>,
    /// Which of a sender's messages in a partition are lost.
    pub losing: fn(usize, PartitionId, &Message) -> bool,
    /// This validator's votes in convoys are lost.
    pub signs_no_lists: Option<usize>,
}

pub fn hubs_set(epoch: Epoch) -> Arc<ValidatorSet> {
    let mut set = ValidatorSet::clone(&set(HUB, epoch, VALIDATORS));
    set.validators[HUBS_OWN].weight = 3;
    set.into()
}

impl Crowd {
    pub fn new(count: u64, beat: Option<Duration>) -> Crowd {
        let ledger = |(name, set): (&str, _)| Ledger {
            name: name.into(),
            operator: ACCOUNT.identity(),
            accounts: BTreeMap::new(),
            set,
        };
        let genesis = Genesis {
            format: GENESIS_FORMAT,
            name: "crowd".into(),
            ledgers: [("a", hubs_set(0)), ("b", set(PARTNER, 0, 0..4)), ("c", set(THIRD, 0, 0..4))].map(ledger).into(),
            partitions: vec![vec![HUB], vec![PARTNER], vec![THIRD]],
            round_trips_ms: REGIONS.map(|from| (from.into(), REGIONS.map(|to| (to.into(), 4)).into())).into(),
        };
        let network = Network::with_scheme(genesis, Scheme::Simulated).unwrap();
        let mut crowd = Crowd {
            network: network.clone(),
            beat,
            lineages: Lineages::default(),
            hubs: (0..count).map(|serial| PartitionId::opened(&[HUB, PARTNER], serial).unwrap()).collect(),
            bystanders: PartitionId::opened(&[PARTNER, THIRD], 0).unwrap(),
            processes: (0..=GATEWAY)
                .map(|index| Process::new(index, (&network, beat), Duration::from_secs(100)))
                .collect(),
            identities: (0..=GATEWAY).map(|index| secret(index).identity()).collect(),
            events: BTreeMap::new(),
            count: 0,
            now: Duration::from_secs(100),
            tally: Tally::default(),
            booked_at: Duration::ZERO,
            unanswered: BTreeMap::new(),
            losing: |_, _, _| false,
            signs_no_lists: None,
        };
        for index in 0..=GATEWAY {
            crowd.schedule(crowd.now, index, Event::Lookout);
        }
        for id in [crowd.bystanders].into_iter().chain(crowd.hubs.clone()) {
            for index in (0..=GATEWAY).filter(|&index| index != HUBS_OWN || id.members().unwrap().contains(&HUB)) {
                crowd.open(index, id, (fakes::new_disk(), Tape::default()), Standing::Ready);
            }
            crowd.run(100);
        }
        crowd.run(10_000);
        crowd.take_tally();
        crowd
    }

    pub fn clock(&self) -> Now {
        Now { monotonic: self.now, wall_ms: self.now.as_millis() as u64 }
    }

    fn open(&mut self, index: usize, id: PartitionId, (disk, tape): (MemoryDisk, Tape), standing: Standing) {
        let config = Config {
            accounts: Vec::from_iter((index == GATEWAY).then(|| ACCOUNT.clone())),
            nonce: Hash::of("nonce", &(index as u64, self.now.as_micros())),
            timing: Timing { beat: self.beat, ..Timing::default() },
            history: History { lineages: self.lineages.clone(), ..History::default() },
            ..fakes::config(&self.network, id, &secret(index), &format!("r{}", index % 3))
        };
        let mut replica = Replica::open(config, tape, disk, self.clock()).unwrap();
        self.processes[index].lookout.attend(&mut replica, self.now);
        let serves = |&&ledger: &&LedgerId| self.network.ledger(ledger).set.weight_of(&self.identities[index]) > 0;
        for &ledger in id.members().unwrap().iter().filter(serves) {
            assert!(replica.begin_side(SetId { ledger, epoch: 0 }, standing, self.clock()));
        }
        let seat = Seat { replica, inbox: Vec::new(), timer_at: Duration::MAX, is_ready: false, news: None };
        self.processes[index].seats.insert(id, seat);
        self.call(index, id);
    }

    pub fn replica(&mut self, index: usize, id: PartitionId) -> &mut Replica<Tape, MemoryDisk> {
        &mut self.processes[index].seats.get_mut(&id).unwrap().replica
    }

    /// In how many of the hub's partitions this holds of a process's replica.
    pub fn count(&self, index: usize, holds: impl Fn(&Replica<Tape, MemoryDisk>) -> bool) -> usize {
        self.hubs.iter().filter(|id| holds(&self.processes[index].seats[id].replica)).count()
    }

    /// Gives every validator the hub's news for all of its partitions.
    pub fn spread(&mut self, news: &Command) {
        if let Command::NextSet(next) = news {
            let handover = signed_handover(&self.lineages.of(&self.network, HUB), next.clone());
            assert_eq!(self.lineages.adopt(&self.network, &handover), Ok(true));
        }
        for (index, id) in self.seats_of_hub() {
            self.processes[index].seats.get_mut(&id).unwrap().news = Some(news.entry());
            self.call(index, id);
        }
    }

    /// Has a hold end at this time in each of the hub's partitions.
    pub fn hold_until(&mut self, due_ms: u64) {
        for (index, id) in self.seats_of_hub() {
            self.replica(index, id).app_mut().due_ms = Some(due_ms);
            self.call(index, id);
        }
    }

    fn seats_of_hub(&self) -> Vec<(usize, PartitionId)> {
        VALIDATORS.flat_map(|index| self.hubs.iter().map(move |&id| (index, id))).collect()
    }

    pub fn submit(&mut self, index: usize, id: PartitionId, command: &Command) {
        self.replica(index, id).submit(command.entry()).unwrap();
        self.call(index, id);
    }

    /// As from the gateway.
    pub fn tell_validators(&mut self, id: PartitionId, message: Message) {
        for index in VALIDATORS {
            self.schedule(self.now + DELAY, index, Event::Message(GATEWAY, id, Some(message.clone().into())));
        }
    }

    pub fn kill(&mut self, index: usize) {
        self.processes[index].is_up = false;
        self.events.retain(|_, (to, _)| *to != index);
        (0..=GATEWAY).for_each(|peer| self.schedule(self.now + DELAY, peer, Event::Pulse(index, None)));
    }

    pub fn start(&mut self, index: usize) {
        self.start_on(index, |replica| (*replica.app(), replica.into_disk(), Standing::Starting));
    }

    pub fn start_on_empty_disk(&mut self, index: usize) {
        self.start_on(index, |_| (Tape::default(), MemoryDisk::default(), Standing::Lost));
    }

    fn start_on(&mut self, index: usize, keep: fn(Replica<Tape, MemoryDisk>) -> (Tape, MemoryDisk, Standing)) {
        let new = Process::new(index, (&self.network, self.beat), self.now);
        let old = std::mem::replace(&mut self.processes[index], new);
        self.schedule(self.now, index, Event::Lookout);
        for (id, Seat { replica, .. }) in old.seats {
            let (tape, disk, standing) = keep(replica);
            self.open(index, id, (disk, tape), standing);
        }
        let unanswered = Vec::from_iter(self.unanswered.keys().copied().filter(|_| index == GATEWAY));
        unanswered.into_iter().for_each(|number| self.submit(GATEWAY, self.bystanders, &Command::Bundle(number)));
    }

    pub fn take_tally(&mut self) -> Tally {
        let oldest = self.unanswered.values().min().map_or(Duration::ZERO, |&at| self.now - at);
        Tally { longest_wait: self.tally.longest_wait.max(oldest), ..std::mem::take(&mut self.tally) }
    }

    pub fn run(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while let Some(first) = self.events.first_entry().filter(|first| first.key().0 <= end) {
            let ((at, _), (index, event)) = first.remove_entry();
            self.now = at;
            if self.now >= self.booked_at + BYSTANDERS_GAP && self.processes[GATEWAY].is_up {
                self.booked_at = self.now;
                self.unanswered.insert(self.count, self.now);
                self.submit(GATEWAY, self.bystanders, &Command::Bundle(self.count));
            }
            self.handle(index, event);
        }
        self.now = end;
    }

    fn schedule(&mut self, at: Duration, index: usize, event: Event) {
        self.count += 1;
        self.events.insert((at, self.count), (index, event));
    }

    fn handle(&mut self, index: usize, event: Event) {
        let (clock, process) = (self.clock(), &mut self.processes[index]);
        match event {
            Event::Message(from, id, Some(_)) if !process.is_up => {
                self.schedule(self.now + DELAY, from, Event::Message(index, id, None));
            }
            Event::Read(from, Some(_)) if !process.is_up => {
                return self.schedule(self.now + DELAY, from, Event::Read(index, None));
            }
            _ if !process.is_up => return,
            Event::Read(from, Some(message)) => process.reads.receive((self.identities[from], true), message, self.now),
            Event::Read(from, None) => process.reads.peer_down(self.identities[from], self.now),
            Event::Message(from, id, message) => {
                process.seats.entry(id).and_modify(|seat| seat.inbox.push((from, message.map(|boxed| *boxed))));
                self.call(index, id);
            }
            Event::Pulse(from, Some(pulse)) => process.lookout.receive(self.identities[from], pulse, self.now),
            Event::Pulse(from, None) => process.lookout.peer_down(self.identities[from]),
            Event::Signal(from, signal) => {
                process.engine.as_mut().unwrap().inbox.push((from, signal));
                self.wake(index);
            }
            Event::Engine => self.wake(index),
            Event::Timer(id) if process.seats[&id].timer_at == self.now => self.call(index, id),
            Event::Timer(_) => {}
            Event::Lookout => {
                process.lookout.tick(clock);
                let next = process.lookout.deadline();
                self.schedule(next, index, Event::Lookout);
            }
            Event::Work => self.work(index),
        }
        let Errands { pulses, turns } = self.processes[index].lookout.errands();
        for (peer, pulse) in pulses {
            self.schedule(self.now + DELAY, self.index_of(&peer), Event::Pulse(index, Some(pulse)));
        }
        let reads = &mut self.processes[index].reads;
        reads.tick(self.now);
        let (messages, readers) = (reads.take_messages(), reads.take_turns());
        for (peer, message) in messages {
            self.schedule(self.now + DELAY, self.index_of(&peer), Event::Read(index, Some(message)));
        }
        turns.into_iter().chain(readers).for_each(|id| self.call(index, id));
    }

    fn index_of(&self, peer: &Identity) -> usize {
        self.identities.iter().position(|known| known == peer).unwrap()
    }

    fn call(&mut self, index: usize, id: PartitionId) {
        let process = &mut self.processes[index];
        if let Some(seat) = process.seats.get_mut(&id)
            && !std::mem::replace(&mut seat.is_ready, true)
        {
            process.ready[usize::from(seat.replica.can_wait())].push_back(id);
        }
        self.wake(index);
    }

    fn work(&mut self, index: usize) {
        if self.run_engine(index) {
            return;
        }
        let process = &mut self.processes[index];
        process.next ^= usize::from(!process.ready[process.next ^ 1].is_empty());
        match process.ready[process.next].pop_front() {
            Some(id) => self.visit(index, id),
            None => process.is_working = false,
        }
    }

    fn wake(&mut self, index: usize) {
        if !std::mem::replace(&mut self.processes[index].is_working, true) {
            self.schedule(self.now, index, Event::Work);
        }
    }

    /// Returns whether it was the engine's turn.
    fn run_engine(&mut self, index: usize) -> bool {
        let (clock, Process { engine, seats, ready, .. }) = (self.clock(), &mut self.processes[index]);
        let Some(Engine { convoys, inbox, timer_at, was_last }) = engine else { return false };
        let (due, must_yield) = (convoys.deadline(), *was_last && ready.iter().any(|queue| !queue.is_empty()));
        *was_last = !must_yield && (due <= self.now || convoys.has_errands() || !inbox.is_empty());
        if !*was_last {
            if std::mem::replace(timer_at, due) != due {
                self.schedule(due.max(self.now), index, Event::Engine);
            }
            return false;
        }
        take_simulated_work();
        let received = inbox.len();
        inbox.drain(..).for_each(|(from, it)| convoys.receive(&mut Seats(seats), self.identities[from], it, clock));
        convoys.tick(&mut Seats(seats), clock);
        let errands = convoys.errands();
        let signed = Vec::from_iter(errands.signings.into_iter().map(|signing| signing.run()));
        errands.checks.into_iter().for_each(|check| convoys.on_checked(check.run()));
        let work = take_simulated_work();
        let unsigned = errands.sends.iter().flat_map(|(to, signal)| to.iter().map(|peer| (*peer, signal.clone())));
        let sends = Vec::from_iter(unsigned.chain(signed.into_iter().flat_map(|signed| signed.sends)));
        let spent = TURN_COST * (1 + errands.turns.len() as u32)
            + MESSAGE_COST * (received + sends.len()) as u32
            + SIGNATURE_COST * (work.shares + work.pairings) as u32;
        self.tally.cpu += spent;
        for (peer, signal) in sends {
            if self.signs_no_lists == Some(index) && matches!(signal, Signal::Shares { .. }) {
                continue;
            }
            self.schedule(self.now + spent + DELAY, self.index_of(&peer), Event::Signal(index, signal));
        }
        errands.turns.into_iter().for_each(|id| self.call(index, id));
        self.schedule(self.now + spent, index, Event::Work);
        true
    }

    fn visit(&mut self, index: usize, id: PartitionId) {
        let (clock, Process { seats, lookout, reads, engine, .. }) = (self.clock(), &mut self.processes[index]);
        let Seat { replica, inbox, timer_at, is_ready, news } = seats.get_mut(&id).unwrap();
        let mut spent = TURN_COST;
        for (from, message) in inbox.drain(..) {
            spent += message.as_ref().map_or(Duration::ZERO, cost);
            match message {
                Some(message) => replica.receive(self.identities[from], message, clock),
                None => replica.peer_down(self.identities[from], clock),
            }
        }
        reads.attend(replica, clock);
        let (mut sends, mut decided) = (Vec::new(), BTreeSet::new());
        for output in fakes::turn(replica, clock) {
            match output {
                Output::Send { to, message, .. } => sends.push((to, message)),
                Output::Decided { block, .. } => {
                    decided.extend(block.entries.iter().map(Entry::hash));
                    self.tally.decided_at = if id == self.bystanders { self.tally.decided_at } else { self.now };
                }
                Output::Row(row) => reads.post(row, self.now),
                Output::Evidence(evidence) => panic!("a correct validator is accused: {evidence:?}"),
                _ => {}
            }
        }
        news.take_if(|news| decided.contains(&news.hash()));
        decided.iter().filter(|_| index != GATEWAY).for_each(|entry| replica.stop_carrying(entry));
        news.take_if(|_| replica.takes_news(HUB, 0)).into_iter().for_each(|news| _ = replica.carry(news).unwrap());
        lookout.attend(replica, self.now);
        engine.iter_mut().for_each(|engine| engine.convoys.attend(replica, clock));
        spent += sends.iter().map(|(to, message)| cost(message) + MESSAGE_COST * to.len() as u32).sum::<Duration>();
        let done_at = self.now + spent;
        let (due, was_due) = (replica.deadline().max(done_at), *timer_at);
        (*timer_at, *is_ready) = (due, false);
        if due != was_due && due != Duration::MAX {
            self.schedule(due, index, Event::Timer(id));
        }
        self.schedule(done_at, index, Event::Work);
        self.tally.cpu += spent * u32::from(id != self.bystanders);
        if (index, id) == (GATEWAY, self.bystanders) {
            let is_booked = |&number: &u64, _: &mut _| decided.contains(&Command::Bundle(number).entry().hash());
            let waits = self.unanswered.extract_if(.., is_booked).map(|(_, at)| done_at - at);
            self.tally.longest_wait = waits.fold(self.tally.longest_wait, Duration::max);
        }
        for (to, message) in sends {
            let is_timeout = matches!(&message, Message::Vote(vote, _) if vote.statement.kind == Kind::Timeout);
            self.tally.timeout_votes += usize::from(is_timeout && id != self.bystanders);
            let is_lost = (self.losing)(index, id, &message);
            for peer in to.iter().filter(|_| !is_lost) {
                self.schedule(
                    done_at + DELAY,
                    self.index_of(peer),
                    Event::Message(index, id, Some(message.clone().into())),
                );
            }
        }
    }
}

fn cost(message: &Message) -> Duration {
    match message {
        Message::Vote(..) | Message::Proposal(_) | Message::Quorum(_) | Message::Timeouts(_) => SIGNATURE_COST,
        _ => MESSAGE_COST,
    }
}
