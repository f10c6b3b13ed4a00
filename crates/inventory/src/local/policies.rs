//! An operator's closures and rules of sale.

use chimera_ops::limits::CLOSED_RANGES;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Lot, MergeRulesBody, PoolRules, Reason, Units};

use crate::channels::Item;
use crate::local::{Local, Report};

impl Local<'_> {
    /// The numbers of these pools, all of which the ledger must have.
    pub fn known_pools(&self, digests: &[PoolDigest]) -> Result<Vec<u32>, Reason> {
        digests.iter().map(|digest| self.side.pools.find(digest).ok_or(Reason::UnknownPool)).collect()
    }

    /// Those of them that aren't retired. Another partition may have pruned the rest.
    fn pools_on_sale(&mut self, digests: &[PoolDigest]) -> Result<Vec<u32>, Reason> {
        let (side, mut pools) = (&mut *self.side, Vec::new());
        for digest in digests {
            match side.pools.find(digest) {
                Some(pool) => pools.extend((!side.pools.get(pool).is_retired()).then_some(pool)),
                None if side.summary.rules.policies_pass_pruned_pools() && side.look_for_tombstone(digest) => {}
                None => return Err(Reason::UnknownPool),
            }
        }
        Ok(pools)
    }

    pub fn close(
        &mut self,
        pools: &[PoolDigest],
        units: &Units,
        closes: bool,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let (reopens_all, mut changes) = (!closes && *units == Units::every(), Vec::new());
        for pool in self.pools_on_sale(pools)? {
            // A lost block may have sold those, so the operator must name them.
            let spared = self.side.summary.doubtful_units.get(&pool).filter(|_| reopens_all);
            let units = spared.map_or_else(|| units.clone(), |spared| units.without(spared));
            let after = self.side.summary.v2.policies.get_or_default(pool).closed_after(&units, closes);
            if after.is_none() || !CLOSED_RANGES.allows(units.runs().len()) {
                return Err(Reason::TooComplex);
            }
            changes.push((pool, units));
        }
        for (pool, units) in changes {
            if !closes {
                self.side.edit_doubts(pool, |doubtful| doubtful.without(&units));
            }
            self.announce(pool, Item::Close(Lot { pool: self.side.pools.name_text(pool), units }, closes), report);
        }
        Ok(())
    }

    pub fn create_with_rules(&mut self, names: &[String], rules: PoolRules, report: &mut Report) -> Result<(), Reason> {
        let digests = self.create_pools(names);
        self.set_rules(&digests, |_| rules.clone(), report)
    }

    pub fn merge_rules(&mut self, merge: &MergeRulesBody, report: &mut Report) -> Result<(), Reason> {
        let digests = match merge.create {
            true => self.create_pools(&merge.pools),
            false => merge.pools.iter().map(|name| PoolDigest::of(name)).collect(),
        };
        self.set_rules(&digests, |earlier| merge.rules.merged_into(earlier), report)
    }

    /// Adds those that the ledger lacks, and returns the digests of all.
    fn create_pools(&mut self, names: &[String]) -> Vec<PoolDigest> {
        let digests = Vec::from_iter(names.iter().map(|name| PoolDigest::of(name)));
        for (name, digest) in names.iter().zip(&digests) {
            let (own, is_new) = (self.side.summary.rules, self.side.pools.find(digest).is_none());
            let is_marked = is_new && own.creates_pools_privately() && !own.forms_a_star();
            if let Some(pool) = self.side.find_or_make_pool(name).filter(|_| is_marked) {
                self.side.summary.v2.private_pools.set(pool, true);
            }
        }
        digests
    }

    /// `change` makes each pool's new rules of its earlier ones.
    pub fn set_rules(
        &mut self,
        pools: &[PoolDigest],
        change: impl Fn(PoolRules) -> PoolRules,
        report: &mut Report,
    ) -> Result<(), Reason> {
        for pool in self.pools_on_sale(pools)? {
            let rules = change(self.side.summary.v2.policies.get_or_default(pool).rules);
            let told = self.side.prepare_for_rules(pool, rules.shared);
            self.deliver_to_all(told, Item::PoolRules(self.side.pools.name_text(pool), rules), report);
            self.side.new_round(pool).into_iter().for_each(|begin| self.announce(pool, begin, report));
        }
        Ok(())
    }
}
