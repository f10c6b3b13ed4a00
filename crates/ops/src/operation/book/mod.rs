//! `book` takes every leg or none. This file has its JSON, and [`bundle`] its wire form.

mod bundle;
mod change;
mod keep;
mod offer;
mod replaces;

use chimera_types::LEDGERS_PER_PARTITION_MAX;
use chimera_types::{Hash, LedgerId};
use serde_json::json;
use smallvec::SmallVec;

pub use self::bundle::*;
pub use self::change::*;
pub use self::keep::Keep;
pub use self::offer::*;
pub use self::replaces::*;
use super::prelude::*;
use crate::codec::Var;
use crate::wire::{PoolRef, short_digest};

bodies! {
    /// Takes every leg or none, in the partition of exactly the legs' ledgers.
    pub struct Book {
        pub key: String,
        /// Reaches the ledgers only as a keyed digest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub traveler: Option<String>,
        pub legs: Vec<Leg>,
        /// Releases the units after this long, unless the booking is confirmed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub hold_ms: Option<u64>,
        /// A booking that ends if and only if this one succeeds. If a new leg is on a ledger that its partition lacks, it only loses
        /// the legs that aren't kept, and this one has only the new legs.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub replaces: Option<Replaces>,
        /// 32 bytes, such as the hash of a quoted price. They are in the certificate, and in each ledger's feed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
        pub terms: Option<Hash>,
        /// Books nothing: a key that has no outcome yet is refused as `given_up`. It is no part of the body that is compared.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub give_up: bool,
        /// What a revocation ends. Left out, it is the whole bundle.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub on_revoke: Option<OnRevoke>,
    }

    /// Either `pools` with `count` or `units`, or `any_of`, or `keep`.
    pub struct Leg {
        pub ledger: String,
        /// Carries over the leg with this number from the booking that `replaces` names. With `pools` or `units`, it
        /// keeps only those.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub keep: Option<u8>,
        /// With `keep`: more pools for the leg, such as another night. It takes as many units of each as it has of its last pool, or
        /// with `same_units` the same ones.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub add: Vec<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<Vec<u16>>,
        /// Options, of which the first that is wholly available is taken.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub any_of: Vec<LegOption>,
        /// Takes the same unit numbers from each pool of an option.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
        /// With `any_of`, each option has its own instead.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub offer: Option<Box<Offer>>,
    }

    /// The lowest `count` free units, or the listed `units`, of every one of `pools`.
    pub struct LegOption {
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<Vec<u16>>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub offer: Option<Box<Offer>>,
    }
}

/// What an operator's revocation does to a booking that isn't a hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum OnRevoke {
    /// It ends every leg, on every ledger.
    Bundle,
    /// It releases only the legs that it covers.
    Leg,
}

/// One option of a leg, whichever way the leg was written.
#[derive(Debug, Clone, Copy)]
pub struct OptionView<'a> {
    pub pools: &'a [String],
    pub count: Option<u32>,
    pub units: Option<&'a [u16]>,
    pub same_units: bool,
    pub offer: Option<&'a Offer>,
}

impl Book {
    /// The most work that its options can take; see [`crate::wire::Body::work`].
    pub fn work(&self) -> u64 {
        let count = |option: &OptionView| option.units.map_or(option.count.unwrap_or(0) as usize, <[u16]>::len);
        let options = self.legs.iter().flat_map(Leg::options);
        options.map(|option| option_work(option.pools.len(), count(&option)) as u64).sum()
    }

    /// The key of the booking that it replaces.
    pub fn original(&self) -> Option<&String> {
        self.replaces.as_ref().map(Replaces::key)
    }

    /// The partition that `replaces` names, if it does. That must have the ledger of each kept leg.
    pub fn old_partition(&self, network: &Network) -> Result<Option<PartitionId>, OpError> {
        let Some(name) = self.replaces.as_ref().and_then(Replaces::partition) else { return Ok(None) };
        let old = |ledger| partition_named(network, "replaces.partition", name, ledger);
        self.legs.iter().filter(|leg| leg.keep.is_some()).try_for_each(|leg| old(Some(&leg.ledger)).map(drop))?;
        old(None).map(Some)
    }
}

impl Leg {
    /// A leg that is kept has none but for what it adds, whose `count` is only a stand-in; see [`Bundle::added`].
    pub fn options(&self) -> impl Iterator<Item = OptionView<'_>> {
        let Leg { pools, count, units, any_of, same_units, .. } = self;
        let own = OptionView {
            pools,
            count: *count,
            units: units.as_deref(),
            same_units: *same_units,
            offer: self.offer.as_deref(),
        };
        let own =
            if self.add.is_empty() { own } else { OptionView { pools: &self.add, count: Some(1), units: None, ..own } };
        let listed = any_of.iter().map(move |option| OptionView {
            pools: &option.pools,
            count: option.count,
            units: option.units.as_deref(),
            same_units: *same_units || option.same_units,
            offer: option.offer.as_deref(),
        });
        (any_of.is_empty() && (self.keep.is_none() || !self.add.is_empty())).then_some(own).into_iter().chain(listed)
    }

    /// For one that isn't kept.
    pub(super) fn check_options(&self) -> Checked {
        if !self.add.is_empty() {
            return Err(OpError::invalid("add", "goes only with keep"));
        } else if self.any_of.is_empty() {
            return self.options().try_for_each(check_option);
        }
        if !self.pools.is_empty() || self.count.is_some() || self.units.is_some() || self.offer.is_some() {
            return Err(OpError::invalid("any_of", "can't go with pools, count, units or offer"));
        }
        within("any_of", self.any_of.len(), OPTIONS)?;
        let check =
            |(index, option)| check_option(option).map_err(|error| error.within(format_args!("any_of[{index}]")));
        self.options().enumerate().try_for_each(check)
    }
}

impl Bundle {
    /// Adds a leg's options, with every pool as a digest.
    #[inline]
    pub(super) fn push_leg(&mut self, number: u8, ledger: LedgerId, leg: &Leg) {
        for option in leg.options() {
            let count = option.count.unwrap_or(0) as u8;
            let want = match option.units {
                Some(units) => Want::Units(units.iter().copied().collect()),
                None if option.same_units => Want::Same(count),
                None => Want::Lowest(count),
            };
            self.choices.push(Choice { leg: number, ledger, pools: option.pools.len() as u8, want });
            self.pools.extend(option.pools.iter().map(|name| PoolRef::Digest(PoolDigest::of(&nfc(name)))));
        }
    }
}

impl Json for Book {
    fn check(&self) -> Checked {
        self.traveler.as_ref().map_or(Ok(()), |traveler| short_text("traveler", traveler))?;
        self.replaces.as_ref().map_or(Ok(()), |old| other_key("replaces", old, &self.key))?;
        self.hold_ms.map_or(Ok(()), |ms| within("hold_ms", ms as usize, HOLD))?;
        within("legs", self.legs.len(), LEGS)?;
        let check = |index| check_leg(self, index).map_err(|error| error.within(format_args!("legs[{index}]")));
        (0..self.legs.len()).try_for_each(check)?;
        if self.changes_suppliers() { self.check_change() } else { Ok(()) }
    }

    fn constraints() -> Constraints {
        let leg = option_constraints().field("any_of", json!({"maxItems": OPTIONS.most}));
        let leg = leg.field("add", pools(OPTION_POOLS));
        let leg = leg.field("keep", json!({"minimum": 0, "maximum": LEGS.most - 1})).any_of([
            given(&["any_of"], &["pools", "count", "units", "keep", "add", "offer"]),
            given(&["pools", "count"], &["units", "any_of", "keep", "add"]),
            given(&["pools", "units"], &["count", "any_of", "keep", "add"]),
            given(&["keep"], &["count", "any_of", "same_units"]),
            given(&["keep", "add"], &["count", "any_of"]),
        ]);
        let keeps_none = json!({"properties": {"legs": {"items": given(&[], &["keep"])}}});
        let book = Constraints::default().field("legs", items(LEGS)).any_of([keeps_none, given(&["replaces"], &[])]);
        let book = book.part("BookingIn", Constraints::default());
        book.part("Leg", leg).part("LegOption", option_constraints()).part("Offer", Offer::constraints())
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        let mut ledgers = leg_ledgers(self, network)?;
        match self.old_partition(network)? {
            Some(old) if !self.changes_suppliers() => return Ok(old),
            Some(_) => {
                ledgers =
                    ledgers.iter().zip(&self.legs).filter(|(_, leg)| leg.keep.is_none()).map(|(id, _)| *id).collect()
            }
            None => {}
        }
        ledgers.sort_unstable();
        ledgers.dedup();
        let too_many =
            || OpError::invalid("legs", format_args!("may name at most {LEDGERS_PER_PARTITION_MAX} ledgers"));
        network.combination(&ledgers).ok_or_else(too_many)
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.legs.iter_mut().flat_map(|Leg { pools, add, any_of, .. }| {
            pools.iter_mut().chain(add).chain(any_of.iter_mut().flat_map(|option| &mut option.pools))
        })
    }
}

impl Write for Book {
    fn compile(&self, network: &Network, salt: Option<Salt>) -> Result<Body, OpError> {
        let is_change = self.changes_suppliers();
        let traveler = match (&self.traveler, salt) {
            (_, Some(salt)) if is_change => Some(self.change_digest(salt)),
            (_, None) if is_change => return Err(OpError::invalid("replaces", "a change of suppliers has a salt")),
            (Some(traveler), Some(salt)) => Some(short_digest(&[b"chimera/1/traveler", &salt.0, traveler.as_bytes()])),
            (None, None) => None,
            _ => return Err(OpError::invalid("traveler", "a traveler and a salt go together")),
        };
        let mut bundle = Bundle {
            traveler,
            terms: self.terms.map(Box::new),
            gives_up: self.give_up,
            hold_ms: Var(self.hold_ms.unwrap_or(0)),
            replaces: self.replaces.as_deref().filter(|_| !is_change).map(wire_key).transpose()?.map(Box::new),
            revokes_by_leg: self.on_revoke == Some(OnRevoke::Leg),
            ..Bundle::default()
        };
        let ledgers = leg_ledgers(self, network)?;
        let old = self.old_partition(network)?.filter(|_| !is_change);
        bundle.names_some = old.is_some_and(|old| network.ledgers_of(old).iter().any(|own| !ledgers.contains(own)));
        // The decision of a change has only the new legs.
        let legs = self.legs.iter().zip(ledgers).filter(|(leg, _)| !is_change || leg.keep.is_none());
        for ((leg, ledger), index) in legs.zip(0..) {
            if let Some(from) = leg.keep {
                let units = leg.units.as_ref().map(|units| units.iter().copied().collect());
                bundle.kept.push(Keep { leg: index, ledger, from, pools: digests(&leg.pools), units });
                bundle.added |= u8::from(!leg.add.is_empty()) << index;
            }
            bundle.push_leg(bundle.choices.last().map_or(0, |last| last.leg + 1), ledger, leg);
        }
        bundle.take_offers_of(&self.legs);
        Ok(Body::Book(bundle))
    }

    fn holdable(&self) -> (&[Leg], &[String]) {
        (&self.legs, &[])
    }
}

fn check_leg(book: &Book, index: usize) -> Checked {
    let leg = &book.legs[index];
    leg.keep.map_or_else(|| leg.check_options(), |from| Keep::check(book, index, from))
}

pub(super) fn option_constraints() -> Constraints {
    Constraints::default()
        .field("pools", pools(OPTION_POOLS))
        .field("count", between(OPTION_UNITS))
        .field("units", with_type(["array", "null"], units(OPTION_UNITS)))
        .any_of([given(&["pools", "count"], &["units"]), given(&["pools", "units"], &["count"])])
}

pub(super) fn check_option(option: OptionView) -> Checked {
    distinct_pools(option.pools, OPTION_POOLS)?;
    match (option.count, option.units) {
        (Some(count), None) => within("count", count as usize, OPTION_UNITS),
        (None, Some(units)) => check_units(units),
        _ => Err(count_or_units()),
    }
}

fn check_units(units: &[u16]) -> Checked {
    within("units", units.len(), OPTION_UNITS).and(listed(units).map(drop))
}

fn leg_ledgers(book: &Book, network: &Network) -> Result<SmallVec<[LedgerId; LEGS_MAX]>, OpError> {
    let ledger = |(index, leg): (usize, &crate::Leg)| {
        ledger_named(network, "ledger", &leg.ledger).map_err(|error| error.within(format_args!("legs[{index}]")))
    };
    book.legs.iter().enumerate().map(ledger).collect()
}
