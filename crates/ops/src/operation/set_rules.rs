//! `set_rules` replaces pools' [rules of sale](PoolRules).

use super::prelude::*;
use crate::PoolRules;
use crate::pool_rules::rules_by_name;

bodies! {
    /// Replaces the rules of these pools in every partition.
    pub struct SetRules {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        #[serde(deserialize_with = "rules_by_name")]
        pub rules: PoolRules,
        /// Adds any pool that the ledger lacks, with no units, so that its first stock is sold under the rules.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub create: bool,
    }
}

forms! {
    pub struct SetRulesBody {
        pub pools: Vec<PoolDigest>,
        pub rules: PoolRules,
    }

    pub struct CreateWithRulesBody {
        pub pools: Vec<String>,
        pub rules: PoolRules,
    }
}

impl Json for SetRules {
    fn check(&self) -> Checked {
        distinct_pools(&self.pools, POOLS)?;
        self.rules.min_pools.map_or(Ok(()), |least| within("rules.min_pools", least.into(), OPTION_POOLS))
    }

    fn constraints() -> Constraints {
        let rules = Constraints::default().field("min_pools", between(OPTION_POOLS));
        Constraints::default().any_of([given(&["pools"], &[])]).part("PoolRules", rules)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pools.iter_mut()
    }
}

impl Write for SetRules {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(if self.create {
            let pools = self.pools.iter().map(|name| nfc(name).into_owned()).collect();
            Body::CreateWithRules(CreateWithRulesBody { pools, rules: self.rules })
        } else {
            Body::SetRules(SetRulesBody { pools: digests(&self.pools), rules: self.rules })
        })
    }
}

impl Form for SetRulesBody {
    fn work(&self) -> usize {
        self.pools.len() * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && POOLS.allows(self.pools.len())
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}

impl Form for CreateWithRulesBody {
    fn work(&self) -> usize {
        self.pools.len() * 2 * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && are_pool_names(&self.pools)
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Names(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}
