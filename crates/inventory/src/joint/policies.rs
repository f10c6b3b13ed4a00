//! What a pool's closures, rules and claims allow a booking.

use std::collections::BTreeSet;

use chimera_ops::codec::Var;
use chimera_ops::wire::Bundle;
use chimera_ops::{Grounds, Held, Reason, Units};
use chimera_types::LedgerId;

use crate::joint::headroom::{Headrooms, limits};
use crate::joint::options::{Offer, Refused, Shelves, named, offers};
use crate::joint::signed_terms::bind_chosen;
use crate::joint::{Market, Permissions, search};
use crate::policy::policies::{Policy, rules_digest};
use crate::pools::change::{Change, UNKNOWN_POOL};
use crate::pools::work::RUNS_PER_WORK;
use crate::records::format::Answer;
use crate::records::live::Live;

impl Market<'_> {
    #[inline]
    pub(super) fn policy(&self, ledger: LedgerId, pool: u32) -> Option<&Policy> {
        self.sides[self.slot(ledger)].state.summary.v2.policies.get(pool)
    }

    pub(super) fn broken_rule(&self, bundle: &Bundle, Offer { choice, numbers }: Offer) -> Option<Reason> {
        let position = bundle.choices.element_offset(choice).expect("it is one of the bundle's options");
        self.sides[self.slot(choice.ledger)].state.broken_rule(bundle, (position, numbers), self.book.summary.time_ms)
    }

    /// What the booking's gateway says, if anything. Its word that no pull can help holds only under the rules and limits that it saw.
    pub fn may_pull(&self, permissions: &Permissions, bundle: &Bundle, numbers: &[u32]) -> Option<bool> {
        let advice = bundle.advice.as_ref()?;
        let policies = offers(bundle, numbers)
            .flat_map(|offer| offer.numbers.iter().map(move |&pool| self.policy(offer.choice.ledger, pool)));
        let is_outdated = |Grounds { rules, caps, .. }: &Grounds| {
            *rules != rules_digest(policies, &limits(bundle, self.rooms(permissions).filter(|_| caps.is_some())))
        };
        Some(advice.may_pull || advice.grounds.as_ref().is_some_and(is_outdated))
    }

    /// The first leg that no units could serve, since each of its options breaks a rule or has a pool that isn't on sale.
    pub fn barred_leg(&self, bundle: &Bundle, numbers: &[u32]) -> Option<Refused> {
        let is_off_sale = |offer: &Offer| {
            offer
                .numbers
                .iter()
                .any(|&pool| pool == UNKNOWN_POOL || self.pools(offer.choice.ledger).get(pool).is_retired())
        };
        let all = Vec::from_iter(offers(bundle, numbers).map(|offer| (offer, self.broken_rule(bundle, offer))));
        let mut legs = all.chunk_by(|(one, _), (other, _)| one.choice.leg == other.choice.leg);
        let barred = legs.find(|options| options.iter().all(|(offer, rule)| rule.is_some() || is_off_sale(offer)))?;
        Some((barred.iter().find_map(|(_, rule)| *rule).unwrap_or(Reason::UnknownPool), barred[0].0.choice.leg))
    }

    /// Like [`Market::take_legs`], but passes over closed units, and options that break a rule or have no headroom.
    /// `amended` is what an amendment's leg has had.
    #[inline]
    pub fn take_allowed(
        &mut self,
        bundle: &Bundle,
        numbers: &[u32],
        (headrooms, amended): (&Headrooms<u32>, &[Held<Var>]),
        answer: &mut Answer,
    ) -> Result<(), Refused> {
        let has_policy =
            |offer: Offer| offer.numbers.iter().any(|&pool| self.policy(offer.choice.ledger, pool).is_some());
        let is_plain = self.sides.iter().all(|side| side.state.summary.v2.policies.bytes == 0)
            || !offers(bundle, numbers).any(has_policy);
        if is_plain && headrooms.is_empty() && bundle.offers.is_empty() {
            return self.take_legs(bundle, numbers, answer);
        }
        self.take_under_policies(bundle, numbers, (headrooms, amended), answer)
    }

    /// Chooses the units on trial, with the closed and claimed ones hidden and the barred options' pools made unknown.
    fn take_under_policies(
        &mut self,
        bundle: &Bundle,
        numbers: &[u32],
        (headrooms, amended): (&Headrooms<u32>, &[Held<Var>]),
        answer: &mut Answer,
    ) -> Result<(), Refused> {
        let (before, mut allowed, mut broken) = (self.journals(), Vec::with_capacity(numbers.len()), Vec::new());
        let (mut seen, hides_once) = (BTreeSet::new(), self.book.summary.rules.counts_closures_by_pool());
        for offer @ Offer { choice, numbers } in offers(bundle, numbers) {
            if let Some(rule) = self.broken_rule(bundle, offer) {
                broken.push((rule, choice.leg));
                allowed.extend(numbers.iter().map(|_| UNKNOWN_POOL));
                continue;
            }
            allowed.extend(numbers);
            let is_new = |pool: &&u32| seen.insert((choice.ledger, **pool)) || !hides_once;
            for &pool in numbers.iter().filter(is_new) {
                let own = amended.iter().find(|held| held.pool == Var(pool.into())).map(|held| &held.units);
                self.hide_barred_units(bundle, (choice.ledger, pool), own);
            }
        }
        let fitted = self.fit_snugly(bundle, &allowed, headrooms);
        let chosen = match fitted.as_ref().unwrap_or(bundle) {
            fitted if headrooms.is_empty() => self.take_legs(fitted, &allowed, answer),
            fitted => search::search(self, fitted, &allowed, headrooms, answer),
        };
        self.undo_to(before);
        self.sides.iter_mut().for_each(|side| side.state.pools.show_hidden());
        chosen.map_err(|refused| match refused {
            (Reason::UnknownPool, leg) => broken.into_iter().find(|(_, own)| *own == leg).unwrap_or(refused),
            other => other,
        })?;
        answer.others.clear();
        let all = offers(bundle, numbers).flat_map(|offer| named(offer.choice.ledger, offer.numbers));
        let mut taken: Vec<_> = answer.holds.iter().map(|held| (held.ledger, held.pool)).collect();
        taken.sort_unstable();
        answer.others.extend(all.filter(|pool| taken.binary_search(pool).is_err()));
        for Held { leg, ledger, pool, units } in answer.holds.iter() {
            self.pools_mut(*ledger).change(pool.0 as u32, Change::Take, units);
            let deadline = self.policy(*ledger, pool.0 as u32).and_then(|policy| policy.rules.cancel_until_ms);
            match (deadline, answer.trailer.cancel_until.last_mut().filter(|(last, _)| last == leg)) {
                (Some(until_ms), Some((_, earlier))) => earlier.0 = earlier.0.min(until_ms),
                (Some(until_ms), None) => answer.trailer.cancel_until.push((*leg, Var(until_ms))),
                (None, _) => {}
            }
        }
        if !bundle.offers.is_empty() {
            bind_chosen(bundle, &allowed, answer);
        }
        Ok(())
    }

    /// Fails if a deadline or a mark bars the release of some of these legs.
    pub fn check_release(&self, booking: &Live, legs: u8) -> Result<(), (Reason, Option<u8>)> {
        booking.fixed_leg(legs, self.book.summary.time_ms).map_or(Ok(()), |(reason, leg)| Err((reason, Some(leg))))
    }
}

impl Market<'_> {
    fn hide_barred_units(&mut self, bundle: &Bundle, (ledger, pool): (LedgerId, u32), own: Option<&Units>) {
        let side = &mut self.sides[self.slot(ledger)].state;
        let Some(policy) = side.summary.v2.policies.get(pool) else { return };
        let (pass, runs) = (policy.work(side.pools.fragments(pool)), side.pools.hide(pool, &policy.barred_beside(own)));
        let by_pool = side.summary.rules.counts_closures_by_pool();
        side.pools.work += if by_pool { pass } else { 1 + (policy.closed.runs().len() + runs) as u64 };
        let claimed = self.claimed_by_others(bundle, ledger, pool);
        self.pools_mut(ledger).hide(pool, &claimed);
    }

    /// The units of a pool that a booking leaves to those that have pulled them. One that can't pull leaves none.
    pub fn claimed_by_others(&mut self, bundle: &Bundle, ledger: LedgerId, pool: u32) -> Units {
        let Some(advice) = bundle.advice.as_ref().filter(|advice| advice.may_pull) else { return Units::default() };
        let side = &mut self.sides[self.slot(ledger)].state;
        let (claimed, seen) = side.summary.v2.pulls.barred(pool, (None, advice.seniority), side.now());
        side.pools.work += (seen / RUNS_PER_WORK) as u64;
        claimed
    }

    /// A booking has taken these units. Whatever their claims, they have not been pulled in vain. If some were a junior
    /// booking's, that one gets those which this one has pulled.
    #[inline]
    pub fn end_claims(&mut self, bundle: &Bundle, holds: &[Held<Var>]) {
        let seniority = bundle.advice.as_ref().and_then(|advice| advice.seniority);
        let seniority = seniority.filter(|_| self.book.summary.rules.served_bookings_waive_claims());
        for side in self.sides.iter_mut().map(|side| &mut side.state) {
            let (now, pulls) = (side.now(), &mut side.summary.v2.pulls);
            if pulls.has_claims() {
                for held in holds.iter().filter(|held| held.ledger == side.ledger) {
                    held.units.iter().for_each(|unit| _ = pulls.remove((held.pool.0 as u32, unit)));
                    let seen = seniority.map_or(0, |own| pulls.waive(held.pool.0 as u32, own, now));
                    side.pools.work += (seen / RUNS_PER_WORK) as u64;
                }
            }
        }
    }
}
