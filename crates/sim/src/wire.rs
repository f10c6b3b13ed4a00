//! The network. As with the real transport, a sender hears sooner or later of every loss.

use std::collections::BTreeMap;

use chimera_consensus::Message;
use chimera_types::{Hash, Identity, Kind, PartitionId};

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
    connections: BTreeMap<(Seat, ProcessId), Connection>,
}

impl Trouble {
    fn hits(&self, seat: Seat, to: ProcessId, message: &Message) -> bool {
        let matches = match (self.traffic, message) {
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
        };
        matches && self.lies_between(seat.process, to)
    }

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

    pub fn send(&mut self, seat: Seat, peer: &Identity, mut message: Message, mut delay: Micros) {
        let Some(to) = self.reached(seat.process, peer) else { return };
        self.list_the_votes(seat, &mut message);
        self.list_a_shown_vote(seat, to, &mut message);
        let (sender, receiver) = (&self.processes[seat.process], &self.processes[to]);
        let (from, there) = (sender.secret.identity(), Seat { process: to, ..seat });
        if to == seat.process {
            return self.schedule_input(self.now, seat, Input::Message(from, message.into()));
        }
        let one_way = self.one_way(seat.process, to);
        if !receiver.up {
            return self.report_loss(seat, to, self.now + 2 * one_way + 25 * MS);
        }
        delay += one_way + self.dice.within(0..MS);
        for index in 0..self.wire.troubles.len() {
            let trouble = self.wire.troubles[index];
            match trouble.harm {
                _ if trouble.until <= self.now || !trouble.hits(seat, to, &message) => {}
                Harm::Lose { percent, refused } if self.dice.percent(percent) => {
                    return self.report_loss(seat, to, if refused { self.now + 2 * one_way } else { trouble.until });
                }
                Harm::Delay(longest) => delay += self.dice.within(0..longest),
                Harm::Shuffle(longest) if self.dice.percent(20) => {
                    let late = self.now + delay + self.dice.within(0..longest);
                    self.schedule_input(late, there, Input::Message(from, message.clone().into()));
                    if self.dice.percent(70) {
                        return;
                    }
                }
                Harm::Lose { .. } | Harm::Shuffle(_) => {}
            }
        }
        let connection = self.wire.connections.entry((seat, to)).or_default();
        connection.last_arrival = connection.last_arrival.max(self.now + delay);
        let arrival = connection.last_arrival;
        self.schedule_input(arrival, there, Input::Message(from, message.into()));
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

    fn report_loss(&mut self, seat: Seat, peer: ProcessId, at: Micros) {
        let connection = self.wire.connections.entry((seat, peer)).or_default();
        if connection.down_at <= self.now {
            connection.down_at = at;
            self.schedule_input(at, seat, Input::PeerDown(self.processes[peer].secret.identity()));
        }
    }

    /// A killed process's sockets are closed for it. Those of a machine without power time out.
    pub fn break_connections(&mut self, crashed: ProcessId, power_lost: bool) {
        self.wire.connections.retain(|(seat, _), _| seat.process != crashed);
        let peers: Vec<_> =
            self.wire.connections.keys().filter(|(_, to)| *to == crashed).map(|(seat, _)| *seat).collect();
        for seat in peers {
            let at = self.now + self.dice.within(MS..if power_lost { 1_500 * MS } else { 70 * MS });
            self.report_loss(seat, crashed, at);
        }
    }

    /// Ends troubles that had no end, and tells senders of what those lost.
    pub fn reconnect(&mut self) {
        self.wire.troubles.clear();
        let silent = self.wire.connections.extract_if(.., |_, connection| connection.down_at == Micros::MAX);
        for (seat, peer) in silent.map(|(ends, _)| ends).collect::<Vec<_>>() {
            self.report_loss(seat, peer, self.now + MS);
        }
    }
}
