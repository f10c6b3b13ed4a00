//! Six ledgers and their opened partitions on a virtual clock. Each process has its replicas, a lookout and an engine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::convoy::{Convoys, Signal, Signed};
use chimera_consensus::*;
use chimera_types::testing::take_simulated_work;
use chimera_types::*;

use crate::cluster::{secret, set};
use crate::fakes::{self, ACCOUNT, Command, MemoryDisk, Tape};

pub const BEAT: Duration = Duration::from_millis(25);
/// The first is the largest. Validators 4 to 6 serve two.
pub const LEDGERS: [&[usize]; 6] = [
    &[0, 1, 2, 3, 4, 5, 6],
    &[4, 7, 8, 9, 10],
    &[5, 11, 12, 13],
    &[6, 14, 15, 16],
    &[17, 18, 19, 20],
    &[21, 22, 23, 24],
];
/// A second process with some validator's key, if the sea has one. Under load its clock is ahead, so its blocks are rivals.
pub const TWIN: usize = 25;
pub const GATEWAY: usize = 26;
/// One way, between two regions and within one.
const FAR: Duration = Duration::from_millis(40);
const NEAR: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub enum Packet {
    Message(PartitionId, Message),
    Signal(Signal),
    Pulse(Pulse),
    Read(ReadMessage),
    Broken,
}

/// It may change what a process sends, and returns whether that arrives.
type Meddler = Box<dyn FnMut(usize, usize, &mut Packet) -> bool>;

struct Process {
    replicas: BTreeMap<PartitionId, Replica<Tape, MemoryDisk>>,
    timers: BTreeMap<PartitionId, Duration>,
    turns: BTreeSet<PartitionId>,
    lookout: Lookout,
    reads: Reads,
    convoys: Option<Convoys>,
}

#[derive(Debug, Default, Clone, Copy)]
pub struct Counts {
    pub messages: u64,
    pub shares: u64,
    pub pairings: u64,
    pub ticks: u64,
    pub blocks: u64,
}

pub struct Sea {
    pub network: Arc<Network>,
    pub partitions: Vec<PartitionId>,
    pub now: Duration,
    pub meddler: Option<Meddler>,
    pub notes: Vec<(usize, PartitionId, Note)>,
    pub counts: Counts,
    pub traffic: BTreeMap<&'static str, u64>,
    /// How many signals of each kind their senders would have paid for.
    pub charged: BTreeMap<&'static str, u64>,
    /// It is all sound, and against the twins' key.
    pub evidence: Vec<Arc<Evidence>>,
    pub disks: BTreeMap<(usize, PartitionId), MemoryDisk>,
    /// Each packet is held back for up to this long, so that they pass each other.
    pub jitter_ms: u64,
    twinned: usize,
    tape: Tape,
    timing: Timing,
    identities: Vec<Identity>,
    processes: Vec<Option<Process>>,
    wire: BTreeMap<(Duration, u64), (usize, usize, Packet)>,
    posted: u64,
    /// When the gateway sent each entry and where, and when it had a full proof.
    entries: BTreeMap<Hash, (PartitionId, Duration, Option<Duration>)>,
    decided: BTreeMap<(PartitionId, LedgerId, Height), Hash>,
    one_bs: BTreeMap<(PartitionId, Ballot, Height), BTreeSet<(usize, Hash)>>,
}

pub fn partition(ledgers: &[LedgerId]) -> PartitionId {
    PartitionId::opened(ledgers, 0).unwrap()
}

impl Sea {
    /// Every pair of ledgers has a partition, and so has every three with the first.
    pub fn new(beat: Option<Duration>) -> Sea {
        Sea::with_twin(beat, TWIN)
    }

    pub fn with_twin(beat: Option<Duration>, twinned: usize) -> Sea {
        Sea::with_tape(beat, twinned, Tape::default())
    }

    pub fn with_tape(beat: Option<Duration>, twinned: usize, tape: Tape) -> Sea {
        let mut sea = Sea::launched_with(beat, twinned, tape);
        sea.meddler = Some(Box::new(|from, to, _| from != TWIN || to == TWIN));
        sea.run(8_000);
        (sea.notes, sea.meddler) = (Vec::new(), None);
        sea
    }

    /// Every side has just begun, and nothing has been sent.
    pub fn launched(beat: Option<Duration>, twinned: usize) -> Sea {
        Sea::launched_with(beat, twinned, Tape::default())
    }

    fn launched_with(beat: Option<Duration>, twinned: usize, tape: Tape) -> Sea {
        let ledger = |(ledger, members): (LedgerId, &[usize])| Ledger {
            name: format!("l{ledger}"),
            operator: ACCOUNT.identity(),
            accounts: BTreeMap::new(),
            set: set(ledger, 0, members.iter().copied()),
        };
        let trips = |from| (0..3).map(|to| (format!("r{to}"), 2 * Sea::delay(from, to).as_millis() as u32)).collect();
        let genesis = Genesis {
            format: GENESIS_FORMAT,
            name: "convoys".into(),
            ledgers: (0..).zip(LEDGERS).map(ledger).collect(),
            partitions: (0..6).map(|ledger| vec![ledger]).collect(),
            round_trips_ms: (0..3).map(|from| (format!("r{from}"), trips(from))).collect(),
        };
        let pairs = || (0..6).flat_map(|one| (one + 1..6).map(move |other| (one, other)));
        let threes = pairs().filter(|&(one, _)| one > 0).map(|(one, other)| partition(&[0, one, other]));
        let mut sea = Sea {
            network: Network::with_scheme(genesis, Scheme::Simulated).unwrap(),
            partitions: pairs().map(|(one, other)| partition(&[one, other])).chain(threes).collect(),
            now: Duration::from_secs(100),
            meddler: None,
            notes: Vec::new(),
            counts: Counts::default(),
            traffic: BTreeMap::new(),
            charged: BTreeMap::new(),
            evidence: Vec::new(),
            disks: BTreeMap::new(),
            jitter_ms: 0,
            twinned,
            tape,
            timing: Timing { beat, ..Timing::default() },
            identities: (0..=GATEWAY).map(|index| secret(index).identity()).collect(),
            processes: (0..=GATEWAY).map(|_| None).collect(),
            wire: BTreeMap::new(),
            posted: 0,
            entries: BTreeMap::new(),
            decided: BTreeMap::new(),
            one_bs: BTreeMap::new(),
        };
        sea.identities[TWIN] = sea.identities[twinned];
        (0..=GATEWAY).for_each(|index| sea.launch(index, Standing::Ready));
        sea
    }

    fn delay(from: usize, to: usize) -> Duration {
        if from % 3 == to % 3 { NEAR } else { FAR }
    }

    pub fn clock(&self) -> Now {
        Now { monotonic: self.now, wall_ms: self.now.as_millis() as u64 }
    }

    fn clock_of(&self, index: usize) -> Now {
        Now { wall_ms: self.clock().wall_ms + u64::from(index == TWIN && !self.entries.is_empty()), ..self.clock() }
    }

    fn key_of(&self, index: usize) -> usize {
        if index == TWIN { self.twinned } else { index }
    }

    fn is_in(&self, index: usize, id: PartitionId) -> bool {
        let index = self.key_of(index);
        self.network.ledgers_of(id).iter().any(|&ledger| LEDGERS[usize::from(ledger)].contains(&index))
    }

    fn launch(&mut self, index: usize, standing: Standing) {
        let (now, key, lineages) = (self.clock_of(index), secret(self.key_of(index)), Lineages::default());
        let nonce = Hash::of("nonce", &(self.key_of(index) as u64, now.wall_ms));
        let bases = (0..6).map(|ledger| self.network.base_chain(ledger));
        let ids = bases.chain(self.partitions.iter().copied());
        let ids = Vec::from_iter(ids.filter(|&id| self.is_in(index, id) || (index == GATEWAY && id.is_opened())));
        let mut replicas = BTreeMap::new();
        for &id in &ids {
            let config = Config {
                accounts: Vec::from_iter((index == GATEWAY).then(|| ACCOUNT.clone())),
                nonce: Hash::of("nonce", &(nonce, id)),
                timing: self.timing,
                history: History { lineages: lineages.clone(), ..History::default() },
                ..fakes::config(&self.network, id, &key, &format!("r{}", self.key_of(index) % 3))
            };
            let disk = self.disks.entry((index, id)).or_insert_with(fakes::new_disk).clone();
            let mut replica = Replica::open(config, self.tape, disk, now).unwrap();
            for ledger in (0..6).filter(|&ledger| LEDGERS[usize::from(ledger)].contains(&self.key_of(index))) {
                replica.begin_side(SetId { ledger, epoch: 0 }, standing, now);
            }
            replicas.insert(id, replica);
        }
        self.processes[index] = Some(Process {
            replicas,
            timers: BTreeMap::new(),
            turns: ids.into_iter().collect(),
            lookout: Lookout::new(now.wall_ms, self.now),
            reads: Reads::new(key.identity(), now.wall_ms),
            convoys: self.timing.beat.map(|beat| Convoys::new(self.network.clone(), key, nonce, beat)),
        });
    }

    pub fn restart(&mut self, index: usize) {
        self.launch(index, Standing::Starting);
    }

    pub fn kill(&mut self, index: usize) {
        (0..=GATEWAY).for_each(|peer| self.post(index, peer, Packet::Broken));
        self.processes[index] = None;
    }

    pub fn replica(&mut self, index: usize, id: PartitionId) -> &mut Replica<Tape, MemoryDisk> {
        let process = self.processes[index].as_mut().unwrap();
        process.turns.insert(id);
        process.replicas.get_mut(&id).unwrap()
    }

    /// Who leads a partition, and in which term, as the gateway sees it.
    pub fn leader(&mut self, id: PartitionId) -> (usize, u32) {
        let ledger = self.replica(GATEWAY, id).status().ledgers.remove(0);
        (ledger.leader.name[1..].parse().unwrap(), ledger.term)
    }

    pub fn submit(&mut self, id: PartitionId, command: Command) -> Hash {
        // A dormant replica's clock stands still until its next tick, and would date the entry back.
        let now = self.clock();
        self.replica(GATEWAY, id).tick(now);
        let entry = self.replica(GATEWAY, id).submit(command.entry()).unwrap();
        self.watch(id, entry);
        entry
    }

    /// The gateway has just sent this entry.
    pub fn watch(&mut self, id: PartitionId, entry: Hash) {
        self.entries.insert(entry, (id, self.now, None));
    }

    /// Submits a bundle to each partition in turn, so many every 10 ms.
    pub fn load(&mut self, ms: u64, count: usize) {
        for _ in 0..ms / 10 {
            for _ in 0..count {
                let number = self.entries.len();
                let nonce = (self.now.as_millis() as u64) << 20 | number as u64;
                self.submit(self.partitions[number % self.partitions.len()], Command::Bundle(nonce));
            }
            self.run(10);
        }
    }

    /// The waits in milliseconds, ascending, of the entries that were sent from then on. One with no proof has the greatest.
    pub fn waits(&self, since: Duration, counts: impl Fn(PartitionId) -> bool) -> Vec<u128> {
        let sent = self.entries.values().filter(|&&(id, at, _)| at >= since && counts(id));
        let mut waits =
            Vec::from_iter(sent.map(|&(_, at, done)| done.map_or(u128::MAX, |done| (done - at).as_millis())));
        waits.sort_unstable();
        waits
    }

    pub fn longest(&self, since: Duration, counts: impl Fn(PartitionId) -> bool) -> u128 {
        self.waits(since, counts).pop().unwrap()
    }

    /// The opened partitions in which any validator has asked for another view.
    pub fn timed_out(&self) -> BTreeSet<PartitionId> {
        let timeouts = self.notes.iter().filter(|(_, id, note)| id.is_opened() && matches!(note, Note::TimedOut(_)));
        timeouts.map(|(_, id, _)| *id).collect()
    }

    /// Whether correct validators have voted for different blocks at one place.
    pub fn has_seen_rivals(&self) -> bool {
        let blocks = |votes: &BTreeSet<(usize, Hash)>| {
            BTreeSet::from_iter(votes.iter().filter(|(voter, _)| *voter != self.twinned).map(|(_, block)| *block))
        };
        self.one_bs.values().any(|votes| blocks(votes).len() > 1)
    }

    fn inject(&mut self, from: usize, to: usize, packet: Packet) {
        let jitter =
            Duration::from_millis(self.jitter_ms * u64::from(Hash::of("jitter", &(self.posted + 1)).0[0]) / 255);
        let delay = if from == to { Duration::ZERO } else { Sea::delay(self.key_of(from), self.key_of(to)) + jitter };
        self.inject_late(from, to, packet, delay);
    }

    /// It passes no meddler.
    pub fn inject_late(&mut self, from: usize, to: usize, packet: Packet, delay: Duration) {
        self.posted += 1;
        self.wire.insert((self.now + delay, self.posted), (from, to, packet));
    }

    fn post(&mut self, from: usize, to: usize, mut packet: Packet) {
        if let Packet::Signal(Signal::Slice(slice)) = &packet {
            assert!(slice.cargo.iter().all(|cargo| self.is_in(to, cargo.partition)), "{to} is shown another's block");
        }
        let name = match &packet {
            Packet::Message(_, message) => message.into(),
            Packet::Signal(signal) => signal.into(),
            Packet::Read(message) => message.into(),
            Packet::Pulse(_) | Packet::Broken => "",
        };
        if from != to && !name.is_empty() {
            self.counts.messages += 1;
            *self.traffic.entry(name).or_default() += 1;
        }
        if self.meddler.as_mut().is_none_or(|meddler| meddler(from, to, &mut packet)) {
            self.inject(from, to, packet);
        }
    }

    fn post_to(&mut self, from: usize, to: impl IntoIterator<Item = Identity>, packet: Packet) {
        for peer in to {
            let is_it =
                |&index: &usize| self.identities[index] == peer && (index == from || peer != self.identities[from]);
            Vec::from_iter((0..=GATEWAY).filter(is_it)).into_iter().for_each(|to| self.post(from, to, packet.clone()));
        }
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            for round in 0.. {
                assert!(round < 100, "the processes never come to rest");
                while let Some(next) = self.wire.first_entry().filter(|next| next.key().0 <= self.now) {
                    let (from, to, packet) = next.remove();
                    self.deliver(from, to, packet);
                }
                (0..=GATEWAY).for_each(|index| self.work(index, round == 0));
                let has_turns = self.processes.iter().flatten().any(|process| !process.turns.is_empty());
                if !has_turns && self.wire.first_key_value().is_none_or(|(&(at, _), _)| at > self.now) {
                    break;
                }
            }
        }
        self.count_work();
    }

    fn count_work(&mut self) {
        let work = take_simulated_work();
        self.counts.shares += work.shares;
        self.counts.pairings += work.pairings;
    }

    /// Hands a process a signal, and returns its engine before that has had a tick.
    pub fn signal(&mut self, from: usize, to: usize, signal: Signal) -> &Convoys {
        self.deliver(from, to, Packet::Signal(signal));
        self.processes[to].as_ref().and_then(|process| process.convoys.as_ref()).unwrap()
    }

    fn deliver(&mut self, from: usize, to: usize, packet: Packet) {
        let (now, sender) = (self.clock_of(to), self.identities[from]);
        let Some(Process { replicas, turns, lookout, reads, convoys, .. }) = &mut self.processes[to] else { return };
        match packet {
            Packet::Message(id, message) => {
                turns.extend(replicas.get_mut(&id).map(|replica| replica.receive(sender, message, now)).map(|()| id));
            }
            Packet::Signal(signal) => {
                let convoys = convoys.as_mut().unwrap();
                if from == to || convoys.is_routine(replicas, sender, &signal, now) {
                    return convoys.receive(replicas, sender, signal, now);
                }
                *self.charged.entry((&signal).into()).or_default() += 1;
                convoys.receive_at_once(replicas, sender, signal, now);
            }
            Packet::Pulse(pulse) => lookout.receive(sender, pulse, now.monotonic),
            Packet::Read(message) => reads.receive((sender, true), message, now.monotonic),
            Packet::Broken => {
                reads.peer_down(sender, now.monotonic);
                lookout.peer_down(sender);
                convoys.iter_mut().for_each(|convoys| convoys.peer_down(sender));
                for (&id, replica) in replicas.iter_mut().filter(|(_, replica)| !replica.is_dormant()) {
                    replica.peer_down(sender, now);
                    turns.insert(id);
                }
            }
        }
    }

    fn work(&mut self, index: usize, is_new_time: bool) {
        let now = self.clock_of(index);
        let Some(mut process) = self.processes[index].take() else { return };
        process.lookout.tick(now);
        let Errands { pulses, turns } = process.lookout.errands();
        pulses.into_iter().for_each(|(peer, pulse)| self.post_to(index, [peer], Packet::Pulse(pulse)));
        process.reads.tick(self.now);
        process.reads.take_messages().into_iter().for_each(|(to, it)| self.post_to(index, [to], Packet::Read(it)));
        let due = process.timers.iter().filter(|(_, at)| is_new_time && **at <= self.now).map(|(id, _)| *id);
        let forced = BTreeSet::from_iter(due.chain(turns).chain(process.reads.take_turns()));
        for id in std::mem::take(&mut process.turns).union(&forced) {
            self.turn(index, &mut process, *id, forced.contains(id));
        }
        if let Some(convoys) = &mut process.convoys {
            if convoys.deadline() <= self.now {
                convoys.tick(&mut process.replicas, now);
            }
            let mut errands = convoys.errands();
            errands.checks.drain(..).for_each(|check| convoys.on_checked(check.run()));
            errands.sends.into_iter().for_each(|(to, signal)| self.post_to(index, to, Packet::Signal(signal)));
            errands.turns.into_iter().for_each(|id| self.turn(index, &mut process, id, false));
            for Signed { votes, sends } in errands.signings.into_iter().map(|signing| signing.run()) {
                votes.iter().for_each(|(id, vote)| self.judge(index, process.replicas[id].sets(), vote));
                sends.into_iter().for_each(|(to, signal)| self.post_to(index, [to], Packet::Signal(signal)));
            }
        }
        self.processes[index] = Some(process);
    }

    fn turn(&mut self, index: usize, process: &mut Process, id: PartitionId, is_forced: bool) {
        let (now, Some(replica)) = (self.clock_of(index), process.replicas.get_mut(&id)) else { return };
        process.reads.attend(replica, now);
        let ticks = is_forced || replica.wants_tick() || !replica.is_lent();
        self.counts.ticks += u64::from(ticks);
        for output in if ticks { fakes::turn(replica, now) } else { replica.outputs() } {
            match output {
                Output::Send { to, message, .. } => {
                    if let Message::Vote(vote, _) = &message {
                        self.judge(index, replica.sets(), vote);
                    }
                    self.post_to(index, to, Packet::Message(id, message));
                }
                Output::Decided { ledger, hash, block } => {
                    assert_eq!(*self.decided.entry((id, ledger, block.header.draft.height)).or_insert(hash), hash);
                }
                Output::Committed { hash, block } if index == GATEWAY => {
                    self.count_work();
                    assert!(replica.proof(&hash).unwrap().verify(replica.sets()).unwrap().full);
                    take_simulated_work();
                    self.counts.blocks += 1;
                    for entry in &block.entries {
                        self.entries.entry(entry.hash()).and_modify(|(.., done)| _ = done.get_or_insert(self.now));
                    }
                }
                Output::Row(row) => process.reads.post(row, self.now),
                Output::Noted(note) => self.notes.push((index, id, note)),
                Output::Evidence(evidence) => {
                    let is_just =
                        evidence.offender == secret(self.twinned).vote_key() && evidence.verify(&self.network);
                    assert!(is_just, "a correct validator is accused: {evidence:?}");
                    self.evidence.push(evidence);
                }
                _ => {}
            }
        }
        process.lookout.attend(replica, self.now);
        process.convoys.iter_mut().for_each(|convoys| convoys.attend(replica, now));
        process.timers.insert(id, if replica.wants_tick() { self.now } else { replica.deadline() });
    }

    /// No correct validator votes for two blocks at one place, or locks without a real polka, however its votes are signed.
    fn judge(&mut self, index: usize, sets: &Sets, Vote { statement, .. }: &Vote) {
        let (voter, Statement { kind, ballot, height, block }) = (self.key_of(index), statement);
        let one_bs = self.one_bs.entry((sets.partition(), ballot.clone(), *height)).or_default();
        if *kind == Kind::OneB {
            one_bs.insert((voter, *block));
            assert!(voter == self.twinned || one_bs.iter().filter(|(other, _)| *other == voter).count() == 1);
        } else if *kind == Kind::TwoA {
            let committee = sets.voters(ballot).unwrap();
            let voters = one_bs.iter().filter(|(_, other)| other == block);
            let seats = voters.filter_map(|&(voter, _)| committee.index_of(&self.identities[voter]));
            assert_eq!(committee.quorate(seats).len(), ballot.sets.len(), "{index} has locked on no polka");
        }
    }
}
