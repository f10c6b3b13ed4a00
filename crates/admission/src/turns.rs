//! The partitions that have found no seat in a ledger's [breadth](crate::breadth) take turns, with one booking each.
//!
//! A turn is kept for a partition until it asks again, so it needn't be the quickest to, and can collect one from each ledger.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Weak;

use crate::window::STALLED_FROM_MS;

/// So many of a ledger's batches earn one turn. Far fewer would let the turns feed themselves.
const BATCHES_PER_TURN: u32 = 4;
/// While nobody waits.
pub(crate) const TURNS_SAVED_MAX: u32 = 4;
/// Kept turns can be taken all at once, so their bookings in flight are bounded too. Only half as many stop the calling,
/// which leaves room for those that ask rarely.
const GUESTS_MAX: usize = 8;
/// A ledger has no more partitions, so any further ones are invented.
const WAITING_MAX: usize = 4_096;

pub(crate) struct Turns<P> {
    queue: VecDeque<P>,
    /// Those in the queue, and those that have been called.
    waiting: BTreeSet<P>,
    called: BTreeSet<P>,
    /// In batches.
    earned: u32,
    /// With the time at which each came in.
    guests: Vec<(u64, Weak<()>)>,
}

impl<P> Default for Turns<P> {
    fn default() -> Self {
        let (queue, waiting, called, earned, guests) = Default::default();
        Turns { queue, waiting, called, earned, guests }
    }
}

impl<P: Ord + Copy> Turns<P> {
    /// The bookings in flight that have had a turn.
    pub fn guests(&mut self) -> usize {
        self.guests.retain(|(_, seat)| seat.strong_count() > 0);
        self.guests.len()
    }

    /// Returns whether it may take its turn now.
    pub fn ask(&mut self, partition: P) -> bool {
        if self.waiting.len() < WAITING_MAX && self.waiting.insert(partition) {
            self.queue.push_back(partition);
            self.call_next();
        }
        self.called.contains(&partition) && self.guests() < GUESTS_MAX
    }

    pub fn take(&mut self, partition: P, seat: Weak<()>, now_ms: u64) {
        if self.called.remove(&partition) {
            self.waiting.remove(&partition);
        }
        self.guests.push((now_ms, seat));
    }

    /// A batch has finished. Bookings that are stalled elsewhere, as by a dark partner, must not end the turns.
    pub fn earn(&mut self, now_ms: u64) {
        self.guests.retain(|(came_ms, _)| now_ms < came_ms + STALLED_FROM_MS);
        self.earned = (self.earned + 1).min(TURNS_SAVED_MAX * BATCHES_PER_TURN);
        self.call_next();
    }

    fn call_next(&mut self) {
        let is_due = self.earned >= BATCHES_PER_TURN && self.guests() < GUESTS_MAX / 2;
        if let Some(next) = self.queue.pop_front_if(|_| is_due) {
            self.earned -= BATCHES_PER_TURN;
            self.called.insert(next);
        }
    }
}
