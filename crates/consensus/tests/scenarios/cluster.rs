//! One partition of two ledgers on a virtual clock, where every message takes [`DELAY`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::*;
use chimera_types::testing::signed_by;
use chimera_types::*;

use crate::fakes::{self, ACCOUNT, Command, MemoryDisk, Tape};
use crate::shared_link::SharedLink;

pub const DELAY: Duration = Duration::from_millis(20);
pub const A: LedgerId = 0;
pub const B: LedgerId = 1;
/// The processes: validators and spares, then the gateway.
pub const GATEWAY: usize = 14;
const JOINT: PartitionId = PartitionId::listed(2);

type Tamper = fn(&mut Message, Duration) -> Duration;

pub struct Cluster {
    pub network: Arc<Network>,
    partition: PartitionId,
    secrets: Vec<Secret>,
    pub disks: Vec<MemoryDisk>,
    /// Unless a story asks for these, validators lose them at each start, as if they were restored with the disk.
    pub last_votes: Option<BTreeMap<usize, Vec<u8>>>,
    replicas: Vec<Option<Replica<Tape, MemoryDisk>>>,
    wire: VecDeque<(Duration, usize, usize, Option<Message>)>,
    lookouts: Vec<Lookout>,
    pulses: VecDeque<(Duration, usize, usize, Option<Pulse>)>,
    reads: Vec<Reads>,
    questions: VecDeque<(Duration, usize, usize, Option<ReadMessage>)>,
    pub now: Duration,
    /// Until when slow blocks keep each thread.
    busy_until: [Duration; GATEWAY + 1],
    pub cut: BTreeSet<usize>,
    /// Which of a sender's messages are lost.
    pub losing: Option<fn(usize, &Message) -> bool>,
    /// The links that carry nothing, in either direction.
    pub severed: BTreeSet<(usize, usize)>,
    /// This one alters what it sends, and holds it back for as long as the function says.
    pub tampering: Option<(usize, Tamper)>,
    /// The link into this one carries so many bytes a millisecond, and is busy until then.
    pub narrow: Option<(usize, u32, Duration)>,
    pub narrow_bytes: usize,
    pub shared_link: Option<SharedLink>,
    /// How far wall clocks are ahead.
    pub clock_errors_ms: BTreeMap<usize, i64>,
    pub notes: Vec<(usize, Note)>,
    pub restored: Vec<usize>,
    pub messages: usize,
    /// The copies that each validator has sent to others.
    pub proposals_sent: BTreeMap<usize, usize>,
    /// How often a validator has fetched.
    pub fetches: usize,
    /// These send everything but proposals.
    pub withholding: BTreeSet<usize>,
    /// These are sent everything but proposals.
    pub starved: BTreeSet<usize>,
    /// Who last sent the gateway a proposal.
    pub gateways_source: Option<usize>,
    /// This one sends proposals to validators only.
    pub starving_gateway: Option<usize>,
    /// These send everything but their votes on snapshots.
    pub shy_of_snapshots: BTreeSet<usize>,
    /// It makes the gateway an archive too, from its next start.
    pub permit: Option<chimera_consensus::Permit>,
    pub tape: Tape,
    /// What each process knows of the base chains.
    pub lineages: Vec<Lineages>,
    /// For the replicas that start from now on.
    pub timing: Timing,
    aggregators: Vec<Identity>,
    /// When the gateway first held a proof for each entry, and what the strongest showed.
    proven: BTreeMap<Hash, (Duration, Proven)>,
    pub decided: BTreeMap<(LedgerId, Height), Hash>,
}

pub fn set(ledger: LedgerId, epoch: Epoch, members: impl IntoIterator<Item = usize>) -> Arc<ValidatorSet> {
    let validator = |index: usize| {
        let card = Card::new(format!("v{index}"), format!("r{}", index % 3), format!("v{index}:0"), &secret(index));
        Validator { card, weight: 1 }
    };
    let validators = members.into_iter().map(validator).collect();
    Arc::new(ValidatorSet { id: SetId { ledger, epoch }, validators, min_margin: 1_000, require_overlap: false })
}

pub fn secret(index: usize) -> Secret {
    Secret::from_seed([index as u8; 32])
}

impl Cluster {
    pub fn new(a: impl IntoIterator<Item = usize>, b: impl IntoIterator<Item = usize>) -> Cluster {
        Cluster::placed(a, b, BTreeMap::new())
    }

    /// A's base chain, in place of the joint partition.
    pub fn base_chain(a: impl IntoIterator<Item = usize>) -> Cluster {
        Cluster::of(PartitionId::listed(A.into()), a, 0..1, BTreeMap::new())
    }

    /// The same, with a genesis that knows the round trips.
    pub fn placed_base_chain(a: impl IntoIterator<Item = usize>) -> Cluster {
        let regions = || (0..3).map(|region| format!("r{region}"));
        let trips = regions().map(|to| (to, 2 * DELAY.as_millis() as u32));
        let trips = regions().map(|from| (from, trips.clone().collect()));
        Cluster::of(PartitionId::listed(A.into()), a, 0..1, trips.collect())
    }

    /// A partition that no genesis lists, where no side has begun yet.
    pub fn unopened(a: impl IntoIterator<Item = usize>, b: impl IntoIterator<Item = usize>) -> Cluster {
        Cluster::of(PartitionId::opened(&[A, B], 0).unwrap(), a, b, BTreeMap::new())
    }

    pub fn placed(
        a: impl IntoIterator<Item = usize>,
        b: impl IntoIterator<Item = usize>,
        round_trips_ms: BTreeMap<String, BTreeMap<String, u32>>,
    ) -> Cluster {
        Cluster::of(JOINT, a, b, round_trips_ms)
    }

    fn of(
        partition: PartitionId,
        a: impl IntoIterator<Item = usize>,
        b: impl IntoIterator<Item = usize>,
        round_trips_ms: BTreeMap<String, BTreeMap<String, u32>>,
    ) -> Cluster {
        let ledger = |name: &str, set| Ledger {
            name: name.into(),
            operator: ACCOUNT.identity(),
            accounts: BTreeMap::new(),
            set,
        };
        let genesis = Genesis {
            format: GENESIS_FORMAT,
            name: "scenarios".into(),
            ledgers: vec![ledger("a", set(A, 0, a)), ledger("b", set(B, 0, b))],
            partitions: [vec![A], vec![B]].into_iter().chain((!partition.is_opened()).then(|| vec![A, B])).collect(),
            round_trips_ms,
        };
        let mut cluster = Cluster {
            network: Network::with_scheme(genesis, Scheme::Simulated).unwrap(),
            partition,
            secrets: (0..=GATEWAY).map(secret).collect(),
            disks: (0..=GATEWAY).map(|_| fakes::new_disk()).collect(),
            last_votes: None,
            replicas: (0..=GATEWAY).map(|_| None).collect(),
            wire: VecDeque::new(),
            lookouts: (0..=GATEWAY).map(|_| Lookout::default()).collect(),
            pulses: VecDeque::new(),
            reads: (0..=GATEWAY).map(|index| Reads::new(secret(index).identity(), 0)).collect(),
            questions: VecDeque::new(),
            now: Duration::from_secs(100),
            busy_until: Default::default(),
            cut: BTreeSet::new(),
            losing: None,
            severed: BTreeSet::new(),
            tampering: None,
            narrow: None,
            narrow_bytes: 0,
            shared_link: None,
            clock_errors_ms: BTreeMap::new(),
            notes: Vec::new(),
            restored: Vec::new(),
            messages: 0,
            proposals_sent: BTreeMap::new(),
            fetches: 0,
            withholding: BTreeSet::new(),
            starved: BTreeSet::new(),
            gateways_source: None,
            starving_gateway: None,
            shy_of_snapshots: BTreeSet::new(),
            permit: None,
            tape: Tape::default(),
            lineages: (0..=GATEWAY).map(|_| Lineages::default()).collect(),
            timing: Timing::default(),
            aggregators: Vec::new(),
            proven: BTreeMap::new(),
            decided: BTreeMap::new(),
        };
        (0..=GATEWAY).for_each(|index| cluster.start(index));
        cluster.run(1_000);
        cluster
    }

    pub fn clock(&self) -> Now {
        Now { monotonic: self.now, wall_ms: self.now.as_millis() as u64 }
    }

    fn clock_of(&self, index: usize) -> Now {
        let error_ms = self.clock_errors_ms.get(&index).copied().unwrap_or(0);
        Now { wall_ms: self.clock().wall_ms.saturating_add_signed(error_ms), ..self.clock() }
    }

    pub fn replica(&mut self, index: usize) -> &mut Replica<Tape, MemoryDisk> {
        self.replicas[index].as_mut().unwrap()
    }

    pub fn leader(&mut self) -> usize {
        self.replica(GATEWAY).status().ledgers[0].leader.name[1..].parse().unwrap()
    }

    pub fn is_aggregator(&self, index: usize) -> bool {
        self.aggregators.contains(&self.secrets[index].identity())
    }

    pub fn start(&mut self, index: usize) {
        self.replicas[index] = Some(self.open(index, self.disks[index].clone()).unwrap());
        self.lookouts[index] = Lookout::new(self.now.as_micros() as u64, self.now);
        self.reads[index] = Reads::new(self.secrets[index].identity(), self.now.as_micros() as u64);
        self.attend(index);
    }

    /// Takes a replica's memory away, without breaking its connections.
    pub fn suspend(&mut self, index: usize) -> Replica<Tape, MemoryDisk> {
        self.replicas[index].take().unwrap()
    }

    pub fn resume(&mut self, index: usize, replica: Replica<Tape, MemoryDisk>) {
        self.replicas[index] = Some(replica);
    }

    pub fn open(&self, index: usize, disk: MemoryDisk) -> Result<Replica<Tape, MemoryDisk>, OpenError> {
        let last_votes = self.last_votes.as_ref().and_then(|all| all.get(&index).cloned()).unwrap_or_default();
        let config = Config {
            permit: self.permit.filter(|_| index == GATEWAY),
            accounts: Vec::from_iter((index == GATEWAY).then(|| ACCOUNT.clone())),
            nonce: Hash::of("nonce", &(index as u64, self.now.as_micros())),
            timing: self.timing,
            history: History { lineages: self.lineages[index].clone(), last_votes, ..History::default() },
            ..fakes::config(&self.network, self.partition, &self.secrets[index], &format!("r{}", index % 3))
        };
        Replica::open(config, self.tape, disk, self.clock())
    }

    pub fn restart_with(&mut self, timing: Timing) {
        self.timing = timing;
        (0..=GATEWAY).for_each(|index| self.start(index));
        self.run(5_000);
    }

    pub fn kill(&mut self, index: usize) {
        self.replicas[index] = None;
        (0..=GATEWAY).for_each(|peer| self.post(index, peer, None));
        self.pulses.extend((0..=GATEWAY).map(|peer| (self.now + DELAY, index, peer, None)));
        self.questions.extend((0..=GATEWAY).map(|peer| (self.now + DELAY, index, peer, None)));
    }

    /// Sends a message, or else the news that the connection has broken.
    fn post(&mut self, from: usize, to: usize, mut message: Option<Message>) {
        let mut at = self.now.max(self.busy_until[from]) + DELAY;
        if let Some(((_, tamper), message)) = self.tampering.filter(|(who, _)| *who == from).zip(message.as_mut()) {
            at += tamper(message, self.now);
        }
        if let Some(link) = self.shared_link.as_mut().filter(|link| link.to == to && from != to)
            && let Some(message) = message.take()
        {
            return link.push(from, message);
        }
        if let Some((_, rate, busy_until)) = self.narrow.as_mut().filter(|(who, ..)| *who == to && from != to) {
            let bytes = borsh::object_length(&message).unwrap();
            at = at.max(*busy_until) + Duration::from_millis(bytes as u64) / *rate;
            (*busy_until, self.narrow_bytes) = (at, self.narrow_bytes + bytes);
        }
        self.deliver_at(at, from, to, message);
    }

    fn deliver_at(&mut self, at: Duration, from: usize, to: usize, message: Option<Message>) {
        self.wire.insert(self.wire.partition_point(|(other, ..)| *other <= at), (at, from, to, message));
    }

    pub fn submit(&mut self, command: Command) -> Hash {
        self.replica(GATEWAY).submit(command.entry()).unwrap()
    }

    /// These validators' votes on a statement.
    pub fn quorum(&mut self, statement: Statement, voters: impl IntoIterator<Item = usize>) -> Quorum {
        signed_by(self.replica(GATEWAY).sets(), statement, voters.into_iter().map(secret))
    }

    pub fn proven(&self, entry: &Hash) -> Option<&Proven> {
        self.proven.get(entry).map(|(_, proven)| proven)
    }

    /// Submits a bundle every 10 ms, lets them finish, and returns the longest wait in milliseconds.
    pub fn load(&mut self, ms: u64, mut each_10_ms: impl FnMut(&mut Cluster, u64)) -> u128 {
        let mut sent = Vec::new();
        for step in 0..ms / 10 {
            each_10_ms(self, step * 10);
            sent.push((self.submit(Command::Bundle(self.now.as_micros() as u64)), self.now));
            self.run(10);
        }
        self.run(3_000);
        let wait = |(entry, at): &(Hash, Duration)| {
            let (done, _) =
                self.proven.get(entry).filter(|(_, proven)| proven.full).unwrap_or_else(|| panic!("{:?}", self.notes));
            (*done - *at).as_millis()
        };
        sent.iter().map(wait).max().unwrap()
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            self.advance_shared_link();
            self.keep_watch();
            let mut woken = BTreeSet::from_iter(self.serve_reads().into_iter().chain([GATEWAY]));
            while let Some((_, from, to, message)) = self.wire.pop_front_if(|(at, ..)| *at <= self.now) {
                if self.is_busy(to) {
                    self.deliver_at(self.busy_until[to], from, to, message);
                    continue;
                }
                let (sender, clock) = (self.secrets[from].identity(), self.clock_of(to));
                let is_lost = self.are_apart(from, to);
                match (self.replicas[to].as_mut(), message) {
                    _ if is_lost => {}
                    (_, Some(Message::Proposal(_))) if self.starved.contains(&to) => {}
                    (Some(replica), Some(message)) => replica.receive(sender, message, clock),
                    (Some(replica), None) => replica.peer_down(sender, clock),
                    (None, Some(_)) => self.post(to, from, None),
                    (None, None) => {}
                }
                woken.insert(to);
                if self.replicas[to].as_ref().is_some_and(|replica| replica.app().spent_ms > 0) {
                    self.turn(to);
                }
            }
            for index in 0..=GATEWAY {
                let is_woken = woken.contains(&index) || self.busy_until[index] == self.now;
                if !self.is_busy(index)
                    && self.replicas[index].as_ref().is_some_and(|r| is_woken || r.deadline() <= self.now)
                {
                    self.turn(index);
                }
            }
        }
    }

    fn are_apart(&self, from: usize, to: usize) -> bool {
        self.cut.contains(&from) != self.cut.contains(&to)
            || self.severed.contains(&(from, to))
            || self.severed.contains(&(to, from))
    }

    fn attend(&mut self, index: usize) {
        self.lookouts[index].attend(self.replicas[index].as_mut().unwrap(), self.now);
    }

    fn keep_watch(&mut self) {
        while let Some((_, from, to, pulse)) = self.pulses.pop_front_if(|(at, ..)| *at <= self.now) {
            match pulse {
                _ if self.are_apart(from, to) || self.replicas[to].is_none() => {}
                Some(pulse) => self.lookouts[to].receive(self.secrets[from].identity(), pulse, self.now),
                None => self.lookouts[to].peer_down(self.secrets[from].identity()),
            }
        }
        for index in 0..=GATEWAY {
            if self.replicas[index].is_none() {
                continue;
            }
            let clock = self.clock_of(index);
            self.lookouts[index].tick(clock);
            let Errands { pulses, turns } = self.lookouts[index].errands();
            for (peer, pulse) in pulses {
                let to = self.secrets.iter().position(|secret| secret.identity() == peer);
                self.pulses.extend(to.map(|to| (self.now + DELAY, index, to, Some(pulse))));
            }
            if !turns.is_empty() && !self.is_busy(index) {
                self.turn(index);
            }
        }
    }

    /// Returns the replicas that need a turn.
    fn serve_reads(&mut self) -> Vec<usize> {
        while let Some((_, from, to, message)) = self.questions.pop_front_if(|(at, ..)| *at <= self.now) {
            let sender = self.secrets[from].identity();
            match message {
                _ if self.are_apart(from, to) => {}
                _ if self.replicas[to].is_none() => {
                    self.questions.extend(message.map(|_| (self.now + DELAY, to, from, None)))
                }
                Some(message) => self.reads[to].receive((sender, true), message, self.now),
                None => self.reads[to].peer_down(sender, self.now),
            }
        }
        for index in (0..=GATEWAY).filter(|&index| self.replicas[index].is_some()) {
            self.reads[index].tick(self.now);
            for (peer, message) in self.reads[index].take_messages() {
                let to = self.secrets.iter().position(|secret| secret.identity() == peer);
                self.messages += 1;
                self.questions.extend(to.map(|to| (self.now + DELAY, index, to, Some(message))));
            }
        }
        (0..=GATEWAY).filter(|&index| !self.reads[index].take_turns().is_empty()).collect()
    }

    fn advance_shared_link(&mut self) {
        let Some(link) = &mut self.shared_link else { return };
        let (to, whole) = (link.to, link.advance());
        let arriving = link.senders().map(|from| self.secrets[from].identity()).collect();
        self.replica(to).set_arriving(arriving);
        whole.into_iter().for_each(|(from, message)| self.deliver_at(self.now, from, to, Some(message)));
    }

    fn is_busy(&self, index: usize) -> bool {
        self.now < self.busy_until[index]
    }

    fn turn(&mut self, index: usize) {
        let clock = self.clock_of(index);
        self.reads[index].attend(self.replicas[index].as_mut().unwrap(), clock);
        let (mut outputs, me) = (fakes::turn(self.replica(index), clock), self.secrets[index].identity());
        self.keep_last_votes(index, &outputs);
        let spent = Duration::from_millis(std::mem::take(&mut self.replica(index).app_mut().spent_ms));
        // A real gateway executes no block.
        if !spent.is_zero() && index != GATEWAY {
            // A real driver passes a block on before it is executed.
            let is_relayed = |output: &mut Output| matches!(output, Output::Send { message: Message::Proposal(p), .. } if p.route.aggregators[0] != me);
            self.handle(index, outputs.extract_if(.., is_relayed).collect());
            self.busy_until[index] = self.now + spent;
        }
        self.handle(index, outputs);
        self.attend(index);
    }

    fn keep_last_votes(&mut self, index: usize, outputs: &[Output]) {
        let Some((all, replica)) = self.last_votes.as_mut().zip(self.replicas[index].as_mut()) else { return };
        all.extend(replica.take_shrunk_last_votes().map(|bytes| (index, bytes)));
        for output in outputs {
            if let Output::Send { message: Message::Vote(vote, _), .. } = output {
                all.extend(replica.note_last_vote(vote).map(|bytes| (index, bytes)));
            }
        }
    }

    fn handle(&mut self, index: usize, outputs: Vec<Output>) {
        for output in outputs {
            match output {
                Output::Send { message, .. } if self.losing.is_some_and(|loses| loses(index, &message)) => {}
                Output::Send { message: Message::Proposal(_), .. } if self.withholding.contains(&index) => {}
                Output::Send { message: Message::Vote(vote, _), .. }
                    if vote.statement.kind == Kind::Snapshot && self.shy_of_snapshots.contains(&index) => {}
                Output::Send { mut to, message, .. } => {
                    self.fetches += usize::from(index != GATEWAY && matches!(message, Message::Fetch { .. }));
                    if let Message::Proposal(proposal) = &message {
                        let gateway = self.secrets[GATEWAY].identity();
                        to.retain(|&peer| peer != gateway || self.starving_gateway != Some(index));
                        self.gateways_source = to.contains(&gateway).then_some(index).or(self.gateways_source);
                        *self.proposals_sent.entry(index).or_default() +=
                            to.iter().filter(|&&peer| peer != gateway).count();
                        self.aggregators.clone_from(&proposal.route.aggregators);
                    }
                    let to = to.iter().filter_map(|peer| self.secrets.iter().position(|s| s.identity() == *peer));
                    for peer in Vec::from_iter(to) {
                        self.messages += 1;
                        self.post(index, peer, Some(message.clone()));
                    }
                }
                Output::Decided { ledger, hash, block } => {
                    assert_eq!(*self.decided.entry((ledger, block.header.draft.height)).or_insert(hash), hash);
                    self.prove(index, &hash, &block);
                }
                Output::Overlap { hash, block } => self.prove(index, &hash, &block),
                Output::Row(row) => self.reads[index].post(row, self.now),
                Output::Restored => self.restored.push(index),
                Output::Noted(note) => self.notes.push((index, note)),
                Output::Evidence(evidence) => panic!("a correct validator is accused: {evidence:?}"),
                _ => {}
            }
        }
    }

    fn prove(&mut self, index: usize, hash: &Hash, block: &Block) {
        if index == GATEWAY {
            let gateway = self.replica(GATEWAY);
            let proven = gateway.proof(hash).unwrap().verify(gateway.sets()).unwrap();
            for entry in &block.entries {
                let known = self.proven.entry(entry.hash()).or_insert((self.now, proven.clone()));
                if !known.1.full {
                    *known = (self.now, proven.clone());
                }
            }
        }
    }
}
