//! Nothing is sold beyond a supplier's count, and one that comes late changes nothing.

use roaring::RoaringBitmap;

use super::{Uses, holds_of};
use crate::history::{History, Read, View};
use crate::json::{Capacity, Hold, Kind, Outcome, Status, Wanted};
use crate::keys::Write;
use crate::name::Name;
use crate::placement::held_until_ms;
use crate::report::{Promise, Report};
use crate::stock::Pool;

/// Some units that were certainly held from their write's answer until some time.
struct Holding<'a> {
    taker: &'a Write<'a>,
    hold: &'a Hold,
    until_ms: f64,
    /// The highest count under which they may have been sold. Nothing if they needed none, or were only kept.
    most: Option<u64>,
}

impl Holding<'_> {
    fn precedes(&self, other: &Holding) -> bool {
        let (own, other) = (self.taker, other.taker);
        own.known_ms < other.sent_ms || (own.chain == other.chain && own.place <= other.place)
    }
}

impl Uses<'_> {
    pub(super) fn check_capacities(&self, history: &History, report: &mut Report) {
        let mut pools = Vec::from_iter(self.counts.pools());
        pools.sort_unstable();
        pools.into_iter().for_each(|pool| self.check_sales(pool, report));
        for (write, outcome) in self.writes.iter().filter_map(|write| Some((write, write.outcome?))) {
            let is_right = match write.op.op {
                Kind::SetCapacity => self.fits_versions(write, outcome),
                Kind::Book => self.treats_units_as_tokens(write, outcome),
                Kind::Stock | Kind::SetRules => self.leaves_counts(write, outcome),
                _ => None,
            };
            is_right.into_iter().for_each(|is_right| {
                report.require(Promise::WithinCapacity, is_right, write.line, || {
                    format!("the answer to {:?} doesn't fit the counts of its pools", write.op.key)
                })
            });
        }
        for read in &history.reads {
            match &read.view {
                View::Pool { pool, capacity, .. } => self.check_shown(read, *pool, *capacity, report),
                View::Search(page) => {
                    page.rows.iter().for_each(|row| self.check_shown(read, row.pool, row.capacity, report))
                }
                _ => {}
            }
        }
    }

    /// Of the units that are held at one time, the last to be sold has met all the others. So it is enough that whichever may have
    /// been the last was sold under a count that is too low for them.
    fn check_sales(&self, pool: Pool, report: &mut Report) {
        let mut all = Vec::new();
        for (number, taker) in self.bookings_of(pool) {
            for hold in holds_of(taker, pool) {
                let mut counts = self.counts.between(pool, taker.span());
                let most = counts.try_fold(0, |most, count| Some(count.units?.max(most)));
                let until_ms = held_until_ms(self.writes, taker, self.fates.of[number], hold);
                let mut had = taker.amends.iter().flat_map(|&booking| self.writes[booking].holds_before(taker.place));
                let is_regained =
                    had.any(|old| (old.leg, old.pool) == (hold.leg, hold.pool) && hold.set().is_subset(&old.set()));
                let most = most.filter(|_| taker.op.sells(hold) && !is_regained);
                all.push(Holding { taker, hold, until_ms, most });
            }
        }
        all.sort_by(|one, other| one.taker.known_ms.total_cmp(&other.taker.known_ms));
        let mut live = Vec::<&Holding>::new();
        for sale in &all {
            live.retain(|other| sale.taker.known_ms < other.until_ms);
            live.push(sale);
            let Some(most) = sale.most else { continue };
            // One that may have ended before it was known has met only those before it.
            let may_be_last =
                |other: &Holding| sale.taker.known_ms < sale.until_ms && other.most.is_some_and(|own| own <= most);
            let met = live.iter().filter(|other| other.precedes(sale) || may_be_last(other));
            let units = met.fold(RoaringBitmap::new(), |all, other| all | other.hold.set()).len();
            report.require(Promise::WithinCapacity, units <= most, sale.taker.line, || {
                format!("with {:?}, {units} units of {} are booked, and its count is {most}", sale.taker.op.key, pool.1)
            });
        }
    }

    fn may_be_retired(&self, pool: Pool, by_ms: f64) -> bool {
        self.of(pool).any(|(_, write)| write.op.op == Kind::Retire && write.may_count() && write.sent_ms <= by_ms)
    }

    /// Another client may have sent one, if the history didn't make the pool.
    fn may_have_count(&self, pool: Pool, span: [f64; 2]) -> bool {
        !self.origins.is_private(pool) || self.counts.between(pool, span).any(|count| count.units.is_some())
    }

    fn surely_has_count(&self, pool: Pool, span: [f64; 2]) -> bool {
        self.counts.covers(pool)
            && self.counts.between(pool, span).all(|count| count.units.is_some())
            && !self.may_be_retired(pool, span[1])
    }

    /// It passes over just the pools that have had a higher version, and needs the others to be shared.
    fn fits_versions(&self, write: &Write, outcome: &Outcome) -> Option<bool> {
        let pools = || write.op.pools.iter().map(|&pool| (write.op.ledger, pool));
        let live = || pools().filter(|&pool| !self.may_be_retired(pool, write.known_ms));
        let is_late = |pool| self.counts.version_before(pool, write)[0] > write.op.version;
        let may_be_late =
            |pool| !self.origins.is_private(pool) || self.counts.version_before(pool, write)[1] > write.op.version;
        let may_share = |pool, is_shared| {
            !self.origins.is_private(pool)
                || self.rules.between(pool, write.span()).any(|rules| rules.shared == is_shared)
        };
        let is_lift = write.op.capacity.is_none();
        let may_all_share = || is_lift || live().all(|pool| may_share(pool, true) || may_be_late(pool));
        Some(match (outcome.reason(), outcome.effect()) {
            ("stale_version", _) => live().all(may_be_late) && pools().any(may_be_late),
            ("not_shared", _) => !is_lift && pools().any(|pool| may_share(pool, false)),
            ("", "superseded") => pools().any(may_be_late) && !pools().all(is_late) && may_all_share(),
            ("", _) => !live().any(is_late) && may_all_share(),
            _ => return None,
        })
    }

    fn treats_units_as_tokens(&self, write: &Write, outcome: &Outcome) -> Option<bool> {
        let is_barred = |ledger: Name, option: &Wanted, has_count: &dyn Fn(Pool) -> bool| {
            option.names_units() && option.pools.iter().any(|&pool| has_count((ledger, pool)))
        };
        if outcome.reason() == "has_capacity" {
            let leg = write.op.legs.get(outcome.leg?)?;
            let may_have_count = |pool| self.may_have_count(pool, write.span());
            return Some(leg.options.iter().any(|option| is_barred(leg.ledger, option, &may_have_count)));
        }
        let sold =
            outcome.holds.iter().filter(|hold| write.op.sells(hold) && self.counts.covers((hold.ledger, hold.pool)));
        let is_allowed = |hold: &Hold| {
            let Some(leg) = write.op.legs.get(hold.leg) else { return true };
            // A kept leg's first option is for what it adds.
            let options = leg.options.iter().take(if leg.keep.is_some() { 1 } else { usize::MAX });
            let has_count = |pool| self.surely_has_count(pool, write.span());
            options
                .filter(|option| option.pools.contains(&hold.pool))
                .any(|option| !is_barred(leg.ledger, option, &has_count))
        };
        sold.map(is_allowed).reduce(|one, other| one && other)
    }

    /// A pool with a count stays shared, and gets no stock beyond it.
    fn leaves_counts(&self, write: &Write, outcome: &Outcome) -> Option<bool> {
        let mut pools = write.op.pools.iter().map(|&pool| (write.op.ledger, pool));
        let unshares = write
            .op
            .rules
            .as_ref()
            .is_some_and(|given| !given.rules.shared && (!write.op.merge || given.names.contains("shared")));
        if outcome.reason() == "has_capacity" {
            let may_be_barred = write.op.op == Kind::Stock || unshares;
            return Some(may_be_barred && pools.any(|pool| self.may_have_count(pool, write.span())));
        }
        let stocked = write.op.units.as_ref().map_or(0, |units| units.0.len());
        let has_room = |pool| self.counts.between(pool, write.span()).any(|count| count.units >= Some(stocked));
        let counted =
            pools.filter(|&pool| outcome.status == Status::Committed && self.surely_has_count(pool, write.span()));
        counted.map(|pool| !unshares && has_room(pool)).reduce(|one, other| one && other)
    }

    /// Only the base chain is sure to have heard of the pool.
    fn check_shown(&self, read: &Read, pool: Name, shown: Option<Capacity>, report: &mut Report) {
        let Some(pool) = read.chain.ledger.map(|ledger| (ledger, pool)) else { return };
        let span = [if read.is_latest { read.sent_ms } else { f64::NEG_INFINITY }, read.done_ms];
        let is_right = match shown {
            Some(Capacity { units, version }) if self.origins.is_private(pool) => {
                self.counts.between(pool, span).any(|count| (count.units, count.version) == (Some(units), version))
            }
            None if self.counts.covers(pool) && read.chain.partition == pool.0 => !self.surely_has_count(pool, span),
            _ => return,
        };
        report.require(Promise::WithinCapacity, is_right, read.line, || {
            format!("{} is read with another count than it has: {shown:?}", pool.1)
        });
    }
}
