//! How a booking is confirmed, and how it ends: by a cancellation, a replacement or its deadline.
//!
//! A booking stands while its replacement is only held. The units that the two share count once, and come free when
//! both have ended. Whatever ends the booking ends that replacement too.

use std::borrow::Cow;
use std::collections::BTreeSet;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Key, option_work};
use chimera_ops::{BookingState, CancelLegsBody, Effect, Held, IntentState, Reason, Verdict};

use crate::joint::{Market, Permissions};
use crate::policy::expiry::{Deadline, EXPIRY_POOLS_MAX};
use crate::records::format::{LegNotes, Link, Name, Ordinal, Revocation, Role};
use crate::records::live::{Live, NotLive, only_in, why_not_live};
use crate::state::book::BookSummary;
use crate::state::events::Event;
use crate::state::holds::Turn;

/// About as many records as the nearest cache holds.
const EXPIRIES_PREFETCHED: usize = 128;
/// That of a month's stay and a journey. An amendment's own size pays for so much.
const ORDINARY_BOOKING_WORK: usize = 40;

impl Market<'_> {
    /// The booking under `key` if it is live.
    ///
    /// A hold that is overdue expires here, as does its partner or its intent, so a backlog of expiries changes no outcome.
    pub fn live(&mut self, account: Var, key: &Key) -> Result<Live, NotLive> {
        let live = Live::find(&self.book.records, Name { account, key: key.clone() }, Ordinal::MAX)?;
        let intent = live.intent.and_then(|intent| self.book.records.intent(intent));
        if let Some(intent) = intent.filter(|intent| intent.until_ms <= self.book.summary.time_ms) {
            self.drop_intent(&intent, IntentState::Expired);
            return self.live(account, key);
        }
        let partner = self.partner(&live);
        let overdue = partner.iter().chain([&live]).find(|booking| booking.is_overdue(self.book.summary.time_ms));
        match overdue {
            Some(overdue) => {
                self.end(overdue, BookingState::Expired);
                self.live(account, key)
            }
            None => Ok(live),
        }
    }

    pub fn partner(&self, booking: &Live) -> Option<Live> {
        booking.partner(&self.book.records, Ordinal::MAX)
    }

    /// Ends a booking, and its open replacement.
    pub fn end(&mut self, booking: &Live, state: BookingState) {
        self.end_because(booking, state, None);
    }

    pub fn end_because(&mut self, booking: &Live, state: BookingState, why: Option<&Revocation>) {
        match self.partner(booking) {
            Some(original) if booking.replaces(&original) => self.release(&[booking], Some(&original), state, why),
            Some(replacement) => self.release(&[&replacement, booking], None, state, why),
            None => self.release(&[booking], None, state, why),
        }
    }

    /// Frees the units of the `ending` bookings, except those that the `staying` one has too.
    pub fn release(&mut self, ending: &[&Live], staying: Option<&Live>, state: BookingState, why: Option<&Revocation>) {
        let units = |counts: &dyn Fn(&&Live) -> bool| {
            only_in(ending.iter().copied().filter(counts).map(Live::holds), staying.filter(counts).map(Live::holds))
        };
        let ended = match (ending, staying) {
            ([alone], None) => Cow::Borrowed(alone.holds()),
            _ => Cow::Owned(units(&|_| true)),
        };
        match *ending {
            [replacement, original] => {
                self.uncount(replacement, Some(original));
                self.uncount(original, None);
            }
            _ => self.uncount(ending[0], staying),
        }
        if !ending.iter().copied().chain(staying).any(|hold| self.has_lapsed(hold)) {
            self.free(&ended);
        } else {
            // On a side where a hold has lapsed, it has no units left.
            for slot in 0..self.sides.len() {
                let side = &self.sides[slot].state;
                let mut freed = units(&|booking| !side.summary.lapses.contains(booking.ordinal));
                freed.retain(|held| held.ledger == side.ledger);
                self.free(&freed);
            }
        }
        ending.iter().for_each(|booking| self.set_state(booking, state, why));
    }

    pub fn set_state(&mut self, booking: &Live, state: BookingState, why: Option<&Revocation>) {
        self.count_amendment(booking.holds());
        self.record(&booking.name, Event::Entered(booking, state, why));
    }

    /// Its units come free, or every follower is told of their deadlines.
    pub fn count_amendment(&mut self, holds: &[Held<Var>]) {
        if self.book.summary.rules.counts_large_amendments() {
            let work: usize = holds.iter().map(|held| option_work(1, held.units.len())).sum();
            self.sides[0].state.pools.work += work.saturating_sub(ORDINARY_BOOKING_WORK) as u64;
        }
    }

    /// Records that the booking just made under `name` is a held replacement of `original`.
    pub fn link(&mut self, original: Live, name: Name) {
        let link = Link { original: Var(original.ordinal), replacement: Var(self.book.records.len() - 1) };
        [original.name, name].into_iter().for_each(|name| _ = self.record(&name, Event::Linked(link)));
    }

    pub fn amend(&mut self, permissions: &Permissions, body: &Body, verdict: &mut Verdict) -> Role {
        let Some(key) = body.booking() else { return Role::Amendment(None) };
        let booking = self.live(permissions.account, key);
        let ordinal = booking.as_ref().map_or_else(|(_, ordinal)| *ordinal, |live| Some(live.ordinal));
        let legs = match *body {
            Body::Cancel(_) => u8::MAX,
            Body::CancelLegs(CancelLegsBody { legs, .. }) => legs,
            _ => 0,
        };
        let result = match (body, booking) {
            (_, Ok(live)) if let Err((reason, leg)) = self.check_release(&live, legs) => {
                verdict.leg = leg;
                Err(reason)
            }
            (Body::CancelLegs(..), Ok(live)) => self.cancel_legs(live, legs, &mut verdict.leg),
            (Body::Cancel(_) | Body::CancelLegs(..), booking) => {
                self.cancel(Name { account: permissions.account, key: key.clone() }, booking)
            }
            (_, Ok(live)) => self.confirm(permissions, &live),
            (_, Err((state, _))) => Err(why_not_live(state)),
        };
        (verdict.effect, verdict.reason) = (result.ok(), result.err());
        Role::Amendment(ordinal.map(Var))
    }

    fn confirm(&mut self, permissions: &Permissions, hold: &Live) -> Result<Effect, Reason> {
        if hold.hold_until.0 == 0 {
            return Ok(Effect::AlreadyConfirmed);
        }
        if let Some(original) = self.check_confirmation(permissions, hold)? {
            self.supersede(&original, hold);
        } else if let Some(replacement) = self.late_replacement(hold) {
            self.end(&replacement, BookingState::Cancelled);
        }
        self.set_state(hold, BookingState::Booked, None);
        Ok(Effect::Confirmed)
    }

    /// A hold's open replacement, if that would outlast a deadline for cancelling, which binds once the hold is confirmed.
    pub(super) fn late_replacement(&self, hold: &Live) -> Option<Live> {
        let open = self.partner(hold).filter(|_| self.book.summary.rules.originals_bind_replacements())?;
        (hold.first_deadline_ms(!open.answer.trailer.legs.spared)? < open.hold_until.0).then_some(open)
    }

    /// What an answer says of a hold's deadline.
    pub fn expires_ms(&self, hold: &Live) -> Option<u64> {
        let is_bound = |partner: &Live| hold.replaces(partner) && self.book.summary.rules.originals_bind_replacements();
        hold.expires_ms(self.partner(hold).filter(is_bound).as_ref())
    }

    /// Fails if a hold can't be confirmed now. Returns the booking that it would replace.
    pub fn check_confirmation(&mut self, permissions: &Permissions, hold: &Live) -> Result<Option<Live>, Reason> {
        if permissions.barred == Some(Reason::AccountSuspended) {
            return Err(Reason::AccountSuspended);
        }
        let (LegNotes { spared, .. }, rules) = (hold.answer.trailer.legs, self.book.summary.rules);
        let retired = hold.holds().iter().filter(|held| self.retired_ms(held).is_some());
        // What it has kept of a permanent booking was sold before.
        let was_sold =
            |old: Live| old.hold_until.0 == 0 && retired.clone().all(|held| hold.has_kept(held, Some(&old), rules));
        if rules.retiring_bars_confirmation()
            && retired.clone().next().is_some()
            && !self.partner(hold).is_some_and(was_sold)
        {
            return Err(Reason::Retired);
        }
        let original = self.partner(hold).filter(|partner| hold.replaces(partner));
        if let Some(original) = &original {
            let BookSummary { rules, time_ms, .. } = self.book.summary;
            let might_be_held = original.answer.verdict.expires_ms.is_some_and(|end_ms| time_ms < end_ms);
            if !(might_be_held && rules.shortens_held_replacements()) || rules.originals_bind_replacements() {
                self.check_release(original, !spared).map_err(|(reason, _)| reason)?;
            }
            self.await_orders(permissions.author, original)?;
        }
        Ok(original)
    }

    /// Ends a booking in favour of its held replacement.
    pub fn supersede(&mut self, original: &Live, hold: &Live) {
        let kept = hold.holds().iter().filter(|held| hold.has_kept(held, Some(original), self.book.summary.rules));
        self.hand_on(original, &Vec::from_iter(kept.cloned()), hold.ordinal);
        self.release(&[original], Some(hold), BookingState::Replaced, None);
    }

    /// Whether a cancel of these `legs` would free some, which can happen only once for each.
    pub fn would_release(&self, booking: &Live, legs: u8) -> bool {
        let held = booking.legs();
        (legs & held != 0 && legs & !(held | booking.released) == 0)
            && (held & !legs == 0 || self.partner(booking).is_none())
            && self.check_release(booking, legs).is_ok()
    }

    /// Releases those of `legs` that the booking still has. If that is all of them, the booking is cancelled.
    fn cancel_legs(&mut self, booking: Live, legs: u8, unknown: &mut Option<u8>) -> Result<Effect, Reason> {
        let held = booking.legs();
        let beyond = legs & !(held | booking.released);
        if beyond != 0 {
            *unknown = Some(beyond.trailing_zeros() as u8);
            return Err(Reason::UnknownLeg);
        }
        if held & !legs == 0 {
            self.end(&booking, BookingState::Cancelled);
        } else if held & legs == 0 {
            let was_revoked = booking.revoked_legs(&self.book.records, None) & legs != 0;
            return Ok(if was_revoked { Effect::AlreadyRevoked } else { Effect::AlreadyCancelled });
        } else if self.partner(&booking).is_some() {
            return Err(Reason::ReplacementOpen);
        } else {
            self.release_legs(&booking, legs, None);
        }
        Ok(Effect::Released)
    }

    /// The booking has other legs too, and no partner that has a unit of these.
    pub fn release_legs(&mut self, booking: &Live, legs: u8, why: Option<&Revocation>) {
        debug_assert!(booking.legs() & legs != 0 && booking.legs() & !legs != 0);
        let going = Vec::from_iter(booking.holds().iter().filter(|held| legs >> held.leg & 1 == 1).cloned());
        self.count_amendment(&going);
        self.free(&going);
        self.count(booking.name.account, &self.counted(booking.ordinal, &going), u64::saturating_sub);
        self.record(&booking.name, Event::Released(booking, legs, why));
    }

    fn cancel(&mut self, name: Name, booking: Result<Live, NotLive>) -> Result<Effect, Reason> {
        match booking {
            Ok(live) => {
                self.end(&live, BookingState::Cancelled);
                Ok(Effect::Released)
            }
            Err((BookingState::Cancelled, _)) => Ok(Effect::AlreadyCancelled),
            Err((BookingState::Refused, _)) => Ok(Effect::WasRefused),
            Err((BookingState::Expired, _)) => Ok(Effect::AlreadyExpired),
            Err((BookingState::Replaced, _)) => Ok(Effect::AlreadyReplaced),
            Err((BookingState::Revoked, _)) => Ok(Effect::AlreadyRevoked),
            Err((_, Some(_))) => Err(Reason::UnknownBooking),
            Err((_, None)) => {
                if !self.book.records.find(&name, Ordinal::MAX).preempted {
                    self.record(&name, Event::Preempted);
                }
                // The booking may stand in another partition. If it is on its way to this one, the note still bars it.
                if self.book.summary.rules.gives_up_bookings() { Err(Reason::Preempted) } else { Ok(Effect::Preempted) }
            }
        }
    }

    /// What ending a hold counts toward a block's limit.
    pub(super) fn pools_ending_with(&self, hold: &Live) -> usize {
        hold.holds().len() + self.partner(hold).map_or(0, |partner| partner.holds().len())
    }

    /// Ends a hold or an intent, and returns what that counts.
    fn expire_one(&mut self, ordinal: Ordinal) -> Option<usize> {
        let Some(hold) = Live::at(&self.book.records, ordinal, Ordinal::MAX) else {
            return Some(self.drop_intent(&self.book.records.intent(ordinal)?, IntentState::Expired));
        };
        let pools = self.pools_ending_with(&hold);
        self.end(&hold, BookingState::Expired);
        Some(pools)
    }

    /// Ends the holds and intents whose time has come. Accounts take turns, each with its earliest.
    pub fn expire(&mut self) {
        let (holds, now_ms) = (&self.book.holds, self.book.summary.time_ms);
        let is_due = |&(deadline_ms, _): &Deadline| deadline_ms <= now_ms;
        let mut turns = BTreeSet::from_iter(holds.firsts().take_while(|(hold, _)| is_due(hold)).map(Turn::first));
        let due = turns.iter().flat_map(|turn| holds.after(turn.account, None).take_while(is_due));
        self.book.records.prefetch_at(&Vec::from_iter(due.take(EXPIRIES_PREFETCHED).map(|(_, ordinal)| ordinal)));
        let mut pools = 0;
        while pools < EXPIRY_POOLS_MAX
            && let Some(turn) = turns.pop_first()
            && let Some(own) = self.expire_one(turn.hold.1)
        {
            turns.extend(turn.next(&self.book.holds, own, self.book.summary.rules).filter(|next| is_due(&next.hold)));
            pools += own;
        }
    }
}
