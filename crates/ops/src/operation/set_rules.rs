//! `set_rules` replaces or changes pools' [rules of sale](PoolRules).

use super::prelude::*;
use crate::{NamedRules, PoolRules};

bodies! {
    /// Sets the rules of these pools in every partition.
    pub struct SetRules {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        #[cfg_attr(feature = "openapi", schema(value_type = PoolRules))]
        pub rules: NamedRules,
        /// Changes only the rules that are named, and lifts those that are `null` or `false`. Otherwise all are replaced.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub merge: bool,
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

    pub struct MergeRulesBody {
        pub pools: Vec<String>,
        pub rules: NamedRules,
        pub create: bool,
    }
}

impl Json for SetRules {
    fn check(&self) -> Checked {
        distinct_pools(&self.pools, POOLS)?;
        let PoolRules { min_pools, min_nights, .. } = self.rules.values;
        if let Some(keys) = &self.rules.values.offer_keys {
            strong_keys_in("rules.offer_keys", keys, OFFER_KEYS)?;
        }
        min_pools.map_or(Ok(()), |least| within("rules.min_pools", least.into(), OPTION_POOLS))?;
        min_nights.map_or(Ok(()), |least| within("rules.min_nights", least.into(), OPTION_POOLS))
    }

    fn constraints() -> Constraints {
        let rules =
            Constraints::default().field("min_pools", between(OPTION_POOLS)).field("min_nights", between(OPTION_POOLS));
        Constraints::default()
            .any_of([given(&["pools"], &[])])
            .part("PoolRules", rules.field("offer_keys", keys(OFFER_KEYS)))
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
        let (rules, &SetRules { merge, create, .. }) = (self.rules.clone(), self);
        let names = || self.pools.iter().map(|name| nfc(name).into_owned()).collect();
        Ok(if merge {
            Body::MergeRules(Box::new(MergeRulesBody { pools: names(), rules, create }))
        } else if create {
            Body::CreateWithRules(CreateWithRulesBody { pools: names(), rules: rules.values })
        } else {
            Body::SetRules(SetRulesBody { pools: digests(&self.pools), rules: rules.values })
        })
    }
}

impl Form for SetRulesBody {
    fn work(&self) -> usize {
        self.pools.len() * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && POOLS.allows(self.pools.len()) && self.rules.is_valid()
    }

    fn is_known_to(&self, rules: chimera_types::Rules) -> bool {
        self.rules.is_known_to(rules)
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
        site.is_base_chain() && are_pool_names(&self.pools) && self.rules.is_valid()
    }

    fn is_known_to(&self, rules: chimera_types::Rules) -> bool {
        self.rules.is_known_to(rules)
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Names(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}

impl Form for MergeRulesBody {
    fn work(&self) -> usize {
        self.pools.len() * (1 + usize::from(self.create)) * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && are_pool_names(&self.pools) && self.rules.is_valid()
    }

    fn is_known_to(&self, rules: chimera_types::Rules) -> bool {
        rules.merges_pool_rules()
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Names(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}
