//! When holds run out: in a joint block, on a solo ledger, and for a reader.

use chimera_ops::codec::Var;
use chimera_types::{CLOCK_TOLERANCE_MS, Hash, Height};
use rpds::{ListSync, RedBlackTreeSetSync};

use crate::records::format::Ordinal;
use crate::storage::Tree;

/// How long after its deadline a hold lapses. The block's time may be ahead of one correct clock by the tolerance, and
/// that clock ahead of a reader's by as much. By then even a reader who has heard of no lapse shows the hold as pending.
pub const LAPSE_WAIT_MS: u64 = 2 * CLOCK_TOLERANCE_MS + OVERDUE_GRACE_MS;
/// Solo blocks use up a quota. So those made only for holds are this far apart, or this share of the time since
/// the last joint block. That makes about 800 in the day that the longest hold lasts.
pub const GAP_MS_MIN: u64 = 1_000;
pub const GAP_DIVISOR: u64 = 100;
/// About what a side keeps for each hold that has lapsed, and for each pool of those.
pub const LAPSE_BYTES: u64 = 128;
/// One block expires holds until it has released units of this many pools. The rest wait for the next.
pub const EXPIRY_POOLS_MAX: usize = 20_000;
/// The longest that a hold's units read as booked after its deadline. An expiry commits in well under half of it.
pub const OVERDUE_GRACE_MS: u64 = 1_000;
pub const STEP_MS: u64 = OVERDUE_GRACE_MS / 2;

/// What a mirror is told in place of the first deadline, while lapsed holds are left for later blocks to end.
pub const DUE_AT_ONCE_MS: u64 = 0;

/// When a hold ends, and its ordinal.
pub type Deadline = (u64, Ordinal);

/// The holds that have lapsed on one side. A snapshot needs none of this, since its block has ended them for good.
#[derive(Clone, Default)]
pub struct Lapses {
    /// Every solo block keeps a copy, so the copies share their nodes.
    holds: RedBlackTreeSetSync<Ordinal>,
    newest_first: ListSync<Ordinal>,
    /// Those in which their units came free.
    pools: RedBlackTreeSetSync<u32>,
    /// The height of the block that ended the last of them. It may yet be voided, so they stay until it is settled.
    ended_at: Option<Height>,
    /// The latest time of a block in which one lapsed.
    time_ms: u64,
    /// Each account's last hold that was looked at, and the side's joint block and settled height at the time.
    pub scanned: Option<((Hash, Height), Tree<Var, Deadline>)>,
    pub due_ms: Option<u64>,
}

impl Lapses {
    pub fn contains(&self, hold: Ordinal) -> bool {
        self.holds.contains(&hold)
    }

    /// In order, from `first` on.
    pub fn holds_from(&self, first: Ordinal) -> impl Iterator<Item = Ordinal> {
        self.holds.range(first..).copied()
    }

    /// In order, those that an earlier state of the same side lacks.
    pub fn beyond(&self, earlier: &Lapses) -> impl Iterator<Item = Ordinal> {
        let mut new = Vec::from_iter(self.newest_first.iter().copied().take_while(|&hold| !earlier.contains(hold)));
        new.sort_unstable();
        new.into_iter()
    }

    pub fn insert(&mut self, hold: Ordinal, time_ms: u64) {
        self.holds.insert_mut(hold);
        self.newest_first.push_front_mut(hold);
        (self.ended_at, self.time_ms) = (None, self.time_ms.max(time_ms));
    }

    pub fn note_pool(&mut self, pool: u32) {
        if !self.has_freed(pool) {
            self.pools.insert_mut(pool);
        }
    }

    pub fn has_freed(&self, pool: u32) -> bool {
        self.pools.contains(&pool)
    }

    /// A reader's time by which they are all overdue, unless the blocks up to `standing` have ended them.
    pub fn overdue_at_ms(&self, standing: Height) -> Option<u64> {
        let are_open = !self.holds.is_empty() && self.ended_at.is_none_or(|ended_at| ended_at > standing);
        are_open.then(|| self.time_ms.saturating_sub(LAPSE_WAIT_MS) + OVERDUE_GRACE_MS)
    }

    /// A joint block after a merge has ended some of them. It has a `height` here if it left none.
    pub fn end_at(&mut self, height: Option<Height>) {
        (self.ended_at, self.due_ms) = (height, None);
    }

    /// Of holds and pools.
    pub fn count(&self) -> u64 {
        (self.holds.size() + self.pools.size()) as u64
    }

    /// When another solo block should come for the holds' sake.
    pub fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    pub fn settle(&mut self, height: Height) {
        if self.ended_at.is_some_and(|ended_at| ended_at <= height) {
            *self = Lapses::default();
        }
    }
}

/// The holds with deadlines up to this time are overdue by a reader's clock.
pub fn until_ms(now_ms: u64) -> u64 {
    now_ms.saturating_sub(STEP_MS) / STEP_MS * STEP_MS
}
