//! A pool with a [count](chimera_ops::Capacity) *owes* the units that it has beyond that.
//!
//! Only the base chain knows how many a pool has, and it can withdraw only its own free ones. So while any are owed no
//! partition sells the pool, holders [return](crate::local::homing) that many free ones, and the base chain withdraws those as they
//! come. It tells the holders of each change in the debt, and its channels keep that news ahead of any unit that they may sell.

use std::collections::BTreeSet;

use chimera_ops::{Capacity, Lot, PoolRules};

use crate::channels::Item;
use crate::pools::change::Change;
use crate::pools::work::RUNS_PER_WORK;
use crate::state::side::{Side, SideSummary};

impl SideSummary {
    /// Until that is over, a base chain doesn't know which units its ledger has.
    pub fn is_recovering(&self) -> bool {
        self.mending.is_under_way() || self.restoring.is_some()
    }
}

impl Side {
    pub fn count_of(&self, pool: u32) -> Option<Capacity> {
        self.summary.v2.policies.get(pool)?.rules.count()
    }

    pub fn owes_units(&self, pool: u32) -> bool {
        self.summary.v2.policies.get(pool).is_some_and(|policy| policy.rules.owes_units())
    }

    /// Those that owe units, and whose units or policy have changed since the journal had this length.
    pub fn changed_debtors(&self, start: u64) -> BTreeSet<u32> {
        let policies = &self.summary.v2.policies;
        if !policies.has_debts() {
            return BTreeSet::new();
        }
        let effects = self.pools.effects(start..self.pools.mark().journal).filter(|own| own.change != Change::Take);
        effects.map(|effect| effect.pool).chain(policies.changed()).filter(|&pool| self.owes_units(pool)).collect()
    }
}

/// On the base chain.
impl Side {
    /// Withdraws the highest of the free units that the pool has beyond `count`, and returns how many it still owes.
    pub fn withdraw_surplus(&mut self, pool: u32, count: u32) -> u32 {
        let surplus = self.pools.issued_count(pool).saturating_sub(count as usize);
        if surplus > 0 {
            let free = self.pools.free(pool).to_units();
            let units = free.highest(surplus);
            self.pools.work += (free.runs().len() / RUNS_PER_WORK) as u64;
            self.pools.change(pool, Change::Leave, &units);
            self.summary.matched.extend((!units.is_empty()).then(|| (pool, Change::Leave, units.clone())));
            self.receive(Item::Withdrawn(Lot { pool: self.pools.name_text(pool), units }));
        }
        self.pools.issued_count(pool).saturating_sub(count as usize) as u32
    }

    /// At the end of a block, whose effects begin at `start` in the journal. A recovery may have changed any pool.
    pub fn collect_debts(&mut self, start: u64, follows_recovery: bool) {
        let pools = match follows_recovery {
            _ if self.summary.is_recovering() => return,
            true => self.summary.v2.policies.in_order().map(|(pool, _)| pool).collect(),
            false => self.changed_debtors(start),
        };
        for pool in pools {
            let Some(count) = self.count_of(pool) else { continue };
            let owed = self.withdraw_surplus(pool, count.units);
            if owed != count.owed {
                let capacity = Some(Capacity { owed, ..count });
                let rules = PoolRules { capacity, ..self.summary.v2.policies.get_or_default(pool).rules };
                let news = Item::PoolRules(self.pools.name_text(pool), rules);
                self.holders(pool).into_iter().for_each(|holder| _ = self.send_or_hold_back(holder, &news));
                self.receive(news);
                self.summary.v2.pulls.urgent_sends += 1;
            }
        }
    }
}
