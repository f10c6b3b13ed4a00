//! Bookings that hold units, and the units that a booking shares with its open replacement.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::{BookingState, Held, Reason, Units};
use chimera_types::{LedgerId, Rules};

use crate::records::Records;
use crate::records::amended::Amended;
use crate::records::format::{Answer, Label, Link, Name, Ordinal};

pub fn why_not_live(state: BookingState) -> Reason {
    match state {
        BookingState::Cancelled => Reason::Cancelled,
        BookingState::Expired => Reason::Expired,
        BookingState::Replaced => Reason::Replaced,
        BookingState::Revoked => Reason::Revoked,
        _ => Reason::UnknownBooking,
    }
}

/// A booking that is booked or held.
pub struct Live {
    pub ordinal: Ordinal,
    pub name: Name,
    /// 0 once it needs no confirmation.
    pub hold_until: Var,
    pub answer: Box<Answer>,
    /// The last held replacement that it was a part of, which may have ended since.
    pub link: Option<Link>,
    /// How many held replacements it has had.
    pub links: usize,
    /// Its open [intent](super::intent), and how many it has had.
    pub intent: Option<Ordinal>,
    pub intents: usize,
    /// The legs that it has released, as bits.
    pub released: u8,
}

/// The state of a key that holds nothing, and the ordinal of its answer if it has one.
pub type NotLive = (BookingState, Option<Ordinal>);

/// Each leaves a record under the old booking's key, and looking a key up reads all of its records.
const HELD_REPLACEMENTS_MAX: usize = 32;

impl Live {
    /// The first of these `legs` that can't be released any more, by the deadline that it was made under. A hold has none.
    fn late_leg(&self, legs: u8, time_ms: u64) -> Option<u8> {
        let is_late = |(leg, until_ms): &&(u8, Var)| (legs & !self.released) >> leg & 1 == 1 && until_ms.0 <= time_ms;
        self.answer.trailer.cancel_until.iter().find(is_late).filter(|_| self.hold_until.0 == 0).map(|&(leg, _)| leg)
    }

    /// Why some of these `legs` can't be released, and the first of those.
    pub fn fixed_leg(&self, legs: u8, time_ms: u64) -> Option<(Reason, u8)> {
        let is_marked = |label: &&Label| (legs & !self.released) >> label.leg & 1 == 1 && !label.mark.is_empty();
        let marked = self.answer.trailer.labels.iter().find(is_marked).filter(|_| self.hold_until.0 == 0);
        let late = || self.late_leg(legs, time_ms).map(|leg| (Reason::CancelUntilMs, leg));
        marked.map(|label| (Reason::Marked, label.leg)).or_else(late)
    }

    /// The first deadline for cancelling one of these `legs`. It doesn't bind a hold.
    pub fn first_deadline_ms(&self, legs: u8) -> Option<u64> {
        let is_meant = |(leg, _): &&(u8, Var)| (legs & !self.released) >> leg & 1 == 1;
        self.answer.trailer.cancel_until.iter().filter(is_meant).map(|(_, until_ms)| until_ms.0).min()
    }

    /// When it expires, or else when the first of these `legs` can no longer be released.
    pub fn releasable_until_ms(&self, legs: u8) -> Option<u64> {
        if self.hold_until.0 > 0 { Some(self.hold_until.0) } else { self.first_deadline_ms(legs) }
    }

    /// For a held replacement: until when its original allows it to be confirmed.
    pub fn allowed_until_ms(&self, original: &Live) -> Option<u64> {
        original.releasable_until_ms(!self.answer.trailer.legs.spared)
    }

    /// The deadline of a hold. A replacement that was made under older rules may have been given more than its original allows.
    pub fn expires_ms(&self, original: Option<&Live>) -> Option<u64> {
        let allowed_ms = original.and_then(|original| self.allowed_until_ms(original));
        Some(self.hold_until.0.min(allowed_ms.unwrap_or(u64::MAX))).filter(|_| self.hold_until.0 > 0)
    }

    /// Why its other replacements allow none now. It `stands` on beside one that is held.
    pub fn why_not_replaceable(&self, partner: Option<&Live>, stands: bool) -> Option<Reason> {
        match partner {
            _ if self.intent.is_some() => Some(Reason::ReplacementOpen),
            Some(partner) => (stands || self.replaces(partner)).then_some(Reason::ReplacementOpen),
            None => (stands && self.links + self.intents >= HELD_REPLACEMENTS_MAX).then_some(Reason::TooComplex),
        }
    }

    /// Looks a booking up in the records before `end`.
    pub fn find(records: &Records, name: Name, end: Ordinal) -> Result<Live, NotLive> {
        let found = records.find(&name, end);
        let Some((ordinal, _, answer, state)) = found.booking(records) else {
            return Err((BookingState::Unknown, found.first.map(|(ordinal, _)| ordinal)));
        };
        let hold_until = match state {
            BookingState::Booked => Var(0),
            BookingState::Held => Var(answer.verdict.expires_ms.unwrap_or(0)),
            ended => return Err((ended, Some(ordinal))),
        };
        // A key that was pruned and used again may still have its earlier booking's link.
        let links = || found.links.iter().filter(|(_, link)| link.other(ordinal).is_some());
        let link = links().max_by_key(|(at, _)| *at).map(|&(_, link)| link);
        let links = links().filter(|(_, link)| link.original.0 == ordinal).count();
        let (intent, intents, released) = (found.open_intent(), found.intents(ordinal), found.released_legs(ordinal));
        Ok(Live { ordinal, name, hold_until, answer, link, links, intent, intents, released })
    }

    /// A booking that has ended, as it last stood, with the record and the kind of its end.
    pub fn before_end(records: &Records, name: Name) -> Option<(Live, Ordinal, BookingState)> {
        let found = records.find(&name, Ordinal::MAX);
        let ((.., state), (end, ..)) = (found.booking(records)?, found.status?);
        let has_ended = !matches!(state, BookingState::Booked | BookingState::Held);
        Some((Live::find(records, name, end).ok().filter(|_| has_ended)?, end, state))
    }

    /// The same for a hold that has expired.
    pub fn before_expiry(records: &Records, name: Name) -> Option<(Live, Ordinal)> {
        let (hold, expiry, state) = Live::before_end(records, name)?;
        (state == BookingState::Expired).then_some((hold, expiry))
    }

    pub fn at(records: &Records, ordinal: Ordinal, end: Ordinal) -> Option<Live> {
        Live::find(records, records.head(ordinal)?.name, end).ok().filter(|live| live.ordinal == ordinal)
    }

    /// Its open replacement, or the booking that it would replace.
    pub fn partner(&self, records: &Records, end: Ordinal) -> Option<Live> {
        Live::at(records, self.link?.other(self.ordinal)?, end)
    }

    /// Whether it is the later of the two in a held replacement.
    pub fn replaces(&self, partner: &Live) -> bool {
        self.ordinal > partner.ordinal
    }

    /// The units that come free if it ends: its open replacement's too, and none of the booking's that it would replace.
    pub fn ending_with(&self, partner: Option<&Live>) -> Vec<Held<Var>> {
        match partner {
            Some(replacement) if replacement.replaces(self) => only_in([self.holds(), replacement.holds()], None),
            original => only_in([self.holds()], original.map(Live::holds)),
        }
    }

    /// For a held replacement: whether these units of it were sold before. It may have added others to a leg that it keeps.
    pub fn has_kept(&self, held: &Held<Var>, original: Option<&Live>, rules: Rules) -> bool {
        let had = |old: &Live| only_in([std::slice::from_ref(held)], [old.holds()]).is_empty();
        self.answer.trailer.legs.kept >> held.leg & 1 == 1 && (!rules.changes_trips() || original.is_none_or(had))
    }

    pub fn is_overdue(&self, time_ms: u64) -> bool {
        (1..=time_ms).contains(&self.hold_until.0)
    }

    /// The legs that it has, as bits.
    pub fn legs(&self) -> u8 {
        legs_of(self.holds())
    }

    /// Those of them of which `other` has a unit too.
    pub fn legs_shared_with(&self, other: &Live) -> u8 {
        legs_of(self.holds().iter().filter(|held| {
            let mut alike = other.holds().iter().filter(|own| (own.ledger, own.pool) == (held.ledger, held.pool));
            alike.any(|own| !own.units.intersection(&held.units).is_empty())
        }))
    }

    /// The legs that it has lost to revocations, by any ledger or by this one.
    pub fn revoked_legs(&self, records: &Records, ledger: Option<LedgerId>) -> u8 {
        records.find(&self.name, Ordinal::MAX).revoked_legs(records, self.ordinal, ledger)
    }

    /// Oldest first.
    pub fn amendments(&self, records: &Records, end: Ordinal) -> Vec<Amended<Var>> {
        records.find(&self.name, end).amendments(records, self.ordinal).map(|(_, amended)| amended).collect()
    }

    pub fn holds(&self) -> &[Held<Var>] {
        &self.answer.holds
    }
}

pub fn legs_of<'a, P: 'a>(holds: impl IntoIterator<Item = &'a Held<P>>) -> u8 {
    holds.into_iter().fold(0, |bits, held| bits | 1 << held.leg)
}

type Holds<'a> = &'a [Held<Var>];

/// The units that are in any of `some` and none of `others`, each once.
pub fn only_in<'a>(
    some: impl IntoIterator<Item = Holds<'a>>,
    others: impl IntoIterator<Item = Holds<'a>>,
) -> Vec<Held<Var>> {
    let mut pools: BTreeMap<(LedgerId, Var), Held<Var>> = BTreeMap::new();
    for held in some.into_iter().flatten() {
        let empty = || Held { leg: held.leg, ledger: held.ledger, pool: held.pool, units: Units::default() };
        let all = pools.entry((held.ledger, held.pool)).or_insert_with(empty);
        held.units.runs().iter().for_each(|&run| all.units.insert(run));
    }
    for held in others.into_iter().flatten() {
        pools.entry((held.ledger, held.pool)).and_modify(|all| all.units = all.units.without(&held.units));
    }
    pools.into_values().filter(|held| !held.units.is_empty()).collect()
}
