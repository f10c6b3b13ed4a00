//! A shared pool's units are neither doubled nor lost by pulls, nor any pool's when its ledger leaves a partner.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;

use super::{Uses, holds_of};
use crate::amending::of_leg;
use crate::expiry::CLOCK_SLACK_MS;
use crate::history::{History, Read, View};
use crate::json::Listing;
use crate::name::Name;
use crate::placement::held_until_ms;
use crate::report::{Promise, Report};
use crate::side::list;
use crate::stock::Pool;

/// A pull counts for 30 s after its booking, and its units then have this much longer to arrive.
const PULLS_OVER_MS: f64 = 40_000.0;
/// A pulled unit leaves for the base chain within 11 s of coming free, and then has this much longer to arrive.
const HOMING_OVER_MS: f64 = 20_000.0;

/// A `latest` read of a pool, with the units or the number that it shows in any state but pending, and in all states.
struct Sighting<'a> {
    read: &'a Read,
    settled: Listing,
    all: Listing,
}

impl<'a> Uses<'a> {
    pub(super) fn check_reads(&self, history: &History, report: &mut Report) {
        let mut sightings = BTreeMap::<Pool, Vec<Sighting>>::new();
        for read in history.reads.iter().filter(|read| read.is_latest) {
            if let (View::Pool { pool, free, booked, pending, .. }, Some(ledger)) = (&read.view, read.chain.ledger)
                && (self.rules.ever((ledger, *pool)).any(|rules| rules.shared) || self.left_ms(ledger).is_some())
            {
                let settled = free.clone().and(Some(booked.clone()));
                let all = settled.clone().and(Some(pending.clone()));
                sightings.entry((ledger, *pool)).or_default().push(Sighting { read, settled, all });
            }
        }
        for (pool, sightings) in sightings {
            sightings.iter().for_each(|sighting| self.check_not_doubled(pool, sighting, report));
            self.check_all_found(pool, &sightings, report);
        }
    }

    /// By when the ledger had last left a partner, if it ever did.
    fn left_ms(&self, ledger: Name) -> Option<f64> {
        self.origins.departures(ledger, ledger).map(|[_, done_ms]| done_ms).reduce(f64::max)
    }

    /// A read shows no unit that a booking in another partition holds throughout, or that was never stocked.
    fn check_not_doubled(&self, pool: Pool, Sighting { read, settled, .. }: &Sighting, report: &mut Report) {
        let mut elsewhere = RoaringBitmap::new();
        for (number, write) in self.bookings_of(pool) {
            let is_earlier = write.chain.partition != read.chain.partition && write.done_ms < read.sent_ms;
            let lasts = |hold: &&_| read.done_ms < held_until_ms(self.writes, write, self.fates.of[number], hold);
            holds_of(write, pool).filter(|_| is_earlier).filter(lasts).for_each(|hold| elsewhere |= hold.set());
        }
        let others = self.origins.all_units(pool).map(|stock| stock - &elsewhere);
        let fits = match settled {
            Listing::Units(units) => units.is_disjoint(&elsewhere) && others.is_none_or(|rest| units.is_subset(&rest)),
            Listing::Count(count) => others.is_none_or(|rest| *count <= rest.len()),
        };
        report.require(Promise::UnitsConserved, fits, read.line, || {
            format!("{} shows units of {} that are booked elsewhere, or don't exist", read.chain.partition, pool.1)
        });
    }

    /// By when the pulled units have gone home that may have been free before `read_ms`, if any may have been pulled.
    fn home_by_ms(&self, pool: Pool, pulled_ms: f64, read_ms: f64) -> Option<f64> {
        let mut away = self.bookings_of(pool).filter(|(_, write)| write.chain.partition != pool.0).peekable();
        away.peek()?;
        let holds = away.flat_map(|(number, write)| holds_of(write, pool).map(move |hold| (number, write, hold)));
        let free_ms = holds.filter_map(|(number, write, hold)| {
            let fate = self.fates.of[number];
            (held_until_ms(self.writes, write, fate, hold) <= read_ms).then_some(())?;
            let hold_ms = write.op.hold_ms.filter(|_| fate.overdue_ms.is_finite());
            let expired_ms =
                hold_ms.map(|hold_ms| write.done_ms + hold_ms as f64 + write.gained_ms()[1] + CLOCK_SLACK_MS);
            let (taker, write) = (write, write.amends.map_or(write, |booking| &self.writes[booking]));
            let moves =
                of_leg(self.writes, write, hold.leg).filter(|next| next.takes_units() && next.place > taker.place);
            let cancels = write.losses.iter().flat_map(|losses| &losses.known).filter(|(_, legs, _)| legs.has(hold));
            let cancelled_ms = cancels.map(|&(.., cancel)| self.writes[cancel].done_ms);
            let revoked_ms = [write.revoked_ms[1], write.leg_revoked_ms(hold.leg)[1]];
            Some(
                cancelled_ms
                    .chain(moves.map(|next| next.done_ms))
                    .chain(revoked_ms)
                    .chain(expired_ms)
                    .fold(self.ended_ms(number), f64::min),
            )
        });
        Some(free_ms.fold(pulled_ms, f64::max) + HOMING_OVER_MS)
    }

    /// After the pool's last write, the last reads of its partitions show each unit once.
    fn check_all_found(&self, pool: Pool, sightings: &[Sighting], report: &mut Report) {
        let Some(mut missing) =
            self.origins.all_units(pool).filter(|_| self.is_whole(pool) && !self.counts.covers(pool))
        else {
            return;
        };
        let mut partitions: BTreeSet<Name> = self.origins.listed(pool).map(|(partition, _)| *partition).collect();
        let mut quiet_ms = f64::NEG_INFINITY;
        for (_, write) in self.of(pool) {
            partitions.extend([write.chain.partition, write.op.partition].into_iter().chain(write.op.to));
            quiet_ms = quiet_ms.max(write.attempted_ms[1]);
        }
        let last_read = |&partition: &Name| {
            let here =
                sightings.iter().filter(|one| one.read.chain.partition == partition && quiet_ms < one.read.sent_ms);
            let lists = here
                .filter_map(|one| if let Listing::Units(units) = &one.all { Some((one.read, units)) } else { None });
            lists.max_by(|a, b| a.0.sent_ms.total_cmp(&b.0.sent_ms))
        };
        // A base chain has its ledger's name.
        partitions.extend(last_read(&pool.0).map(|_| pool.0));
        let named = partitions.iter().filter(|partition| !partition.as_str().is_empty());
        let Some(reads) = named.map(last_read).collect::<Option<Vec<_>>>() else { return };
        let mut doubled = RoaringBitmap::new();
        for (_, units) in &reads {
            doubled |= *units - &missing;
            missing -= *units;
        }
        let is_whole = missing.is_empty() && doubled.is_empty();
        let read_ms = reads.iter().map(|(read, _)| read.done_ms).fold(f64::NEG_INFINITY, f64::max);
        let home_ms = self.home_by_ms(pool, quiet_ms + PULLS_OVER_MS, read_ms);
        let home_ms = self
            .left_ms(pool.0)
            .map(|ms| ms.max(quiet_ms) + HOMING_OVER_MS)
            .into_iter()
            .chain(home_ms)
            .reduce(f64::max);
        if !is_whole && reads.iter().any(|(read, _)| read.sent_ms < home_ms.unwrap_or(quiet_ms + PULLS_OVER_MS)) {
            return report.cannot_judge("units of shared pools that a pull may still have had on their way");
        }
        if !is_whole && doubled.is_empty() && home_ms.is_some() && !partitions.contains(&pool.0) {
            return report
                .cannot_judge("units of shared pools that may have gone home to a base chain that wasn't read");
        }
        let line = reads.iter().map(|(read, _)| read.line).max().unwrap_or_default();
        report.require(Promise::UnitsConserved, is_whole, line, || {
            format!("units {} of {} are in no partition, and {} in two", list(&missing), pool.1, list(&doubled))
        });
    }
}
