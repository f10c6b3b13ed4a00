//! A pool's rules of sale, and what a `set_rules` makes of them.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::json::Offer;
use crate::name::Name;
use crate::stays;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Rules {
    #[serde(default)]
    pub shared: bool,
    pub max_per_account: Option<usize>,
    pub min_pools: Option<usize>,
    pub min_nights: Option<usize>,
    pub max_hold_ms: Option<u64>,
    pub sell_until_ms: Option<u64>,
    pub cancel_until_ms: Option<u64>,
    pub offer_keys: Option<Keys>,
    #[serde(default)]
    pub stop_sell: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "Vec<Name>")]
pub struct Keys([Option<Name>; 4]);

impl From<Vec<Name>> for Keys {
    fn from(keys: Vec<Name>) -> Keys {
        Keys(std::array::from_fn(|at| keys.get(at).copied()))
    }
}

impl Rules {
    /// The reason for which an option with this offer, or with none, is refused.
    pub fn unmet_consent(self, offer: Option<&Offer>, now_ms: Option<u64>) -> Option<&'static str> {
        match (self.offer_keys, offer) {
            (None, None) => None,
            (Some(Keys(keys)), Some(offer)) if keys.contains(&Some(offer.signer)) => {
                (Some(offer.expires_ms) <= now_ms).then_some("offer_expired")
            }
            _ => Some("offer_keys"),
        }
    }

    /// The names of the minimums of `pool` that an option with these `pools` falls short of.
    pub fn unmet_minimums(self, pool: Name, pools: &[Name]) -> Vec<&'static str> {
        let few_pools = self.min_pools > Some(pools.len());
        let few_nights = self.min_nights.is_some_and(|least| stays::length(pool, pools) < least);
        few_pools.then_some("min_pools").into_iter().chain(few_nights.then_some("min_nights")).collect()
    }
}

/// The `rules` of a request. Those that it lifts are among the `names` too.
#[derive(Debug, Deserialize)]
#[serde(try_from = "Map<String, Value>")]
pub struct GivenRules {
    pub rules: Rules,
    pub names: BTreeSet<String>,
}

impl TryFrom<Map<String, Value>> for GivenRules {
    type Error = serde_json::Error;

    fn try_from(object: Map<String, Value>) -> Result<Self, Self::Error> {
        Ok(Self { names: object.keys().cloned().collect(), rules: serde_json::from_value(object.into())? })
    }
}

impl GivenRules {
    pub fn merged_into(&self, earlier: Rules) -> Rules {
        let source = |name| if self.names.contains(name) { self.rules } else { earlier };
        Rules {
            shared: source("shared").shared,
            max_per_account: source("max_per_account").max_per_account,
            min_pools: source("min_pools").min_pools,
            min_nights: source("min_nights").min_nights,
            max_hold_ms: source("max_hold_ms").max_hold_ms,
            sell_until_ms: source("sell_until_ms").sell_until_ms,
            cancel_until_ms: source("cancel_until_ms").cancel_until_ms,
            offer_keys: source("offer_keys").offer_keys,
            stop_sell: source("stop_sell").stop_sell,
        }
    }
}
