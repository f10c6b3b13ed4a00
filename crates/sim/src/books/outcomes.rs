//! Judges each new outcome by the books, and enters it.

use std::collections::BTreeSet;

use chimera_ops::{Amend, Book, Effect, Leaf, OnRevoke, Operation, Reason};
use chimera_types::{Draft, LedgerId};

use super::{Booking, Entered, Revocation, Unit, units_of};
use crate::workload::{POOLS, RULED, pool_named, stock_of};
use crate::world::World;
use crate::{Path, Verdict, ensure};

impl World {
    pub(super) fn enter_outcome(&mut self, draft: &Draft, ledger: LedgerId, leaf: &Leaf) -> Verdict {
        let (key, units, network) = (&leaf.key.to_string(), units_of(leaf, ledger), self.network.clone());
        let named = |name: &str| network.combination_named(name).expect("the workload names real partitions");
        if leaf.verdict.reason.is_some() {
            ensure!(units.is_empty(), "{key} was refused, and took {units:?}");
            self.coverage.reach(Path::Refused);
        }
        let order = self.clients.orders.get(key).ok_or_else(|| format!("nobody sent {key}"))?;
        let (operation, step, is_stand_in) = (order.operation.clone(), order.step.clone(), order.is_stand_in());
        step.iter().try_for_each(|step| self.enter_step(step, leaf, &units, draft))?;
        if let Operation::SetRules(set) = &operation {
            self.check_sharing(ledger, set, leaf)?;
        }
        let path = match operation {
            _ if is_stand_in => None,
            Operation::Book(book) => self.enter_booking(&book, leaf, units, draft)?,
            Operation::Cancel(cancel) => self.enter_cancellation(&cancel, leaf, draft)?,
            Operation::Confirm(confirm) => self.enter_confirmation(&confirm, leaf, draft)?,
            Operation::Extend(extend) => self.enter_extension(&extend, leaf, draft)?,
            Operation::Amend(amend) => self.enter_amendment(&amend, leaf, units, draft)?,
            Operation::Statement(draw) => self.enter_statement(&draw, leaf, draft)?,
            Operation::Attest(attest) => self.check_attestation(&attest, leaf, units, draft)?,
            Operation::SetCapacity(set) => self.enter_count(&set, leaf, (ledger, draft))?,
            _ if leaf.verdict.reason.is_some() => None,
            Operation::Move(moved) => {
                let resold = self.books.take_out(key, &units, draft.partition)?;
                let of = |name: &String| Vec::from_iter(units.iter().filter(|u| u.1 == pool_named(name)).map(|u| u.2));
                let lots: Vec<_> = moved.pools.iter().map(of).collect();
                let fits = |lot: &Vec<u16>| {
                    (!moved.same_units || *lot == lots[0])
                        && (!moved.all_or_none || Some(lot.len() as u32) == moved.count)
                };
                ensure!(lots.iter().all(fits), "{key} took {units:?}, against its conditions");
                if units.iter().any(|unit| POOLS[unit.1] == RULED || self.has_counts) {
                    self.rules.note_shipment(ledger, draft, named(&moved.to));
                }
                self.books.places.extend(units.into_iter().map(|unit| (unit, named(&moved.to))));
                let path = if moved.same_units { Path::MovedTogether } else { Path::Moved };
                Some(if resold { Path::HoldLapsed } else { path })
            }
            Operation::Withdraw(_) => {
                self.books.take_out(key, &units, draft.partition)?;
                self.books.places.retain(|unit, _| !units.contains(unit));
                let is_away = draft.partition != network.base_chain(ledger);
                for unit in &units {
                    *self.tallies.short.entry((unit.0, unit.1)).or_default() += usize::from(is_away);
                }
                Some(Path::Withdrawn)
            }
            Operation::Revoke(revoke) if revoke.booking.is_none() => {
                self.enter_sweep(ledger, &revoke);
                None
            }
            Operation::Revoke(revoke) => {
                let Draft { partition, height, .. } = *draft;
                let ahead = self.blocks_for_sweeps(ledger, partition, 0);
                self.books.revocations.push((ledger, Some(partition)));
                self.books.orders.extend(revoke.booking.map(|booking| Revocation {
                    ledger,
                    partition,
                    height,
                    booking,
                    ahead,
                    waited: 0,
                }));
                Some(Path::Revoked)
            }
            Operation::Stock(stock) => {
                let to = named(&stock.partition);
                let units = (0..POOLS.len()).flat_map(|pool| stock_of(to).map(move |unit| (ledger, pool, unit)));
                self.books.places.extend(units.map(|unit| (unit, to)));
                None
            }
            other => self.rules.change(ledger, &other, leaf, draft.time_ms),
        };
        path.into_iter().for_each(|path| self.coverage.reach(path));
        Ok(())
    }

    /// Whether the author must still be able to find this booking.
    pub fn is_surely_live(&self, booking: &str, leaf: &Leaf, draft: &Draft) -> bool {
        self.books.live(booking, &leaf.author).is_some() && !self.may_be_pruned(booking, draft.time_ms)
    }

    fn enter_booking(&mut self, book: &Book, leaf: &Leaf, units: Vec<Unit>, draft: &Draft) -> Entered {
        let (key, partition) = (&book.key, draft.partition);
        ensure!(leaf.notes.is_some_and(|notes| notes.remarks.terms == book.terms), "{key} has other terms in its leaf");
        let kept = self.check_kept(book, leaf, &units)?;
        let is_open = |old: &String| {
            let has_intent = self.books.intents.contains_key(old);
            self.books.live(old, &leaf.author).is_some_and(|old| old.original.is_some() || has_intent)
                || (book.hold_ms.is_some() && self.books.is_changing(old))
        };
        let is_given_up = leaf.verdict.reason == Some(Reason::GivenUp);
        ensure!(
            self.clients.intents.contains(&(key.clone(), is_given_up)),
            "{key} was given up: {is_given_up}, unasked"
        );
        let meets_open_change = book.original().is_some_and(is_open);
        if let Some(reason) = leaf.verdict.reason {
            ensure!(reason != Reason::ReplacementOpen || meets_open_change, "{key} met no open replacement");
            let denied =
                matches!(reason, Reason::Expired | Reason::Replaced | Reason::Revoked | Reason::UnknownBooking);
            let live = book.original().is_some_and(|old| self.is_surely_live(old, leaf, draft));
            ensure!(!(denied && live), "{key} was refused as {reason:?}, and what it replaces is live");
            self.check_lack(book, leaf, draft)?;
            return Ok(is_given_up.then_some(Path::GivenUp));
        }
        // The workload's deadlines for cancelling are all past, so only a hold can cut its replacement short.
        let inherited_ms = book.original().and_then(|old| self.books.bookings.get(old)?.expires_ms);
        let inherited_ms = inherited_ms.unwrap_or(u64::MAX);
        let expires_ms = book.hold_ms.map(|hold| inherited_ms.min(draft.time_ms + hold));
        ensure!(leaf.verdict.expires_ms == expires_ms, "{key} expires at {:?}", leaf.verdict.expires_ms);
        ensure!(!meets_open_change, "{key} replaced a booking that is part of an open replacement");
        let old = book.original().and_then(|old| self.books.bookings.get(old));
        let inherited = old.iter().flat_map(|old| &old.bound).filter(|own| kept.iter().any(|unit| unit.0 == own.0));
        let sold = units.iter().filter(|unit| POOLS[unit.1] == RULED && !kept.contains(unit));
        let bound = sold.map(|unit| (unit.0, key.clone())).chain(inherited.cloned()).collect();
        let original = book.original().cloned().filter(|_| expires_ms.is_some());
        if let Some(old) = book.original() {
            ensure!(self.books.live(old, &leaf.author).is_some(), "{key} replaced {old}, which held nothing of its");
            if original.is_none() {
                self.books.end(old);
            }
        }
        self.books.take(key, &units, partition, original.as_ref())?;
        let path = match (&book.replaces, &original) {
            (None, _) => Path::Booked,
            (_, None) => Path::Replaced,
            _ => Path::ReplacementHeld,
        };
        let (author, sold) =
            (leaf.author.clone(), Vec::from_iter(units.iter().copied().filter(|unit| !kept.contains(unit))));
        self.books.bookings.insert(
            key.clone(),
            Booking {
                partition,
                author,
                units,
                expires_ms,
                original,
                kept,
                bound,
                is_revoked_by_leg: book.on_revoke == Some(OnRevoke::Leg),
                revoked: BTreeSet::new(),
                had_intent: false,
                lapsed: BTreeSet::new(),
                resold: Vec::new(),
                ends_above: None,
            },
        );
        if book.legs.iter().any(|leg| leg.offer.is_some()) {
            self.coverage.reach(Path::SoldOnOffer);
        }
        self.check_caps(book, &leaf.author, draft)?;
        self.check_counts(key, &sold, draft)?;
        Ok(Some(path))
    }

    fn enter_cancellation(&mut self, cancel: &Amend, leaf: &Leaf, draft: &Draft) -> Entered {
        let Amend { key, booking, legs, .. } = cancel;
        if leaf.verdict.reason == Some(Reason::CancelUntilMs) {
            ensure!(self.books.may_be_bound(booking), "{key} came too late for {booking}, which has no deadline");
            return Ok(Some(Path::RefusedByRule));
        }
        if leaf.verdict.reason == Some(Reason::Preempted) {
            let is_known = self.books.outcomes(booking).last().is_some_and(|found| found.author == leaf.author);
            ensure!(!is_known || self.may_be_pruned(booking, draft.time_ms), "{key} didn't find {booking}");
            return Ok(None);
        }
        ensure!(leaf.verdict.effect != Some(Effect::Preempted), "{key} found nothing, and is committed");
        // Only a booking that was pruned can be live in the books and not found.
        let is_found = leaf.verdict.reason.is_some()
            || self.is_surely_live(booking, leaf, draft)
            || leaf.verdict.effect == Some(Effect::Released);
        if let Some((legs, live)) = legs.as_ref().zip(self.books.live(booking, &leaf.author).filter(|_| is_found)) {
            let all = self.ledgers_of_legs(booking);
            let ledgers: Option<Vec<_>> = legs.iter().map(|&leg| all.get(usize::from(leg)).copied()).collect();
            let goes = |unit: &Unit| ledgers.as_ref().is_some_and(|ledgers| ledgers.contains(&unit.0));
            let expected = match (live.units.iter().any(goes), live.units.iter().all(goes)) {
                _ if ledgers.is_none() => Err(Reason::UnknownLeg),
                (false, _) if ledgers.iter().flatten().any(|ledger| live.revoked.contains(ledger)) => {
                    Ok(Effect::AlreadyRevoked)
                }
                (false, _) => Ok(Effect::AlreadyCancelled),
                (_, false) if live.original.is_some() || self.books.is_changing(booking) => {
                    Err(Reason::ReplacementOpen)
                }
                _ => Ok(Effect::Released),
            };
            let got = (leaf.verdict.effect, leaf.verdict.reason);
            ensure!(got == (expected.ok(), expected.err()), "{key} got {got:?}, and not {expected:?}");
            if expected != Ok(Effect::Released) {
                return Ok(None);
            }
            if !live.units.iter().all(goes) {
                self.books.bookings.entry(booking.clone()).and_modify(|live| live.units.retain(|unit| !goes(unit)));
                return Ok(Some(Path::LegsCancelled));
            }
        }
        ensure!(leaf.verdict.reason.is_none(), "the cancellation {key} was refused: {:?}", leaf.verdict.reason);
        if leaf.verdict.effect != Some(Effect::Released) {
            ensure!(!self.is_surely_live(booking, leaf, draft), "{key} left {booking} live: {:?}", leaf.verdict.effect);
            return Ok(None);
        }
        ensure!(self.books.live(booking, &leaf.author).is_some(), "{key} released {booking}, which isn't its to end");
        self.books.end(booking);
        Ok(Some(Path::Cancelled))
    }

    /// Whether the leaf's reason can be why a hold isn't confirmed.
    pub fn may_bar_confirmation(&self, hold: &str, leaf: &Leaf, draft: &Draft) -> bool {
        matches!(leaf.verdict.reason, Some(Reason::AccountSuspended | Reason::Retired))
            || !self.is_surely_live(hold, leaf, draft)
    }

    fn enter_confirmation(&mut self, Amend { key, booking, .. }: &Amend, leaf: &Leaf, draft: &Draft) -> Entered {
        if let Some(reason) = leaf.verdict.reason {
            let fair = self.may_bar_confirmation(booking, leaf, draft);
            ensure!(fair, "{key} was refused as {reason:?}, and {booking} is live");
            return Ok((reason == Reason::Expired).then_some(Path::ConfirmedTooLate));
        }
        let live = self.books.bookings.get_mut(booking).filter(|booking| booking.author == leaf.author);
        let live = live.ok_or_else(|| format!("{key} confirmed {booking}, which held nothing"))?;
        ensure!(live.resold.is_empty(), "P3: {key} confirmed {booking}, whose units a solo ledger has used");
        let (held, original) = (live.expires_ms.take(), live.original.take());
        original.iter().for_each(|original| self.books.end(original));
        let effect = if held.is_some() { Effect::Confirmed } else { Effect::AlreadyConfirmed };
        ensure!(leaf.verdict.effect == Some(effect), "{key} had the wrong effect, {:?}", leaf.verdict.effect);
        Ok(held.map(|_| Path::Confirmed))
    }
}
