//! Heterogeneous Paxos 2.0, definition by definition, over whole message histories.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use borsh::BorshSerialize;
use chimera_types::{Hash, Signature, encode};

use crate::{AcceptorId, Learner, Value};

/// Positions in the list of learners.
pub type Learners = BTreeSet<usize>;

/// What is sent. A 1b differs from a 2a only in that it refers directly to a 1a.
#[derive(Debug, Clone, BorshSerialize)]
pub enum Wire {
    Proposal { ballot: u32, value: Hash },
    Vote { sender: AcceptorId, previous: Option<Hash>, refs: Vec<Hash>, learners: Vec<u8> },
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Role {
    OneA,
    OneB { fresh_for: Learners },
    TwoA { learners: Learners },
}

/// A message, with what anyone who holds its history can derive from it.
#[derive(Debug)]
pub struct Message {
    pub id: Hash,
    pub wire: Wire,
    pub role: Role,
    /// Those of the highest 1a in the history.
    pub ballot: u32,
    pub value: Value,
    history: History,
}

/// The transitive references of a message, without the message itself.
type History = BTreeMap<Hash, Rc<Message>>;

impl Message {
    pub fn proposal(ballot: u32, value: Value) -> Rc<Message> {
        let wire = Wire::Proposal { ballot, value: Hash::of("value", &value) };
        Message::new(wire, Role::OneA, ballot, value, History::new())
    }

    fn new(wire: Wire, role: Role, ballot: u32, value: Value, history: History) -> Rc<Message> {
        Rc::new(Message { id: Hash::of("message", &wire), wire, role, ballot, value, history })
    }

    pub fn sender(&self) -> Option<AcceptorId> {
        match self.wire {
            Wire::Proposal { .. } => None,
            Wire::Vote { sender, .. } => Some(sender),
        }
    }

    /// The encoded size, with room for an Ed25519 signature.
    pub fn bytes(&self) -> usize {
        encode(&self.wire).len() + size_of::<Signature>()
    }

    pub fn is_2a_for(&self, learner: usize) -> bool {
        matches!(&self.role, Role::TwoA { learners } if learners.contains(&learner))
    }

    pub fn is_fresh_for(&self, learner: usize) -> bool {
        matches!(&self.role, Role::OneB { fresh_for } if fresh_for.contains(&learner))
    }
}

/// *Caught*: the acceptors that gave two messages the same predecessor.
fn caught(history: &History) -> BTreeSet<AcceptorId> {
    let mut links = BTreeSet::new();
    let repeats = |message: &Rc<Message>| match message.wire {
        Wire::Vote { sender, previous, .. } if !links.insert((sender, previous)) => Some(sender),
        _ => None,
    };
    history.values().filter_map(repeats).collect()
}

/// *Connected*: every two quorums of these learners still share an acceptor that isn't caught.
fn connected(one: &Learner, other: &Learner, caught: &BTreeSet<AcceptorId>) -> bool {
    let shared = one.0.intersection(&other.0).filter(|acceptor| !caught.contains(acceptor)).count();
    shared > one.omissible() + other.omissible()
}

/// *Buried*: a higher 2a for the same learner has another value.
fn buried(learner: usize, vote: &Message, history: &History) -> bool {
    history.values().any(|later| later.is_2a_for(learner) && later.ballot > vote.ballot && later.value != vote.value)
}

/// *Fresh*: the learners for which no unburied 2a of the sender, for a connected learner, has another value.
fn fresh_for(learners: &[Learner], sender: AcceptorId, value: Value, history: &History) -> Learners {
    let against: Vec<_> = history.values().filter(|m| m.sender() == Some(sender) && m.value != value).collect();
    let binds = |&learner: &usize| against.iter().any(|m| m.is_2a_for(learner) && !buried(learner, m, history));
    let binding: Vec<usize> = (0..learners.len()).filter(binds).collect();
    let caught = caught(history);
    let free = |&one: &usize| !binding.iter().any(|&other| connected(&learners[one], &learners[other], &caught));
    (0..learners.len()).filter(free).collect()
}

/// The learners that have a quorum of fresh 1b in this ballot.
fn quorate(learners: &[Learner], ballot: u32, history: &History) -> Learners {
    let has_quorum = |&learner: &usize| {
        let fresh = history.values().filter(|m| m.ballot == ballot && m.is_fresh_for(learner));
        learners[learner].is_quorum(fresh.filter_map(|m| m.sender()))
    };
    (0..learners.len()).filter(has_quorum).collect()
}

/// *Decision*: the values for which `learner` has a quorum of 2a from one ballot.
pub fn decisions(learners: &[Learner], learner: usize, messages: &[Rc<Message>]) -> BTreeSet<Value> {
    let mut senders = BTreeMap::<_, Vec<_>>::new();
    for vote in messages.iter().filter(|m| m.is_2a_for(learner)) {
        senders.entry((vote.ballot, vote.value)).or_default().extend(vote.sender());
    }
    senders.retain(|_, senders| learners[learner].is_quorum(senders.iter().copied()));
    senders.into_keys().map(|(_, value)| value).collect()
}

/// A correct acceptor. Two copies of one make a Byzantine acceptor.
#[derive(Debug, Clone)]
pub struct Acceptor {
    id: AcceptorId,
    known: BTreeSet<Hash>,
    previous: Option<Hash>,
    /// The last message sent, and those received since.
    recent: Vec<Rc<Message>>,
    /// The transitive references of the next message.
    history: History,
}

impl Acceptor {
    pub fn new(id: AcceptorId) -> Acceptor {
        Acceptor { id, known: BTreeSet::new(), previous: None, recent: Vec::new(), history: History::new() }
    }

    /// Whether the message is new, and all that it refers to has been received.
    pub fn can_receive(&self, message: &Message) -> bool {
        !self.known.contains(&message.id) && message.history.keys().all(|id| self.known.contains(id))
    }

    /// Takes one message, and answers if the answer would be well formed.
    pub fn receive(&mut self, learners: &[Learner], message: &Rc<Message>) -> Option<Rc<Message>> {
        self.known.insert(message.id);
        let is_1a = message.role == Role::OneA;
        if is_1a && self.history.values().any(|seen| seen.ballot >= message.ballot) {
            return None;
        }
        self.recent.push(message.clone());
        self.history.extend(message.history.clone());
        self.history.insert(message.id, message.clone());
        let (ballot, value) = self.history.values().map(|m| (m.ballot, m.value)).max()?;
        if is_1a {
            let fresh_for = fresh_for(learners, self.id, value, &self.history);
            return Some(self.send(Role::OneB { fresh_for }, ballot, value));
        }
        // The specification leaves open which 2a are worth sending. This is the cheapest choice that loses no decision.
        let learners = quorate(learners, ballot, &self.history);
        let own = || self.history.values().filter(|m| m.sender() == Some(self.id) && m.ballot == ballot);
        let news = learners.iter().any(|&learner| !own().any(|m| m.is_2a_for(learner)));
        news.then(|| self.send(Role::TwoA { learners }, ballot, value))
    }

    fn send(&mut self, role: Role, ballot: u32, value: Value) -> Rc<Message> {
        let learners = match &role {
            Role::TwoA { learners } => learners.iter().map(|&learner| learner as u8).collect(),
            _ => Vec::new(),
        };
        let refs = self.recent.iter().map(|m| m.id).collect();
        let wire = Wire::Vote { sender: self.id, previous: self.previous, refs, learners };
        let message = Message::new(wire, role, ballot, value, self.history.clone());
        self.known.insert(message.id);
        self.history.insert(message.id, message.clone());
        (self.previous, self.recent) = (Some(message.id), vec![message.clone()]);
        message
    }
}

/// Correct acceptors, and every message that was ever sent.
#[derive(Debug)]
pub struct Network {
    pub learners: Vec<Learner>,
    pub acceptors: Vec<Acceptor>,
    pub sent: Vec<Rc<Message>>,
    ballot: u32,
}

impl Network {
    pub fn new(learners: Vec<Learner>) -> Network {
        let acceptors = crate::everyone(&learners).into_iter().map(Acceptor::new).collect();
        Network { learners, acceptors, sent: Vec::new(), ballot: 0 }
    }

    /// Runs the next ballot. What it doesn't deliver is delayed, not lost.
    pub fn run(&mut self, step: &crate::Step) {
        self.ballot += 1;
        let first = self.sent.len();
        self.sent.push(Message::proposal(self.ballot, step.value));
        self.deliver(first..first + 1, &step.get_1a);
        self.deliver(first + 1..self.sent.len(), &step.get_1b);
    }

    /// Delivers every delayed message, and every answer to those, until all is quiet.
    pub fn heal(&mut self) {
        let (everyone, mut next) = (crate::everyone(&self.learners), 0);
        while next < self.sent.len() {
            self.deliver(next..next + 1, &everyone);
            next += 1;
        }
    }

    fn deliver(&mut self, messages: std::ops::Range<usize>, to: &[AcceptorId]) {
        // A message can't be understood without its history, so whoever gets one gets that first.
        let wanted: BTreeSet<Hash> =
            self.sent[messages.clone()].iter().flat_map(|m| m.history.keys().copied().chain([m.id])).collect();
        let batch: Vec<_> = self.sent[..messages.end].iter().filter(|m| wanted.contains(&m.id)).cloned().collect();
        for acceptor in self.acceptors.iter_mut().filter(|acceptor| to.contains(&acceptor.id)) {
            for message in &batch {
                if acceptor.can_receive(message) {
                    self.sent.extend(acceptor.receive(&self.learners, message));
                }
            }
        }
    }

    pub fn decisions(&self, learner: usize) -> BTreeSet<Value> {
        decisions(&self.learners, learner, &self.sent)
    }
}
