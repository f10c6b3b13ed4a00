//! Holds that run out while a partner is dark.
//!
//! A confirmation commits only in a block that every ledger decides. So a solo ledger whose chain has none for a hold
//! knows that none can commit before the next merge. It lets the hold *lapse*: its own units come free at once, and the
//! merge's child ends the hold on every ledger before anything can confirm it.

use std::ops::Bound;

use chimera_ops::BookingState;
use chimera_types::{CLOCK_TOLERANCE_MS, Hash, Height};
use rpds::RedBlackTreeSetSync;

use crate::book::{Book, Deadline};
use crate::lifecycle::EXPIRY_POOLS_MAX;
use crate::live::{Live, only_in};
use crate::market::Market;
use crate::overdue::OVERDUE_GRACE_MS;
use crate::pools::Change;
use crate::records::{Ordinal, Records};
use crate::side::Side;
use crate::track::Track;

/// How long after its deadline a hold lapses. The block's time may be ahead of one correct clock by the tolerance, and
/// that clock ahead of a reader's by as much. By then no ledger's reader shows the hold as live.
pub const LAPSE_WAIT_MS: u64 = 2 * CLOCK_TOLERANCE_MS + OVERDUE_GRACE_MS;
/// Solo blocks use up a quota. So those made only for holds are this far apart, or this share of the time since
/// the last joint block. That makes about 800 in the day that the longest hold lasts.
const GAP_MS_MIN: u64 = 1_000;
const GAP_DIVISOR: u64 = 100;
/// About what a side keeps for each hold that has lapsed.
pub const LAPSE_BYTES: u64 = 128;

/// The holds that have lapsed on one side. A snapshot needs none of this, since its block has ended them for good.
#[derive(Clone, Default)]
pub struct Lapses {
    /// Every solo block keeps a copy, so the copies share their nodes.
    holds: RedBlackTreeSetSync<Ordinal>,
    /// The height of the merge's child that ended them all. It may yet be voided, so they stay until it is settled.
    ended_at: Option<Height>,
    /// The last hold that was looked at, and the side's joint block and settled height at the time.
    scanned: Option<((Hash, Height), Deadline)>,
    due_ms: Option<u64>,
}

impl Lapses {
    pub fn contains(&self, hold: Ordinal) -> bool {
        self.holds.contains(&hold)
    }

    /// Those that an earlier state of the same side lacks.
    pub fn beyond<'a>(&'a self, earlier: &'a Lapses) -> impl Iterator<Item = Ordinal> {
        let any = self.count() != earlier.count() || earlier.ended_at.is_some();
        self.holds.iter().take_while(move |_| any).copied().filter(|&hold| !earlier.contains(hold))
    }

    pub fn insert(&mut self, hold: Ordinal) {
        self.holds.insert_mut(hold);
        self.ended_at = None;
    }

    /// The merge's child at this height ends them all.
    pub fn end_at(&mut self, height: Height) {
        (self.ended_at, self.due_ms) = (Some(height), None);
    }

    pub fn count(&self) -> u64 {
        self.holds.size() as u64
    }

    /// When another solo block should come for the holds' sake.
    pub fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    pub fn settle(&mut self, height: Height) {
        if self.ended_at.is_some_and(|ended_at| ended_at <= height) {
            *self = Lapses::default();
        }
    }
}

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
            pools += self.lapse(&book.state.records, hold).unwrap_or(1);
            self.summary.lapses.scanned = Some((basis, (deadline_ms, hold)));
        }
        self.summary.lapses.due_ms = due_ms;
        Ok(())
    }

    /// Returns how many pools the hold has, unless it can't lapse.
    fn lapse(&mut self, records: &Records, ordinal: Ordinal) -> Option<usize> {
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
        lapses.insert(ordinal);
        let freed = only_in([hold.holds()], partner.as_ref().map(Live::holds));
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
            for &ordinal in &self.sides[slot].state.summary.lapses.holds.clone() {
                if let Some(hold) = Live::at(&self.book.records, ordinal, Ordinal::MAX) {
                    self.end(&hold, BookingState::Expired);
                }
            }
        }
    }
}
