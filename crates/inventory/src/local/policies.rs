//! An operator's closures and rules of sale.

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Lot, PoolRules, Reason, Units};

use crate::channels::Item;
use crate::local::{Local, Report};

impl Local<'_> {
    /// The numbers of these pools, all of which the ledger must have.
    pub fn known_pools(&self, digests: &[PoolDigest]) -> Result<Vec<u32>, Reason> {
        digests.iter().map(|digest| self.side.pools.find(digest).ok_or(Reason::UnknownPool)).collect()
    }

    /// Those of them that aren't retired. Another partition may have pruned the rest.
    fn pools_on_sale(&self, digests: &[PoolDigest]) -> Result<Vec<u32>, Reason> {
        Ok(self.known_pools(digests)?.into_iter().filter(|&pool| !self.side.pools.get(pool).is_retired()).collect())
    }

    pub fn close(
        &mut self,
        pools: &[PoolDigest],
        units: &Units,
        closes: bool,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let (pools, policies) = (self.pools_on_sale(pools)?, &self.side.summary.v2.policies);
        if pools.iter().any(|&pool| policies.get_or_default(pool).closed_after(units, closes).is_none()) {
            return Err(Reason::TooComplex);
        }
        for pool in pools {
            self.announce(
                pool,
                Item::Close(Lot { pool: self.side.pools.name_text(pool), units: units.clone() }, closes),
                report,
            );
        }
        Ok(())
    }

    pub fn set_rules(&mut self, pools: &[PoolDigest], rules: PoolRules, report: &mut Report) -> Result<(), Reason> {
        for pool in self.pools_on_sale(pools)? {
            if rules.shared {
                self.side.disclose(pool);
            }
            self.announce(pool, Item::PoolRules(self.side.pools.name_text(pool), rules), report);
            self.side.new_round(pool).into_iter().for_each(|begin| self.announce(pool, begin, report));
        }
        Ok(())
    }
}
