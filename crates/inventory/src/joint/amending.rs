//! An operator changes its own leg of a booking.
//!
//! To its units that is a replacement which keeps every other leg, so it takes them as a booking of the account would.
//! But the booking keeps its key, and only gets [one more record](crate::records::amended).

use chimera_ops::codec::Var;
use chimera_ops::wire::Key;
use chimera_ops::{AmendBody, Author, BookingState, Reason, Verdict};
use chimera_types::LedgerId;

use crate::joint::{Market, Permissions, Refusal};
use crate::records::amended::{AMENDMENTS_MAX, Amended};
use crate::records::format::{Answer, Ordinal, Revocation, Role};
use crate::records::live::{Live, only_in, why_not_live};
use crate::state::events::Event;

impl Revocation {
    /// Every ledger is told why a held replacement ends, so that is not the amendment's own reason.
    pub fn for_amendment(ledger: LedgerId) -> Revocation {
        Revocation { ledger, reason: "the booking that it would replace was amended".into() }
    }
}

impl Market<'_> {
    /// Fills `answer`, and returns the role of its key's record, or why it is put off. `numbers` are those of its pools.
    pub fn amend_leg(
        &mut self,
        ledger: LedgerId,
        (amend, numbers): (&AmendBody, &[u32]),
        answer: &mut Answer,
    ) -> Result<Role, Reason> {
        let account = self.book.summary.number_of(&amend.account);
        let booking = match self.standing(account.zip(amend.bundle.replaces.as_deref()), answer) {
            Ok(booking) => booking,
            Err(role) => return Ok(role),
        };
        let (author, role) = (Author::Account(amend.account.clone()), Role::Amendment(Some(Var(booking.ordinal))));
        let permissions = Permissions::of(&author, (&amend.account, booking.name.account), self.sides, 0);
        if let Err((reason, leg)) = self.change_leg((ledger, &permissions), booking, (amend, numbers), answer) {
            let reason = if self.may_be_for_overdue_holds(reason) { Reason::Busy } else { reason };
            answer.verdict = Verdict { leg: leg.map(|_| amend.leg()), ..Verdict::refused(reason) };
            answer.holds.clear();
            if reason.can_be_pulled_for() && self.awaits_pull(&permissions, &amend.bundle, numbers, &answer.verdict) {
                // Nothing is pulled to a partition that a ledger has left, so it would wait for ever.
                if !self.sides.iter().any(|side| side.state.summary.has_left) {
                    return Err(reason);
                }
                answer.verdict = Verdict::refused(Reason::NotAllowed);
            }
        }
        answer.others.clear();
        answer.trailer.cancel_until.clear();
        Ok(role)
    }

    /// An account's booking. If it doesn't stand, this refuses the command, and gives the role of that one's record.
    pub(super) fn standing(&mut self, name: Option<(Var, &Key)>, answer: &mut Answer) -> Result<Live, Role> {
        let found = name.map_or(Err((BookingState::Unknown, None)), |(account, key)| self.live(account, key));
        found.map_err(|(state, ordinal)| {
            answer.verdict = Verdict::refused(why_not_live(state));
            ordinal.map_or(Role::Business, |ordinal| Role::Amendment(Some(Var(ordinal))))
        })
    }

    /// `permissions` are those of the booking's account.
    fn change_leg(
        &mut self,
        (ledger, permissions): (LedgerId, &Permissions),
        mut booking: Live,
        (amend, numbers): (&AmendBody, &[u32]),
        answer: &mut Answer,
    ) -> Result<(), Refusal> {
        let (AmendBody { bundle, waives, mark, reason, .. }, leg) = (amend, amend.leg());
        if !booking.holds().iter().any(|held| (held.leg, held.ledger) == (leg, ledger)) {
            let was_revoked = booking.revoked_legs(&self.book.records, Some(ledger)) >> leg & 1 == 1;
            return Err((if was_revoked { Reason::Revoked } else { Reason::UnknownLeg }, Some(leg)));
        } else if booking.hold_until.0 > 0 {
            return Err((Reason::Unconfirmed, None));
        } else if self.amendments_used(&booking.amendments(&self.book.records, Ordinal::MAX), ledger) >= AMENDMENTS_MAX
        {
            return Err((Reason::TooComplex, None));
        }
        let replacement = self.partner(&booking);
        let added = only_in(replacement.as_ref().map(Live::holds), [booking.holds()]);
        booking.split_off_others(leg);
        let pools = booking.holds().iter().map(|held| held.pool.0 as u32).chain(numbers.iter().copied());
        self.await_orders_on(ledger, pools).map_err(|reason| (reason, None))?;
        self.await_orders(permissions.author, &booking).map_err(|reason| (reason, None))?;
        let own = self.pools(ledger);
        let has = booking.holds().iter().map(|held| (own.digest(held.pool.0 as u32), held.units.clone()));
        if bundle.amended_from.as_ref().is_some_and(|from| **from != AmendBody::digest_of(has)) {
            return Err((Reason::UnknownLeg, Some(leg)));
        }

        let why = Revocation::for_amendment(ledger);
        if !amend.moves() {
            replacement.iter().for_each(|open| self.end_because(open, BookingState::Revoked, Some(&why)));
            answer.holds.extend(booking.holds().iter().cloned());
        } else if self.names_withheld_pool(bundle, numbers) {
            return Err((Reason::UnitUnavailable, None));
        } else {
            let had = Vec::from_iter(booking.holds().iter().map(|held| held.pool));
            let kept = booking.split_off(&bundle.kept, |held| own.digest(held.pool.0 as u32));
            let kept = kept.map_err(|(reason, _)| (reason, Some(leg)))?.holds;
            let mut counted = self.counted(booking.ordinal, booking.holds()).into_owned();
            replacement.iter().for_each(|open| counted.extend_from_slice(&self.counted(open.ordinal, &added)));
            let released = [booking.holds(), &added].concat();
            self.take_instead([&released, &counted, booking.holds()], permissions, bundle, numbers, answer)?;
            replacement.iter().for_each(|open| self.set_state(open, BookingState::Revoked, Some(&why)));
            // Each kept pool has its old place, so a stay's nights stay in order.
            for held in &kept {
                let place = had.iter().position(|&pool| pool == held.pool).unwrap_or_default();
                let place = place.min(answer.holds.len());
                answer.holds.insert(place, held.clone());
            }
            answer.holds.iter_mut().for_each(|held| held.leg = leg);
            self.count_amendment(&kept);
        }
        self.count_amendment(booking.holds());
        let (holds, mark, reason) = (answer.holds.to_vec(), mark.clone(), reason.clone());
        let moment = (Var(self.book.summary.time_ms), Var(self.height), answer.index);
        self.record_amendment(&booking, &Amended { ledger, leg, moment, holds, waives: *waives, mark, reason });
        Ok(())
    }

    /// How many of a booking's amendments count against this ledger's allowance.
    pub(super) fn amendments_used(&self, all: &[Amended<Var>], ledger: LedgerId) -> usize {
        let by_ledger = self.book.summary.rules.counts_amendments_by_ledger();
        all.iter().filter(|one| !by_ledger || one.ledger == ledger).count()
    }

    /// The caller moves the units.
    pub fn record_amendment(&mut self, booking: &Live, change: &Amended<Var>) {
        self.sides[self.slot(change.ledger)].state.note_kept(&change.holds);
        self.record(&booking.name, Event::Amended(booking, change));
    }
}
