//! Holds that run out while a partner is dark.
//!
//! A confirmation commits only in a block that every ledger decides. So a solo ledger whose chain has none for a hold
//! knows that none can commit before the next merge. It lets the hold *lapse*: its own units come free at once, and the
//! merge's child ends the hold on every ledger before anything can confirm it.

use std::ops::Bound;

use chimera_ops::BookingState;

use crate::joint::Market;
use crate::policy::expiry::{EXPIRY_POOLS_MAX, GAP_DIVISOR, GAP_MS_MIN, LAPSE_WAIT_MS};
use crate::pools::change::Change;
use crate::records::Records;
use crate::records::format::Ordinal;
use crate::records::live::{Live, only_in};
use crate::state::book::Book;
use crate::state::side::Side;
use crate::state::track::Track;

impl Side {
    /// In a solo block: frees this side's units of the holds that are long overdue, earliest first.
    pub fn let_holds_lapse(&mut self, book: &mut Track<Book>, time_ms: u64) -> Result<(), String> {
        const LACKING: &str = "the last joint block of a solo block's chain is unknown";
        let basis = (self.summary.book, self.summary.settled);
        let mark = book.mark(&basis.0).ok_or(LACKING)?;
        let gap_ms = GAP_MS_MIN.max(time_ms.saturating_sub(mark.summary.time_ms) / GAP_DIVISOR);
        let lapses_at = |deadline_ms: u64| deadline_ms.saturating_add(LAPSE_WAIT_MS);
        self.summary.lapses.due_ms = mark.first_deadline_ms.map(lapses_at);
        if self.summary.lapses.due_ms.is_none_or(|due_ms| time_ms < due_ms) {
            return Ok(());
        }
        book.seek(basis.0).then_some(()).ok_or(LACKING)?;
        // A hold that was passed over may have been settled since.
        let scanned = self.summary.lapses.scanned.filter(|(then, _)| *then == basis);
        let after = scanned.map_or(Bound::Unbounded, |(_, last)| Bound::Excluded(last));
        let (mut pools, mut due_ms) = (0, None);
        for (deadline_ms, hold) in book.state.open_holds((after, Bound::Unbounded)) {
            let is_early = time_ms < lapses_at(deadline_ms);
            if is_early || pools >= EXPIRY_POOLS_MAX {
                due_ms = Some(if is_early { lapses_at(deadline_ms).max(time_ms + gap_ms) } else { time_ms });
                break;
            }
            pools += self.lapse(&book.state.records, hold, time_ms).unwrap_or(1);
            self.summary.lapses.scanned = Some((basis, (deadline_ms, hold)));
        }
        self.summary.lapses.due_ms = due_ms;
        Ok(())
    }

    /// Returns how many pools the hold has, unless it can't lapse.
    fn lapse(&mut self, records: &Records, ordinal: Ordinal, time_ms: u64) -> Option<usize> {
        let (lapses, settled) = (&mut self.summary.lapses, self.summary.settled);
        let is_unsettled = |booking: Ordinal| {
            let newest = records.head(booking).and_then(|head| records.find(&head.name, Ordinal::MAX).newest);
            newest.and_then(|newest| records.head(newest)).is_some_and(|head| head.height.0 > settled)
        };
        if lapses.contains(ordinal) || is_unsettled(ordinal) {
            return None;
        }
        let hold = Live::at(records, ordinal, Ordinal::MAX)?;
        if hold.link.and_then(|link| link.other(ordinal)).is_some_and(is_unsettled) {
            return None;
        }
        let partner = hold.partner(records, Ordinal::MAX).filter(|partner| !lapses.contains(partner.ordinal));
        lapses.insert(ordinal, time_ms);
        let freed = if self.summary.rules.lapses_replacements() {
            let replacement = partner.iter().filter(|partner| partner.replaces(&hold));
            replacement.for_each(|replacement| lapses.insert(replacement.ordinal, time_ms));
            hold.ending_with(partner.as_ref())
        } else {
            only_in([hold.holds()], partner.as_ref().map(Live::holds))
        };
        for held in freed.iter().filter(|held| held.ledger == self.ledger) {
            self.pools.change(held.pool.0 as u32, Change::Lapse, &held.units);
        }
        Some(hold.holds().len() + partner.map_or(0, |partner| partner.holds().len()))
    }
}

impl Market<'_> {
    /// In a merge's child, once it has voided: ends every hold that has lapsed on any side.
    pub fn end_lapsed_holds(&mut self) {
        for slot in 0..self.sides.len() {
            for ordinal in self.sides[slot].state.summary.lapses.clone().holds() {
                if let Some(hold) = Live::at(&self.book.records, ordinal, Ordinal::MAX) {
                    self.end(&hold, BookingState::Expired);
                }
            }
        }
    }
}
