//! The network. As with the real transport, a sender hears sooner or later of every loss.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_consensus::Message;
use chimera_consensus::convoy::{Cargo, Signal};
use chimera_types::{Hash, Identity, Kind, PartitionId};

use crate::convoying::EngineInput;
use crate::lookouts::Sight;
use crate::process::ProcessId;
use crate::world::{Input, MS, Micros, Seat, World};

/// A set of processes, one bit each.
pub type Group = u32;
pub const EVERYONE: Group = Group::MAX;

pub fn group(members: impl IntoIterator<Item = ProcessId>) -> Group {
    members.into_iter().fold(0, |group, member| group | 1 << member)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    All,
    Partition(PartitionId),
    /// All of a partition's but the proposal of one block in one term.
    Besides(PartitionId, Hash, u32),
    Proposals,
    Votes(Kind),
    Quorums(Kind),
}

#[derive(Debug, Clone, Copy)]
pub enum Harm {
    /// The sender hears of it at once if `refused`, and otherwise when the trouble ends.
    Lose { percent: u64, refused: bool },
    /// By up to this long, in order.
    Delay(Micros),
    /// Some messages are overtaken, or arrive again, up to this much later.
    Shuffle(Micros),
}

/// What happens for a while to some of the traffic in one direction.
#[derive(Debug, Clone, Copy)]
pub struct Trouble {
    pub from: Group,
    pub to: Group,
    pub traffic: Traffic,
    pub harm: Harm,
    pub until: Micros,
}

#[derive(Default)]
struct Connection {
    last_arrival: Micros,
    /// When the sender will hear that the connection broke.
    down_at: Micros,
}

#[derive(Default)]
pub struct Wire {
    pub troubles: Vec<Trouble>,
    connections: BTreeMap<(Sender, ProcessId), Connection>,
}

/// A process, and which of its replicas if it isn't its engine.
type Sender = (ProcessId, Option<PartitionId>);

impl Traffic {
    fn includes(self, seat: Seat, message: &Message) -> bool {
        match (self, message) {
            (Traffic::All, _) | (Traffic::Proposals, Message::Proposal(_)) => true,
            (Traffic::Besides(_, block, term), Message::Proposal(proposal))
                if proposal.ballot.is_joint()
                    && (proposal.ballot.term, proposal.block.header.hash()) == (term, block) =>
            {
                // When the leader repeats it, it brings the polka.
                proposal.quorums.iter().any(|quorum| quorum.statement.block == block)
            }
            (Traffic::Partition(partition) | Traffic::Besides(partition, ..), _) => partition == seat.partition,
            (Traffic::Votes(kind), Message::Vote(vote, _)) => vote.statement.kind == kind,
            (Traffic::Quorums(kind), Message::Quorum(quorum) | Message::AuthenticatedPolka { polka: quorum, .. }) => {
                quorum.statement.kind == kind
            }
            _ => false,
        }
    }

    /// `leaves` are those that it bears on. One of them dooms all.
    fn includes_signal(self, signal: &Signal, leaves: &[&Arc<Cargo>]) -> bool {
        match (self, signal) {
            (Traffic::All, _) | (Traffic::Proposals, Signal::Slice(_) | Signal::Delivery { .. }) => true,
            (Traffic::Besides(_, block, term), Signal::Slice(_))
                if let Some(leaf) = leaves.iter().find(|leaf| (leaf.ballot.term, leaf.hash) == (term, block)) =>
            {
                leaf.block.is_none() || leaf.quorums.iter().any(|quorum| quorum.statement.block == block)
            }
            (Traffic::Partition(partition) | Traffic::Besides(partition, ..), _) => {
                leaves.iter().any(|leaf| leaf.partition == partition)
            }
            (Traffic::Votes(harmed), Signal::Shares { kind, .. })
            | (Traffic::Quorums(harmed), Signal::Sums { kind, .. }) => harmed == *kind,
            (Traffic::Quorums(Kind::TwoA), Signal::Delivery { .. }) => true,
            _ => false,
        }
    }
}

impl Trouble {
    fn lies_between(&self, from: ProcessId, to: ProcessId) -> bool {
        self.from >> from & 1 == 1 && self.to >> to & 1 == 1
    }
}

impl World {
    /// The process that `from` reaches under this identity.
    fn reached(&self, from: ProcessId, identity: &Identity) -> Option<ProcessId> {
        let holders = self.processes.iter().enumerate().filter(|(_, process)| process.secret.identity() == *identity);
        holders.max_by_key(|(id, process)| (*id == from, process.camp == self.processes[from].camp)).map(|(id, _)| id)
    }

    pub fn send(&mut self, seat: Seat, peer: &Identity, mut message: Message, delay: Micros) {
        let Some(to) = self.reached(seat.process, peer) else { return };
        self.list_the_votes(seat, &mut message);
        self.list_a_shown_vote(seat, to, &mut message);
        let (from, there) = (self.processes[seat.process].secret.identity(), Seat { process: to, ..seat });
        let is_harmed = |_: &World, traffic: Traffic| traffic.includes(seat, &message);
        for at in self.arrivals((seat.process, Some(seat.partition)), to, is_harmed, delay) {
            self.schedule_input(at, there, Input::Message(from, message.clone().into()));
        }
    }

    pub fn send_signal(&mut self, id: ProcessId, peer: &Identity, signal: Signal, delay: Micros) {
        let Some(to) = self.reached(id, peer) else { return };
        let is_harmed =
            |world: &World, traffic: Traffic| traffic.includes_signal(&signal, &world.register.concerned(&signal));
        for at in self.arrivals((id, None), to, is_harmed, delay) {
            self.schedule_signal(at, id, to, signal.clone());
        }
    }

    pub fn schedule_signal(&mut self, at: Micros, from: ProcessId, to: ProcessId, signal: Signal) {
        let input = EngineInput::Signal(self.processes[from].secret.identity(), signal.into());
        self.schedule_sight(at, to, Sight::Engine(input));
    }

    /// When each copy of what is sent now arrives.
    fn arrivals(
        &mut self,
        sender: Sender,
        to: ProcessId,
        is_harmed: impl Fn(&World, Traffic) -> bool,
        mut delay: Micros,
    ) -> Vec<Micros> {
        if to == sender.0 {
            return vec![self.now];
        }
        let (one_way, mut arrivals) = (self.one_way(sender.0, to), Vec::new());
        if !self.processes[to].up {
            self.report_loss(sender, to, self.now + 2 * one_way + 25 * MS);
            return arrivals;
        }
        delay += one_way + self.dice.within(0..MS);
        for index in 0..self.wire.troubles.len() {
            let trouble = self.wire.troubles[index];
            let hits =
                trouble.until > self.now && trouble.lies_between(sender.0, to) && is_harmed(self, trouble.traffic);
            match trouble.harm {
                _ if !hits => {}
                Harm::Lose { percent, refused } if self.dice.percent(percent) => {
                    self.report_loss(sender, to, if refused { self.now + 2 * one_way } else { trouble.until });
                    return arrivals;
                }
                Harm::Delay(longest) => delay += self.dice.within(0..longest),
                Harm::Shuffle(longest) if self.dice.percent(20) => {
                    arrivals.push(self.now + delay + self.dice.within(0..longest));
                    if self.dice.percent(70) {
                        return arrivals;
                    }
                }
                Harm::Lose { .. } | Harm::Shuffle(_) => {}
            }
        }
        let connection = self.wire.connections.entry((sender, to)).or_default();
        connection.last_arrival = connection.last_arrival.max(self.now + delay);
        arrivals.push(connection.last_arrival);
        arrivals
    }

    fn one_way(&self, from: ProcessId, to: ProcessId) -> Micros {
        let round_trip_ms = self.network.round_trip_ms(&self.processes[from].region, &self.processes[to].region);
        Micros::from(round_trip_ms.unwrap_or(0)) * MS / 2
    }

    /// Pulses have connections of their own, so they get through when only some traffic is harmed.
    pub fn send_to_lookout(&mut self, from: ProcessId, peer: Identity, sight: impl FnOnce(Identity) -> Sight) {
        let Some(to) = self.reached(from, &peer) else { return };
        let (mut at, mut is_refused) = (self.now + self.one_way(from, to), !self.processes[to].up);
        for trouble in self.wire.troubles.iter().filter(|trouble| trouble.traffic == Traffic::All) {
            match trouble.harm {
                _ if trouble.until <= self.now || !trouble.lies_between(from, to) => {}
                Harm::Lose { percent, .. } if !self.dice.percent(percent) => {}
                Harm::Lose { refused: true, .. } => is_refused = true,
                Harm::Lose { refused: false, .. } => return,
                Harm::Delay(longest) | Harm::Shuffle(longest) => at += self.dice.within(0..longest),
            }
        }
        match is_refused {
            true => self.schedule_sight(at + self.one_way(to, from), from, Sight::PeerDown(peer)),
            false => self.schedule_sight(at, to, sight(self.processes[from].secret.identity())),
        }
    }

    pub fn send_to_group(&mut self, seat: Seat, to: Group, message: &Message) {
        for id in (0..self.processes.len()).filter(|id| to >> id & 1 == 1) {
            self.send(seat, &self.processes[id].secret.identity(), message.clone(), 0);
        }
    }

    fn report_loss(&mut self, sender @ (process, partition): Sender, peer: ProcessId, at: Micros) {
        let (connection, identity) =
            (self.wire.connections.entry((sender, peer)).or_default(), self.processes[peer].secret.identity());
        if connection.down_at > self.now {
            return;
        }
        connection.down_at = at;
        if let Some(partition) = partition {
            return self.schedule_input(at, Seat { process, partition }, Input::PeerDown(identity));
        }
        self.schedule_sight(at, process, Sight::Engine(EngineInput::PeerDown(identity)));
        // In a node the engine shares its connections with all shared partitions.
        let shared = self.processes[process].hosts.iter().filter(|(_, host)| host.replica.base_term().is_none());
        let talkers = shared.map(|(&partition, _)| (process, Some(partition)));
        for talker in Vec::from_iter(talkers.filter(|&talker| self.wire.connections.contains_key(&(talker, peer)))) {
            self.report_loss(talker, peer, at);
        }
    }

    /// A killed process's sockets are closed for it. Those of a machine without power time out.
    pub fn break_connections(&mut self, crashed: ProcessId, power_lost: bool) {
        self.wire.connections.retain(|((process, _), _), _| *process != crashed);
        let peers: Vec<_> =
            self.wire.connections.keys().filter(|(_, to)| *to == crashed).map(|(sender, _)| *sender).collect();
        for sender in peers {
            let at = self.now + self.dice.within(MS..if power_lost { 1_500 * MS } else { 70 * MS });
            self.report_loss(sender, crashed, at);
        }
    }

    /// Ends troubles that had no end, and tells senders of what those lost.
    pub fn reconnect(&mut self) {
        self.wire.troubles.clear();
        let silent = self.wire.connections.extract_if(.., |_, connection| connection.down_at == Micros::MAX);
        for (sender, peer) in silent.map(|(ends, _)| ends).collect::<Vec<_>>() {
            self.report_loss(sender, peer, self.now + MS);
        }
    }
}
