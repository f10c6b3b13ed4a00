//! A booking isn't refused while its units are free in some partition, or for a cap that some choice of options is within.
//!
//! A refusal may rest on whatever other bookings held at some time between its first attempt and its answer.

use roaring::RoaringBitmap;

use super::serving::{Offer, Spare, can_serve};
use super::{Uses, holds_of, wanted_pools};
use crate::json::{Kind, Leg, Outcome, Units, Wanted};
use crate::keeping::addition;
use crate::keys::Write;
use crate::legs::demand;
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::rules::Rules;
use crate::stock::Pool;

/// What other bookings may have had of a pool at some time in a span.
#[derive(Default)]
struct Taken {
    units: RoaringBitmap,
    /// Their number, in which a unit counts for each booking that had it.
    count: u64,
    /// How many more those may have had that got no final answer.
    unseen: u64,
}

/// The most units of a pool that a booking can take.
fn most_wanted(write: &Write, (ledger, pool): Pool) -> u64 {
    let most = |leg: &Leg| match leg.options.split_first() {
        // It takes as many as the leg has, by whichever option that was sold.
        Some((_, sold)) if leg.keep.as_ref().is_some_and(|keep| keep.add.contains(&pool)) => {
            sold.iter().filter_map(|option| Some(demand(option, *option.pools.first()?))).max().unwrap_or(u64::MAX)
        }
        _ => leg.options.iter().map(|option| demand(option, pool)).max().unwrap_or_default(),
    };
    write.op.legs.iter().filter(|leg| leg.ledger == ledger).map(most).fold(0, u64::saturating_add)
}

impl Uses<'_> {
    pub(super) fn check_refusal(&self, write: &Write, report: &mut Report) {
        let Some(outcome) = write.outcome.filter(|_| write.takes_units()) else { return };
        let is_for_cap = outcome.reason() == "max_per_account";
        let lacks_units = matches!(outcome.reason(), "sold_out" | "unit_unavailable" | "unknown_pool");
        if !(is_for_cap || (lacks_units && wanted_pools(write.op).any(|pool| self.rules.covers(pool)))) {
            return;
        }
        let is_within_caps = |pool| most_wanted(write, pool) <= self.room_under_cap(write, pool);
        let is_just = if is_for_cap && wanted_pools(write.op).all(is_within_caps) {
            false
        } else if self.may_be_shut_out(write, outcome) {
            return report.cannot_judge("refusals that leave out a partition which may not admit their account");
        } else {
            !self.is_surely_served(write, outcome)
        };
        report.require(Promise::JustifiedRefusals, is_just, write.line, || {
            format!(
                "{:?} is refused as {}, but all partitions together had room for what it blames",
                write.op.key,
                outcome.reason()
            )
        });
    }

    /// Whether the refusal names a partition with a ledger that has answered no booking of its account.
    fn may_be_shut_out(&self, write: &Write, outcome: &Outcome) -> bool {
        let mut ledgers = outcome.passed_over.iter().flat_map(|partition| partition.ledgers());
        ledgers.any(|ledger| !self.admitted.contains(&(write.account, ledger)))
    }

    /// How many units of a pool the account could certainly have added to its own.
    fn room_under_cap(&self, write: &Write, pool: Pool) -> u64 {
        let Some(cap) = self.rules.between(pool, write.span()).filter_map(|rules| rules.max_per_account).min() else {
            return u64::MAX;
        };
        let is_own = |other: &Write| other.account.zip(write.account).is_none_or(|(one, other)| one == other);
        let Taken { count, unseen, .. } = self.taken(write, pool, is_own);
        self.origins.all_units(pool).map_or(0, |_| (cap as u64).saturating_sub(count.saturating_add(unseen)))
    }

    fn taken(&self, write: &Write, pool: Pool, counts: impl Fn(&Write) -> bool) -> Taken {
        let (mut taken, [from_ms, until_ms]) = (Taken::default(), write.span());
        for (number, other) in self.bookings_of(pool).filter(|(_, other)| !std::ptr::eq(*other, write) && counts(other))
        {
            if until_ms < other.attempted_ms[0] {
                continue;
            }
            if other.is_unresolved {
                taken.unseen = taken.unseen.saturating_add(most_wanted(other, pool));
            }
            for hold in holds_of(other, pool).filter(|_| from_ms <= self.ended_ms(number)) {
                taken.units |= hold.set();
                taken.count += hold.units.len() as u64;
            }
        }
        taken
    }

    fn is_surely_served(&self, write: &Write, outcome: &Outcome) -> bool {
        // The leg that the refusal names is the likeliest to lack something. If that is units, no other will do.
        let added = Vec::from_iter((0..write.op.legs.len()).map(|at| addition(self.writes, write, at)));
        let mut order =
            Vec::from_iter((0..added.len()).filter(|&at| write.op.keep(at).is_none_or(|keep| !keep.add.is_empty())));
        order.retain(|&at| write.op.leg.is_none_or(|amended| amended == at));
        order.sort_by_key(|&at| Some(at) != outcome.leg);
        if matches!(outcome.reason(), "sold_out" | "unit_unavailable") && !write.op.has_rival_legs() {
            order.truncate(1);
        }
        let offers = |at: usize| {
            let leg = &write.op.legs[at];
            let options = if leg.keep.is_some() { added[at].as_slice() } else { &leg.options[..] };
            let sure = |minds_caps| {
                let all = options.iter().filter_map(|option| self.offer((write, outcome), leg, option, minds_caps));
                Vec::from_iter(all.filter(|offer| can_serve(&[std::slice::from_ref(offer)])))
            };
            // With one option capped and another sold out, either reason is true.
            let may_lack_units = || match write.op.has_rival_legs() {
                true => write.op.legs.iter().any(|leg| leg.options.len() > 1),
                false => sure(false).len() < options.len(),
            };
            Some(sure(outcome.reason() == "max_per_account" || may_lack_units())).filter(|all| !all.is_empty())
        };
        let legs: Option<Vec<_>> = order.into_iter().map(offers).collect();
        legs.is_some_and(|legs| {
            !write.op.has_rival_legs() || can_serve(&Vec::from_iter(legs.iter().map(Vec::as_slice)))
        })
    }

    fn offer<'w>(
        &self,
        (write, outcome): (&Write, &Outcome),
        leg: &Leg,
        wanted: &'w Wanted,
        minds_caps: bool,
    ) -> Option<Offer<'w>> {
        let allows = |name, rules: Rules| {
            rules.unmet_minimums(name, &wanted.pools).is_empty()
                && !rules.stop_sell
                && rules.unmet_consent(wanted.offer.as_deref(), outcome.time_ms).is_none()
                && rules.max_hold_ms.is_none_or(|most| write.op.hold_ms.unwrap_or(0) <= most)
                && rules.sell_until_ms.is_none_or(|until_ms| outcome.time_ms.is_some_and(|now_ms| now_ms < until_ms))
        };
        let spare = |&name: &Name| {
            let pool = Some((leg.ledger, name))
                .filter(|&pool| self.rules.between(pool, write.span()).all(|rules| allows(name, rules)))?;
            let stock = self.within_reach(write, pool)?;
            let room = if minds_caps { self.room_under_cap(write, pool) } else { u64::MAX };
            let Taken { units, unseen, .. } = self.taken(write, pool, |_| true);
            if self.counts.covers(pool) {
                // Its numbers come and go, so only how many there are is known.
                let gone = self.origins.all_units(pool)?.len() - stock.len() + units.len();
                let least = self.counts.between(pool, write.span()).map(|count| count.units).min()??;
                let free = RoaringBitmap::from_iter(0..least.saturating_sub(gone) as u32);
                return (!wanted.names_units()).then_some(Spare { pool, free, unseen, room });
            }
            Some(Spare { pool, free: stock - units, unseen, room })
        };
        Some(Offer { wanted, pools: wanted.pools.iter().map(spare).collect::<Option<_>>()? })
    }

    /// The units of a pool that a booking could have had if nobody else had booked any, if that is known.
    fn within_reach(&self, write: &Write, pool: Pool) -> Option<RoaringBitmap> {
        let is_shared = self.rules.between(pool, write.span()).all(|rules| rules.shared);
        let is_known = self.is_whole(pool) && (is_shared || self.rules.ever(pool).all(|rules| !rules.shared));
        let [from_ms, until_ms] = is_known.then(|| write.span())?;
        if !is_shared && self.origins.departures(pool.0, write.chain.partition).any(|[sent_ms, _]| sent_ms <= until_ms)
        {
            return None;
        }
        let counts = |partition| is_shared || partition == write.chain.partition;
        let (mut stock, mut gone) = (RoaringBitmap::new(), RoaringBitmap::new());
        self.origins.listed(pool).filter(|(partition, _)| counts(**partition)).for_each(|(_, units)| stock |= units);
        if self.counts.covers(pool) {
            stock = self.origins.all_units(pool).filter(|_| is_shared)?;
        }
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
