//! Where the pass stands that stops counting the units of retired pools.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Held;
use chimera_ops::codec::Var;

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
    /// Those of a booking's holds that still count. `retired_ms` says when a hold's pool was retired, if it was.
    pub fn counted<'a>(
        &self,
        booking: Ordinal,
        holds: &'a [Held<Var>],
        retired_ms: impl Fn(&Held<Var>) -> Option<u64>,
    ) -> Cow<'a, [Held<Var>]> {
        let since_ms = if booking < self.next { self.begun_ms } else { self.done_ms };
        let counts = |held: &&Held<Var>| retired_ms(held).is_none_or(|retired_ms| retired_ms >= since_ms);
        match self.begun_ms == 0 || holds.iter().all(|held| counts(&held)) {
            true => Cow::Borrowed(holds),
            false => holds.iter().filter(counts).cloned().collect(),
        }
    }

    /// `retired_ms` is the time of the latest retirement on any side, or 0.
    pub fn due_ms(&self, retired_ms: u64) -> Option<u64> {
        if self.begun_ms > self.done_ms {
            return Some(self.rested_ms);
        }
        (retired_ms >= self.done_ms.max(1)).then(|| self.rested_ms.max(retired_ms.saturating_add(1)))
    }
}
