//! A supplier's signed consent to one option of one booking. It is how the supplier's own code governs its leg.
//!
//! An offer names its signer, so its signature can be checked with no state. A batch with a false one is invalid, as it is
//! with a false signature of its own. What is left to execution is cheap: that the pools list the signer, and the time.

use chimera_types::{Hash, Identity, LedgerId, Secret, Signature};

use crate::codec::Var;
use crate::operation::prelude::*;
use crate::wire::{Bundle, Command, PoolRef};
use crate::{Book, Leg, Operation};

/// Checking one among many.
pub const OFFER_WORK: usize = 64;

/// Only [`Quote::sign`] makes one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "openapi", schema(description = "A supplier's signed consent to one option of one booking."))]
#[serde(deny_unknown_fields)]
pub struct Offer {
    /// 32 bytes, such as the hash of a fare. Only the account and this ledger are shown them.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub terms: Hash,
    /// It must be booked before this time, in milliseconds since 1970.
    pub expires_ms: u64,
    /// The leg's deadline for cancelling, in place of that of its pools.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancel_until_ms: Option<u64>,
    /// One of the `offer_keys` of each of the option's pools.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub signer: Identity,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub signature: Signature,
}

impl Offer {
    pub(super) fn constraints() -> Constraints {
        Constraints::default()
            .field("expires_ms", serde_json::json!({"minimum": 0, "maximum": u64::MAX}))
            .field("signer", hash())
            .field("signature", serde_json::json!({"pattern": "^[0-9a-fA-F]{128}$"}))
    }
}

/// What a supplier agrees to. It needn't know the booking's other legs.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quote {
    pub partition: String,
    pub account: String,
    /// The booking's key.
    pub key: String,
    /// The leg's number in the booking, from 0.
    pub leg: u8,
    /// The leg as the booking will have it, or for `any_of` with just the one option.
    pub option: Leg,
    pub hold_ms: Option<u64>,
    /// Only for an option with `keep`: the booking that it keeps a part of.
    pub replaces: Option<String>,
    pub terms: Hash,
    pub expires_ms: u64,
    pub cancel_until_ms: Option<u64>,
}

impl Quote {
    pub fn sign(&self, network: &Network, secret: &Secret) -> Result<Offer, OpError> {
        let Quote { partition, account, key, leg, option, hold_ms, replaces, terms, expires_ms, cancel_until_ms } =
            self.clone();
        let partition = partition_named(network, "partition", &partition, Some(&option.ledger))?;
        short_text("account", &account)?;
        if usize::from(leg) >= LEGS.most {
            return Err(OpError::invalid("leg", "is no leg's number"));
        } else if replaces.is_some() && option.keep.is_none() {
            return Err(OpError::invalid("replaces", "is signed only with keep"));
        }
        let mut offer =
            Offer { terms, expires_ms, cancel_until_ms, signer: secret.identity(), signature: Signature([0; 64]) };
        let legs = vec![Leg { offer: Some(offer.clone().into()), ..option }];
        let alone = Operation::Book(Book { key, legs, hold_ms, replaces: replaces.map(Into::into), ..Book::default() })
            .compile(network, None)?;
        let bundle = alone.body.bundle().expect("it is a booking");
        let digest = bundle.offer_digest((network, partition), (&account, &alone.key), (0, leg), &offer);
        offer.signature = network.scheme().sign(secret, &digest);
        Ok(offer)
    }
}

/// An offer's *position* counts a bundle's options, and then its kept legs.
impl Bundle {
    #[inline]
    pub fn offer_at(&self, position: usize) -> Option<&Offer> {
        self.offers.iter().find(|(at, _)| usize::from(*at) == position).map(|(_, offer)| offer)
    }

    /// That of a leg with additions is for those too.
    pub fn offer_for_kept(&self, leg: u8) -> Option<&Offer> {
        let own = || Some(self.choices.len() + self.kept.iter().position(|keep| keep.leg == leg)?);
        self.offer_at(self.addition_to(leg).or_else(own)?)
    }

    pub(super) fn take_offers_of(&mut self, legs: &[Leg]) {
        let kept =
            legs.iter().filter(|leg| leg.keep.is_some()).map(|leg| leg.offer.as_deref().filter(|_| leg.add.is_empty()));
        let all = legs.iter().flat_map(Leg::options).map(|option| option.offer).chain(kept);
        self.offers = all.zip(0..=u8::MAX).filter_map(|(offer, at)| Some((at, offer?.clone()))).collect();
    }

    /// A pool's number means nothing without the state.
    pub(super) fn has_valid_offers(&self) -> bool {
        self.offers.last().is_none_or(|&(last, _)| {
            (usize::from(last) < self.choices.len() + self.kept.len() && self.offers.is_sorted_by(|a, b| a.0 < b.0))
                && self.pools.iter().all(|pool| matches!(pool, PoolRef::Digest(_)))
        })
    }

    fn leg_at(&self, position: usize) -> u8 {
        match self.choices.get(position) {
            Some(choice) => self.leg_number(choice.leg),
            None => self.kept[position - self.choices.len()].leg,
        }
    }

    fn offer_digest(
        &self,
        (network, partition): (&Network, PartitionId),
        (account, key): (&str, &Key),
        (position, leg): (usize, u8),
        offer: &Offer,
    ) -> Hash {
        let booking: (_, &[LedgerId], _, _, _, Var) =
            (network.domain(partition), &network.ledgers_of(partition), account, key, leg, self.hold_ms);
        let terms = (offer.terms, offer.expires_ms, offer.cancel_until_ms);
        let keep = self.kept.iter().find(|keep| keep.leg == self.leg_at(position));
        let part = keep.map(|keep| (keep.ledger, &self.replaces, keep.from, &keep.pools, &keep.units));
        match (self.options().nth(position), part) {
            (Some((_, pools)), Some(part)) => {
                Hash::of("chimera/6/offer-to-add", &(booking, terms, part, pools, self.stated_want(position)))
            }
            (Some((choice, pools)), None) => {
                Hash::of("chimera/4/offer", &(booking, terms, choice.ledger, pools, &choice.want))
            }
            (None, part) => Hash::of("chimera/4/offer-to-keep", &(booking, terms, part.expect("a position is valid"))),
        }
    }
}

impl Command {
    /// For a valid command of this account: what [`chimera_types::Scheme::all_signed`] checks of its offers.
    #[inline]
    pub fn offer_claims(
        &self,
        place: (&Network, PartitionId),
        account: &str,
    ) -> impl Iterator<Item = (Identity, Hash, Signature)> {
        self.body.bundle().into_iter().flat_map(move |bundle| {
            bundle.offers.iter().map(move |(at, offer)| {
                let position = (usize::from(*at), bundle.leg_at((*at).into()));
                (offer.signer, bundle.offer_digest(place, (account, &self.key), position, offer), offer.signature)
            })
        })
    }
}
