//! The rules of sale that an operator can give a pool.

use serde::{Deserialize, Serialize};

/// A booking that breaks one is refused with that rule's name as the reason.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PoolRules {
    /// A booking may take the pool's free units from any of the ledger's partitions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shared: bool,
    /// The fewest pools in an option that has this one: a minimum stay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_pools: Option<u8>,
    /// The longest `hold_ms`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_hold_ms: Option<u64>,
    /// When sales end, in milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sell_until_ms: Option<u64>,
    /// Until when a booking can be cancelled or replaced. It keeps the deadline that it was made under.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancel_until_ms: Option<u64>,
    /// The most units of the pool that one account may hold, in all partitions together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_per_account: Option<u32>,
}

/// Serde would also take a list, and so read `[]` as lifting every rule.
pub(crate) fn rules_by_name<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<PoolRules, D::Error> {
    struct Named;

    impl<'de> serde::de::Visitor<'de> for Named {
        type Value = PoolRules;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("an object of rules")
        }

        fn visit_map<A: serde::de::MapAccess<'de>>(self, rules: A) -> Result<PoolRules, A::Error> {
            PoolRules::deserialize(serde::de::value::MapAccessDeserializer::new(rules))
        }
    }
    deserializer.deserialize_map(Named)
}
