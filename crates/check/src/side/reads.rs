//! Judges a read of a pool against the replay at its height. Units that it calls pending may be in any state.

use roaring::RoaringBitmap;

use super::{SHARED, Side, list};
use crate::history::{Read, View};
use crate::json::Listing;
use crate::name::Name;
use crate::order::Sighting;
use crate::report::Promise;

impl<'a> Side<'a> {
    pub(super) fn read(&mut self, read: &'a Read) {
        self.line = read.line;
        match &read.view {
            View::Pool { pool, free, booked, pending, .. } => self.read_pool(read, *pool, [free, booked, pending]),
            View::Search(page) => self.search(read, page),
            _ => {}
        }
    }

    pub(super) fn read_pool(&mut self, read: &Read, pool: Name, [free, booked, pending]: [&Listing; 3]) {
        self.visit(pool);
        self.check_closed(pool, free.count() == 0, "has free units");
        match (free, booked, pending) {
            (Listing::Units(free), Listing::Units(booked), Listing::Units(pending)) => {
                self.read_lists(pool, free, booked, pending);
            }
            _ => self.read_counts(pool, free.count(), booked.count(), pending.count()),
        }
        if pending.count() > 0 {
            self.replay.report.cannot_judge("reads that called some units pending (the others are judged)");
        } else if let Some(write) =
            self.pool_states[&pool].changed_by.filter(|n| read.done_ms < self.writes[*n].done_ms)
            && !read.is_overlap
        {
            self.replay.sightings.push(Sighting { write, line: read.line, done_ms: read.done_ms });
        }
    }

    fn read_lists(&mut self, pool: Name, free: &RoaringBitmap, booked: &RoaringBitmap, pending: &RoaringBitmap) {
        let listed = free | booked | pending;
        let is_disjoint = listed.len() == free.len() + booked.len() + pending.len();
        self.replay.report.require(Promise::SoundAnswers, is_disjoint, self.line, || "a unit is listed twice".into());

        self.see_free(pool, free, Promise::TrueReads);
        let vanished = &self.pool_states[&pool].held - &listed;
        if !vanished.is_empty() {
            self.see_unheld(pool, &vanished, Promise::TrueReads);
        }
        let pool_state = self.pool_state(pool);
        let (strange, missing) = (booked - &pool_state.held, &pool_state.free - &listed);
        let unexplained = &strange - &pool_state.unknown;
        pool_state.free -= &missing;
        pool_state.unknown &= &listed;
        pool_state.forget(&strange);
        if !unexplained.is_empty() {
            let message =
                format!("units {} of {pool} are read as booked, but no booking holds them", list(&unexplained));
            self.infer_of_bookings(pool, Promise::TrueReads, false, || message);
        }
        self.forbid(pool, Promise::UnitsConserved, &missing, "are free, but missing from the read");

        if self.doubt(pool).is_none() {
            for unit in self.loose(pool) & booked {
                let Some(holder) = self.holders.get(&(pool, unit)) else { continue };
                // The unit may be the replacement's by now, or the other ledger may have released the hold alone.
                if self.sharers.contains_key(&(pool, unit)) || self.fates[*holder].overdue_ms <= self.window.latest_ms {
                    continue;
                }
                self.replay.evidence.entry(*holder).or_default().live_until = Some((self.place, self.line));
            }
        }
    }

    fn read_counts(&mut self, pool: Name, free: u64, booked: u64, pending: u64) {
        let loose = self.loose(pool).len();
        let pool_state = &self.pool_states[&pool];
        let (known_free, held) = (pool_state.free.len(), pool_state.held.len());
        let (unknown, arriving) = (pool_state.unknown.len(), pool_state.arriving().len());
        let total = free.saturating_add(booked).saturating_add(pending);
        let place = self.place;
        let message = || {
            format!(
                "{pool} is read as {free} free, {booked} booked and {pending} pending at {place}, \
                 but the history has {known_free} free and {held} booked"
            )
        };
        let shows_bookings = booked.saturating_add(pending) + loose >= held;
        self.replay.report.require(Promise::TrueReads, shows_bookings, self.line, message);
        let is_conserved = (known_free + held..=known_free + held + unknown + arriving).contains(&total);
        self.infer(&[pool], Promise::UnitsConserved, is_conserved, message);
        if (is_conserved || self.may_be_retired(pool) || self.doubt(pool) == Some(SHARED)) && shows_bookings {
            self.infer_of_bookings(pool, Promise::TrueReads, booked <= held + unknown, message);
        }
        if total == known_free + held && self.doubt(pool).is_none() {
            self.pool_state(pool).unknown.clear();
        }
    }
}
