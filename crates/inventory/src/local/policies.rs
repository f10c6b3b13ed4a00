//! An operator's closures and rules of sale.

use chimera_ops::limits::CLOSED_RANGES;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Lot, MergeRulesBody, PoolRules, Reason, Units};

use crate::channels::Item;
use crate::local::{Local, Report};
use crate::policy::later_closures::{LaterClosures, edit_units};
use crate::state::side::{Side, SideSummary};

#[derive(Clone, Copy, PartialEq)]
pub enum Closing {
    Close,
    Reopen,
    /// It spares the [`LaterClosures`].
    ReopenListed,
}

impl Local<'_> {
    /// The numbers of those of these pools that aren't retired. Another partition may have pruned the rest.
    pub(super) fn pools_on_sale(&mut self, digests: &[PoolDigest]) -> Result<Vec<u32>, Reason> {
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
        named: &Units,
        closing: Closing,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let (closes, is_whole, mut changes) = (closing == Closing::Close, *named == Units::every(), Vec::new());
        for pool in self.pools_on_sale(pools)? {
            let summary = &self.side.summary;
            // A lost block may have sold those, so the operator must name them.
            let doubtful = summary.doubtful_units.get(&pool).filter(|_| is_whole && !closes);
            let mut units = doubtful.map_or_else(|| named.clone(), |spared| named.without(spared));
            if closing == Closing::ReopenListed {
                units = units.without(&summary.later_closures.of(pool));
            }
            let after = summary.v2.policies.get_or_default(pool).closed_after(&units, closes);
            if after.is_none() || !CLOSED_RANGES.allows(units.runs().len()) {
                return Err(Reason::TooComplex);
            }
            changes.push((pool, units));
        }
        for (pool, units) in changes {
            self.note_closing(pool, (named, &units), closing);
            self.announce(pool, Item::Close(Lot { pool: self.side.pools.name_text(pool), units }, closes), report);
        }
        Ok(())
    }

    /// Keeps the records of what a recovery has closed. `changed` are the `named` units that weren't spared.
    fn note_closing(&mut self, pool: u32, (named, changed): (&Units, &Units), closing: Closing) {
        let SideSummary { rules, doubtful_units, later_closures, .. } = &mut self.side.summary;
        let LaterClosures { repeated, overruled } = later_closures;
        match closing {
            Closing::Close => {
                if let Some(doubtful) = doubtful_units.get(&pool).filter(|_| rules.lists_spare_later_closures()) {
                    edit_units(repeated, pool, |all| all.union(&doubtful.intersection(named)));
                }
            }
            Closing::Reopen => {
                edit_units(repeated, pool, |all| all.without(named));
                edit_units(overruled, pool, |all| all.without(changed));
                self.side.edit_doubts(pool, |doubtful| doubtful.without(changed));
            }
            // A repeated closure is an ordinary one from now on.
            Closing::ReopenListed => {
                let settled = if *named == Units::every() { changed } else { named };
                let settled = overruled.get(&pool).map_or_else(|| settled.clone(), |units| settled.without(units));
                self.side.edit_doubts(pool, |doubtful| doubtful.without(&settled));
            }
        }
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

    /// `change` makes each pool's new rules of its earlier ones. Its count stays.
    pub fn set_rules(
        &mut self,
        pools: &[PoolDigest],
        change: impl Fn(PoolRules) -> PoolRules,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let pools = self.pools_on_sale(pools)?;
        let changed = |side: &Side, pool| {
            let earlier = side.summary.v2.policies.get_or_default(pool).rules;
            PoolRules { capacity: earlier.capacity, ..change(earlier) }
        };
        if pools.iter().any(|&pool| self.side.count_of(pool).is_some() && !changed(self.side, pool).shared) {
            return Err(Reason::HasCapacity);
        }
        for pool in pools {
            let rules = changed(self.side, pool);
            let told = self.side.prepare_for_rules(pool, rules.shared);
            self.deliver_to_all(told, Item::PoolRules(self.side.pools.name_text(pool), rules), report);
            self.side.new_round(pool).into_iter().for_each(|begin| self.announce(pool, begin, report));
        }
        Ok(())
    }
}
