//! What a message costs between two machines: the card's queue, the way, a new connection, and lost packets.

use std::collections::HashMap;

use chimera_types::Identity;

use crate::world::{Event, Health, Input, SeatId, World};
use crate::{Hardware, MS, Micros, SECOND};

/// Connections share a busy card, so a packet of its own waits no longer than the card's queue is deep.
const CARD_QUEUE_MAX: Micros = 60 * MS;
const PACKET_BYTES: u64 = 1_400;
const OVERHEAD_BYTES: u64 = 80;
const JITTER: Micros = MS;
const HANDSHAKE_TRIPS: u64 = 2;
/// When the transport gives up on a peer that doesn't answer.
const HANDSHAKE_TIME_MAX: Micros = 4 * SECOND;
const SILENCE_MAX: Micros = 10 * SECOND;
const REDIAL_DELAY: Micros = 100 * MS;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Transport {
    /// Messages arrive in order, and a lost packet holds up all behind it for a round trip. No window slows them.
    Streams,
    /// Messages may overtake each other. Small ones go twice and large ones have a fifth of parity.
    Datagrams,
}

#[derive(Default)]
struct Link {
    /// When its handshake ends.
    open_at: Option<Micros>,
    last_arrival: Micros,
    /// When the sender will hear that it is broken.
    reported_at: Micros,
}

#[derive(Default)]
pub struct Links {
    /// By sender and receiver.
    links: HashMap<(SeatId, SeatId), Link>,
    /// Pairs of processes that can't reach each other.
    pub severed: Vec<[usize; 2]>,
}

impl Links {
    pub fn close(&mut self, seat: SeatId) {
        self.links.retain(|&(from, to), _| from != seat && to != seat);
    }
}

/// When something that takes this long is done, in a queue that is next free at `free_at`.
fn queue(free_at: &mut Micros, at: Micros, takes: Micros) -> Micros {
    *free_at = at.max(*free_at) + takes;
    *free_at
}

impl World {
    fn round_trip(&self, seat: SeatId, other: SeatId) -> Micros {
        let [from, to] = [seat, other].map(|seat| self.layout.processes[self.seats[seat].process].region);
        Micros::from(self.layout.round_trips_ms[from][to]) * if self.scenario.noisy { MS * 102 / 100 } else { MS }
    }

    pub fn send(&mut self, seat: SeatId, peer: &Identity, input: Input, bytes: u64, at: Micros) {
        let Some(&there) = self.seat_of.get(&(*peer, self.seats[seat].partition)) else { return };
        let ends = [seat, there].map(|seat| self.seats[seat].process);
        let [sender, receiver] = ends.map(|process| &self.layout.processes[process]);
        if seat == there {
            return self.schedule(at, Event::Input(seat, input));
        }
        let (machine, local, far) =
            (sender.machine, sender.machine == receiver.machine, sender.region != receiver.region);
        let round_trip = self.round_trip(seat, there);
        let open_at = self.links.links.get(&(seat, there)).and_then(|link| link.open_at);
        let severed = self.links.severed.iter().any(|pair| ends.iter().all(|end| pair.contains(end)));
        let deaf = open_at.is_none() && self.health[ends[0]] == Health::Deaf;
        if self.health[ends[1]] == Health::Dead {
            return self.report_broken(seat, there, at + round_trip + REDIAL_DELAY);
        }
        if self.health[ends[1]] != Health::Well || severed || deaf {
            return self.report_broken(seat, there, at + open_at.map_or(HANDSHAKE_TIME_MAX, |_| SILENCE_MAX));
        }
        let open_at = open_at.unwrap_or(at + HANDSHAKE_TRIPS * round_trip);
        self.links.links.entry((there, seat)).or_default().open_at.get_or_insert(open_at + round_trip / 2);

        let packets = bytes.div_ceil(PACKET_BYTES);
        let spare = if self.scenario.transport == Transport::Datagrams && far { packets.div_ceil(5) } else { 0 };
        let on_wire = (bytes + packets * OVERHEAD_BYTES) * (packets + spare) / packets;
        self.tally.count_message(ends[0], on_wire);
        let (sending, mut leaves_at) = (on_wire * 8 / self.scenario.mbit, at);
        if !local {
            let sent_at = queue(&mut self.machines[machine].card_free_at, at, sending);
            let taken_at =
                queue(&mut self.machines[self.layout.processes[ends[1]].machine].intake_free_at, at, sending);
            leaves_at = sent_at.max(taken_at).min(if packets == 1 { at + CARD_QUEUE_MAX } else { Micros::MAX });
            leaves_at += self.machines[machine].sending_delay;
        }
        let own_loss = self.machines[machine].sending_loss_per_mille * u64::from(!local);
        let real_wan = far && self.scenario.hardware == Hardware::Reference;
        let loss = own_loss + self.scenario.loss_per_mille * u64::from(real_wan);
        let mut arrival = leaves_at.max(open_at) + round_trip / 2 + self.draw(if far { JITTER } else { JITTER / 10 });
        let mut unsent = packets;
        while loss > 0 && unsent > 0 {
            let lost = (0..unsent + spare).filter(|_| self.draw(1_000) < loss).count() as u64;
            unsent = lost.saturating_sub(spare);
            arrival += u64::from(unsent > 0) * (round_trip * 5 / 4 + 5 * MS);
        }
        let link = self.links.links.entry((seat, there)).or_default();
        link.open_at = Some(open_at);
        if self.scenario.transport == Transport::Streams {
            arrival = arrival.max(link.last_arrival);
            link.last_arrival = arrival;
        }
        self.schedule(arrival, Event::Input(there, input));
    }

    fn report_broken(&mut self, seat: SeatId, peer: SeatId, at: Micros) {
        let link = self.links.links.entry((seat, peer)).or_default();
        if link.reported_at <= self.now {
            (link.reported_at, link.open_at) = (at, None);
            let identity = self.layout.processes[self.seats[peer].process].secret.identity();
            self.schedule(at, Event::Input(seat, Input::PeerDown(identity)));
        }
    }

    /// Ends a process, whose sockets the system then closes.
    pub fn kill(&mut self, process: usize) {
        self.health[process] = Health::Dead;
        let open = self
            .links
            .links
            .iter()
            .filter(|((_, to), link)| self.seats[*to].process == process && link.open_at.is_some());
        let mut open: Vec<_> = open.map(|(&ends, _)| ends).collect();
        open.sort_unstable();
        for (seat, dead) in open {
            self.report_broken(seat, dead, self.now + self.round_trip(seat, dead) / 2 + JITTER);
        }
    }
}
