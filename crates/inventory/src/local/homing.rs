//! Free units of shared pools go home to the base chain, where every account of the ledger can book or pull them.
//!
//! Those that were [pulled](crate::policy::pulled) go once they have been idle for some seconds. In a side that
//! [has left](crate::state::partners) all units count as pulled, also closed ones and those of pools that aren't shared.
//! Of a pool that [owes units](crate::state::debts), as many as that go as soon as they can.
//!
//! In a long outage all go, and so do the unused parts of caps. Each pull would take a solo block, and those are limited,
//! since the partner must execute them all to merge. No bundle can use the units here meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::{Lot, Run, Units};

use crate::channels::Item;
use crate::policy::pulled::{AT_VERDICT, Look, PulledUnits};
use crate::pools::change::Change;
use crate::pools::picking::RANGES_MAX;
use crate::state::book::BookSummary;
use crate::state::side::Side;

/// One block's share. Looking at a pool counts 1, and so does each run.
const STEP_WORK: usize = RANGES_MAX;
const POOL_WORK: usize = 16;
/// Each pulled unit may take a claim along, which is an item of its own.
const CLAIM_WORK: usize = 8;

impl Side {
    /// When a block should come for the sake of idle units. While the channel is slow, the block that brings its
    /// acknowledgement will do.
    pub fn idle_units_due_ms(&self) -> Option<u64> {
        self.homing_due_ms(true)
    }

    /// Without `with_pulled`, only for units that no pull would ask for, since their pool owes them or their side has left.
    pub fn homing_due_ms(&self, with_pulled: bool) -> Option<u64> {
        // The partner that a list awaits may never come back.
        let leaves_list = self.summary.has_left && self.summary.rules.leavers_await_no_list();
        let awaits_list = self.summary.restoring.as_ref().is_some_and(|list| list.awaited.is_some() || !leaves_list);
        let can_leave = || self.summary.serves_pulls_to(self.base) && !awaits_list;
        let (time_ms, look) = (self.pools.time_ms, self.summary.pulled.next_look().map(|(due_ms, _)| due_ms));
        let leaving =
            self.summary.next_to_leave.map(|_| time_ms).or(self.summary.returns.due_ms(time_ms, self.is_solo));
        leaving.into_iter().chain(look.filter(|_| with_pulled || self.summary.has_left)).min().filter(|_| can_leave())
    }

    /// At the end of every block, whose effects begin at `start` in the journal: plans or drops the looks at the pools
    /// that it has changed.
    pub fn note_idle_units(&mut self, start: u64, has_settled: bool) {
        has_settled.then(|| self.summary.returns.note_verdict());
        if self.partition != self.base {
            self.changed_debtors(start).into_iter().for_each(|pool| self.summary.returns.add(pool));
        }
        if self.summary.pulled.is_empty() {
            return;
        }
        let (pulled, mut changed) = (&self.summary.pulled, BTreeMap::<u32, Vec<Run>>::new());
        let ruled = self.summary.v2.policies.changes().into_iter().filter(|&(pool, _)| pulled.has(pool));
        changed.extend(ruled.map(|(pool, _)| (pool, Vec::new())));
        for effect in self.pools.effects(start..self.pools.mark().journal).filter(|effect| pulled.has(effect.pool)) {
            changed.entry(effect.pool).or_default().push(effect.run);
        }
        for (pool, touched) in changed {
            let PulledUnits { all, look } = self.summary.pulled.take(pool);
            let look = look.map(|look| Look { idle: look.idle.without(&touched.into_iter().collect()), ..look });
            self.keep_pulled(pool, &all, look);
        }
        if has_settled {
            self.summary.pulled.note_verdict(self.pools.time_ms);
        }
    }

    /// Takes one step of the looks that are due, and returns its work.
    pub fn send_idle_units_home(&mut self, is_joint: bool) -> u64 {
        self.put_listed_units_away();
        let mut work = 0;
        while work < STEP_WORK
            && let Some(pool) = self.summary.returns.take_next()
        {
            work += POOL_WORK + self.return_free_units(pool);
        }
        while work < STEP_WORK {
            let Some((due_ms, pool)) = self.summary.pulled.next_look().filter(|first| first.0 <= self.pools.time_ms)
            else {
                let Some(spent) = self.give_up_next_pool() else { break };
                work += spent;
                continue;
            };
            let PulledUnits { all, look } = self.summary.pulled.take(pool);
            let free = self.free_among(pool, &all);
            // None that this block has released is idle.
            let released = self.released_above(pool, 0);
            let idle = look.map(|look| look.idle.intersection(&free)).unwrap_or_default();
            let ready = idle.without(&released);
            let going = ready.lowest(STEP_WORK / CLAIM_WORK);
            work += POOL_WORK + all.runs().len() + released.runs().len() + going.len() * CLAIM_WORK;
            let next_ms = match going.len() < ready.len() {
                true => Some(due_ms),
                // Looking again and again would use up an outage's solo blocks.
                false => (!is_joint && idle == free).then_some(AT_VERDICT),
            };
            let look = next_ms.map(|due_ms| Look { due_ms, idle: idle.without(&going) });
            self.send_home(pool, going);
            self.keep_pulled(pool, &all, look);
        }
        work as u64
    }

    /// Returns the work. Other holders may pay the same debt, and what is too much then stays on the base chain.
    fn return_free_units(&mut self, pool: u32) -> usize {
        let owed = self.count_of(pool).map_or(0, |count| count.owed as usize);
        if owed == 0 || self.summary.v2.withheld.contains(&pool) {
            return 0;
        }
        let (releases, _) = self.pools.releases(pool, self.summary.unsettled_above(0).unwrap_or(self.block_start));
        let (free, released) = (self.pools.free(pool).to_units(), releases.into_iter().map(|(_, run)| run).collect());
        let ready = free.without(&released);
        if ready.len() < owed.min(free.len()) {
            self.summary.returns.await_verdict(pool);
        }
        let claims = self.send_home(pool, ready.highest(owed));
        let PulledUnits { all, look } = self.summary.pulled.take(pool);
        self.keep_pulled(pool, &all, look);
        free.runs().len() + released.runs().len() + claims * CLAIM_WORK
    }

    /// In a side that has left: makes a look at all units of one more pool due. Returns the work, unless no pool remains.
    fn give_up_next_pool(&mut self) -> Option<usize> {
        let pool = self.pools.numbers_from(self.summary.next_to_leave.take()?).next()?;
        self.summary.next_to_leave = Some(pool + 1);
        let released = self.pools.releases(pool, self.block_start).0.into_iter().map(|(_, run)| run).collect();
        let present = self.pools.present(pool).to_units();
        let idle = present.without(&released);
        self.summary.pulled.take(pool);
        self.keep_pulled(pool, &present, Some(Look { due_ms: self.pools.time_ms, idle }));
        Some(POOL_WORK + present.runs().len() + released.runs().len())
    }

    /// Records those of a pool's `pulled` units that are still here. If some are free, a look stays or is planned.
    fn keep_pulled(&mut self, pool: u32, pulled: &Units, look: Option<Look>) {
        if !self.pools.has(pool) || self.pools.get(pool).is_retired() {
            return;
        }
        let (all, free) = (self.pools.present(pool).intersection(pulled), self.free_among(pool, pulled));
        let look = look.map(|look| Look { idle: look.idle.intersection(&free), ..look });
        let look = look.filter(|look| !look.idle.is_empty() && (look.due_ms != AT_VERDICT || look.idle == free));
        let look = look.or_else(|| (!free.is_empty()).then(|| Look::after(self.pools.time_ms, free)));
        self.summary.pulled.put(pool, PulledUnits { all, look });
    }

    fn free_among(&self, pool: u32, units: &Units) -> Units {
        let is_off_sale = || self.pools.get(pool).is_retired() || self.summary.v2.withheld.contains(&pool);
        match self.summary.has_left && !is_off_sale() {
            true => self.pools.free(pool).intersection(units),
            false if self.is_shared(pool) => self.for_sale(pool).intersection(units),
            false => Units::default(),
        }
    }

    /// Their claims go too, or an account could pull the same units in vain for ever. Returns how many those were.
    fn send_home(&mut self, pool: u32, units: Units) -> usize {
        if units.is_empty() {
            return 0;
        }
        self.pools.change(pool, Change::Leave, &units);
        self.summary.runs_sent_home += units.runs().len() as u64;
        self.summary.v2.pulls.urgent_sends += 1;
        let takes_claims = self.summary.rules.sends_idle_units_home();
        let claims = if takes_claims { self.summary.v2.pulls.remove_all(pool, &units) } else { Vec::new() };
        self.send(self.base, &Item::Units(Lot { pool: self.pools.name_text(pool), units }));
        let (count, digest) = (claims.len(), self.pools.digest(pool));
        claims.into_iter().for_each(|(unit, claim)| _ = self.send(self.base, &Item::SpentClaim(digest, unit, claim)));
        count
    }
}

/// In a long outage.
impl Side {
    /// Takes one step, at the end of a solo block, and returns its work. `has_settled` says that the block has recorded a
    /// verdict, which lets released units leave.
    pub fn send_shared_units_home(&mut self, has_settled: bool, (book, slot): (&BookSummary, usize)) -> u64 {
        let seeks_owners = self.seeks_owners(self.owners(book), slot);
        if (std::mem::replace(&mut self.summary.outage.sought_owners, seeks_owners) && !seeks_owners) || has_settled {
            (self.summary.outage.next_pool, self.summary.outage.changed) = Default::default();
        }
        self.note_changed_pools();
        let mut work = 0;
        let can_send = self.summary.serves_pulls_to(self.base);
        while can_send
            && work < STEP_WORK
            && let Some(pool) = self.next_to_go_home()
        {
            work += 1 + self.send_pool_home(pool);
            work += self.cap_of(pool).map_or(0, |_| POOL_WORK + self.yield_quotas(pool, (book, slot)));
        }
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
    fn send_pool_home(&mut self, pool: u32) -> usize {
        let Some(free) = self.shared_units(pool).filter(|free| !free.is_empty()) else { return 0 };
        let released = self.released_above(pool, 0);
        let claims = self.send_home(pool, free.without(&released));
        POOL_WORK + free.runs().len() + released.runs().len() + claims * CLAIM_WORK
    }
}
