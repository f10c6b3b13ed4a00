//! What one record has changed of its booking. Feeds show that, and statements add it up.

use chimera_ops::codec::Var;
use chimera_ops::{BookingState, Held, LegNote};
use chimera_types::LedgerId;

use crate::records::Records;
use crate::records::amended::Amended;
use crate::records::format::{Answer, Head, Label, Ordinal, Revocation, Role, first_state};
use crate::records::live::only_in;

#[derive(Clone, Copy)]
pub struct Changed<'a> {
    /// Its holds are those that it has now, or had until it ended.
    pub booking: &'a Answer,
    pub state: BookingState,
    /// 0 if 0.1.0 made the record.
    pub time_ms: u64,
    /// What some legs gave up, if the change is only to those.
    pub released: Option<&'a [Held<Var>]>,
    pub revocation: Option<&'a Revocation>,
    pub amended: Option<&'a Amended<Var>>,
    pub extended_to_ms: Option<u64>,
}

impl<'a> Changed<'a> {
    #[inline]
    pub fn to(state: BookingState, booking: &'a Answer, time_ms: u64, revocation: Option<&'a Revocation>) -> Self {
        Changed { booking, state, time_ms, released: None, revocation, amended: None, extended_to_ms: None }
    }

    #[inline]
    pub fn made(booking: &'a Answer) -> Self {
        Changed::to(first_state(booking), booking, booking.time_ms.0, None)
    }

    /// A ledger hears nothing of others' legs, nor of a booking once its own are gone.
    #[inline]
    pub fn concerns(&self, sees: impl Fn(LedgerId) -> bool) -> bool {
        match self.amended {
            Some(amended) => sees(amended.ledger),
            None => self.released.unwrap_or(&self.booking.holds).iter().any(|held| sees(held.ledger)),
        }
    }

    pub fn notes(&self, sees: impl Fn(LedgerId) -> bool) -> impl Iterator<Item = LegNote> {
        let holds = self.booking.holds.iter().chain(self.released.unwrap_or_default());
        let is_shown = move |label: &&Label| holds.clone().any(|held| held.leg == label.leg && sees(held.ledger));
        self.booking.trailer.labels.iter().filter(is_shown).map(Label::note)
    }

    pub fn reason(&self) -> Option<&'a str> {
        self.amended.map(|own| &*own.reason).or(self.revocation.map(|own| &*own.reason))
    }
}

impl Records {
    /// Shows `visit` what the record at `ordinal` has changed, if it is of a booking.
    pub fn with_change<T>(&self, ordinal: Ordinal, head: &Head, visit: impl FnOnce(Changed) -> T) -> Option<T> {
        let of = match head.role {
            Role::Booking => return Some(visit(Changed::made(&*self.answer(ordinal)?))),
            Role::Status(_, of) | Role::Legs(of, _) | Role::Amended(of) | Role::Extended(of, _) => of.0,
            Role::Intent(of) | Role::Finish(_, of, _) => of.0,
            _ => return None,
        };
        let (_, _, mut booking, before) = self.find(&head.name, ordinal).booking(self).filter(|found| found.0 == of)?;
        if let Role::Amended(_) = head.role {
            let amended = &self.amended(ordinal)?;
            let had = Vec::from_iter(booking.holds.iter().filter(|held| held.leg == amended.leg).cloned());
            let released = &only_in([&had[..]], [&amended.holds[..]]);
            amended.apply_to(&mut booking);
            let unchanged = Changed::to(before, &booking, amended.moment.0.0, None);
            return Some(visit(Changed { released: Some(released), amended: Some(amended), ..unchanged }));
        }
        let mut released = None;
        if let Role::Legs(_, legs) = head.role {
            released = Some(Vec::from_iter(booking.holds.iter().filter(|held| legs >> held.leg & 1 == 1).cloned()));
            booking.holds.retain(|held| legs >> held.leg & 1 == 0);
        }
        let state = if let Role::Status(state, _) = head.role { state } else { before };
        let extended_to_ms = matches!(head.role, Role::Extended(..)).then_some(head.hold_until.0);
        let (time_ms, revocation) = self.note(ordinal);
        let revocation = revocation.filter(|_| !matches!(head.role, Role::Intent(_)));
        let changed = Changed::to(state, &booking, time_ms, revocation.as_ref());
        Some(visit(Changed { released: released.as_deref(), extended_to_ms, ..changed }))
    }
}
