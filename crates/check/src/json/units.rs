//! The ways in which units are written.

use std::fmt;
use std::ops::RangeInclusive;

use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, de};

/// A unit's number within its pool.
pub type Unit = u16;

/// A set of units, written as a list or as ranges such as `"0-99,120"`.
#[derive(Clone, Debug, PartialEq)]
pub struct Units(pub RoaringBitmap);

/// A read's units of one kind, or only their number.
#[derive(Clone, Debug)]
pub enum Listing {
    Count(u64),
    Units(RoaringBitmap),
}

impl Listing {
    pub fn and(self, other: Option<Listing>) -> Listing {
        match (self, other) {
            (own, None) => own,
            (Self::Units(own), Some(Self::Units(other))) => Self::Units(own | other),
            (own, Some(other)) => Self::Count(own.count().saturating_add(other.count())),
        }
    }

    pub fn count(&self) -> u64 {
        match self {
            Self::Count(count) => *count,
            Self::Units(units) => units.len(),
        }
    }
}

impl<'de> Deserialize<'de> for Listing {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ListingVisitor)
    }
}

impl<'de> Deserialize<'de> for Units {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Listing::deserialize(deserializer)? {
            Listing::Units(units) => Ok(Self(units)),
            Listing::Count(_) => Err(de::Error::custom("units are a list or a range")),
        }
    }
}

struct ListingVisitor;

impl<'de> de::Visitor<'de> for ListingVisitor {
    type Value = Listing;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list, range or number of units")
    }

    fn visit_u64<E>(self, count: u64) -> Result<Listing, E> {
        Ok(Listing::Count(count))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Listing, E> {
        let mut units = RoaringBitmap::new();
        for range in text.split(',') {
            units.insert_range(parse_range(range).ok_or_else(|| E::custom(format!("{range:?} is no range of units")))?);
        }
        Ok(Listing::Units(units))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Listing, A::Error> {
        let mut units = RoaringBitmap::new();
        while let Some(unit) = list.next_element::<Unit>()? {
            units.insert(unit.into());
        }
        Ok(Listing::Units(units))
    }
}

fn parse_range(text: &str) -> Option<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let number = |text: &str| text.trim().parse::<Unit>().ok().map(u32::from);
    Some(number(first)?..=number(last)?)
}
