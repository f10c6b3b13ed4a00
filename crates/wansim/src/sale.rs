//! A gateway's real admission control, for runs that offer more than the validators can order.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_admission::{Backlog, Client, Gate, Permit, Sent};

use crate::fakes::BOOKING_WORK;
use crate::{MS, Micros};

/// With the time of its arrival.
type Booking = (Micros, Permit);

pub struct Admission {
    gate: Arc<Gate>,
    backlog: Backlog<Booking>,
    batches: BTreeMap<u64, (Sent, Vec<Permit>)>,
}

impl Default for Admission {
    fn default() -> Admission {
        let gate = Arc::<Gate>::default();
        Admission { backlog: Backlog::new(gate.clone()), gate, batches: BTreeMap::new() }
    }
}

impl Admission {
    /// Takes new arrivals. Returns the bookings that may leave, and how many were turned away.
    pub fn release(&mut self, arrivals: impl Iterator<Item = Micros>, now: Micros) -> (Vec<Booking>, usize) {
        let (client, mut refused) = (Client::default(), 0);
        for arrival in arrivals {
            match self.gate.admit(client, BOOKING_WORK, 0) {
                Some(permit) => self.backlog.push(client, BOOKING_WORK, (arrival, permit), now / MS),
                None => refused += 1,
            }
        }
        let release = self.backlog.release(self.batches.values().map(|(sent, _)| *sent), now / MS);
        (release.admitted, refused + release.turned_away.len())
    }

    /// Notes a batch, and returns its bookings' arrivals.
    pub fn send(&mut self, number: u64, bookings: impl Iterator<Item = Booking>, now: Micros) -> Vec<Micros> {
        let (arrivals, permits): (Vec<_>, _) = bookings.unzip();
        let ahead = self.batches.values().map(|(sent, _)| sent.work).sum();
        self.batches
            .insert(number, (self.backlog.send(arrivals.len() as u64 * BOOKING_WORK, ahead, now / MS), permits));
        arrivals
    }

    /// The arrivals of the bookings that haven't left.
    pub fn into_queue(mut self) -> impl Iterator<Item = Micros> {
        self.backlog.withdraw(|_| true).into_iter().map(|(arrival, _)| arrival)
    }

    pub fn finish(&mut self, number: u64, now: Micros) {
        if let Some((sent, _)) = self.batches.remove(&number) {
            self.backlog.finish(sent, now / MS);
        }
    }
}
