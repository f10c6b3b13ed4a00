//! Setting a pool's policy on a side, and telling the ledger's other partitions.

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Lot, PoolRules, Units};

use crate::channels::{Item, Spread};
use crate::policy::later_closures::edit_units;
use crate::policy::policies::{Policy, covering};
use crate::policy::quotas::News;
use crate::state::side::{Side, SideV2};

impl Side {
    /// The items that give another partition a pool's policy, if it has one.
    pub fn policy_items(&self, pool: u32) -> Vec<Item> {
        let SideV2 { policies, quotas, .. } = &self.summary.v2;
        let policy = policies.get(pool).map(|policy| Item::Policy(self.pools.name_text(pool), policy.clone()));
        let begin = quotas.round(pool).map(|round| Item::Quota(self.pools.digest(pool), round, News::Begin));
        policy.into_iter().chain(begin).collect()
    }

    /// The same for every pool that isn't private.
    pub fn pool_policy_items(&self) -> Vec<Item> {
        let pools = self.summary.v2.policies.in_order().map(|(pool, _)| pool);
        pools.filter(|&pool| self.has_holders(pool)).flat_map(|pool| self.policy_items(pool)).collect()
    }

    pub fn replace_policy(&mut self, name: &str, Policy { closed, rules }: Policy) {
        self.set_rules(name, rules);
        if self.summary.rules.recovery_closes_taken_units() {
            // The sender may not have heard yet of what a recovery has closed here.
            self.withhold(name, &closed);
        } else {
            self.edit_policy(name, |policy| policy.closed = closed);
        }
    }

    /// Closes units without fail: where the closures would be too scattered, it closes the whole pool.
    pub fn withhold(&mut self, name: &str, units: &Units) {
        self.edit_policy(name, |policy| policy.closed = policy.closed_after(units, true).unwrap_or_else(Units::every));
    }

    /// Closes what a recovery has closed, and tells the other partitions.
    pub fn withhold_everywhere(&mut self, lot: &Lot, spread: &Spread) {
        let pool = self.pools.find(&PoolDigest::of(&lot.pool));
        let is_hub = self.partition == self.base && self.summary.rules.forms_a_star();
        let told = pool.filter(|_| is_hub).map_or_else(|| self.peers(), |pool| self.holders(pool));
        // The base chain may have sent the origin a reopening before it heard of this.
        let peers = told.into_iter().filter(|&peer| peer != spread.origin || self.partition == self.base);
        let (older, newer): (Vec<_>, Vec<_>) = peers.partition(|peer| spread.older.binary_search(peer).is_ok());
        for peer in newer {
            pool.into_iter().for_each(|pool| self.introduce_pool(peer, pool));
            self.send(peer, &Item::Withheld(lot.clone(), spread.clone()));
        }
        self.withhold(&lot.pool, &lot.units);
        if let Some(pool) = self.pools.find(&PoolDigest::of(&lot.pool)).filter(|_| self.partition == self.base) {
            self.edit_doubts(pool, |units| units.union(&lot.units));
            for peer in older {
                let units = self.summary.v2.policies.get_or_default(pool).closed;
                self.send(peer, &Item::Close(Lot { pool: lot.pool.clone(), units }, true));
            }
        }
    }

    /// Each side passes that on when it first hears it, so the news is ahead of the units however they are moved.
    pub fn hear_of_withholding(&mut self, lot: &Lot, spread: &Spread) {
        let Some(pool) = self.pool_for(&lot.pool).filter(|&pool| !self.pools.get(pool).is_retired()) else { return };
        if lot.units.without(&self.summary.v2.policies.get_or_default(pool).closed).is_empty() {
            self.edit_doubts(pool, |units| units.union(&lot.units));
        } else {
            self.withhold_everywhere(lot, spread);
        }
    }

    /// On the base chain. Another partition's word closes only units that are withdrawn.
    pub fn close_overruled(&mut self, Lot { pool: name, units }: Lot) {
        let is_due = self.partition == self.base && self.summary.rules.withdraws_overruled_units();
        let Some(pool) = is_due.then(|| self.pool_for(&name)).flatten() else { return };
        let stocked = self.pools.issued(pool).map(|issued| issued.intersection(&units)).unwrap_or_default();
        let lot = Lot { pool: name, units: covering(units.without(&stocked)) };
        if !lot.units.is_empty() && !self.pools.get(pool).is_retired() {
            edit_units(&mut self.summary.later_closures.overruled, pool, |all| all.union(&units.without(&stocked)));
            self.withhold_everywhere(&lot, &Spread { origin: self.base, older: Vec::new() });
        }
    }

    /// Changes a base chain's record of the units that a recovery has closed.
    pub fn edit_doubts(&mut self, pool: u32, edit: impl FnOnce(&Units) -> Units) {
        if self.partition == self.base && self.summary.rules.recovery_closes_taken_units() {
            edit_units(&mut self.summary.doubtful_units, pool, edit);
        }
    }

    /// Changes a pool's policy. The pool is created if need be, since its units may arrive later.
    pub fn edit_policy(&mut self, name: &str, edit: impl FnOnce(&mut Policy)) {
        if let Some(pool) = self.pool_for(name).filter(|&pool| !self.pools.get(pool).is_retired()) {
            let policies = &mut self.summary.v2.policies;
            let mut policy = policies.get_or_default(pool);
            edit(&mut policy);
            policies.set(pool, policy);
        }
    }

    pub fn close(&mut self, Lot { pool, units }: &Lot, closes: bool) {
        self.edit_policy(pool, |policy| {
            policy.closed_after(units, closes).into_iter().for_each(|after| policy.closed = after)
        });
    }

    pub fn set_rules(&mut self, name: &str, rules: PoolRules) {
        let Some(pool) = self.pool_for(name) else { return };
        if self.summary.v2.policies.get(pool).is_some_and(|old| old.rules.max_per_account != rules.max_per_account) {
            self.summary.v2.quotas.lift(pool);
        }
        self.edit_policy(name, |policy| policy.rules = rules);
    }
}
