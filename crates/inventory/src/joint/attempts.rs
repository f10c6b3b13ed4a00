//! What becomes of a booking whose first choice passes a cap, or whose units a cap would make it pull in vain.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Choice};
use chimera_ops::{Held, Reason};
use chimera_types::LedgerId;

use crate::joint::headroom::{
    Headrooms, has_choice_under_caps, ledger_beyond, leg_beyond, rooms_without, units_by_pool,
};
use crate::joint::options::{Offer, offers};
use crate::joint::trial::option_of;
use crate::joint::{Market, Permissions, Refusal};
use crate::pools::change::UNKNOWN_POOL;
use crate::records::format::Answer;

/// The booking to replace.
#[derive(Clone, Copy)]
pub struct Replaced<'a> {
    pub holds: &'a [Held<Var>],
    /// Those that still count against `max_units`.
    pub counted: &'a [Held<Var>],
    /// Whether it stands on beside the new one.
    pub stands: bool,
}

impl Market<'_> {
    /// Makes an `attempt`, which changes nothing if it fails. If its choice passes a cap, a second one avoids all that do.
    #[inline]
    pub fn take_within_caps<T>(
        &mut self,
        permissions: &Permissions,
        (bundle, numbers): (&Bundle, &[u32]),
        replaced: Replaced,
        answer: &mut Answer,
        attempt: impl Fn(&mut Self, &Headrooms<u32>, &mut Answer) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut first = match attempt(self, &Headrooms::default(), answer) {
            Err(first @ (_, Some(_))) if self.book.summary.rules.passes_over_capped_options() => first,
            result => return result,
        };
        let may_pull = self.may_pull(permissions, bundle, numbers);
        if may_pull == Some(false) && self.has_gained_room(permissions, (bundle, numbers), replaced) {
            return Err((Reason::MaxPerAccount, None));
        }
        if may_pull != Some(false) && self.may_be_untold(first, bundle, numbers) {
            first.0 = Reason::SoldOut;
        }
        match first.0 {
            Reason::SoldOut | Reason::UnitUnavailable if may_pull == Some(true) => {
                return Err(self.refusal_with_any_units(permissions, (bundle, numbers), replaced).unwrap_or(first));
            }
            Reason::SoldOut | Reason::UnitUnavailable if may_pull == Some(false) => {
                let barred = self.why_nothing_was_pulled(permissions, (bundle, numbers), replaced);
                let short = bundle.short_leg().filter(|&leg| Some(leg) != first.1);
                return Err(barred
                    .or_else(|| Some(self.blame((bundle, numbers), short?, replaced.holds)))
                    .unwrap_or(first));
            }
            Reason::MaxPerAccount | Reason::AccountLimit if replaced.stands || bundle.has_alternatives() => {}
            _ => return Err(first),
        }
        let headrooms = self.headrooms(permissions, (bundle, numbers), replaced);
        answer.holds.clear();
        answer.others.clear();
        answer.trailer.cancel_until.clear();
        answer.trailer.labels.clear();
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
        // A choice that is within the caps may have units elsewhere. Its gateway counts, and then looks for those.
        let has_hope = has_choice_under_caps(bundle)
            && may_pull != Some(false)
            && self.may_name_shared_pool(bundle, numbers)
            && self.refusal_with_any_units(permissions, (bundle, numbers), replaced).is_none();
        Err(if has_hope { (Reason::MaxPerAccount, None) } else { refusal })
    }

    /// Puts off a booking whose `holds` pass over an option that a pull may serve, and that its gateway hasn't ruled out. One
    /// that has passed over a cap has its gateway count first.
    #[inline]
    pub fn keep_order(
        &self,
        (bundle, numbers): (&Bundle, &[u32]),
        headrooms: &Headrooms<u32>,
        holds: &[Held<Var>],
    ) -> Result<(), Refusal> {
        let Some(advice) = bundle.advice.as_ref().filter(|advice| advice.may_pull) else { return Ok(()) };
        let may_be_pulled = |offer: Offer| {
            let Choice { ledger, want, .. } = offer.choice;
            let is_barred = |&pool: &u32| {
                (pool != UNKNOWN_POOL && self.pools(*ledger).get(pool).is_retired())
                    || headrooms.caps.get(&(*ledger, pool)).is_some_and(|&room| room < want.count())
            };
            (self.has_shared_pool(offer) || self.lacks_pool(offer))
                && !offer.numbers.iter().any(is_barred)
                && self.broken_rule(bundle, offer).is_none()
        };
        let mut legs = advice.ruled_out.iter().zip(holds.chunk_by(|one, other| one.leg == other.leg));
        let passes_over = legs.any(|(&ruled_out, holds)| {
            let earlier = offers(bundle, numbers).take(option_of(holds, bundle, numbers).unwrap_or(0));
            earlier.filter(|offer| offer.choice.leg == holds[0].leg).skip(ruled_out.into()).any(may_be_pulled)
        });
        match passes_over {
            true => Err((if headrooms.is_empty() { Reason::SoldOut } else { Reason::MaxPerAccount }, None)),
            false => Ok(()),
        }
    }

    /// Whether a leg for which no option is on sale has one that may be, once the base chain has told of its pools.
    fn may_be_untold(&self, (reason, leg): Refusal, bundle: &Bundle, numbers: &[u32]) -> bool {
        use Reason::*;
        matches!(
            reason,
            UnknownPool
                | SellUntilMs
                | MinPools
                | MinNights
                | MaxHoldMs
                | OfferKeys
                | OfferExpired
                | StopSell
                | HasCapacity
        ) && offers(bundle, numbers).any(|offer| Some(offer.choice.leg) == leg && self.lacks_pool(offer))
    }

    /// Only its base chain knows whether such a pool is shared.
    fn lacks_pool(&self, offer: Offer) -> bool {
        self.sides.len() > 1 && self.book.summary.rules.forms_a_star() && offer.numbers.contains(&UNKNOWN_POOL)
    }

    pub fn may_name_shared_pool(&self, bundle: &Bundle, numbers: &[u32]) -> bool {
        offers(bundle, numbers).any(|offer| self.has_shared_pool(offer) || self.lacks_pool(offer))
    }

    pub fn has_shared_pool(&self, offer: Offer) -> bool {
        let side = &self.sides[self.slot(offer.choice.ledger)].state;
        offer.numbers.iter().any(|&pool| side.is_shared(pool))
    }

    /// Whether a cap that kept its gateway from pulling leaves more room than that thought, as it does after a cancel.
    fn has_gained_room(
        &mut self,
        permissions: &Permissions,
        (bundle, numbers): (&Bundle, &[u32]),
        replaced: Replaced,
    ) -> bool {
        let Some(assumed) = bundle.assumed_rooms() else { return false };
        let caps = self.headrooms(permissions, (bundle, numbers), replaced).caps;
        caps.into_iter().any(|((ledger, pool), room)| {
            let found = assumed.binary_search_by_key(&(ledger, self.pools(ledger).digest(pool)), |&(pool, _)| pool);
            found.is_ok_and(|at| room > assumed[at].1 as usize)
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
        bundle.assumed_rooms()?;
        let headrooms = self.headrooms(permissions, (bundle, numbers), replaced);
        let spare = |Offer { choice, numbers }| {
            let least = numbers.iter().filter_map(|&pool| headrooms.caps.get(&(choice.ledger, pool)).copied()).min()?;
            Some((least as i64 - choice.want.count() as i64, choice.leg))
        };
        let tightest = offers(bundle, numbers).filter_map(spare).min();
        let by_cap = tightest.filter(|&(spare, _)| spare < 0 || headrooms.limits.is_empty());
        let by_limit = headrooms.limits.keys().next().map(|&ledger| past_limit(bundle, ledger));
        let certain = self.refusal_with_any_units(permissions, (bundle, numbers), replaced);
        certain.or(by_cap.map(|(_, leg)| (Reason::MaxPerAccount, Some(leg)))).or(by_limit)
    }

    /// The cap that a booking would pass whatever it pulled.
    fn refusal_with_any_units(
        &mut self,
        permissions: &Permissions,
        (bundle, numbers): (&Bundle, &[u32]),
        replaced: Replaced,
    ) -> Option<Refusal> {
        let rooms = rooms_without(self.rooms(permissions), units_by_pool(replaced.counted));
        if let Some(ledger) = ledger_beyond(bundle, rooms) {
            return Some(past_limit(bundle, ledger));
        }
        let headrooms = self.headrooms(permissions, (bundle, numbers), replaced);
        leg_beyond(bundle, numbers, &headrooms).map(|leg| (Reason::MaxPerAccount, Some(leg)))
    }
}

fn past_limit(bundle: &Bundle, ledger: LedgerId) -> Refusal {
    (Reason::AccountLimit, bundle.choices.iter().find(|choice| choice.ledger == ledger).map(|choice| choice.leg))
}
