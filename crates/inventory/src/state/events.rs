//! Everything that happens to a booking or to an account's key enters the book here, as one more record.
//!
//! Whatever must follow from all changes of bookings, as the open holds do, belongs in [`Book::record`]. Only
//! [`Market::record`](crate::joint::Market::record) calls that, and adds what needs the pools.

use chimera_ops::codec::Var;
use chimera_ops::{BookingState, IntentState};
use chimera_types::Height;

use crate::records::amended::Amended;
use crate::records::format::{Answer, Head, Link, Name, Revocation, Role};
use crate::records::intent::{Intent, Intention};
use crate::records::live::Live;
use crate::state::book::Book;
use crate::storage::Probe;

#[derive(Clone, Copy)]
pub enum Event<'a> {
    /// A key got its answer. For a booking that isn't refused, this is its beginning.
    Answered(Probe, Role, &'a Answer),
    /// A booking was confirmed, or has ended.
    Entered(&'a Live, BookingState, Option<&'a Revocation>),
    /// A booking has released these legs, as bits, and stands with the others.
    Released(&'a Live, u8, Option<&'a Revocation>),
    /// An operator has changed one of its legs.
    Amended(&'a Live, &'a Amended<Var>),
    /// A hold lasts until this later time.
    Extended(&'a Live, u64),
    /// It begins to change its suppliers, and has until this time.
    Intended(&'a Live, &'a Intention, u64),
    /// That has ended.
    Finished(&'a Intent, IntentState),
    /// It is one of the two in a held replacement.
    Linked(Link),
    /// The key was cancelled before it arrived.
    Preempted,
}

impl Book {
    /// Appends the event's record under `name`, and returns its size. The caller moves the units.
    #[inline]
    pub fn record(&mut self, name: Name, height: Height, event: Event) -> usize {
        let (rules, time_ms) = (self.summary.rules, self.summary.time_ms);
        let (role, hold_until) = match event {
            Event::Answered(_, Role::Booking, answer) => (Role::Booking, Var(answer.verdict.expires_ms.unwrap_or(0))),
            Event::Answered(_, role, _) => (role, Var(0)),
            Event::Entered(booking, state, _) => (Role::Status(state, Var(booking.ordinal)), booking.hold_until),
            Event::Released(booking, legs, _) => (Role::Legs(Var(booking.ordinal), legs | booking.released), Var(0)),
            Event::Amended(booking, _) => (Role::Amended(Var(booking.ordinal)), Var(0)),
            Event::Extended(hold, until_ms) => (Role::Extended(Var(hold.ordinal), hold.hold_until), Var(until_ms)),
            Event::Intended(booking, _, until_ms) => {
                self.summary.trip_changes.note_intent(name.account, until_ms);
                (Role::Intent(Var(booking.ordinal)), Var(until_ms))
            }
            Event::Finished(intent, state) => {
                self.summary.trip_changes.note_end(name.account, height);
                (Role::Finish(state, Var(intent.booking), Var(intent.ordinal)), Var(intent.until_ms))
            }
            Event::Linked(link) => (Role::Link(link), Var(0)),
            Event::Preempted => (Role::Preempted, Var(0)),
        };
        let head = Head { name, height: Var(height), hold_until, role };
        self.holds.follow(self.records.len(), &head, true);
        let (is_dated, revocation) = match event {
            Event::Answered(probe, _, answer) => return self.records.append(probe, &head, Some(answer), time_ms),
            Event::Entered(.., revocation) | Event::Released(.., revocation) => (rules.dates_outcomes(), revocation),
            Event::Amended(booking, change) => {
                let probe = self.records.probe(head.name.account, &head.name.key);
                return self.records.append_amended(probe, (&head, booking.ordinal), change, time_ms);
            }
            Event::Intended(_, intention, _) => {
                let probe = self.records.probe(head.name.account, &head.name.key);
                return self.records.append_dated_note(probe, &head, time_ms, Some(intention));
            }
            Event::Extended(..) | Event::Finished(..) => (true, None),
            Event::Linked(_) => (rules.lapses_replacements(), None),
            Event::Preempted => (false, None),
        };
        let probe = self.records.probe(head.name.account, &head.name.key);
        match is_dated {
            true => self.records.append_dated_note(probe, &head, time_ms, revocation),
            false => self.records.append(probe, &head, None, time_ms),
        }
    }
}
