//! What becomes of a booking whose first choice passes a cap, or whose units a cap would make it pull in vain.

use chimera_ops::codec::Var;
use chimera_ops::wire::Bundle;
use chimera_ops::{Held, Reason};

use crate::joint::headroom::{Headroom, Headrooms, least_units, leg_beyond, units_by_pool};
use crate::joint::options::{Offer, offers};
use crate::joint::{Market, Permissions, Refusal};
use crate::records::format::Answer;

/// The units of the booking to replace, and whether that stands on beside the new one.
type Replaced<'a> = (&'a [Held<Var>], bool);

impl Market<'_> {
    /// Makes an `attempt`, which changes nothing if it fails. If its choice passes a cap, a second one avoids all that do.
    #[inline]
    pub fn take_within_caps<T>(
        &mut self,
        permissions: &Permissions,
        (bundle, numbers): (&Bundle, &[u32]),
        replaced @ (old, stands): Replaced,
        answer: &mut Answer,
        attempt: impl Fn(&mut Self, &Headrooms<u32>, &mut Answer) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let first = match attempt(self, &Headrooms::new(), answer) {
            Err(first @ (_, Some(_))) if self.book.summary.rules.passes_over_capped_options() => first,
            result => return result,
        };
        let may_pull = self.may_pull(bundle, numbers);
        match first.0 {
            Reason::SoldOut | Reason::UnitUnavailable if may_pull == Some(true) => {
                return Err(self.refusal_with_any_units(permissions, (bundle, numbers), replaced).unwrap_or(first));
            }
            Reason::SoldOut | Reason::UnitUnavailable if may_pull == Some(false) => {
                return Err(self.why_nothing_was_pulled(permissions, (bundle, numbers), replaced).unwrap_or(first));
            }
            Reason::MaxPerAccount if stands || bundle.has_alternatives() => {}
            Reason::AccountLimit if stands => {}
            _ => return Err(first),
        }
        let mut headrooms = self.headrooms(permissions, (bundle, numbers), replaced);
        if first.0 == Reason::AccountLimit {
            keep_all_of(old, &answer.holds, &mut headrooms);
        }
        answer.holds.clear();
        answer.others.clear();
        answer.trailer.cancel_until.clear();
        let refusal = match attempt(self, &headrooms, answer) {
            Err((Reason::SoldOut | Reason::UnitUnavailable, _)) => first,
            Err(second @ (Reason::MaxPerAccount, Some(_))) => {
                if first.0 == second.0 {
                    second
                } else {
                    first
                }
            }
            result => return result,
        };
        // An option that is within its caps may have units elsewhere.
        let has_hope = refusal.0 == Reason::MaxPerAccount
            && bundle.has_alternatives()
            && may_pull != Some(false)
            && self.names_shared_pool(bundle, numbers)
            && leg_beyond(bundle, numbers, &headrooms).is_none();
        Err((refusal.0, refusal.1.filter(|_| !has_hope)))
    }

    pub fn names_shared_pool(&self, bundle: &Bundle, numbers: &[u32]) -> bool {
        offers(bundle, numbers).any(|offer| {
            let side = &self.sides[self.slot(offer.choice.ledger)].state;
            offer.numbers.iter().any(|&pool| side.is_shared(pool))
        })
    }

    /// What a booking lacks here may be free elsewhere, if a rule or a cap has kept its gateway from pulling.
    fn why_nothing_was_pulled(
        &mut self,
        permissions: &Permissions,
        (bundle, numbers): (&Bundle, &[u32]),
        replaced: Replaced,
    ) -> Option<Refusal> {
        if let Some((reason, leg)) = self.barred_leg(bundle, numbers) {
            return Some((reason, Some(leg)));
        }
        bundle.advice.as_ref()?.grounds.filter(|grounds| grounds.is_capped)?;
        let headrooms = self.headrooms(permissions, (bundle, numbers), replaced);
        let spare = |Offer { choice, numbers }| {
            let least = numbers.iter().filter_map(|&pool| Some(headrooms.get(&(choice.ledger, pool))?.others)).min()?;
            Some((least as i64 - choice.want.count() as i64, choice.leg))
        };
        offers(bundle, numbers).filter_map(spare).min().map(|(_, leg)| (Reason::MaxPerAccount, Some(leg)))
    }

    /// The cap that a booking would pass whatever it pulled.
    fn refusal_with_any_units(
        &mut self,
        permissions: &Permissions,
        (bundle, numbers): (&Bundle, &[u32]),
        replaced: Replaced,
    ) -> Option<Refusal> {
        for (slot, &ledger) in self.ledgers.iter().enumerate().filter(|_| bundle.replaces.is_none()) {
            let total = || self.units_held(permissions.account, slot) + least_units(bundle, ledger);
            if permissions.max_units[slot].is_some_and(|limit| total() > limit.into()) {
                let first = bundle.choices.iter().find(|choice| choice.ledger == ledger);
                return Some((Reason::AccountLimit, first.map(|choice| choice.leg)));
            }
        }
        let headrooms = self.headrooms(permissions, (bundle, numbers), replaced);
        leg_beyond(bundle, numbers, &headrooms).map(|leg| (Reason::MaxPerAccount, Some(leg)))
    }
}

/// Lets a held replacement add to its `old` units of a pool only as many as it `wants` more.
fn keep_all_of(old: &[Held<Var>], wants: &[Held<Var>], headrooms: &mut Headrooms<u32>) {
    let wants = units_by_pool(wants);
    for (pool, kept) in units_by_pool(old) {
        let others = wants.get(&pool).map_or(0, |units| units.len().saturating_sub(kept.len()));
        let headroom = headrooms.entry(pool).or_insert(Headroom { kept, others });
        headroom.others = headroom.others.min(others);
    }
}
