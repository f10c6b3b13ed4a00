//! Answers with what a booking holds, and changes nothing.

use chimera_ops::codec::Var;
use chimera_ops::wire::Body;
use chimera_ops::{Reason, Verdict};

use crate::joint::{Market, Permissions};
use crate::records::format::{Answer, Role};

impl Market<'_> {
    /// Fills `answer`, and returns the role of its key's record.
    pub fn attest(&mut self, permissions: &Permissions, body: &Body, answer: &mut Answer) -> Role {
        let (account, ledger) = (self.holder(permissions.account, body), permissions.author.operator());
        let booking = match self.standing(account.zip(body.booking()), answer) {
            Ok(booking) => booking,
            Err(role) => return role,
        };
        answer.holds.extend(booking.holds().iter().filter(|held| ledger.is_none_or(|own| own == held.ledger)).cloned());
        if answer.holds.is_empty() {
            let was_revoked = booking.revoked_legs(&self.book.records, ledger) != 0;
            answer.verdict = Verdict::refused(if was_revoked { Reason::Revoked } else { Reason::Cancelled });
        } else {
            answer.verdict.expires_ms = self.expires_ms(&booking);
            answer.trailer.remarks.terms = booking.answer.trailer.remarks.terms;
        }
        self.count_amendment(&answer.holds);
        // Its record can outlast the booking's, and must not outlast the pools.
        self.sides.iter_mut().for_each(|side| side.state.note_kept(&answer.holds));
        Role::Amendment(Some(Var(booking.ordinal)))
    }
}
