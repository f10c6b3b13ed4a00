//! An operator's count of a pool. [`crate::state::debts`] keeps the pool within it from then on.

use chimera_ops::{Capacity, Effect, PoolRules, Reason, SetCapacityBody, Units};

use crate::channels::Item;
use crate::local::{Local, Report};
use crate::pools::change::Change;
use crate::pools::work::RUNS_PER_WORK;

impl Local<'_> {
    pub fn set_capacity(&mut self, body: &SetCapacityBody, report: &mut Report) -> Result<(), Reason> {
        let (pools, version) = (self.pools_on_sale(&body.pools)?, body.version);
        let policies = &self.side.summary.v2.policies;
        let all = Vec::from_iter(pools.into_iter().map(|pool| (pool, policies.get_or_default(pool).rules)));
        let is_later = |rules: &PoolRules| rules.capacity.is_some_and(|own| own.version > version);
        let later = all.iter().filter(|(_, rules)| is_later(rules)).count();
        if later > 0 && later == all.len() {
            return Err(Reason::StaleVersion);
        } else if body.units.is_some() && all.iter().any(|(_, rules)| !(rules.shared || is_later(rules))) {
            return Err(Reason::NotShared);
        }
        report.effect = (later > 0).then_some(Effect::Superseded);
        for (pool, mut rules) in all {
            if !is_later(&rules) {
                let owed = body.units.map_or(0, |units| self.match_count(pool, units));
                // Bookings wait until the holders have paid.
                self.side.summary.v2.pulls.urgent_sends += u64::from(owed > 0);
                rules.capacity = Some(Capacity { units: body.units.unwrap_or(Capacity::LIFTED), version, owed });
            }
            // A later count may still be on its way to a holder, so the answer waits for that too.
            self.announce(pool, Item::PoolRules(self.side.pools.name_text(pool), rules), report);
        }
        Ok(())
    }

    /// Returns how many units are owed.
    fn match_count(&mut self, pool: u32, count: u32) -> u32 {
        let pools = &mut self.side.pools;
        let lacking = (count as usize).saturating_sub(pools.issued_count(pool));
        if let Some(issued) = pools.issued(pool).filter(|_| lacking > 0).map(|issued| issued.to_units()) {
            let new = Units::every().without(&issued).lowest(lacking);
            pools.work += (issued.runs().len() / RUNS_PER_WORK) as u64;
            pools.change(pool, Change::Issue, &new);
            let new = pools.supply(pool, &new);
            self.side.summary.matched.push((pool, Change::Arrive, new));
        }
        self.side.withdraw_surplus(pool, count)
    }
}
