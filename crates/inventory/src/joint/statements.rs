//! Keeps a [running total](chimera_ops::Total) of the changes between each account and each ledger.
//!
//! Totals are part of the book, so pruning leaves them alone, and a merge takes them back with the blocks that it voids.
//! They take in a block's changes at its end, so a statement covers just the heights below its own.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Author, BookingState, Details, Held, Lines, Stated, StatementBody, Units};

use crate::joint::{Market, Permissions};
use crate::records::changed::Changed;
use crate::records::format::{Answer, Name, Role};
use crate::state::book::Book;
use crate::state::events::Event;
use crate::state::side::Side;

impl Market<'_> {
    /// Appends the event's record under `name`, and returns its size. The caller moves the units.
    #[inline]
    pub fn record(&mut self, name: &Name, event: Event) -> usize {
        let size = self.book.record(name.clone(), self.height, event);
        let Book { summary, records, lines, .. } = &mut *self.book;
        let mut add = |changed: Changed| {
            let sides = self.sides.iter().map(|side| &side.state).zip(lines.entry(name.account).or_default());
            sides.for_each(|(side, lines)| side.add_line(lines, &name.key, &changed));
        };
        match event {
            _ if !summary.rules.keeps_totals() => {}
            Event::Answered(_, Role::Booking, answer) => add(Changed::made(answer)),
            Event::Answered(..) | Event::Linked(_) | Event::Preempted | Event::Intended(..) | Event::Finished(..) => {}
            // One that is replaced has been split, and lacks what its replacement keeps.
            Event::Entered(booking, state, why) if state != BookingState::Replaced => {
                add(Changed::to(state, &booking.answer, summary.time_ms, why))
            }
            _ => {
                let ordinal = records.len() - 1;
                records.head(ordinal).and_then(|head| records.with_change(ordinal, &head, add));
            }
        }
        size
    }

    /// At the end of a joint block.
    pub fn add_up(&mut self) {
        let Book { summary, lines, .. } = &mut *self.book;
        for (account, all) in std::mem::take(lines) {
            for (&ledger, lines) in self.ledgers.iter().zip(&all).filter(|(_, lines)| !lines.is_empty()) {
                let total = summary.totals.get(&(account, ledger)).copied().unwrap_or_default();
                summary.totals.insert_mut((account, ledger), total.after(self.height, lines));
            }
        }
    }

    /// Fills `answer`, and returns the role of its key's record.
    pub fn draw_statement(&self, permissions: &Permissions, body: &StatementBody, answer: &mut Answer) -> Role {
        let account = match permissions.author {
            Author::Account(own) => own.clone(),
            Author::Operator(_) => body.account.clone().unwrap_or_default(),
        };
        let (summary, ledger) = (&self.book.summary, body.ledger);
        let total = summary.number_of(&account).and_then(|number| summary.totals.get(&(number, ledger)));
        answer.trailer.stated = Some(Stated { ledger, account, total: total.copied().unwrap_or_default() }.into());
        Role::Business
    }
}

impl Side {
    #[inline]
    fn add_line(&self, lines: &mut Lines, key: &Key, changed: &Changed) {
        if changed.concerns(|ledger| ledger == self.ledger) {
            let Changed { booking, state, time_ms, released, revocation, extended_to_ms, .. } = *changed;
            let is_plain = (booking.trailer.remarks.terms.is_none() && booking.trailer.labels.is_empty())
                && (released.is_none() && revocation.is_none() && extended_to_ms.is_none());
            lines.push((key, state, time_ms), self.own(&booking.holds), (!is_plain).then(|| self.details(changed)));
        }
    }

    #[inline]
    fn own<'a>(&self, holds: &'a [Held<Var>]) -> impl Iterator<Item = (u8, PoolDigest, &'a Units)> {
        let own = holds.iter().filter(|held| held.ledger == self.ledger);
        own.map(|held| (held.leg, self.pools.digest(held.pool.0 as u32), &held.units))
    }

    #[inline(never)]
    fn details<'a>(&self, changed: &Changed<'a>) -> Details<'a> {
        let released = self.own(changed.released.unwrap_or_default());
        Details {
            terms: changed.booking.trailer.remarks.terms,
            released: released.map(|(leg, pool, units)| (leg, pool, units.clone())).collect(),
            notes: changed
                .notes(|ledger| ledger == self.ledger)
                .map(|note| (note.leg, note.mark, note.terms))
                .collect(),
            amended: changed.amended.map(|own| (own.leg, own.waives, own.mark.as_deref())),
            is_revoker: changed.revocation.map(|by| by.ledger == self.ledger),
            reason: changed.reason(),
            extended_to_ms: changed.extended_to_ms,
        }
    }
}
