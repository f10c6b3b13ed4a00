//! A pool's rules of sale. They have one encoding, in batches, transfers, extracts and snapshots.
//!
//! The first six have fixed places, and any later rule is tagged with its name. One that isn't set takes no bytes, so a
//! new rule changes no stored block, and no digest of an earlier `set_rules`.

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::sections::{Flagged, Layout};

/// The tagged rules, each under its name in JSON.
const TAGGED: Layout<PoolRules> = crate::sections! {};

/// A booking that breaks one is refused with that rule's name as the reason.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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

impl BorshSerialize for PoolRules {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Flagged(self.shared, (TAGGED.save)(self)).serialize(writer)?;
        (self.min_pools, self.max_hold_ms, self.sell_until_ms, self.cancel_until_ms, self.max_per_account)
            .serialize(writer)
    }
}

impl BorshDeserialize for PoolRules {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<PoolRules> {
        let Flagged(shared, tagged) = Flagged::deserialize_reader(reader)?;
        let mut rules = PoolRules { shared, ..PoolRules::default() };
        (rules.min_pools, rules.max_hold_ms, rules.sell_until_ms, rules.cancel_until_ms, rules.max_per_account) =
            BorshDeserialize::deserialize_reader(reader)?;
        (TAGGED.load)(&mut rules, tagged).map(|()| rules)
    }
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
            serde::Deserialize::deserialize(serde::de::value::MapAccessDeserializer::new(rules))
        }
    }
    deserializer.deserialize_map(Named)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_six_rules_keep_the_bytes_of_0_3_0() {
        let rules = PoolRules { shared: true, min_pools: Some(2), max_per_account: Some(4), ..PoolRules::default() };
        let bytes = [1, 1, 2, 0, 0, 0, 1, 4, 0, 0, 0];
        assert_eq!(chimera_types::encode(&rules), bytes);
        assert_eq!(borsh::from_slice::<PoolRules>(&bytes).unwrap(), rules);
    }
}
