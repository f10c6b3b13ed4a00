//! A booking on the wire. Every validator decodes each one, so an ordinary one is small and needs no allocation.

use std::num::NonZeroU64;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, LedgerId, Rules};

use crate::codec::{List, Var, malformed};
use crate::limits::*;
use crate::operation::traits::{Form, RELEASE_WORK, Site};
use crate::wire::{Key, PoolRef};
use crate::{Advice, HeldElsewhere, Keep, OFFER_WORK, Offer, Units};

/// What an option takes from each of its pools.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Want {
    Lowest(u8),
    /// The lowest units that are free in all the pools.
    Same(u8),
    Units(Units),
}

impl Want {
    pub fn count(&self) -> usize {
        match self {
            Want::Lowest(count) | Want::Same(count) => usize::from(*count),
            Want::Units(units) => units.len(),
        }
    }
}

/// Each run of units is an effect of its own, and an option that fails is taken back.
pub fn option_work(pools: usize, units: usize) -> usize {
    pools * units.div_ceil(4)
}

/// One option of one leg.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Choice {
    /// It counts only the legs that have a choice; see [`Bundle::leg_number`].
    pub leg: u8,
    pub ledger: LedgerId,
    /// How many of [`Bundle::pools`] are this option's.
    pub pools: u8,
    pub want: Want,
}

impl Choice {
    /// The work of trying it once.
    #[inline]
    pub fn work(&self) -> u64 {
        option_work(self.pools.into(), self.want.count()) as u64
    }
}

/// A booking, flattened so that an ordinary one needs no allocation.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Bundle {
    pub traveler: Option<[u8; 16]>,
    pub terms: Option<Box<Hash>>,
    /// 0 for a booking that needs no confirmation.
    pub hold_ms: Var,
    pub replaces: Option<Box<Key>>,
    pub choices: List<Choice, 4>,
    /// The pools of the first choice, then those of the second, and so on.
    pub pools: List<PoolRef, 16>,
    /// The legs that it carries over, in order.
    pub kept: Vec<Keep>,
    /// Those of them that also have a choice, as bits. It wants what the leg has, which only execution can tell. So its [`Want`] says no
    /// more than whether those must be the same units. The rest is its gateway's guess, to pull by, and no part of the digest.
    pub added: u8,
    /// It is a replacement with no leg on some of its partition's ledgers.
    pub names_some: bool,
    /// The decision of a change of suppliers is refused from this time on. That is no part of the digest.
    pub until_ms: Option<NonZeroU64>,
    /// See [`crate::OnRevoke::Leg`].
    pub revokes_by_leg: bool,
    /// In an [`crate::AmendBody`]: the only leg that it replaces. No rule of sale then applies.
    pub amended_leg: Option<u8>,
    /// There too: the [digest](crate::AmendBody::digest_of) of what that leg must have.
    pub amended_from: Option<Box<Hash>>,
    /// In order of their [positions](Bundle::offer_at).
    pub offers: Vec<(u8, Offer)>,
    pub advice: Option<Box<Advice>>,
    /// See [`crate::Book::give_up`]. Like the advice, it is no part of the digest.
    pub gives_up: bool,
}

/// The bits of a bundle's first byte. With no terms that is an `Option`'s tag, so older bookings keep their digests.
const HAS_TRAVELER: u8 = 1;
const HAS_TERMS: u8 = 2;
const HAS_ADVICE: u8 = 4;
const HAS_HELD: u8 = 8;
const HAS_GROUNDS: u8 = 16;
const HAS_SHORT_LEG: u8 = 32;
const GIVES_UP: u8 = 64;
/// A second byte of bits follows the pools.
const HAS_MORE: u8 = 128;

/// The bits of that byte.
const HAS_KEPT: u8 = 1;
const REVOKES_BY_LEG: u8 = 2;
const AMENDS: u8 = 4;
const HAS_OFFERS: u8 = 8;
const AMENDS_FROM: u8 = 16;
const HAS_RULED_OUT: u8 = 32;
/// Three fields follow the offers: `added`, `names_some` and `until_ms`.
const CHANGES_TRIP: u8 = 64;

impl BorshSerialize for Bundle {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Bundle {
            traveler, terms, hold_ms, replaces, choices, pools, kept, revokes_by_leg, advice, gives_up, ..
        } = self;
        let more = if kept.is_empty() { 0 } else { HAS_KEPT } | if *revokes_by_leg { REVOKES_BY_LEG } else { 0 };
        let more = more | self.amended_leg.map_or(0, |_| AMENDS) | if self.offers.is_empty() { 0 } else { HAS_OFFERS };
        let more = more | self.amended_from.as_ref().map_or(0, |_| AMENDS_FROM);
        let more = more | if self.ruled_out().is_empty() { 0 } else { HAS_RULED_OUT };
        let more = more | if self.changes_trip() { CHANGES_TRIP } else { 0 };
        let parts = traveler.map_or(0, |_| HAS_TRAVELER) | terms.as_ref().map_or(0, |_| HAS_TERMS);
        let parts = if more == 0 { parts } else { parts | HAS_MORE };
        let held = self.held_elsewhere();
        let grounds = held.and(advice.as_ref()).and_then(|advice| advice.grounds.as_ref());
        let parts = parts | grounds.map_or(0, |_| HAS_GROUNDS) | if *gives_up { GIVES_UP } else { 0 };
        let short_leg = grounds.and_then(|grounds| grounds.short_leg);
        let parts = parts | short_leg.map_or(0, |_| HAS_SHORT_LEG);
        (parts | advice.as_ref().map_or(0, |_| HAS_ADVICE) | held.map_or(0, |_| HAS_HELD)).serialize(writer)?;
        traveler.iter().try_for_each(|traveler| traveler.serialize(writer))?;
        terms.iter().try_for_each(|terms| terms.serialize(writer))?;
        (hold_ms, replaces, choices, pools).serialize(writer)?;
        (more != 0).then(|| more.serialize(writer)).transpose()?;
        (more & HAS_KEPT != 0).then(|| kept.serialize(writer)).transpose()?;
        self.amended_leg.iter().try_for_each(|leg| leg.serialize(writer))?;
        self.amended_from.iter().try_for_each(|from| from.serialize(writer))?;
        (more & HAS_OFFERS != 0).then(|| self.offers.serialize(writer)).transpose()?;
        (more & CHANGES_TRIP != 0)
            .then(|| (self.added, self.names_some, self.until_ms).serialize(writer))
            .transpose()?;
        advice.iter().try_for_each(|advice| advice.serialize(writer))?;
        (more & HAS_RULED_OUT != 0).then(|| self.ruled_out().serialize(writer)).transpose()?;
        held.iter().try_for_each(|held| held.serialize(writer))?;
        grounds.iter().try_for_each(|grounds| grounds.serialize(writer))?;
        short_leg.iter().try_for_each(|leg| leg.serialize(writer))
    }
}

impl BorshDeserialize for Bundle {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Bundle> {
        let mut bundle = Bundle::default();
        bundle.read_over(reader).map(|()| bundle)
    }
}

impl Bundle {
    #[inline]
    pub(crate) fn read_over(&mut self, reader: &mut impl Read) -> io::Result<()> {
        let parts = u8::deserialize_reader(reader)?;
        // Each part of the advice needs those before it.
        const GROUNDED: u8 = HAS_ADVICE | HAS_HELD | HAS_GROUNDS;
        let forms = [0, HAS_ADVICE, HAS_ADVICE | HAS_HELD, GROUNDED, GROUNDED | HAS_SHORT_LEG];
        if !forms.contains(&(parts & !(HAS_TRAVELER | HAS_TERMS | GIVES_UP | HAS_MORE))) {
            return Err(malformed("a booking has unknown parts"));
        }
        self.gives_up = parts & GIVES_UP != 0;
        self.traveler =
            (parts & HAS_TRAVELER != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        self.terms = (parts & HAS_TERMS != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        self.hold_ms = Var::deserialize_reader(reader)?;
        self.replaces = BorshDeserialize::deserialize_reader(reader)?;
        self.choices.read_over(reader)?;
        self.pools.read_over(reader)?;
        self.kept.clear();
        self.offers.clear();
        (self.revokes_by_leg, self.amended_leg, self.amended_from) = (false, None, None);
        (self.added, self.names_some, self.until_ms) = (0, false, None);
        let more = if parts & HAS_MORE != 0 { self.read_more(reader)? } else { 0 };
        self.advice = (parts & HAS_ADVICE != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        if more & HAS_RULED_OUT != 0 {
            let ruled_out = Vec::deserialize_reader(reader)?;
            let advice = self.advice.as_mut().filter(|_| !ruled_out.is_empty());
            advice.ok_or_else(|| malformed("a booking has an empty part"))?.ruled_out = ruled_out;
        }
        if let Some(advice) = self.advice.as_mut().filter(|_| parts & HAS_HELD != 0) {
            advice.held = Some(BorshDeserialize::deserialize_reader(reader)?);
            advice.grounds =
                (parts & HAS_GROUNDS != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
            if let Some(grounds) = advice.grounds.as_mut().filter(|_| parts & HAS_SHORT_LEG != 0) {
                grounds.short_leg = Some(u8::deserialize_reader(reader)?);
            }
        }
        Ok(())
    }

    /// See [`crate::Grounds::short_leg`].
    pub fn short_leg(&self) -> Option<u8> {
        self.advice.as_ref()?.grounds.as_ref()?.short_leg
    }

    /// See [`Advice::ruled_out`].
    pub fn ruled_out(&self) -> &[u8] {
        self.advice.as_ref().map_or(&[], |advice| &advice.ruled_out)
    }

    /// Returns the byte of bits.
    #[cold]
    fn read_more(&mut self, reader: &mut impl Read) -> io::Result<u8> {
        let more = u8::deserialize_reader(reader)?;
        if more & !(HAS_KEPT | REVOKES_BY_LEG | AMENDS | HAS_OFFERS | AMENDS_FROM | HAS_RULED_OUT | CHANGES_TRIP) != 0 {
            return Err(malformed("a booking has unknown parts"));
        }
        if more & HAS_KEPT != 0 {
            self.kept = Vec::deserialize_reader(reader)?;
        }
        self.revokes_by_leg = more & REVOKES_BY_LEG != 0;
        self.amended_leg = (more & AMENDS != 0).then(|| u8::deserialize_reader(reader)).transpose()?;
        self.amended_from = (more & AMENDS_FROM != 0).then(|| Box::deserialize_reader(reader)).transpose()?;
        if more & HAS_OFFERS != 0 {
            self.offers = Vec::deserialize_reader(reader)?;
        }
        if more & CHANGES_TRIP != 0 {
            (self.added, self.names_some, self.until_ms) = BorshDeserialize::deserialize_reader(reader)?;
        }
        // Older rules tell by these fields that they can't decode it.
        if more == 0
            || (more & HAS_KEPT != 0 && self.kept.is_empty())
            || (more & HAS_OFFERS != 0 && self.offers.is_empty())
            || (more & CHANGES_TRIP != 0 && !self.changes_trip())
        {
            Err(malformed("a booking has an empty part"))
        } else {
            Ok(more)
        }
    }

    /// The number that a client knows the leg of a [`Choice`] by.
    pub fn leg_number(&self, chosen: u8) -> u8 {
        self.kept.iter().fold(chosen, |leg, keep| leg + u8::from(keep.leg <= leg && !self.adds_to(keep.leg)))
    }

    #[inline]
    fn changes_trip(&self) -> bool {
        self.added != 0 || self.names_some || self.until_ms.is_some()
    }

    /// Whether the leg of this number is kept, and gets more pools.
    pub fn adds_to(&self, leg: u8) -> bool {
        self.added.checked_shr(leg.into()).is_some_and(|bits| bits & 1 == 1)
    }

    /// The position of the choice that adds to the leg of this number.
    pub fn addition_to(&self, leg: u8) -> Option<usize> {
        self.choices.iter().position(|choice| self.adds_to(leg) && self.leg_number(choice.leg) == leg)
    }

    /// The number of its legs, with those that it keeps.
    pub fn leg_count(&self) -> usize {
        self.legs().count() + self.kept.iter().filter(|keep| !self.adds_to(keep.leg)).count()
    }

    /// Has each addition want what its leg `has` in one pool, if that is known.
    pub fn fit_additions<'a>(&mut self, has: impl Fn(u8) -> Option<&'a Units>) {
        for leg in 0..LEGS.most as u8 {
            if let Some((at, units)) = self.addition_to(leg).zip(has(leg)) {
                let want = &mut self.choices[at].want;
                *want = if let Want::Lowest(_) = want {
                    Want::Lowest(units.len() as u8)
                } else {
                    Want::Units(units.clone())
                };
            }
        }
    }

    /// What the choice at this position wants, less its gateway's guess.
    pub(crate) fn stated_want(&self, position: usize) -> Want {
        let Choice { leg, want, .. } = &self.choices[position];
        match want {
            _ if !self.adds_to(self.leg_number(*leg)) => want.clone(),
            Want::Lowest(_) => Want::Lowest(1),
            Want::Same(_) | Want::Units(_) => Want::Same(1),
        }
    }

    /// Without all that is no part of its digest, if it has any of that.
    #[inline]
    pub(crate) fn bare(&self) -> Option<Bundle> {
        (self.advice.is_some() || self.gives_up || self.until_ms.is_some() || self.added != 0).then(|| {
            let mut bare = Bundle { advice: None, gives_up: false, until_ms: None, ..self.clone() };
            let added = (0..LEGS.most as u8).filter_map(|leg| self.addition_to(leg));
            added.for_each(|at| bare.choices[at].want = self.stated_want(at));
            bare
        })
    }

    /// Whether each bit of `added` has a kept leg, and one option on that leg's ledger.
    fn has_valid_additions(&self) -> bool {
        let is_valid = |keep: &&Keep| {
            let mut options = self.choices.iter().filter(|choice| self.leg_number(choice.leg) == keep.leg);
            self.adds_to(keep.leg)
                && options.next().is_some_and(|own| own.ledger == keep.ledger)
                && options.next().is_none()
        };
        self.kept.iter().filter(is_valid).count() == self.added.count_ones() as usize
    }

    /// See [`crate::Grounds::caps`].
    pub fn assumed_rooms(&self) -> Option<&crate::CapRooms> {
        self.advice.as_ref()?.grounds.as_ref()?.caps.as_ref()
    }

    pub fn held_elsewhere(&self) -> Option<&HeldElsewhere> {
        self.advice.as_ref()?.held.as_ref()
    }

    /// Each option, and its pools.
    pub fn options(&self) -> impl Iterator<Item = (&Choice, &[PoolRef])> {
        let mut rest = &self.pools[..];
        self.choices.iter().map_while(move |choice| Some((choice, rest.split_off(..choice.pools.into())?)))
    }

    /// The ledger and the pools of each option.
    #[inline]
    pub fn options_mut(&mut self) -> impl Iterator<Item = (LedgerId, &mut [PoolRef])> {
        let mut rest = &mut self.pools[..];
        self.choices.iter().map_while(move |choice| Some((choice.ledger, rest.split_off_mut(..choice.pools.into())?)))
    }

    /// The options of each leg.
    #[inline]
    pub fn legs(&self) -> impl Iterator<Item = &[Choice]> {
        self.choices.chunk_by(|a, b| a.leg == b.leg)
    }

    /// A bit for each of these ledgers that has a leg, unless another has one or it is beyond the limits.
    #[inline]
    pub(crate) fn named_ledgers(&self, ledgers: &[LedgerId]) -> Option<u32> {
        // The legs so far, the ledger and the options of the last, and a bit for each ledger that has been named.
        let (mut legs, mut ledger, mut options, mut named, mut pools) = (0, 0, 0, 0u32, 0);
        for choice in self.choices.iter() {
            if usize::from(choice.leg) == legs {
                (legs, ledger, options) = (legs + 1, choice.ledger, 0);
            }
            (options, pools) = (options + 1, pools + usize::from(choice.pools));
            named |= 1 << ledgers.iter().position(|&known| known == choice.ledger)?;
            if (usize::from(choice.leg) + 1, choice.ledger) != (legs, ledger)
                || !(LEGS.allows(legs) && OPTIONS.allows(options))
                || !(OPTION_POOLS.allows(choice.pools.into()) && OPTION_UNITS.allows(choice.want.count()))
            {
                return None;
            }
        }
        for keep in &self.kept {
            named |= 1 << ledgers.iter().position(|&known| known == keep.ledger)?;
        }
        let is_valid = (self.kept.is_empty()
            || (self.replaces.is_some() && Keep::are_valid(&self.kept, self.leg_count())))
            && (self.added == 0 || self.has_valid_additions())
            && (self.hold_ms.0 == 0 || HOLD.allows(self.hold_ms.0 as usize))
            && self.advice.as_ref().is_none_or(|advice| advice.neighbours.len() <= self.choices.len())
            && self.assumed_rooms().is_none_or(|rooms| rooms.len() <= self.pools.len())
            && self.held_elsewhere().is_none_or(|held| held.len() <= self.pools.len())
            && self.short_leg().is_none_or(|leg| usize::from(leg) < legs)
            && [0, legs].contains(&self.ruled_out().len())
            && pools == self.pools.len();
        is_valid.then_some(named)
    }

    /// Whether some leg has several options.
    pub fn has_alternatives(&self) -> bool {
        self.legs().any(|options| options.len() > 1)
    }
}

impl Form for Bundle {
    fn work(&self) -> usize {
        let kept = || self.kept.iter().map(|keep| 1 + keep.pools.len()).sum::<usize>();
        self.choices.iter().map(Choice::work).sum::<u64>() as usize
            + self.replaces.as_ref().map_or(0, |_| RELEASE_WORK + kept())
            + self.offers.len() * OFFER_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        let ledgers = site.ledgers();
        (self.amended_leg.is_none() && self.amended_from.is_none())
            && self.has_valid_offers()
            && self.named_ledgers(&ledgers).is_some_and(|named| match named == (1 << ledgers.len()) - 1 {
                true => !self.names_some,
                false => self.names_some && self.replaces.is_some() && named != 0,
            })
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        (rules.proves_refusals() || self.held_elsewhere().is_none())
            && (rules.blames_short_legs() || self.short_leg().is_none())
            && (rules.keeps_options_in_order() || self.ruled_out().is_empty())
            && (rules.gives_up_bookings() || !self.gives_up)
            && (rules.amends_only_from() || self.amended_from.is_none())
            && (rules.changes_trips() || !self.changes_trip())
            && (rules.takes_offers() || self.offers.is_empty())
            && (rules.keeps_legs() || (self.kept.is_empty() && !self.revokes_by_leg))
    }

    fn booking(&self) -> Option<&Key> {
        self.replaces.as_deref()
    }
}
