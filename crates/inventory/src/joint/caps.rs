//! Counts the units that each account holds, against the ledgers' caps. Units of retired pools don't count.
//!
//! After a retirement a pass goes over the records, a few in a block, and stops
//! counting the units that it finds. Where the pass stands says of any booking whether that has happened.

use std::borrow::Cow;

use chimera_ops::codec::Var;
use chimera_ops::{Held, Reason};
use chimera_types::LedgerId;

use crate::joint::{Market, Permissions, Refusal};
use crate::policy::recount::{REST_MS_PER_CHUNK, Recount};
use crate::policy::retention::{Pace, STEP_GAP_MS};
use crate::records::format::Ordinal;
use crate::records::live::{Live, only_in};
use crate::storage::CHUNK_ITEMS;

impl Market<'_> {
    pub fn retired_ms(&self, held: &Held<Var>) -> Option<u64> {
        self.pools(held.ledger).retired_ms(held.pool.0 as u32)
    }

    fn was_retired_before(&self, held: &Held<Var>, time_ms: u64) -> bool {
        self.retired_ms(held).is_some_and(|retired_ms| retired_ms < time_ms)
    }

    /// Those of a booking's holds that still count. Units that it shares count for the original.
    pub fn counted<'a>(&self, booking: Ordinal, holds: &'a [Held<Var>]) -> Cow<'a, [Held<Var>]> {
        self.book.summary.v2.recount.counted(booking, holds, |held| self.retired_ms(held))
    }

    /// Takes one step of a pass, if one is due.
    pub fn recount(&mut self, pace: Pace) {
        let (now_ms, mut pass) = (self.book.summary.time_ms, self.book.summary.v2.recount);
        let retired_ms = self.sides.iter().map(|side| side.state.summary.v2.retired_ms).max().unwrap_or(0);
        if pass.due_ms(retired_ms).is_none_or(|due_ms| now_ms < due_ms) {
            return;
        }
        if pass.begun_ms == pass.done_ms {
            pass.begun_ms = now_ms;
        }
        let is_news = |market: &Self, held: &Held<Var>| {
            market.was_retired_before(held, pass.begun_ms) && !market.was_retired_before(held, pass.done_ms)
        };
        let (records, mut found) = (&self.book.records, Vec::new());
        let pruned =
            records.full_chunks().iter().skip((pass.next / CHUNK_ITEMS) as usize).take_while(|full| full.count == 0);
        let start = pass.next.max((pass.next / CHUNK_ITEMS + pruned.count() as u64) * CHUNK_ITEMS);
        pass.rested_ms = now_ms + STEP_GAP_MS;
        // It only reads, so it can take more than the pruning does.
        pass.next = records.visit_bookings(start..start + 4 * pace.records(), |ordinal, _, answer| {
            let is_touched = answer.holds.iter().any(|held| is_news(self, held));
            found.extend(is_touched.then_some(ordinal));
            true
        });
        for ordinal in found {
            let Some(live) = Live::at(&self.book.records, ordinal, Ordinal::MAX) else { continue };
            let original = self.partner(&live).filter(|partner| live.replaces(partner));
            let mut own = only_in([live.holds()], original.as_ref().map(Live::holds));
            own.retain(|held| is_news(self, held));
            self.count(live.name.account, &own, u64::saturating_sub);
        }
        if pass.next == self.book.records.len() {
            let rested_ms = now_ms + (pass.next - self.book.summary.sweep.pruned) / CHUNK_ITEMS * REST_MS_PER_CHUNK;
            pass = Recount { done_ms: pass.begun_ms, next: 0, rested_ms, ..pass };
        }
        self.book.summary.v2.recount = pass;
    }

    /// Stops counting a booking's units, except those that it shares with `other`.
    pub fn uncount(&mut self, booking: &Live, other: Option<&Live>) {
        let own = other.map(|other| only_in([booking.holds()], [other.holds()]));
        let counted = self.counted(booking.ordinal, own.as_deref().unwrap_or(booking.holds()));
        self.count(booking.name.account, &counted, u64::saturating_sub);
    }

    /// Has these of a booking's units count for its `heir`, which a pass may have yet to reach.
    pub fn hand_on(&mut self, booking: &Live, holds: &[Held<Var>], heir: Ordinal) {
        self.count(booking.name.account, &self.counted(heir, holds), u64::saturating_add);
        self.count(booking.name.account, &self.counted(booking.ordinal, holds), u64::saturating_sub);
    }

    /// Refuses a booking that would add to an account's units on a ledger, and leave them above its cap there.
    pub fn check_limits(&self, permissions: &Permissions, old: &[Held<Var>], new: &[Held<Var>]) -> Result<(), Refusal> {
        for (slot, (&ledger, limit)) in self.ledgers.iter().zip(permissions.max_units).enumerate() {
            let Some(limit) = limit else { continue };
            let units = |holds: &[Held<Var>]| -> u64 {
                holds.iter().filter(|held| held.ledger == ledger).map(|held| held.units.len() as u64).sum()
            };
            let held = self.units_held(permissions.account, slot);
            if units(new) > units(old) && held + units(new) > u64::from(limit) + units(old) {
                return Err((Reason::AccountLimit, new.iter().find(|held| held.ledger == ledger).map(|held| held.leg)));
            }
        }
        Ok(())
    }

    /// How far the account is below each ledger's `max_units`.
    pub fn rooms(&self, permissions: &Permissions) -> impl Iterator<Item = (LedgerId, usize)> {
        self.ledgers.iter().zip(permissions.max_units).enumerate().filter_map(|(slot, (&ledger, limit))| {
            Some((ledger, u64::from(limit?).saturating_sub(self.units_held(permissions.account, slot)) as usize))
        })
    }

    pub fn units_held(&self, account: Var, slot: usize) -> u64 {
        self.book.summary.units_held[account.0 as usize * self.ledgers.len() + slot]
    }

    /// Adds to, or subtracts from, the units that an account holds.
    pub fn count(&mut self, account: Var, holds: &[Held<Var>], combine: impl Fn(u64, u64) -> u64) {
        for held in holds {
            let at = account.0 as usize * self.ledgers.len() + self.slot(held.ledger);
            let total = &mut self.book.summary.units_held[at];
            *total = combine(*total, held.units.len() as u64);
        }
    }
}
