//! A leg takes its terms and its deadline from the [offer](chimera_ops::Offer) of the option that it got.

use chimera_ops::Held;
use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Want};
use chimera_types::LedgerId;

use crate::joint::options::{Offer, offers};
use crate::records::format::{Answer, Label, Trailer};

impl Offer<'_> {
    /// Whether these holds of one leg are just what the option asks for.
    fn is_served_by(&self, holds: &[Held<Var>]) -> bool {
        let is_wanted = |held: &Held<Var>| match &self.choice.want {
            Want::Units(units) => *units == held.units,
            Want::Same(count) => held.units.len() == usize::from(*count) && held.units == holds[0].units,
            Want::Lowest(count) => held.units.len() == usize::from(*count),
        };
        (self.choice.leg == holds[0].leg && self.numbers.len() == holds.len())
            && holds.iter().all(|held| self.numbers.contains(&(held.pool.0 as u32)) && is_wanted(held))
    }
}

/// In `allowed`, an option that breaks a rule has no known pool. Units that serve several options are the first one's.
pub fn bind_chosen(bundle: &Bundle, allowed: &[u32], Answer { holds, trailer, .. }: &mut Answer) {
    for holds in holds.chunk_by(|one, other| one.leg == other.leg) {
        let chosen = offers(bundle, allowed).position(|option| option.is_served_by(holds));
        debug_assert!(chosen.is_some(), "a leg has the units of one of its options");
        if let Some(offer) = chosen.and_then(|position| bundle.offer_at(position)) {
            trailer.bind((holds[0].ledger, holds[0].leg), offer);
        }
    }
}

impl Trailer {
    pub fn bind(&mut self, (ledger, leg): (LedgerId, u8), offer: &chimera_ops::Offer) {
        Label::edit(&mut self.labels, (ledger, leg), |label| label.offer = Some((offer.terms, offer.cancel_until_ms)));
        offer.cancel_until_ms.into_iter().for_each(|until_ms| self.set_deadline(leg, until_ms));
    }

    pub fn set_deadline(&mut self, leg: u8, until_ms: u64) {
        self.cancel_until.retain(|(own, _)| *own != leg);
        self.cancel_until.insert(self.cancel_until.partition_point(|(own, _)| *own < leg), (leg, Var(until_ms)));
    }
}
