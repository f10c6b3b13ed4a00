//! The gateways' part: bookings arrive whatever happens, and go out in batches while there is room for them.

use std::collections::{BTreeMap, VecDeque};

use chimera_consensus::Message;
use chimera_types::Block;

use crate::fakes::{BOOKING_WORK, RIVAL, batch, contents, import, rivals_batch};
use crate::sale::Admission;
use crate::world::{Event, Input, SeatId, World};
use crate::{MS, Micros, SECOND};

/// As in the gateway. Bookings that it would turn away wait here, as a client that tries again does.
const SEAL_INTERVAL: Micros = 5 * MS;
const BOOKINGS_IN_FLIGHT_MAX: usize = (250_000 / BOOKING_WORK) as usize;
const BOOKINGS_PER_BULK_ENTRY: usize = 7_000;
const IMPORTS: u8 = 20;
const IMPORT_INTERVAL: Micros = 200 * MS;
const TRACED_GAP_MIN: Micros = 100 * MS;
const BOOKINGS_PER_BATCH_MAX: usize = 512;

#[derive(Default)]
struct Batcher {
    /// When each booking arrived that is in no batch yet.
    queue: VecDeque<Micros>,
    batches: BTreeMap<u64, Vec<Micros>>,
    in_flight: usize,
    /// The large entries that it has yet to submit.
    bulk: usize,
    /// How many other regions' clients have come here.
    guests: u64,
    seal_due: bool,
    committed_at: Micros,
    admission: Option<Admission>,
}

#[derive(Default)]
pub struct Load {
    batchers: BTreeMap<SeatId, Batcher>,
    batches: u64,
    pub end: Micros,
    /// Until then bookings come at three times the rate.
    pub surge_until: Micros,
    /// While the first partition is offered more.
    pub sale: std::ops::Range<Micros>,
    pub turned_away: usize,
    /// When each finished booking arrived, and how long it waited.
    pub waits: Vec<(Micros, Micros)>,
    /// The longest that a gateway with bookings waiting went without a commit.
    pub longest_gap: Micros,
}

impl Load {
    pub fn hand_out_bulk(&mut self, entries: usize) {
        self.batchers.values_mut().for_each(|batcher| batcher.bulk = entries);
    }

    pub fn gateways(&self) -> impl Iterator<Item = SeatId> {
        self.batchers.keys().copied()
    }

    pub fn next_number(&mut self) -> u64 {
        self.batches += 1;
        self.batches
    }

    /// When each booking arrived that is still waiting.
    pub fn waiting(&self) -> impl Iterator<Item = Micros> {
        self.batchers
            .values()
            .flat_map(|batcher| batcher.queue.iter().chain(batcher.batches.values().flatten()))
            .copied()
    }
}

impl World {
    pub fn start_load(&mut self, end: Micros) {
        self.load.end = end;
        for seat in 0..self.seats.len() {
            if self.layout.processes[self.seats[seat].process].is_gateway() {
                self.load.batchers.insert(
                    seat,
                    Batcher { admission: self.scenario.admission.then(Admission::default), ..Batcher::default() },
                );
                let phase = self.draw(SEAL_INTERVAL);
                self.schedule(self.now + phase, Event::Seal(seat));
            }
        }
    }

    pub fn kill_gateway(&mut self, process: usize) {
        self.kill(process);
        for seat in self.seats_of(process) {
            let Batcher { queue, batches, admission, .. } = self.load.batchers.remove(&seat).expect("it has load");
            let is_fellow = |(other, _): &(&SeatId, _)| self.seats[**other].partition == self.seats[seat].partition;
            let (_, next) = self.load.batchers.iter_mut().find(is_fellow).expect("there are other gateways");
            let unsent = admission.into_iter().flat_map(Admission::into_queue);
            next.queue.extend(batches.into_values().flatten().chain(unsent).chain(queue));
            next.guests += 1;
        }
    }

    pub fn has_bookings_waiting(&self) -> bool {
        self.load.waiting().next().is_some()
    }

    pub fn seal_batch(&mut self, seat: SeatId) {
        /// Arrivals are a sum of this many draws, which is close to Poisson's law.
        const TRIALS: u64 = 256;
        let Some(regions) = self.load.batchers.get(&seat).map(|batcher| 1 + batcher.guests) else { return };
        let share = self.partitions.iter().find(|(id, _)| *id == self.seats[seat].partition).map_or(0, |p| p.1);
        let surge = if self.now < self.load.surge_until { 3 } else { 1 };
        let is_sale = self.load.sale.contains(&self.now) && self.seats[seat].partition == self.partitions[0].0;
        let surge = if is_sale { self.scenario.times } else { surge };
        let per_second = regions * surge * self.scenario.rate * share / 1_000 / self.layout.regions.len() as u64;
        // A gateway turns bundles away while a partner is dark.
        let is_open = !self.outages.have_begun() || self.seats[seat].replica.is_joint();
        let expected = per_second * SEAL_INTERVAL * u64::from(is_open && self.now < self.load.end);
        let trials = TRIALS.max(4 * expected / SECOND);
        let count = (0..trials).filter(|_| self.draw(trials * SECOND) < expected).count();
        let arrivals: Vec<_> = (0..count).map(|_| self.now - self.draw(SEAL_INTERVAL)).collect();
        let batcher = self.load.batchers.entry(seat).or_default();
        batcher.queue.extend(arrivals);
        if !batcher.queue.is_empty() || batcher.admission.is_some() {
            batcher.seal_due = true;
            self.wake(seat, self.now);
        }
        self.schedule(self.now + SEAL_INTERVAL, Event::Seal(seat));
    }

    pub fn submit_batches(&mut self, seat: SeatId) {
        let Some(batcher) = self.load.batchers.get_mut(&seat).filter(|batcher| batcher.seal_due) else { return };
        batcher.seal_due = false;
        let replica = &mut self.seats[seat].replica;
        // Each booking brings reads, and some of those are linearizable.
        replica.begin_read();
        for _ in 0..std::mem::take(&mut batcher.bulk) {
            self.load.batches += 1;
            replica.submit(batch(self.load.batches, BOOKINGS_PER_BULK_ENTRY)).expect("there is room for them");
            batcher.batches.insert(self.load.batches, Vec::new());
        }
        if let Some(admission) = &mut batcher.admission {
            let (admitted, turned_away) = admission.release(batcher.queue.drain(..), self.now);
            self.load.turned_away += turned_away;
            let mut admitted = admitted.into_iter();
            while admitted.len() > 0 {
                self.load.batches += 1;
                let arrivals =
                    admission.send(self.load.batches, admitted.by_ref().take(BOOKINGS_PER_BATCH_MAX), self.now);
                replica.submit(batch(self.load.batches, arrivals.len())).expect("there is room for it");
                batcher.in_flight += arrivals.len();
                batcher.batches.insert(self.load.batches, arrivals);
            }
            return;
        }
        let count = batcher.queue.len().min(BOOKINGS_PER_BATCH_MAX).min(BOOKINGS_IN_FLIGHT_MAX - batcher.in_flight);
        self.load.batches += 1;
        if count > 0 && replica.submit(batch(self.load.batches, count)).is_ok() {
            batcher.in_flight += count;
            batcher.batches.insert(self.load.batches, batcher.queue.drain(..count).collect());
        }
    }

    pub fn carry_import(&mut self, place: u8) {
        let partition = self.partitions[0].0;
        let ledger = self.layout.network.ledgers_of(partition)[0];
        let entries: Vec<_> =
            (0..self.layout.regions.len()).map(|region| import(place, ledger, region as u8)).collect();
        for seat in 0..self.seats.len() {
            let process = &self.layout.processes[self.seats[seat].process];
            if self.seats[seat].partition == partition && process.weights[usize::from(ledger)] > 0 {
                self.seats[seat].replica.carry(entries[process.region].clone()).expect("there is room for it");
                self.wake(seat, self.now);
            }
        }
        if place + 1 < IMPORTS {
            self.schedule(self.now + IMPORT_INTERVAL, Event::Import(place + 1));
        }
    }

    pub fn flood(&mut self, bookings: usize, weight: u8, interval: Micros) {
        let gateway = self.load.gateways().next().expect("the load has begun");
        let leader = self.seats[gateway].replica.status().ledgers[0].leader.identity;
        self.load.batches += 1;
        let entry = rivals_batch(self.load.batches, bookings, weight);
        let (bytes, message) = (entry.size() as u64, Message::Submit(entry).into());
        self.deliver(self.seat_of[&(leader, self.partitions[0].0)], Input::Message(RIVAL.identity(), message, bytes));
        if self.now < self.load.end {
            self.schedule(self.now + interval, Event::Flood(bookings, weight, interval));
        }
    }

    pub fn on_committed(&mut self, seat: SeatId, block: &Block, at: Micros) {
        let Some(batcher) = self.load.batchers.get_mut(&seat) else { return };
        let mut gap = 0;
        if let Some(&oldest) = batcher.batches.values().flatten().next() {
            gap = at - batcher.committed_at.max(oldest);
        }
        (batcher.committed_at, self.load.longest_gap) = (at, self.load.longest_gap.max(gap));
        let finished = self.load.waits.len();
        for (number, _) in block.entries.iter().filter_map(contents) {
            let arrivals = batcher.batches.remove(&number).unwrap_or_default();
            batcher.in_flight -= arrivals.len();
            batcher.admission.iter_mut().for_each(|admission| admission.finish(number, self.now));
            self.load.waits.extend(arrivals.into_iter().map(|arrival| (arrival, at - arrival)));
        }
        if self.load.waits.len() > finished {
            self.on_bookings_committed(seat, block, at);
        }
        if gap >= TRACED_GAP_MIN {
            self.trace(seat, || format!("commits after {} ms", gap / MS));
        }
        self.tally.count_block(self.seats[seat].partition, block.header.draft.height);
    }
}
