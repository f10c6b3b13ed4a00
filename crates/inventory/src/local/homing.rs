//! In a long outage a side sends the free units of its shared pools to the base chain, and the unused parts of caps.
//!
//! Each pull takes a solo block, and those are limited, since the partner must execute them all to merge. No bundle can
//! use the units here meanwhile. From the base chain they can be sold or pulled for any length of time.

use std::collections::BTreeSet;

use chimera_ops::Lot;

use crate::channels::Item;
use crate::pools::change::Change;
use crate::pools::picking::RANGES_MAX;
use crate::state::book::BookSummary;
use crate::state::side::Side;

/// One block's share. Looking at a pool counts 1, and so does each run.
const STEP_WORK: usize = RANGES_MAX;
const POOL_WORK: usize = 16;

impl Side {
    /// Takes one step, at the end of a solo block, and returns its work. `has_settled` says that the block has recorded a
    /// verdict, which lets released units leave.
    pub fn send_shared_units_home(&mut self, has_settled: bool, (book, slot): (&BookSummary, usize)) -> u64 {
        let seeks_owners = self.seeks_owners(self.owners(book), slot);
        if (std::mem::replace(&mut self.summary.outage.sought_owners, seeks_owners) && !seeks_owners) || has_settled {
            (self.summary.outage.next_pool, self.summary.outage.changed) = Default::default();
        }
        self.note_changed_pools();
        let (mut work, start) = (0, self.pools.mark().journal);
        let can_send = self.summary.serves_pulls_to(self.base);
        while can_send
            && work < STEP_WORK
            && let Some(pool) = self.next_to_go_home()
        {
            work += 1 + self.send_home(pool);
            work += self.cap_of(pool).map_or(0, |_| POOL_WORK + self.yield_quotas(pool, (book, slot)));
        }
        self.summary.outage.runs_sent = self.pools.mark().journal - start;
        let outage = &self.summary.outage;
        let has_more = !outage.changed.is_empty() || outage.next_pool < self.pools.mark().count;
        // The block that brings the base chain's acknowledgement takes the next step.
        self.summary.outage.due_ms = (has_more && can_send).then_some(self.pools.time_ms);
        work as u64
    }

    fn note_changed_pools(&mut self) {
        let effects = self.pools.effects(self.block_start..self.pools.mark().journal);
        let freed = effects.filter(|effect| matches!(effect.change, Change::Arrive | Change::Lapse));
        let ruled = self.summary.v2.policies.changes().into_iter().map(|(pool, _)| pool);
        for pool in BTreeSet::from_iter(freed.map(|effect| effect.pool).chain(ruled)) {
            if self.is_shared(pool) || self.cap_of(pool).is_some() {
                self.summary.outage.note_change(pool);
            }
        }
    }

    fn next_to_go_home(&mut self) -> Option<u32> {
        let outage = &mut self.summary.outage;
        if let Some((&pool, _)) = outage.changed.first() {
            outage.changed.remove_mut(&pool);
            return Some(pool);
        }
        let pool = self.pools.numbers_from(outage.next_pool).next();
        outage.next_pool = pool.map_or(self.pools.mark().count, |pool| pool + 1);
        pool
    }

    /// Sends all that a pull could take, and returns the work.
    fn send_home(&mut self, pool: u32) -> usize {
        let Some(free) = self.shared_units(pool).filter(|free| !free.is_empty()) else { return 0 };
        let released = self.released_above(pool, 0);
        let units = free.without(&released);
        if !units.is_empty() {
            self.pools.change(pool, Change::Leave, &units);
            self.send(self.base, &Item::Units(Lot { pool: self.pools.name_text(pool), units }));
            self.summary.v2.pulls.urgent_sends += 1;
        }
        POOL_WORK + free.runs().len() + released.runs().len()
    }
}
