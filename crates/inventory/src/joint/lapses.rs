//! Holds that run out while a partner is dark.
//!
//! A confirmation commits only in a block that every ledger decides. So a solo ledger whose chain has none for a hold
//! knows that none can commit before the next merge. It lets the hold *lapse*: its own units come free at once, and the
//! blocks after the merge end the hold on every ledger before any command on it or on those units' pools runs.

use std::collections::BTreeSet;

use chimera_ops::BookingState;
use chimera_ops::codec::Var;
use chimera_ops::wire::Body;

use crate::joint::Market;
use crate::joint::options::{Offer, offers};
use crate::policy::expiry::{EXPIRY_POOLS_MAX, GAP_DIVISOR, GAP_MS_MIN, LAPSE_WAIT_MS};
use crate::pools::change::Change;
use crate::records::Records;
use crate::records::format::{Name, Ordinal};
use crate::records::live::{Live, only_in};
use crate::state::book::Book;
use crate::state::holds::Turn;
use crate::state::side::Side;
use crate::state::track::Track;

impl Side {
    /// In a solo block: frees this side's units of the holds that are long overdue. Accounts take turns.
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
        let scanned = self.summary.lapses.scanned.take().filter(|(then, _)| *then == basis);
        let (mut scanned, holds) = (scanned.map(|(_, last)| last).unwrap_or_default(), &book.state.holds);
        let next = |(_, account)| Some((holds.after(account, scanned.get(&account).copied()).next()?, account));
        let mut turns = BTreeSet::from_iter(holds.firsts().filter_map(next).map(Turn::first));
        let (mut pools, mut early_ms) = (0, None);
        while pools < EXPIRY_POOLS_MAX
            && let Some(turn @ Turn { hold: (deadline_ms, hold), .. }) = turns.pop_first()
        {
            if time_ms < lapses_at(deadline_ms) {
                early_ms = early_ms.into_iter().chain([deadline_ms]).min();
                continue;
            }
            let own = self.lapse(&book.state.records, hold, time_ms).unwrap_or(1);
            scanned.insert_mut(turn.account, turn.hold);
            turns.extend(turn.next(holds, own, self.summary.rules));
            pools += own;
        }
        let next_ms = turns.iter().map(|turn| turn.hold.0).chain(early_ms).min().map(lapses_at);
        self.summary.lapses.due_ms =
            next_ms.map(|at_ms| if time_ms < at_ms { at_ms.max(time_ms + gap_ms) } else { time_ms });
        self.summary.lapses.scanned = Some((basis, scanned));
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
            self.summary.lapses.note_pool(held.pool.0 as u32);
        }
        Some(hold.holds().len() + partner.map_or(0, |partner| partner.holds().len()))
    }
}

impl Market<'_> {
    /// From a merge's child on, once it has voided: ends the next of the holds that have lapsed on any side.
    pub fn end_lapsed_holds(&mut self, follows_merge: bool) {
        let Some(next) = follows_merge.then_some((0, 0)).or(self.book.summary.next_lapsed) else { return };
        let pools_max = if self.book.summary.rules.ends_lapses_in_steps() { EXPIRY_POOLS_MAX } else { usize::MAX };
        let left = self.end_lapsed_from(next, pools_max);
        self.book.summary.next_lapsed = left;
        let ended_at = left.is_none().then_some(self.height);
        self.sides.iter_mut().for_each(|side| side.state.summary.lapses.end_at(ended_at));
    }

    /// Returns where to go on, if any is left.
    fn end_lapsed_from(&mut self, (side, mut first): (usize, Ordinal), pools_max: usize) -> Option<(usize, Ordinal)> {
        let mut pools = 0;
        for slot in side..self.sides.len() {
            for ordinal in self.sides[slot].state.summary.lapses.clone().holds_from(std::mem::take(&mut first)) {
                if pools >= pools_max {
                    return Some((slot, ordinal));
                }
                let hold = Live::at(&self.book.records, ordinal, Ordinal::MAX);
                pools += hold.as_ref().map_or(1, |hold| self.pools_ending_with(hold));
                hold.into_iter().for_each(|hold| self.end(&hold, BookingState::Expired));
            }
        }
        None
    }

    /// Until those have ended, a unit may be free and yet in an open hold, so no pass changes the book.
    pub fn has_lapsed_holds(&self) -> bool {
        self.book.summary.next_lapsed.is_some()
    }

    /// Whether a command could take such a unit, or names such a hold or its partner.
    pub fn touches_lapsed_hold(&self, account: Var, body: &Body, numbers: &[u32]) -> bool {
        let has_freed = |offer: Offer| {
            let lapses = &self.sides[self.slot(offer.choice.ledger)].state.summary.lapses;
            offer.numbers.iter().any(|&pool| lapses.has_freed(pool))
        };
        if body.bundle().is_some_and(|bundle| offers(bundle, numbers).any(has_freed)) {
            return true;
        }
        let name = self.holder(account, body).zip(body.booking().cloned()).map(|(account, key)| Name { account, key });
        let named = name.and_then(|name| Live::find(&self.book.records, name, Ordinal::MAX).ok());
        named.is_some_and(|named| self.partner(&named).iter().chain([&named]).any(|hold| self.has_lapsed(hold)))
    }

    pub fn has_lapsed(&self, hold: &Live) -> bool {
        self.sides.iter().any(|side| side.state.summary.lapses.contains(hold.ordinal))
    }
}
