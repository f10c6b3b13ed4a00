//! `amend` is an operator's change to its own leg of a booking. It is joint business, since it changes the book.
//!
//! On the wire its new units are a bundle of one leg, which replaces only that leg. So it chooses and pulls them as a booking does.
//! The pools that it keeps are a second leg of that bundle.

use chimera_types::{Hash, LedgerId, Rules};
use serde_json::json;

use super::book::option_constraints;
use super::prelude::*;
use crate::wire::{Bundle, PoolRef};
use crate::{Keep, Leg, LegOption};

const KEPT_POOLS: Limit = Limit { least: 0, most: OPTION_POOLS.most - 1, ..OPTION_POOLS };

bodies! {
    /// Changes one of this ledger's legs of a permanent booking. The other legs stand, and any held replacement ends.
    pub struct AmendLeg {
        pub key: String,
        pub ledger: String,
        pub partition: String,
        pub account: String,
        /// The booking's key.
        pub booking: String,
        /// Counts from 0, over all of the booking's legs.
        pub leg: u8,
        /// All that the leg has now. If it has anything else, the amendment is refused as `unknown_leg`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub from: Vec<LegUnits>,
        /// The units that the leg gets in place of its own, which it may get again.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub to: Option<Destination>,
        /// With `to`: pools of the leg whose units stay in it, even if they are retired or closed. `to` replaces the others.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub keep: Vec<String>,
        /// Lifts the leg's deadline for cancelling.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub waive: bool,
        /// A word such as `used`, which bars cancelling or replacing the leg. An empty one lifts that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub mark: Option<String>,
        /// Shown in the feeds.
        pub reason: String,
    }

    /// What a leg has in one pool.
    pub struct LegUnits {
        pub pool: String,
        pub units: Vec<u16>,
    }

    /// Either `pools` with `count` or `units`, or `any_of`, as in a leg.
    pub struct Destination {
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<Vec<u16>>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub any_of: Vec<LegOption>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
    }
}

forms! {
    pub struct AmendBody {
        pub account: String,
        /// It names the booking and the leg, and has no choices unless the leg moves.
        pub bundle: Bundle,
        pub waives: bool,
        pub mark: Option<String>,
        pub reason: String,
    }
}

impl Destination {
    fn as_leg(&self) -> Leg {
        let Destination { pools, count, units, any_of, same_units } = self.clone();
        Leg { pools, count, units, any_of, same_units, ..Leg::default() }
    }
}

impl AmendLeg {
    fn check_keep(&self, to: &Destination) -> Checked {
        within("keep", self.keep.len(), KEPT_POOLS)?;
        self.keep.iter().enumerate().try_for_each(|(at, pool)| pool_name(format_args!("keep[{at}]"), pool))?;
        let mut options = [&to.pools].into_iter().chain(to.any_of.iter().map(|option| &option.pools));
        if options
            .any(|new| distinct_pools(&[&self.keep[..], new].concat(), Limit { least: 0, ..OPTION_POOLS }).is_err())
        {
            let most = OPTION_POOLS.most;
            return Err(OpError::invalid(
                "keep",
                format!("with to, it must give the leg up to {most} different pools"),
            ));
        }
        Ok(())
    }
}

impl Json for AmendLeg {
    fn check(&self) -> Checked {
        short_text("account", &self.account).and(short_text("booking", &self.booking))?;
        within("reason", self.reason.len(), REASON)?;
        within("mark", self.mark.as_ref().map_or(0, String::len), MARK)?;
        if usize::from(self.leg) >= LEGS.most {
            return Err(OpError::invalid("leg", "is no leg's number"));
        }
        if self.from.len() > OPTION_POOLS.most {
            return Err(OpError::invalid("from", "has more pools than any leg"));
        }
        match &self.to {
            Some(to) if to.any_of.iter().any(|option| option.offer.is_some()) => {
                Err(OpError::invalid("to.any_of", "takes no offers"))
            }
            Some(to) => to.as_leg().check_options().map_err(|error| error.within("to")).and(self.check_keep(to)),
            None if !self.keep.is_empty() => Err(OpError::invalid("keep", "goes only with to")),
            None if self.waive || self.mark.is_some() => Ok(()),
            None => Err(OpError::invalid("to", "give at least one of to, waive and mark")),
        }
    }

    fn constraints() -> Constraints {
        let options = json!({"maxItems": OPTIONS.most, "not": {"contains": given(&["offer"], &[])}});
        let to = option_constraints().field("any_of", options).any_of([
            given(&["any_of"], &["pools", "count", "units"]),
            given(&["pools", "count"], &["units", "any_of"]),
            given(&["pools", "units"], &["count", "any_of"]),
        ]);
        let own = Constraints::default().field("leg", json!({"minimum": 0, "maximum": LEGS.most - 1}));
        let old = Constraints::default()
            .field("pool", json!({}))
            .field("units", json!({"items": {"type": "integer", "minimum": 0, "maximum": u16::MAX}}));
        let in_place = |change| {
            let mut fields = given(&[change], &[]);
            fields["properties"]["keep"] = json!({"maxItems": 0});
            fields
        };
        let changes = [given(&["to"], &[]), in_place("waive"), in_place("mark")];
        own.field("from", json!({"maxItems": OPTION_POOLS.most}))
            .field("keep", pools(KEPT_POOLS))
            .field("mark", text(MARK))
            .any_of(changes)
            .part("LegUnits", old)
            .part("Destination", to)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, Some(&self.ledger))
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        let new = self
            .to
            .iter_mut()
            .flat_map(|to| to.pools.iter_mut().chain(to.any_of.iter_mut().flat_map(|one| &mut one.pools)));
        new.chain(self.from.iter_mut().map(|old| &mut old.pool)).chain(&mut self.keep)
    }
}

impl Write for AmendLeg {
    fn compile(&self, network: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let replaces = Some(Box::new(wire_key(&self.booking)?));
        let from = self.from.iter().map(|old| (PoolDigest::of(&old.pool), old.units.iter().copied().collect()));
        let amended_from = (!self.from.is_empty()).then(|| Box::new(AmendBody::digest_of(from)));
        let mut bundle = Bundle { replaces, amended_leg: Some(self.leg), amended_from, ..Bundle::default() };
        if let Some(to) = &self.to {
            let ledger = ledger_named(network, "ledger", &self.ledger)?;
            bundle.push_leg(0, ledger, &to.as_leg());
            let keep = Keep { leg: 1, ledger, from: self.leg, pools: digests(&self.keep), units: None };
            bundle.kept.extend((!self.keep.is_empty()).then_some(keep));
        }
        let (account, mark, reason) = (self.account.clone(), self.mark.clone(), self.reason.clone());
        Ok(Body::Amend(Box::new(AmendBody { account, bundle, waives: self.waive, mark, reason })))
    }

    fn destination(&self) -> Option<&str> {
        Some(&self.partition)
    }
}

impl AmendBody {
    /// Of a leg's units, whatever the order of its pools.
    pub fn digest_of(leg: impl Iterator<Item = (PoolDigest, Units)>) -> Hash {
        let mut leg = Vec::from_iter(leg);
        leg.sort_by_key(|(pool, _)| pool.0);
        Hash::of("chimera/1/leg", &leg)
    }

    pub fn leg(&self) -> u8 {
        self.bundle.amended_leg.unwrap_or_default()
    }

    pub fn moves(&self) -> bool {
        !self.bundle.choices.is_empty()
    }

    fn is_one_leg_of(&self, ledger: LedgerId) -> bool {
        let Bundle { replaces, amended_leg, amended_from, choices, pools, kept, advice, .. } = self.bundle.clone();
        let is_by_digest = pools.iter().all(|pool| matches!(pool, PoolRef::Digest(_)));
        (replaces.is_some() && amended_leg.is_some_and(|leg| usize::from(leg) < LEGS.most) && is_by_digest)
            && self.bundle
                == Bundle { replaces, amended_leg, amended_from, choices, pools, kept, advice, ..Bundle::default() }
            && self.bundle.legs().count() <= 1
            && self.bundle.named_ledgers(&[ledger]).is_some()
            && self.keeps_only_other_pools()
    }

    /// The leg must end up with each pool once, and with no more than any leg.
    fn keeps_only_other_pools(&self) -> bool {
        match &self.bundle.kept[..] {
            [] => true,
            [Keep { leg: 1, from, pools: kept, units: None, .. }] => {
                let is_kept = |pool: &PoolRef| matches!(pool, PoolRef::Digest(digest) if kept.contains(digest));
                (*from == self.leg() && !kept.is_empty() && !self.bundle.pools.iter().any(is_kept))
                    && self.bundle.choices.iter().all(|new| OPTION_POOLS.allows(usize::from(new.pools) + kept.len()))
            }
            _ => false,
        }
    }
}

impl Form for AmendBody {
    fn work(&self) -> usize {
        RELEASE_WORK + self.bundle.work()
    }

    fn is_valid(&self, site: Site) -> bool {
        site.operator.is_some_and(|ledger| self.is_one_leg_of(ledger))
            && (KEY.allows(self.account.len()) && REASON.allows(self.reason.len()))
            && self.mark.as_ref().is_none_or(|mark| MARK.allows(mark.len()))
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.amends_legs()
            && (rules.amends_only_from() || self.bundle.amended_from.is_none())
            && (rules.amendments_keep_pools() || self.bundle.kept.is_empty())
            && (rules.keeps_options_in_order() || self.bundle.ruled_out().is_empty())
    }

    fn booking(&self) -> Option<&Key> {
        self.bundle.replaces.as_deref()
    }
}
