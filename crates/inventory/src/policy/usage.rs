//! How much each account has made the validators store, and how much it may. See journal/work.md.

use borsh::{BorshDeserialize, BorshSerialize};

/// What a key takes besides its own record: its place in the index, and the records of a booking's later states.
const KEY_OVERHEAD_BYTES: u64 = 64;
/// The room grows with real sales, which the ledgers' stock and caps bound. An ordinary booking takes about 180 bytes.
const BYTES_PER_UNIT: u64 = 1_024;
/// A suspension leaves this fraction of the basic room for refusals, and so does a full room for amendments.
const RESERVE_FRACTION: u64 = 1_024;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// Of the keys that are kept. Those that 0.1.0 stored don't count.
    bytes: u64,
    /// Added during the present suspension.
    pub bytes_suspended: u64,
    /// The most units that its bookings have held at once.
    pub units_most: u64,
}

/// What an account may still store.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    /// Only the cancellation of a booking that stands or of its legs, which each has once.
    Releases,
    Amendments,
    Anything,
}

impl Usage {
    /// `basic` is the room of an account that has never held a unit.
    #[inline]
    pub fn room(&self, basic: u64, suspended: bool) -> Room {
        let (limit, reserve) = (basic + self.units_most * BYTES_PER_UNIT, basic / RESERVE_FRACTION);
        let beyond = |more: u64| self.bytes >= limit + more || (suspended && self.bytes_suspended >= reserve + more);
        match (beyond(0), beyond(reserve)) {
            (false, _) => Room::Anything,
            (true, false) => Room::Amendments,
            (true, true) => Room::Releases,
        }
    }

    #[inline]
    pub fn add(&mut self, record_bytes: usize, suspended: bool) {
        let bytes = record_bytes as u64 + KEY_OVERHEAD_BYTES;
        self.bytes += bytes;
        self.bytes_suspended = if suspended { self.bytes_suspended + bytes } else { 0 };
    }

    pub fn remove(&mut self, record_bytes: usize) {
        self.bytes = self.bytes.saturating_sub(record_bytes as u64 + KEY_OVERHEAD_BYTES);
    }

    pub fn note_units(&mut self, held: u64) {
        self.units_most = self.units_most.max(held);
    }
}
