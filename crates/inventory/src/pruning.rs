//! Pruning retired pools, a page of neighbours at a time, and the snapshots that then free the disk.
//!
//! A page goes once all its pools have been retired for a week, no record holds a unit of one, and no unit of one can
//! arrive. The passes over the records find the first two. A base chain keeps each pool's digest as its tombstone.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::wire::PoolDigest;

use crate::Inventory;
use crate::book::Book;
use crate::market::Market;
use crate::pruned::{PAGE_POOLS, pools_of};
use crate::side::Side;
use crate::sweep::{Findings, Pace, STEP_GAP_MS, Turn};
use crate::track::Track;

/// In place of the number of a pool that has only its tombstone.
pub const PRUNED_POOL: u32 = u32::MAX - 1;
/// How many pages one step looks at, for each that it may prune.
const LOOKS_PER_PAGE: u32 = 256;
/// A look in one node of the tombstones may read the disk.
const TOMBSTONE_WORK: u64 = 50;
/// For this long after a block with entries, the passes wait for another such block. One of their own would take a long
/// step, and hold up the bookings behind it.
const QUIET_MS: u64 = 1_000;
/// The blocks that follow the last pruning: how long after the one before each comes, and whether it has a snapshot.
/// A shared partition writes a snapshot only once a later block has settled it, which one that follows at once may not.
const AFTERMATH: [(u64, bool); 4] = [(500, true), (1_000, false), (60_000, true), (1_000, false)];

/// How far the look over a side's pages has come. It follows each pass over the records.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Clearing {
    page: u32,
    /// When the last pass ended that it had the findings of from its start.
    informed_ms: u64,
    after_ms: u64,
}

/// Pruned data leaves the disk when it is in neither of the last two snapshots. A quiet partition would make none.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct OwedSnapshots {
    /// How many of those blocks are still to come.
    count: u8,
    since_ms: u64,
}

impl OwedSnapshots {
    fn after_pruning(now_ms: u64) -> OwedSnapshots {
        OwedSnapshots { count: AFTERMATH.len() as u8, since_ms: now_ms }
    }

    fn due_ms(&self) -> Option<u64> {
        self.next().map(|(gap_ms, _)| self.since_ms.saturating_add(gap_ms))
    }

    fn next(&self) -> Option<(u64, bool)> {
        AFTERMATH.get(AFTERMATH.len().checked_sub(self.count.into())?).copied()
    }

    /// Whether one is due now, which then counts as made.
    fn take(&mut self, now_ms: u64) -> bool {
        let Some((_, has_snapshot)) = self.next().filter(|_| self.due_ms() <= Some(now_ms)) else { return false };
        *self = OwedSnapshots { count: self.count - 1, since_ms: now_ms };
        has_snapshot
    }
}

impl Side {
    /// `bookings` are the findings of the last pass over the accounts' records.
    fn clearing_due_ms(&self, bookings: &Findings) -> Option<u64> {
        let Clearing { page, informed_ms, after_ms } = self.summary.v2.clearing;
        let has_news = self.informed_ms(bookings) > informed_ms && self.has_retired() && self.pools.full_pages() > 0;
        (page > 0 || has_news).then_some(after_ms)
    }

    fn informed_ms(&self, bookings: &Findings) -> u64 {
        bookings.ended_ms.max(self.summary.v2.pass.findings().ended_ms)
    }

    /// Returns whether it pruned any.
    fn clear(&mut self, bookings: &Findings, pace: Pace) -> bool {
        let (v2, pools) = (&self.summary.v2, &self.pools);
        let (keys, first) = (v2.pass.findings(), v2.clearing.page);
        let before_ms = bookings.before_ms.min(keys.before_ms).min(v2.fences.passed_ms());
        let is_past = |page: &u32| {
            let is_old = |pool| pools.retired_ms(pool).is_some_and(|retired_ms| retired_ms < before_ms);
            !pools.is_pruned(page * PAGE_POOLS)
                && pools_of(*page).all(is_old)
                && [bookings, keys].iter().all(|findings| !findings.holds(self.ledger, *page))
        };
        let end = pools.full_pages().min(first.saturating_add(pace.pages() * LOOKS_PER_PAGE));
        let pages: Vec<_> = (first..end).filter(is_past).take(pace.pages() as usize).collect();
        let next = pages.get(pace.pages() as usize - 1).map_or(end, |last| last + 1);

        let numbers = pages.iter().flat_map(|&page| pools_of(page));
        if self.partition == self.base && !pages.is_empty() {
            self.summary.tombstones.extend(numbers.map(|pool| pools.digest(pool).0).collect(), self.cold.as_ref());
        }
        for &page in &pages {
            self.pools.prune(page);
            pools_of(page).for_each(|pool| self.summary.v2.private_pools.set(pool, false));
        }
        if first == 0 {
            self.summary.v2.clearing.informed_ms = self.informed_ms(bookings);
        }
        self.summary.v2.clearing.page = if next < self.pools.full_pages() { next } else { 0 };
        !pages.is_empty()
    }

    /// Whether a pool that the side doesn't have was pruned. Only a base chain can tell.
    pub fn has_tombstone(&self, digest: &PoolDigest) -> bool {
        self.summary.tombstones.contains(&digest.0, self.cold.as_ref()).0
    }

    /// The same, for an operation that pays for it.
    pub fn look_for_tombstone(&mut self, digest: &PoolDigest) -> bool {
        let (found, nodes) = self.summary.tombstones.contains(&digest.0, self.cold.as_ref());
        self.pools.work += u64::from(nodes) * TOMBSTONE_WORK;
        found
    }

    /// The pool for something that has arrived, which is created if need be. There is none for one that was pruned.
    pub fn pool_for(&mut self, name: &str) -> Option<u32> {
        let digest = PoolDigest::of(name);
        if let Some(pool) = self.pools.find(&digest) {
            return Some(pool);
        }
        let pool = (!self.look_for_tombstone(&digest)).then(|| self.pools.find_or_create(name))?;
        if self.summary.v2.fences.awaits(&digest) {
            self.pools.retire(pool);
            self.note_retirement();
        }
        Some(pool)
    }

    pub fn retire(&mut self, name: &str) {
        let (rules, digest) = (self.summary.rules, PoolDigest::of(name));
        // Units of it may still be on their way from a third partition.
        let creates = !rules.prunes_pools() || self.partition == self.base;
        let pool = if creates { self.pool_for(name) } else { self.pools.find(&digest) };
        if !creates {
            self.summary.v2.fences.note(self.pools.time_ms, pool.is_none().then_some(digest));
        }
        if let Some(pool) = pool {
            self.pools.retire(pool);
            self.summary.v2.policies.set(pool, Default::default());
            self.summary.v2.quotas.lift(pool);
            self.note_retirement();
        }
    }

    pub fn has_retired(&self) -> bool {
        self.summary.v2.retired_ms > 0
    }

    fn note_retirement(&mut self) {
        if self.summary.rules.retiring_frees_caps() {
            self.summary.v2.retired_ms = self.summary.v2.retired_ms.max(self.pools.time_ms);
        }
    }
}

impl Inventory {
    /// When the passes need a block of their own.
    pub(crate) fn pruning_due_ms(&self) -> Option<u64> {
        let Book { summary, records, .. } = &self.book.state;
        let own = |Track { state: side, .. }: &Track<Side>| {
            let keys = side.summary.sweep.due_ms(&side.keys, side.has_retired());
            [keys, side.clearing_due_ms(summary.v2.pass.findings())]
        };
        let bookings = summary.sweep.due_ms(records, self.sides.iter().any(|side| side.state.has_retired()));
        let retired_ms = self.sides.iter().map(|side| side.state.summary.v2.retired_ms).max().unwrap_or(0);
        let step = self.sides.iter().flat_map(own).chain([bookings, summary.v2.recount.due_ms(retired_ms)]).flatten();
        let step = step.map(|due_ms| due_ms.max(summary.busy_ms.saturating_add(QUIET_MS)));
        step.chain(summary.v2.owed.due_ms()).min()
    }

    /// Notes what a joint block has appended, and says whether a snapshot is owed.
    pub(crate) fn end_pruning(&mut self, now_ms: u64) -> bool {
        self.sides.iter_mut().for_each(|Track { state: side, .. }| side.summary.v2.pass.note(&side.keys, now_ms));
        let Book { summary, records, .. } = &mut self.book.state;
        summary.v2.pass.note(records, now_ms);
        summary.v2.owed.take(now_ms)
    }
}

impl Market<'_> {
    /// Takes the steps of pruning that are due. Returns whether any record went.
    pub fn prune(&mut self, pace: Pace) -> bool {
        let (rules, now) = (self.book.summary.rules, self.book.summary.time_ms);
        let has_retired = self.sides.iter().any(|side| side.state.has_retired());
        let turn = Turn { rules, height: self.height, now, pace, has_retired };
        let swept = self.sides.iter_mut().fold(false, |any, side| side.state.sweep(turn) | any) | self.sweep(turn);
        if rules.prunes_pools() && (self.prune_pools(pace) | swept) {
            self.book.summary.v2.owed = OwedSnapshots::after_pruning(now);
        }
        swept
    }

    /// Takes one step of each side's look over its pages, where one is due. Returns whether any were pruned.
    fn prune_pools(&mut self, pace: Pace) -> bool {
        let (now_ms, bookings) = (self.book.summary.time_ms, self.book.summary.v2.pass.findings());
        let (can_be_voided, mut pruned) = (self.sides.len() > 1, false);
        for side in self.sides.iter_mut().map(|side| &mut side.state) {
            if side.clearing_due_ms(bookings).is_some_and(|due_ms| due_ms <= now_ms) {
                side.summary.v2.clearing.after_ms = now_ms + STEP_GAP_MS;
                // A merge would bring back the bookings that an unsettled block has pruned, but not the pools.
                let is_settled = !can_be_voided || bookings.height <= side.summary.settled;
                pruned |= is_settled && side.clear(bookings, pace);
            }
        }
        pruned
    }
}
