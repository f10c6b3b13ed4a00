//! Charges bookings to the [quotas](crate::policy::quotas) of capped pools, and finds their owners.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, PoolDigest};
use chimera_ops::{Author, Held, Holding, Reason, Units};
use chimera_types::LedgerId;

use crate::joint::attempts::Replaced;
use crate::joint::headroom::{Headrooms, limits, rooms_without, units_by_pool};
use crate::joint::options::offers;
use crate::joint::{Market, Permissions, Refusal};
use crate::policy::cessions::Cession;
use crate::policy::owners::{Owners, TIDIED_PER_BLOCK};
use crate::policy::quotas::Share;
use crate::pools::work::RUNS_PER_WORK;
use crate::state::book::Book;

impl Market<'_> {
    /// Takes out of the account's quotas what a booking's `new` units are more than the `old` ones that it gives up.
    ///
    /// A refusal for a cap names a leg if it is final, and none if quota may be had elsewhere.
    #[inline]
    pub fn draw_on_quotas(
        &mut self,
        permissions: &Permissions,
        bundle: &Bundle,
        old: &[Held<Var>],
        new: &[Held<Var>],
    ) -> Result<(), Refusal> {
        match permissions.author {
            Author::Account(name) if self.sides.iter().any(|side| side.state.summary.v2.policies.has_caps()) => {
                self.draw((name, permissions.account), bundle, old, new)
            }
            _ => Ok(()),
        }
    }

    fn draw(
        &mut self,
        (name, number): (&str, Var),
        bundle: &Bundle,
        old: &[Held<Var>],
        new: &[Held<Var>],
    ) -> Result<(), Refusal> {
        let place = |held: &Held<Var>| (self.slot(held.ledger), held.pool.0 as u32);
        let capped = new.iter().filter(|held| self.sides[place(held).0].state.cap_of(place(held).1).is_some());
        let (capped, mut added): (Vec<_>, BTreeMap<_, (usize, u8)>) = (capped.collect(), BTreeMap::new());
        capped.iter().for_each(|held| added.entry(place(held)).or_insert((0, held.leg)).0 += held.units.len());
        for held in old {
            added.entry(place(held)).and_modify(|(count, _)| *count = count.saturating_sub(held.units.len()));
        }
        let (mut shares, mut short) = (Vec::new(), None);
        for ((slot, pool), (count, leg)) in added {
            let cap = self.sides[slot].state.summary.v2.quotas.caps.get(&pool);
            let share = cap.filter(|cap| cap.is_open).ok_or((Reason::Busy, None))?.share(name);
            match share.quota.checked_sub(count as u32) {
                Some(quota) => shares.push((slot, pool, Share { quota, ..share })),
                None if self.fits_charge((name, number), (slot, pool), new) => {
                    shares.push((slot, pool, Share { quota: 0, ..share }))
                }
                None if self.is_final(number, bundle, (slot, pool), [old, new]) => {
                    return Err((Reason::MaxPerAccount, Some(leg)));
                }
                None => short = Some((Reason::MaxPerAccount, None)),
            }
        }
        short.map_or(Ok(()), Err)?;
        for (slot, pool, share) in shares {
            self.sides[slot].state.summary.v2.quotas.set_share(pool, name, share);
        }
        for held in capped {
            self.note_cessions(number, held);
            self.note_owner(number, held);
        }
        Ok(())
    }

    /// Whether a booking of these `new` units, which lacks quota for a pool, can take the place of units that the account has
    /// released here. That needn't be settled, since a merge that voids the release voids this too.
    ///
    /// A partition that has most of the cap may do so. In a rush the cap then gathers there, where it can be counted at
    /// one moment. Were it to turn over in several, no count could show that it is reached. The others take turns, so that
    /// one comes to have most of it.
    fn fits_charge(&mut self, (name, account): (&str, Var), (slot, pool): (usize, u32), new: &[Held<Var>]) -> bool {
        let (side, book) = (&mut self.sides[slot].state, &self.book.summary);
        let Some((cap, most)) = side.summary.v2.quotas.caps.get(&pool).zip(side.cap_of(pool)) else { return false };
        let charged = cap.share(name).charged;
        let may_reuse = book.rules.reuses_charges()
            && charged <= most
            && (charged > most / 2 || side.has_turn_to_gather(pool))
            && cap.covers_charges(name, side.partition == side.base)
            && side.owners(book).knows_all(slot, cap);
        may_reuse && {
            let here = side.held_by(Some(account.0 as u32), pool, (book, slot));
            here.union(&units_in(new, (side.ledger, pool))).len() <= charged as usize
        }
    }

    /// Whether a booking of these `new` units, which lacks quota for a pool, is to be refused.
    fn is_final(
        &mut self,
        account: Var,
        bundle: &Bundle,
        (slot, pool): (usize, u32),
        [old, new]: [&[Held<Var>]; 2],
    ) -> bool {
        if is_given_up(bundle) || !self.book.summary.rules.proves_refusals() {
            return true;
        }
        let side = &mut self.sides[slot].state;
        let here = side.held_by(Some(account.0 as u32), pool, (&self.book.summary, slot));
        let [old, new] = [old, new].map(|holds| units_in(holds, (side.ledger, pool)));
        // A new unit counts as held already if the account was the last to have it.
        let before = here.without(&new).union(&old).len();
        let elsewhere = holding(bundle, (side.ledger, side.pools.digest(pool))).beside(before);
        side.cap_of(pool).is_some_and(|cap| here.union(&new).len() as u64 + u64::from(elsewhere) > cap.into())
    }

    /// What a booking can take of its capped pools without being refused for a cap. It replaces the `old` units.
    pub fn headrooms(
        &mut self,
        permissions: &Permissions,
        (bundle, numbers): (&Bundle, &[u32]),
        Replaced { holds, counted, stands }: Replaced,
    ) -> Headrooms<u32> {
        let (Author::Account(name), mut caps) = (permissions.author, BTreeMap::new()) else {
            return Headrooms::default();
        };
        let old = units_by_pool(holds);
        for offer in offers(bundle, numbers) {
            let (ledger, slot) = (offer.choice.ledger, self.slot(offer.choice.ledger));
            let side = &mut self.sides[slot].state;
            for &pool in offer.numbers {
                let Some(cap) = side.cap_of(pool) else { continue };
                let old = old.get(&(ledger, pool)).cloned().unwrap_or_default();
                let holds = side.held_by(Some(permissions.account.0 as u32), pool, (&self.book.summary, slot));
                let holds = holds.union(&old).len();
                let quota = side.summary.v2.quotas.caps.get(&pool).map_or(0, |cap| cap.share(name).quota);
                let elsewhere = holding(bundle, (ledger, side.pools.digest(pool))).beside(holds);
                let by_count = if is_given_up(bundle) { 0 } else { cap.saturating_sub(elsewhere) };
                let may_hold = (holds + quota as usize).max(by_count as usize);
                caps.insert((ledger, pool), may_hold - holds);
            }
        }
        let rooms = rooms_without(self.rooms(permissions), units_by_pool(counted.iter().filter(|_| !stands)));
        Headrooms::new(caps, limits(bundle, rooms), old, stands)
    }
}

fn units_in(holds: &[Held<Var>], (ledger, pool): (LedgerId, u32)) -> Units {
    let own = holds.iter().filter(|held| (held.ledger, held.pool.0) == (ledger, pool.into()));
    own.fold(Units::default(), |all, held| all.union(&held.units))
}

/// Where some partition can't count the account's units yet, its gateway's word is all there is.
fn is_given_up(bundle: &Bundle) -> bool {
    bundle.advice.as_ref().is_some_and(|advice| !advice.may_pull && advice.held.is_none())
}

fn holding(bundle: &Bundle, pool: (LedgerId, PoolDigest)) -> Holding {
    let held = bundle.held_elsewhere().map_or(&[][..], |held| held);
    held.binary_search_by_key(&pool, |&(pool, _)| pool).map(|at| held[at].1).unwrap_or_default()
}

impl Market<'_> {
    /// Before an account becomes the owner of these units.
    fn note_cessions(&mut self, account: Var, held: &Held<Var>) {
        let (place, summary) = ((self.slot(held.ledger), held.pool.0 as u32), &mut self.book.summary);
        let can_be_voided = self.sides.len() > 1 && summary.v3.cessions.since > 0;
        let side = &self.sides[place.0].state.summary;
        let Some(cap) = side.v2.quotas.caps.get(&place.1).filter(|_| can_be_voided) else { return };
        let others = summary.v2.owners.all(place, cap.round).iter().filter(|(owner, _)| u64::from(*owner) != account.0);
        for (from, units) in others.map(|(owner, units)| (*owner, units.intersection(&held.units))) {
            if !units.is_empty() {
                summary.v3.cessions.note(place, Cession { height: self.height, from, units }, side.settled);
            }
        }
    }

    fn note_owner(&mut self, account: Var, held: &Held<Var>) {
        let (place, account) = ((self.slot(held.ledger), held.pool.0 as u32), account.0 as u32);
        let (side, pools) = (&mut self.sides[place.0].state, &mut self.book.summary.v2.owners.pools);
        let Some(round) = side.summary.v2.quotas.round(place.1) else { return };
        let mut all =
            pools.get(&place).filter(|(own, _)| *own == round).map(|(_, all)| all.clone()).unwrap_or_default();
        if all.iter().all(|(owner, _)| *owner != account) {
            all.push((account, Units::default()));
        }
        for (owner, units) in &mut all {
            held.units.runs().iter().for_each(|&run| units.set(run, *owner == account));
            side.pools.work += 1 + (units.runs().len() / RUNS_PER_WORK) as u64;
        }
        all.retain(|(_, units)| !units.is_empty());
        pools.insert_mut(place, (round, all));
    }

    /// At the start of a joint block: takes one step of each pass that is due.
    pub fn find_owners(&mut self) {
        let Book { summary, records, .. } = &mut *self.book;
        let mut is_in_doubt = summary.v3.cessions.since == 0;
        for (slot, side) in self.sides.iter_mut().map(|side| &mut side.state).enumerate() {
            side.summary.solo_owners = None;
            is_in_doubt |= side.find_owners(&mut summary.v2.owners, slot, records);
        }
        // A pass finds nothing of the bookings that have ended, so whose releases are is known only from here on.
        if is_in_doubt && summary.rules.proves_refusals() {
            summary.v3.cessions.since = self.height;
        }
        self.tidy_owners();
    }

    fn tidy_owners(&mut self) {
        let Owners { pools, next_to_tidy, .. } = &mut self.book.summary.v2.owners;
        let next = pools.range(*next_to_tidy..).take(TIDIED_PER_BLOCK + 1);
        let mut next: Vec<_> = next.map(|(&place, &(round, _))| (place, round)).collect();
        *next_to_tidy = next.drain(next.len().min(TIDIED_PER_BLOCK)..).next().unwrap_or_default().0;
        for (place, round) in next {
            if self.sides[place.0].state.summary.v2.quotas.round(place.1) != Some(round) {
                pools.remove_mut(&place);
            }
            let cessions = &mut self.book.summary.v3.cessions;
            if cessions.above(place, self.sides[place.0].state.summary.settled).next().is_none() {
                cessions.pools.remove_mut(&place);
            }
        }
    }
}
