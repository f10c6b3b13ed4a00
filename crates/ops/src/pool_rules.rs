//! A pool's rules of sale. They have one encoding, in batches, transfers, extracts and snapshots.
//!
//! The first six have fixed places, and any later rule is tagged with its name. One that isn't set takes no bytes, so a
//! new rule changes no stored block, and no digest of an earlier `set_rules`.

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Identity, Rules};
use serde::de::{Error, MapAccess, Visitor};
use serde::ser::SerializeMap;

use crate::limits::OFFER_KEYS;
use crate::sections::{Flagged, Layout};

/// The tagged rules, each under its name in JSON.
const TAGGED: Layout<PoolRules> = crate::sections! {
    "capacity" => capacity,
    "min_nights" => min_nights,
    "offer_keys" => offer_keys,
    "stop_sell" => stop_sell,
};

/// A booking that breaks one is refused with that rule's name as the reason.
#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PoolRules {
    /// A booking may take the pool's free units from any of the ledger's partitions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shared: bool,
    /// The fewest pools in an option that has this one.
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
    /// A minimum stay: the fewest adjoining nights in an option that has this one, by the dates that end their names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_nights: Option<u8>,
    /// An option that has this pool needs an offer that one of these keys has signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<Vec<String>>))]
    pub offer_keys: Option<Box<[Identity]>>,
    /// Bars all sales, whichever units are closed or reopened meanwhile.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stop_sell: bool,
    /// It travels with the rules, so whoever is told of those has it. Only `set_capacity` sets it, and reads show it apart.
    #[serde(skip)]
    pub capacity: Option<Capacity>,
}

/// A pool's count, from `set_capacity`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Capacity {
    /// The most that may be booked in all partitions together.
    pub units: u32,
    pub version: u64,
    /// How many more the pool still has. None is sold until these have come free and are withdrawn.
    pub owed: u32,
}

impl Capacity {
    /// In place of the `units` of a count that was lifted, whose version is still remembered.
    pub const LIFTED: u32 = u32::MAX;
}

impl PoolRules {
    /// The count that is in force.
    pub fn count(&self) -> Option<Capacity> {
        self.capacity.filter(|count| count.units != Capacity::LIFTED)
    }

    #[inline]
    pub fn owes_units(&self) -> bool {
        self.capacity.is_some_and(|count| count.owed > 0)
    }

    pub fn bar_all_sales(&self, now_ms: u64) -> bool {
        self.sell_until_ms.is_some_and(|until_ms| until_ms <= now_ms)
            || self.max_per_account == Some(0)
            || self.stop_sell
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.capacity.is_none() && self.offer_keys.as_ref().is_none_or(|keys| OFFER_KEYS.allows(keys.len()))
    }

    pub(crate) fn is_known_to(&self, rules: Rules) -> bool {
        (self.min_nights.is_none() || rules.counts_adjoining_nights())
            && ((self.offer_keys.is_none() && !self.stop_sell) || rules.takes_offers())
    }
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

/// Lists each rule of [`PoolRules`] once. A new one goes last, since its place is its bit in [`NamedRules`].
macro_rules! pool_rules {
    ($($rule:ident $field:ident),*) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
        #[serde(field_identifier, rename_all = "snake_case")]
        pub enum PoolRule {
            $($rule),*
        }

        impl PoolRule {
            pub const ALL: &[PoolRule] = &[$(PoolRule::$rule),*];

            pub fn name(self) -> &'static str {
                match self { $(PoolRule::$rule => stringify!($field)),* }
            }

            fn copy(self, from: &PoolRules, to: &mut PoolRules) {
                match self { $(PoolRule::$rule => to.$field.clone_from(&from.$field)),* }
            }

            fn read<'de, A: MapAccess<'de>>(self, from: &mut A, to: &mut PoolRules) -> Result<(), A::Error> {
                match self { $(PoolRule::$rule => to.$field = from.next_value::<Option<_>>()?.unwrap_or_default()),* }
                Ok(())
            }

            fn write<M: SerializeMap>(self, from: &PoolRules, to: &mut M) -> Result<(), M::Error> {
                match self { $(PoolRule::$rule => to.serialize_entry(self.name(), &from.$field)),* }
            }
        }
    };
}

pool_rules! {
    Shared shared,
    MinPools min_pools,
    MaxHoldMs max_hold_ms,
    SellUntilMs sell_until_ms,
    CancelUntilMs cancel_until_ms,
    MaxPerAccount max_per_account,
    MinNights min_nights,
    OfferKeys offer_keys,
    StopSell stop_sell
}

impl PoolRule {
    pub fn named(name: &str) -> Option<PoolRule> {
        PoolRule::ALL.iter().copied().find(|rule| rule.name() == name)
    }

    fn bit(self) -> u32 {
        1 << self as u32
    }
}

/// Some of a pool's rules. One that is named but has no value is to be lifted.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamedRules {
    names: u32,
    pub values: PoolRules,
}

impl NamedRules {
    pub fn has(&self, rule: PoolRule) -> bool {
        self.names & rule.bit() != 0
    }

    pub fn naming(self, rule: PoolRule) -> NamedRules {
        NamedRules { names: self.names | rule.bit(), ..self }
    }

    pub fn merged_into(&self, mut rules: PoolRules) -> PoolRules {
        self.iter().for_each(|rule| rule.copy(&self.values, &mut rules));
        rules
    }

    /// Whether it names only rules that exist, and has a value for no other.
    pub(crate) fn is_valid(&self) -> bool {
        self.names >> PoolRule::ALL.len() == 0
            && self.merged_into(PoolRules::default()) == self.values
            && self.values.is_valid()
    }

    fn iter(&self) -> impl Iterator<Item = PoolRule> {
        PoolRule::ALL.iter().copied().filter(|&rule| self.has(rule))
    }
}

/// Names those that have a value.
impl From<PoolRules> for NamedRules {
    fn from(values: PoolRules) -> NamedRules {
        let is_set = |rule: &&PoolRule| {
            let mut alone = PoolRules::default();
            rule.copy(&values, &mut alone);
            alone != PoolRules::default()
        };
        NamedRules { names: PoolRule::ALL.iter().filter(is_set).map(|rule| rule.bit()).sum(), values }
    }
}

impl serde::Serialize for NamedRules {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        self.iter().try_for_each(|rule| rule.write(&self.values, &mut object))?;
        object.end()
    }
}

impl<'de> serde::Deserialize<'de> for NamedRules {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<NamedRules, D::Error> {
        deserializer.deserialize_map(NamedRules::default())
    }
}

impl<'de> Visitor<'de> for NamedRules {
    type Value = NamedRules;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object of rules")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut object: A) -> Result<NamedRules, A::Error> {
        while let Some(rule) = object.next_key()? {
            if self.has(rule) {
                return Err(A::Error::duplicate_field(rule.name()));
            }
            rule.read(&mut object, &mut self.values)?;
            self = self.naming(rule);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn null_lifts_any_rule() {
        for &rule in PoolRule::ALL {
            let read: NamedRules = serde_json::from_value(serde_json::json!({rule.name(): null})).unwrap();
            assert_eq!(read, NamedRules::default().naming(rule));
        }
    }

    #[test]
    fn the_first_six_rules_keep_the_bytes_of_0_3_0() {
        let rules = PoolRules { shared: true, min_pools: Some(2), max_per_account: Some(4), ..PoolRules::default() };
        let bytes = [1, 1, 2, 0, 0, 0, 1, 4, 0, 0, 0];
        assert_eq!(chimera_types::encode(&rules), bytes);
        assert_eq!(borsh::from_slice::<PoolRules>(&bytes).unwrap(), rules);
    }
}
