//! A booking isn't refused while its units are free in some partition, or for a cap that its account is well within.

use roaring::RoaringBitmap;

use super::{Uses, holds_of, wanted_pools};
use crate::json::{Kind, Leg, Rules, Units, Wanted};
use crate::keys::Write;
use crate::legs::demand;
use crate::report::{Promise, Report};
use crate::stock::Pool;

/// A gateway goes by what it last saw of the other partitions, and is taken to be at most this far behind them.
const LAG_MS: f64 = 30_000.0;
/// A write that took longer may have waited for a merge, and have held other units in a block that ended void.
const PROMPT_MS: f64 = 2_000.0;

/// What other bookings may have had of a pool at some time in a span.
#[derive(Default)]
struct Taken {
    units: RoaringBitmap,
    /// How many more they may have had for a while, or on the way to them.
    unseen: u64,
}

/// The most units of a pool that a booking can take.
fn most_wanted(write: &Write, (ledger, pool): Pool) -> u64 {
    let most = |leg: &Leg| leg.options.iter().map(|option| demand(option, pool)).max().unwrap_or_default();
    write.op.legs.iter().filter(|leg| leg.ledger == ledger).map(most).fold(0, u64::saturating_add)
}

fn span(write: &Write) -> [f64; 2] {
    [write.sent_ms - LAG_MS, write.known_ms]
}

impl Uses<'_> {
    pub(super) fn check_refusal(&self, write: &Write, report: &mut Report) {
        let Some(outcome) = write.outcome.filter(|_| write.op.op == Kind::Book) else { return };
        let is_for_cap = outcome.reason() == "max_per_account";
        let is_shared = |pool| self.rules.between(pool, span(write)).any(|rules| rules.shared);
        let lacks_units = matches!(outcome.reason(), "sold_out" | "unit_unavailable");
        if !(is_for_cap || (lacks_units && wanted_pools(write.op).any(is_shared))) {
            return;
        }
        // Only the attempt that led to the refusal says whether it passed a source over.
        if !write.is_first_hand || !outcome.passed_over.is_empty() {
            return report
                .cannot_judge("refusals that passed a partition over, or may have, for shared pools and caps");
        }
        let is_just = if write.op.replaces.is_some() || write.op.has_rival_legs() {
            return report.cannot_judge("refusals of replacements and of competing legs, for shared pools and caps");
        } else if is_for_cap {
            wanted_pools(write.op).any(|pool| self.may_pass_cap(write, pool))
        } else {
            // The leg that the refusal names is the likeliest to lack something.
            let mut legs = outcome.leg.and_then(|leg| write.op.legs.get(leg)).into_iter().chain(&write.op.legs);
            !legs.all(|leg| leg.options.iter().any(|option| self.is_surely_available(write, leg, option)))
        };
        report.require(Promise::JustifiedRefusals, is_just, write.line, || {
            format!(
                "{:?} is refused as {}, but all partitions together had room for it",
                write.op.key,
                outcome.reason()
            )
        });
    }

    fn may_pass_cap(&self, write: &Write, pool: Pool) -> bool {
        let Some(cap) = self.rules.between(pool, span(write)).filter_map(|rules| rules.max_per_account).min() else {
            return false;
        };
        let is_own = |other: &Write| other.account.zip(write.account).is_none_or(|(one, other)| one == other);
        let Taken { units, unseen } = self.taken(write, pool, is_own);
        self.origins.all_units(pool).is_none()
            || units.len().saturating_add(unseen).saturating_add(most_wanted(write, pool)) > cap as u64
    }

    fn taken(&self, write: &Write, pool: Pool, counts: impl Fn(&Write) -> bool) -> Taken {
        let (mut taken, [from_ms, until_ms]) = (Taken::default(), span(write));
        for (number, other) in self.bookings_of(pool).filter(|(_, other)| !std::ptr::eq(*other, write) && counts(other))
        {
            let [first_ms, _] = other.attempted_ms;
            if until_ms < first_ms {
                continue;
            }
            if from_ms <= self.ended_ms(number) {
                holds_of(other, pool).for_each(|hold| taken.units |= hold.set());
            }
            let is_prompt = other.is_first_hand && other.done_ms - first_ms < PROMPT_MS;
            if other.done_ms >= if is_prompt { write.sent_ms } else { from_ms } {
                taken.unseen = taken.unseen.saturating_add(most_wanted(other, pool));
            }
        }
        taken
    }

    fn is_surely_available(&self, write: &Write, leg: &Leg, option: &Wanted) -> bool {
        let (mut common, mut all_unseen) = (option.units.as_ref().map(|Units(named)| named.clone()), 0_u64);
        option.pools.iter().all(|&name| {
            let Some(stock) = self.within_reach(write, (leg.ledger, name)) else { return false };
            let Taken { units, mut unseen } = self.taken(write, (leg.ledger, name), |_| true);
            let mut free = stock - units;
            if option.same_units || option.units.is_some() {
                common.iter().for_each(|common| free &= common);
                all_unseen = all_unseen.saturating_add(unseen);
                (common, unseen) = (Some(free.clone()), all_unseen);
            }
            free.len().saturating_sub(unseen) >= demand(option, name)
        })
    }

    /// The units of a pool that a booking could have had if nobody else had booked any, if that is known.
    fn within_reach(&self, write: &Write, pool: Pool) -> Option<RoaringBitmap> {
        let is_plain = |rules: &Rules| (rules.min_pools, rules.max_hold_ms, rules.sell_until_ms) == (None, None, None);
        let is_shared = self.rules.between(pool, span(write)).all(|rules| rules.shared);
        let is_known = self.is_whole(pool)
            && self.rules.between(pool, span(write)).all(is_plain)
            && (is_shared || self.rules.ever(pool).all(|rules| !rules.shared));
        let [from_ms, until_ms] = is_known.then(|| span(write))?;
        let counts = |partition| is_shared || partition == write.chain.partition;
        let (mut stock, mut gone) = (RoaringBitmap::new(), RoaringBitmap::new());
        self.origins.listed(pool).filter(|(partition, _)| counts(**partition)).for_each(|(_, units)| stock |= units);
        for (_, other) in self.of(pool).filter(|(_, other)| other.may_count() && other.sent_ms <= until_ms) {
            match (other.op.op, &other.op.units) {
                (Kind::Stock, Some(Units(units))) if other.done_ms < from_ms && counts(other.op.partition) => {
                    stock |= units
                }
                (Kind::Move, _) if !is_shared || from_ms <= other.done_ms => {
                    holds_of(other, pool).for_each(|hold| gone |= hold.set())
                }
                (Kind::Close, Some(Units(units))) => gone |= units,
                (Kind::Close, None) => return None,
                _ => {}
            }
        }
        Some(stock - gone)
    }
}
