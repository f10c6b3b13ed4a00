//! Puts together all records of one name, and so what has become of its booking.

use chimera_ops::BookingState;
use chimera_ops::codec::Var;
use chimera_types::LedgerId;

use crate::records::Records;
use crate::records::amended::Amended;
use crate::records::format::{Answer, Head, Link, Name, Ordinal, Revocation, Role, first_state};
use crate::storage::Probe;

/// What the records say about one name.
#[derive(Default)]
pub struct Found {
    /// The record that has its answer.
    pub first: Option<(Ordinal, Head)>,
    /// The last change of state: its own ordinal, the state and the booking.
    pub(super) status: Option<(Ordinal, BookingState, Ordinal)>,
    /// Each with its own ordinal, in no order.
    pub links: Vec<(Ordinal, Link)>,
    /// For each release of some legs: its own ordinal, the booking, and the legs that it had released by then.
    released: Vec<(Ordinal, Ordinal, u8)>,
    /// For each amendment, its own ordinal and the booking, in order.
    amended: Vec<(Ordinal, Ordinal)>,
    /// For each extension, its own ordinal, the hold and its new deadline.
    extended: Vec<(Ordinal, Ordinal, u64)>,
    /// For each intent, its own ordinal and the booking. And the ordinals of those that have ended.
    intents: Vec<(Ordinal, Ordinal)>,
    finished: Vec<Ordinal>,
    pub preempted: bool,
    pub newest: Option<Ordinal>,
}

impl Found {
    /// The legs that a booking has released, as bits.
    pub fn released_legs(&self, booking: Ordinal) -> u8 {
        self.released.iter().filter(|(_, of, _)| *of == booking).fold(0, |all, (.., legs)| all | legs)
    }

    /// Those of them that were revoked, by any ledger or by this one.
    pub fn revoked_legs(&self, records: &Records, booking: Ordinal, ledger: Option<LedgerId>) -> u8 {
        let own = || self.released.iter().filter(|(_, of, _)| *of == booking);
        let counts = |at: Ordinal| records.note(at).1.is_some_and(|by| ledger.is_none_or(|ledger| ledger == by.ledger));
        let before = |at: Ordinal| own().filter(|(earlier, ..)| *earlier < at).fold(0, |all, (.., legs)| all | legs);
        own().filter(|(at, ..)| counts(*at)).fold(0, |all, &(at, _, legs)| all | (legs & !before(at)))
    }

    /// The first revocation of some of a booking's legs that came after the record `since`.
    pub fn revocation_since(&self, records: &Records, booking: Ordinal, since: Ordinal) -> Option<Revocation> {
        let later = self.released.iter().filter(|(at, of, _)| *of == booking && *at > since);
        later.filter_map(|&(at, ..)| Some((at, records.note(at).1?))).min_by_key(|(at, _)| *at).map(|(_, why)| why)
    }

    pub fn intents(&self, booking: Ordinal) -> usize {
        self.intents.iter().filter(|(_, of)| *of == booking).count()
    }

    /// It stays open if its booking ends.
    pub fn open_intent(&self) -> Option<Ordinal> {
        self.intents.iter().map(|&(at, _)| at).find(|at| !self.finished.contains(at))
    }

    /// A booking's amendments, oldest first, each with the ordinal of its record.
    pub fn amendments(&self, records: &Records, booking: Ordinal) -> impl Iterator<Item = (Ordinal, Amended<Var>)> {
        let own = self.amended.iter().filter(move |(_, of)| *of == booking);
        own.filter_map(|&(at, _)| Some((at, records.amended(at)?)))
    }

    /// The deadlines that extensions have given a hold, in no order, each after the ordinal of its record.
    pub fn extensions(&self, hold: Ordinal) -> impl Iterator<Item = (Ordinal, u64)> {
        self.extended.iter().filter(move |(_, of, _)| *of == hold).map(|&(at, _, until_ms)| (at, until_ms))
    }

    /// The booking that the name belongs to as it is amended or extended, less the legs that it has released, and its state.
    pub fn booking(&self, records: &Records) -> Option<(Ordinal, &Head, Box<Answer>, BookingState)> {
        let (ordinal, head) = self.first.as_ref().filter(|(_, head)| head.role == Role::Booking)?;
        let (mut answer, released) = (records.answer(*ordinal)?, self.released_legs(*ordinal));
        self.amendments(records, *ordinal).for_each(|(_, amended)| amended.apply_to(&mut answer));
        answer.verdict.expires_ms =
            self.extensions(*ordinal).map(|(_, until_ms)| until_ms).max().or(answer.verdict.expires_ms);
        if released != 0 {
            answer.holds.retain(|held| released >> held.leg & 1 == 0);
        }
        let state = match self.status {
            Some((_, state, booking)) if booking == *ordinal => state,
            _ => first_state(&answer),
        };
        Some((*ordinal, head, answer, state))
    }
}

impl Records {
    /// The key of the booking that the one at `hold` was made to replace. That one's link is the very next record.
    pub fn original_of(&self, hold: Ordinal) -> Option<String> {
        let Head { name, role, .. } = (hold + 1 < self.len()).then(|| self.head(hold + 1))??;
        let is_link = matches!(role, Role::Link(link) if link.replacement.0 == hold && link.original.0 != hold);
        is_link.then(|| name.key.to_string())
    }

    pub fn find_at(&self, probe: Probe, name: &Name, end: Ordinal) -> Found {
        let mut found = Found::default();
        for ordinal in self.candidates(probe, end) {
            let Some(head) = self.head(ordinal).filter(|head| head.name == *name) else { continue };
            found.newest = found.newest.max(Some(ordinal));
            match head.role {
                Role::Status(_, _) if found.status.is_some_and(|(newer, ..)| newer > ordinal) => {}
                Role::Status(state, booking) => found.status = Some((ordinal, state, booking.0)),
                Role::Link(link) => found.links.push((ordinal, link)),
                Role::Legs(booking, legs) => found.released.push((ordinal, booking.0, legs)),
                Role::Amended(booking) => {
                    found.amended.insert(found.amended.partition_point(|&(at, _)| at < ordinal), (ordinal, booking.0))
                }
                Role::Extended(hold, _) => found.extended.push((ordinal, hold.0, head.hold_until.0)),
                Role::Intent(booking) => found.intents.push((ordinal, booking.0)),
                Role::Finish(.., intent) => found.finished.push(intent.0),
                Role::Preempted => found.preempted = true,
                _ => found.first = Some((ordinal, head)),
            }
        }
        found
    }
}
