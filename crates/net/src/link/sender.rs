//! Keeps parts until they are delivered, and says which shard goes next.
//!
//! A copy gets a packet of its own if the next has no room for it, or if none has left within 10 ms. On a path that loses
//! under 0.2%, a copy waits for a ride until the original's acknowledgement is overdue.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use super::packet::{Ack, JUMBO_PACKET_BYTES, Packets};
use super::shards::{Cut, Mask};
use super::{SPAN_BYTES_MAX, SPAN_PARTS_MAX, Time};
use crate::SILENCE_MAX;

/// A copy rides in the next packet that leaves at least this much later, so that one burst of loss doesn't take both.
pub(super) const COPY_GAP_MIN: Duration = Duration::from_millis(1);

/// The shards in one packet, by part and index.
pub(super) type Cargo = SmallVec<[(u64, u8); 3]>;

struct Outgoing {
    cut: Cut,
    unsent: Mask,
    in_flight: Mask,
    acked: Mask,
}

impl Outgoing {
    fn has_arrived(&self) -> bool {
        self.acked.count_ones() as usize >= self.cut.originals
    }
}

pub(super) struct Flight {
    pub number: u64,
    pub at: Time,
    pub bytes: usize,
    pub cargo: Cargo,
}

#[derive(Default)]
pub(super) struct Sender {
    /// From the oldest that the receiver hasn't said it has delivered.
    parts: VecDeque<Outgoing>,
    first: u64,
    span_bytes: usize,
    /// A jumbo packet has arrived.
    carries_jumbo: bool,
    /// Parts with shards to send now, and those whose next copy waits, since when. Entries may be stale.
    ready: VecDeque<u64>,
    copies: VecDeque<(Time, u64)>,
    flights: VecDeque<Flight>,
    in_flight: usize,
    /// When a packet last arrived that was as large as those of the oldest missing part.
    progress_at: Time,
    pub resent: u64,
}

impl Sender {
    pub fn is_idle(&self) -> bool {
        self.parts.is_empty()
    }

    /// Spares of delivered parts may never be acknowledged, so alone they mustn't keep the window shut.
    pub fn in_flight(&self) -> usize {
        if self.is_idle() { 0 } else { self.in_flight }
    }

    pub fn has_room(&self) -> bool {
        self.parts.len() < SPAN_PARTS_MAX && self.span_bytes < SPAN_BYTES_MAX
    }

    pub fn stalled_since(&self) -> Option<Time> {
        (!self.is_idle()).then_some(self.progress_at)
    }

    pub fn carries_jumbo(&self) -> bool {
        self.carries_jumbo
    }

    /// Takes a number for a part that goes on the stream.
    pub fn skip(&mut self) -> u64 {
        assert!(self.is_idle(), "a part is on its way in datagrams");
        self.first += 1;
        self.first - 1
    }

    pub fn push(&mut self, cut: Cut, now: Time) {
        if self.is_idle() {
            self.progress_at = now;
        }
        self.ready.push_back(self.first + self.parts.len() as u64);
        self.span_bytes += cut.bytes.len();
        self.parts.push_back(Outgoing { unsent: cut.all(), cut, in_flight: 0, acked: 0 });
    }

    /// Gives up on datagrams. Returns the parts that may be undelivered, with their numbers and whether more follows.
    pub fn abandon(&mut self) -> impl Iterator<Item = (u64, Bytes, bool)> + use<> {
        let fresh = Sender { first: self.first + self.parts.len() as u64, resent: self.resent, ..Sender::default() };
        let Sender { parts, first, .. } = std::mem::replace(self, fresh);
        (first..).zip(parts).map(|(number, part)| (number, part.cut.bytes, part.cut.more))
    }

    fn part(&mut self, number: u64) -> Option<&mut Outgoing> {
        self.parts.get_mut(number.checked_sub(self.first)? as usize)
    }

    fn unsent(&self, number: u64) -> Option<&Cut> {
        let part = self.parts.get(number.checked_sub(self.first)? as usize)?;
        (part.unsent != 0 && !part.has_arrived()).then_some(&part.cut)
    }

    /// The part whose shard should go now, if any.
    pub fn next_ready(&mut self) -> Option<&Cut> {
        while self.ready.front().is_some_and(|&number| self.unsent(number).is_none()) {
            self.ready.pop_front();
        }
        self.unsent(*self.ready.front()?)
    }

    pub fn has_ready(&self) -> bool {
        self.ready.iter().any(|&number| self.unsent(number).is_some())
    }

    /// Since when a copy has waited for a packet to ride in.
    pub fn copy_since(&self) -> Option<Time> {
        self.copies.iter().find(|(_, number)| self.unsent(*number).is_some()).map(|(since, _)| *since)
    }

    pub fn put_ready(&mut self, cargo: &mut Cargo, out: &mut Packets, now: Time) {
        if let Some(&number) = self.ready.front()
            && self.put(number, cargo, out, now)
        {
            self.ready.pop_front();
        }
    }

    pub fn put_copies(&mut self, cargo: &mut Cargo, out: &mut Packets, now: Time) {
        while let Some(&(since, number)) = self.copies.front() {
            let bytes =
                self.unsent(number).filter(|_| cargo.iter().all(|(part, _)| *part != number)).map(Cut::chunk_bytes);
            if bytes.is_some_and(|bytes| bytes > out.room()) || now < since + COPY_GAP_MIN {
                return;
            }
            self.copies.pop_front();
            if bytes.is_some() {
                self.put(number, cargo, out, now);
            }
        }
    }

    /// Returns whether the part has no more to send at once.
    fn put(&mut self, number: u64, cargo: &mut Cargo, out: &mut Packets, now: Time) -> bool {
        let Some(part) = self.part(number) else { return true };
        let index = part.unsent.trailing_zeros() as u8;
        part.unsent &= !(1 << index);
        part.in_flight |= 1 << index;
        part.cut.put(number, index, out);
        cargo.push((number, index));
        let (finished, is_whole) = (part.unsent == 0, part.cut.originals == 1);
        self.copies.extend((is_whole && !finished).then_some((now, number)));
        finished || is_whole
    }

    pub fn on_sent(&mut self, flight: Flight) {
        self.in_flight += flight.bytes;
        self.flights.push_back(flight);
    }

    /// Nothing has been acknowledged for too long, so the last packets may be lost. Readies a shard again, if any.
    pub fn probe(&mut self) -> bool {
        let mut parts = (self.first..).zip(&mut self.parts);
        let Some((number, part)) = parts.find(|(_, part)| !part.has_arrived() && part.in_flight != 0) else {
            return false;
        };
        part.unsent |= 1 << part.in_flight.ilog2();
        self.ready.push_front(number);
        true
    }

    /// Forgets old packets that carried nothing undelivered, since a peer may never acknowledge them.
    pub fn forget_old_flights(&mut self, now: Time) {
        let is_spent = |flight: &mut Flight| {
            flight.at + SILENCE_MAX < now && flight.cargo.iter().all(|&(part, _)| part < self.first)
        };
        while let Some(flight) = self.flights.pop_front_if(is_spent) {
            self.in_flight -= flight.bytes;
        }
    }

    /// Returns when the ack's largest packet was sent, if this is the first news of it.
    pub fn on_ack(&mut self, ack: &Ack, now: Time) -> Option<Time> {
        while self.first < ack.next_part
            && let Some(part) = self.parts.pop_front()
        {
            (self.first, self.span_bytes) = (self.first + 1, self.span_bytes - part.cut.bytes.len());
            self.progress_at = now;
        }
        let needed = self.parts.iter().find(|part| !part.has_arrived()).map_or(0, |part| part.cut.chunk_bytes());
        let (mut sent, mut damaged) = (None, Vec::new());
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.number < ack.next_packet) {
            let arrived = flight.number >= ack.floor && !ack.gaps.iter().any(|gap| gap.contains(&flight.number));
            self.in_flight -= flight.bytes;
            self.carries_jumbo |= arrived && flight.bytes == JUMBO_PACKET_BYTES;
            if arrived && flight.bytes >= needed {
                self.progress_at = now;
            }
            sent = (flight.number + 1 == ack.next_packet).then_some(flight.at);
            for (number, index) in flight.cargo {
                let Some(part) = self.part(number) else { continue };
                part.in_flight &= !(1 << index);
                part.acked |= Mask::from(arrived) << index;
                damaged.extend((!arrived && damaged.last() != Some(&number)).then_some(number));
            }
        }
        damaged.into_iter().rev().for_each(|number| self.repair(number));
        self.forget_old_flights(now);
        sent
    }

    /// If what is left of a part can't suffice, all of its lost shards go again, which restores its spares too.
    fn repair(&mut self, number: u64) {
        let Some(part) = self.part(number) else { return };
        let alive = part.acked | part.in_flight | part.unsent;
        if (alive.count_ones() as usize) < part.cut.originals {
            let lost = part.cut.all() & !alive;
            part.unsent |= lost;
            self.resent += u64::from(lost.count_ones());
            self.ready.push_front(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_acknowledges_parts_and_no_packets_fills_no_memory() {
        let (mut sender, mut out, losses) = (Sender::default(), Packets::default(), Default::default());
        for number in 0..1_000 {
            let (mut cargo, at) = (Cargo::new(), SILENCE_MAX / 100 * number as u32);
            sender.push(Cut::new(Bytes::from_static(b"pong"), false, false, |_| 0), at);
            sender.put_ready(&mut cargo, &mut out, at);
            sender.on_sent(Flight { number, at, bytes: 50, cargo });
            let (gaps, next_part) = (Vec::new(), number + 1);
            sender.on_ack(&Ack { floor: 0, next_packet: 0, gaps, delay_us: 0, next_part, losses, buffer_bytes: 0 }, at);
            assert!(sender.is_idle());
        }
        assert_eq!((sender.flights.len(), sender.in_flight), (101, 101 * 50));
    }
}
