//! Where the pass stands that stops counting the units of retired pools.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::records::format::Ordinal;

/// The rest after a pass, for each chunk that it read. Steady retirements then cost a large partition few of its blocks.
pub const REST_MS_PER_CHUNK: u64 = 1_000;

/// How far the passes have come.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Recount {
    /// Pools that were retired before this time count for no booking.
    pub done_ms: u64,
    /// Those retired before this time don't count for the bookings below `next`. It is `done_ms` between passes.
    pub begun_ms: u64,
    pub next: Ordinal,
    pub rested_ms: u64,
}

impl Recount {
    /// `retired_ms` is the time of the latest retirement on any side, or 0.
    pub fn due_ms(&self, retired_ms: u64) -> Option<u64> {
        if self.begun_ms > self.done_ms {
            return Some(self.rested_ms);
        }
        (retired_ms >= self.done_ms.max(1)).then(|| self.rested_ms.max(retired_ms.saturating_add(1)))
    }
}
