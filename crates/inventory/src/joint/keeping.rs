//! A replacement's [kept legs](crate::records::kept): the few things that can bar them, and how they join its answer.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, option_work};
use chimera_ops::{Held, Reason};

use crate::joint::options::offers;
use crate::joint::{Market, Refusal};
use crate::pools::change::UNKNOWN_POOL;
use crate::records::format::{Answer, Label, Name, Ordinal};
use crate::records::kept::Kept;
use crate::records::live::{Live, legs_of};

impl Market<'_> {
    /// Takes the legs that the bundle keeps out of `old`, which is only a copy.
    pub fn split_off_kept(&mut self, old: &mut Live, (bundle, numbers): (&Bundle, &[u32])) -> Result<Kept, Refusal> {
        let kept = old.split_off(&bundle.kept, |held| self.pools(held.ledger).digest(held.pool.0 as u32));
        let kept = kept.map_err(|(reason, leg)| (reason, Some(leg)))?;
        for holds in kept.holds.chunk_by(|one, other| one.leg == other.leg) {
            let Held { leg, ledger, .. } = holds[0];
            // The request's size says nothing of these.
            self.pools_mut(ledger).work +=
                holds.iter().map(|held| option_work(1, held.units.len()) as u64).sum::<u64>();
            self.await_orders_on(ledger, holds.iter().map(|held| held.pool.0 as u32))
                .map_err(|reason| (reason, None))?;
            let (side, is_narrowed) = (&self.sides[self.slot(ledger)].state, kept.narrowed >> leg & 1 == 1);
            let added = bundle.addition_to(leg).and_then(|position| offers(bundle, numbers).nth(position));
            let added = added.map_or(&[][..], |option| option.numbers);
            if let Some(reason) = side.why_no_leg((holds, is_narrowed), added) {
                return Err((reason, Some(leg)));
            }
            if (is_narrowed || (added.is_empty() && bundle.offer_for_kept(leg).is_some()))
                && let Some(reason) = self.unmet_consent_to_keep(holds, (&kept, old), bundle)
            {
                return Err((reason, Some(leg)));
            }
            // Keeping a hold's leg for good confirms it.
            if old.hold_until.0 > 0 && bundle.hold_ms.0 == 0 && holds.iter().any(|held| self.retired_ms(held).is_some())
            {
                return Err((Reason::Retired, Some(leg)));
            }
        }
        Ok(kept)
    }

    /// A retired pool's `offer_keys` can't be changed any more, so the leg's others speak for it: those that are kept, or else
    /// the `rest`. Its last keys count only if there are none.
    fn unmet_consent_to_keep(
        &self,
        holds: &[Held<Var>],
        (kept, rest): (&Kept, &Live),
        bundle: &Bundle,
    ) -> Option<Reason> {
        let (Held { leg, ledger, .. }, summary) = (&holds[0], &self.book.summary);
        let offer = bundle.offer_for_kept(*leg);
        let has_say =
            |held: &&Held<Var>| !summary.rules.offers_outlast_retired_pools() || self.retired_ms(held).is_none();
        let mut judges = Vec::from_iter(holds.iter().filter(has_say));
        let was_offered = kept.labels.iter().any(|label| label.leg == *leg && label.offer.is_some());
        if judges.is_empty() && (was_offered || offer.is_some()) {
            let from = bundle.kept.iter().find(|keep| keep.leg == *leg).map(|keep| keep.from);
            judges.extend(rest.holds().iter().filter(|held| Some(held.leg) == from).filter(has_say));
            if judges.is_empty() && offer.is_none() {
                return Some(Reason::OfferKeys);
            } else if judges.is_empty() {
                judges.extend(holds);
            }
        }
        let pools = judges.iter().map(|held| held.pool.0 as u32);
        self.sides[self.slot(*ledger)].state.unmet_consent(pools, offer, summary.time_ms)
    }

    /// Completes an answer that has the units of the other legs.
    pub fn carry_over(&mut self, old: &Live, kept: Kept, bundle: &Bundle, answer: &mut Answer) {
        if kept.holds.is_empty() {
            return;
        }
        self.sides.iter_mut().for_each(|side| side.state.note_kept(&kept.holds));
        let Answer { holds, trailer, .. } = answer;
        if bundle.hold_ms.0 > 0 {
            (trailer.legs.kept, trailer.legs.spared) = (legs_of(&kept.holds), old.released);
        } else {
            self.hand_on(old, &kept.holds, Ordinal::MAX);
        }
        holds.iter_mut().for_each(|held| held.leg = bundle.leg_number(held.leg));
        holds.insert_many(0, kept.holds);
        holds.sort_by_key(|held| held.leg);
        trailer.cancel_until.iter_mut().for_each(|(leg, _)| *leg = bundle.leg_number(*leg));
        trailer.cancel_until.extend(kept.cancel_until);
        // A leg with additions has the earlier of two deadlines.
        trailer.cancel_until.sort_unstable();
        trailer.cancel_until.dedup_by_key(|(leg, _)| *leg);
        trailer.labels.iter_mut().for_each(|label| label.leg = bundle.leg_number(label.leg));
        let notes_offers = bundle.hold_ms.0 > 0 && self.book.summary.rules.changes_trips();
        for Label { leg, ledger, mark, offer } in kept.labels {
            let is_inherited = notes_offers && offer.is_some() && bundle.offer_for_kept(leg).is_none();
            trailer.inherited_offers |= u8::from(is_inherited) << leg;
            Label::edit(&mut trailer.labels, (ledger, leg), |own| (own.mark, own.offer) = (mark, own.offer.or(offer)));
        }
        for keep in bundle.kept.iter().filter(|keep| !bundle.adds_to(keep.leg)) {
            bundle.offer_for_kept(keep.leg).into_iter().for_each(|offer| trailer.bind((keep.ledger, keep.leg), offer));
        }
    }

    /// A refused booking's key lasts as long as the pools that it names, and so as those that it would have kept.
    pub fn name_kept_pools(&self, account: Var, bundle: &Bundle, answer: &mut Answer) {
        let Some((key, keep)) = bundle.replaces.as_deref().zip(bundle.kept.first()) else { return };
        let records = &self.book.records;
        match records.find(&Name { account, key: key.clone() }, Ordinal::MAX).booking(records) {
            Some((_, _, old, _)) if !old.holds.is_empty() => {
                answer.others.extend(old.holds.iter().map(|held| (held.ledger, held.pool)))
            }
            _ => answer.others.push((keep.ledger, Var(UNKNOWN_POOL.into()))),
        }
    }
}
