//! Pruning retired pools, a page of neighbours at a time, and the snapshots that then free the disk.
//!
//! A page goes once all its pools have been retired for a week, no record holds a unit of one, and no unit of one can
//! arrive. The passes over the records find the first two. A base chain keeps each pool's digest as its tombstone.

use chimera_ops::Held;
use chimera_ops::codec::Var;
use chimera_ops::wire::PoolDigest;

use crate::policy::retention::{Clearing, Findings, Pace};
use crate::pools::pruned::{PAGE_POOLS, pools_of};
use crate::state::side::Side;

/// How many pages one step looks at, for each that it may prune.
const LOOKS_PER_PAGE: u32 = 256;
/// A look in one node of the tombstones may read the disk.
const TOMBSTONE_WORK: u64 = 50;
/// For this long after a block with entries, the passes wait for another such block. One of their own would take a long
/// step, and hold up the bookings behind it.
pub const QUIET_MS: u64 = 1_000;

impl Side {
    /// `bookings` are the findings of the last pass over the accounts' records.
    pub fn clearing_due_ms(&self, bookings: &Findings) -> Option<u64> {
        let Clearing { page, informed_ms, after_ms } = self.summary.v2.clearing;
        let has_news = self.informed_ms(bookings) > informed_ms && self.has_retired() && self.pools.full_pages() > 0;
        (page > 0 || has_news).then_some(after_ms)
    }

    fn informed_ms(&self, bookings: &Findings) -> u64 {
        bookings.ended_ms.max(self.summary.v2.pass.findings().ended_ms)
    }

    /// A pass reads only old records, since no younger booking can buy what was retired before. One can keep it, though.
    /// Such a page then waits until a pass has seen that booking.
    pub fn note_kept(&mut self, holds: &[Held<Var>]) {
        for pool in holds.iter().filter(|held| held.ledger == self.ledger).map(|held| held.pool.0 as u32) {
            if self.pools.get(pool).is_retired() {
                self.summary.kept_pages.insert_mut(pool / PAGE_POOLS, self.pools.time_ms);
            }
        }
    }

    /// Returns whether it pruned any.
    pub fn clear(&mut self, bookings: &Findings, pace: Pace) -> bool {
        let (v2, pools) = (&self.summary.v2, &self.pools);
        let (keys, first) = (v2.pass.findings(), v2.clearing.page);
        let before_ms = bookings.before_ms.min(keys.before_ms).min(v2.fences.passed_ms());
        let is_past = |page: &u32| {
            let is_old = |pool| pools.retired_ms(pool).is_some_and(|retired_ms| retired_ms < before_ms);
            !pools.is_pruned(page * PAGE_POOLS)
                && pools_of(*page).all(is_old)
                && self.summary.kept_pages.get(page).is_none_or(|&kept_ms| kept_ms < before_ms)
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
            self.summary.kept_pages.remove_mut(&page);
            pools_of(page).for_each(|pool| self.summary.v2.private_pools.set(pool, false));
            pools_of(page).for_each(|pool| self.summary.holders.forget(pool));
            pools_of(page).for_each(|pool| self.summary.last_terms.forget(pool));
            pools_of(page).for_each(|pool| self.summary.revoked.forget(pool));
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
        let (count, pool) = (self.pools.mark().count, self.find_or_make_pool(name)?);
        // A base chain that hears of a pool from elsewhere has forgotten it, and so whom it has told.
        if pool >= count && self.partition == self.base && self.summary.rules.forms_a_star() {
            self.make_all_holders(pool);
        }
        Some(pool)
    }

    /// The same for the operator's own word.
    pub fn find_or_make_pool(&mut self, name: &str) -> Option<u32> {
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
        if !creates && self.may_get_late_units() {
            self.summary.v2.fences.note(self.pools.time_ms, pool.is_none().then_some(digest));
        }
        if let Some(pool) = pool {
            self.pools.retire(pool);
            if rules.keeps_last_terms() {
                self.summary.last_terms.note(pool, self.summary.v2.policies.get_or_default(pool).rules);
            }
            self.summary.v2.policies.set(pool, Default::default());
            self.summary.doubtful_units.remove_mut(&pool);
            self.summary.later_closures.forget(pool);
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
