//! An operator's closures and rules. Each is in force everywhere from some time between request and answer.

use foldhash::HashMap;

use crate::amending::{self, Notes};
use crate::bookings::Fates;
use crate::changing::MARGIN_MS;
use crate::json::{Hold, Kind, Offer, Request, Units, Wanted};
use crate::keeping;
use crate::keys::{Place, Write, bookings_by_key};
use crate::name::Name;
use crate::placement::held_until_ms;
use crate::report::{Promise, Report};
use crate::rulebook::{Rulebook, by_pool, in_force};
use crate::rules::Rules;
use crate::stock::{Origins, Pool};

pub fn covers(order: &Request, unit: u16) -> bool {
    order.units.as_ref().is_none_or(|Units(units)| units.contains(unit.into()))
}

/// The offer, or the lack of one, of each option that may have given a booking this hold.
pub fn offers_taken<'a>(write: &'a Write, hold: &'a Hold) -> impl Iterator<Item = Option<&'a Offer>> {
    let options = write.op.legs.get(hold.leg).into_iter().flat_map(|leg| &leg.options);
    options.filter(|option| option.pools.contains(&hold.pool)).map(|option| option.offer.as_deref())
}

/// No booking takes a closed unit or breaks a rule, and none is refused for a rule that nobody made.
pub fn check(writes: &[Write], rules: &Rulebook, report: &mut Report) {
    let closures = by_pool(writes, &[Kind::Close, Kind::Reopen]);
    for write in writes.iter().filter(|write| write.takes_units()) {
        let Some(outcome) = write.outcome else { continue };
        let is_past =
            |until_ms: Option<u64>| until_ms.zip(outcome.time_ms).map(|(until_ms, now_ms)| until_ms <= now_ms);
        for hold in
            outcome.holds.iter().filter(|hold| !(closures.is_empty() && rules.is_empty()) && write.op.sells(hold))
        {
            let pool = (hold.ledger, hold.pool);
            let pools =
                || Vec::from_iter(outcome.holds.iter().filter(|other| other.leg == hold.leg).map(|other| other.pool));
            let is_open = |unit: &u16| {
                let orders = closures.get(&pool).into_iter().flatten().copied().filter(|order| covers(order.op, *unit));
                in_force(orders, write.span()).any(|order| order.is_none_or(|order| order.op == Kind::Reopen))
            };
            let allows = |rules: Rules| {
                rules.unmet_minimums(hold.pool, &pools()).is_empty()
                    && rules.max_hold_ms.is_none_or(|most| write.op.hold_ms.unwrap_or(0) <= most)
                    && is_past(rules.sell_until_ms) != Some(true)
                    && !rules.stop_sell
                    && offers_taken(write, hold).any(|offer| rules.unmet_consent(offer, outcome.time_ms).is_none())
            };
            // A replacement may keep a unit that was closed while its original had it.
            let had = |unit: &u16| {
                let mut before = write
                    .amends
                    .or(write.kept_from)
                    .into_iter()
                    .flat_map(|booking| writes[booking].holds_before(write.place));
                before.any(|old| old.pool == hold.pool && old.units.contains(unit))
            };
            let may_be_its_own =
                write.op.replaces.is_some() && (write.op.keep(hold.leg).is_none() || write.kept_from.is_none());
            let is_allowed = (may_be_its_own || hold.units.iter().all(|unit| is_open(unit) || had(unit)))
                && (write.op.op == Kind::Amend || rules.between(pool, write.span()).any(allows));
            report.require(Promise::OperatorControl, is_allowed, write.line, || {
                format!("{:?} takes a closed unit of {}, or breaks its rules", write.op.key, hold.pool)
            });
        }
        let bars: &dyn Fn((&Wanted, Name), Rules) -> bool = match outcome.reason() {
            // See `keeping`.
            "min_pools" | "min_nights" | "offer_keys" | "offer_expired"
                if outcome.leg.is_some_and(|leg| write.op.keep(leg).is_some()) =>
            {
                continue;
            }
            "min_pools" | "min_nights" => {
                &|(option, pool), rules| rules.unmet_minimums(pool, &option.pools).contains(&outcome.reason())
            }
            "max_hold_ms" => &|_, rules| rules.max_hold_ms.is_some_and(|most| write.op.hold_ms > Some(most)),
            "sell_until_ms" => &|_, rules| rules.sell_until_ms.is_some() && is_past(rules.sell_until_ms) != Some(false),
            "offer_keys" | "offer_expired" => &|(option, _), rules| {
                rules.unmet_consent(option.offer.as_deref(), outcome.time_ms) == Some(outcome.reason())
            },
            "stop_sell" => &|_, rules| rules.stop_sell,
            "max_per_account" => &|_, rules| rules.max_per_account.is_some(),
            _ => continue,
        };
        let is_just = outcome.leg.and_then(|leg| write.op.legs.get(leg)).is_some_and(|leg| {
            let mut pools = leg.options.iter().flat_map(|option| option.pools.iter().map(move |pool| (option, *pool)));
            pools.any(|(option, pool)| {
                rules.between((leg.ledger, pool), write.span()).any(|rules| bars((option, pool), rules))
            })
        });
        report.require(Promise::OperatorControl, is_just, write.line, || {
            format!("{:?} is refused for {}, but no pool of that leg has such a rule", write.op.key, outcome.reason())
        });
    }
    if !rules.is_empty() {
        check_deadlines(writes, rules, report);
    }
}

/// For each pool that a leg was sold with, every deadline for cancelling that it may have had just before this place.
pub fn deadlines_of<'h>(
    writes: &[Write<'h>],
    rules: &Rulebook,
    (booking, leg): (&Write<'h>, usize),
    (place, known_ms): (Place, f64),
) -> impl Iterator<Item = Vec<Option<u64>>> + use<> {
    let Notes { may_be_waived, may_bind, .. } = amending::notes(writes, (booking, leg), place, known_ms);
    let pools = keeping::deadlines(writes, rules, booking, leg).unwrap_or_else(|| vec![vec![None, Some(0)]]);
    pools
        .into_iter()
        .map(move |sold| sold.into_iter().filter(|_| may_bind).chain(may_be_waived.then_some(None)).collect())
}

/// A booking that is no hold gives up a leg only before the deadline that it was made under, and is held to no other.
fn check_deadlines(writes: &[Write], rules: &Rulebook, report: &mut Report) {
    let bookings = bookings_by_key(writes);
    for write in writes.iter().filter(|write| write.chain.ledger.is_none()) {
        let booking = write.op.booking.as_deref().or(write.op.replaces.as_deref());
        let booking = booking
            .and_then(|key| bookings.get(&(write.chain, key)))
            .filter(|_| matches!(write.op.op, Kind::Book | Kind::Cancel | Kind::Intent));
        let Some((booking, outcome)) = booking.map(|&number| &writes[number]).zip(write.outcome) else { continue };
        // A held replacement can be confirmed until it expires.
        let Some(now_ms) = outcome.expires_ms.map(|end_ms| end_ms.saturating_sub(1)).or(outcome.time_ms) else {
            continue;
        };
        let now_ms = now_ms + if write.op.op == Kind::Intent { MARGIN_MS } else { 0 };
        let is_past = |until_ms: Option<u64>| until_ms.is_some_and(|until_ms| until_ms <= now_ms);
        let may_be_past = |leg| {
            deadlines_of(writes, rules, (booking, leg), (write.place, write.known_ms))
                .map(|own| own.into_iter().map(is_past))
        };
        let was_there = |leg: &usize| match write.op.is_finish {
            true => outcome.released.iter().any(|hold| hold.leg == *leg),
            false => booking.surely_has(*leg, write),
        };
        let legs = keeping::given_up(write, booking);
        let releases = outcome.effect() == "released" || (write.op.op == Kind::Book && write.committed().is_some());
        let is_right = match outcome.reason() {
            "cancel_until_ms" => {
                legs.filter(|&leg| outcome.may_blame(leg)).flat_map(may_be_past).flatten().any(|is_past| is_past)
            }
            _ if releases && booking.op.hold_ms.is_none() => {
                legs.filter(was_there).flat_map(may_be_past).all(|mut possible| possible.any(|is_past| !is_past))
            }
            _ => continue,
        };
        report.require(Promise::OperatorControl, is_right, write.line, || {
            format!(
                "the answer to {:?} doesn't fit the deadline that {:?} was made under",
                write.op.key, booking.op.key
            )
        });
    }
}

/// What no one partition's replay can tell of pools with rules: that a booked unit was stocked somewhere, and that no
/// booking took an account beyond a cap.
pub fn check_across_partitions(
    writes: &[Write],
    fates: &Fates,
    origins: &Origins,
    rules: &Rulebook,
    report: &mut Report,
) {
    let mut holds = HashMap::<Pool, Vec<(usize, &Hold)>>::default();
    for (number, write) in writes.iter().enumerate().filter(|(_, write)| write.takes_units()) {
        for hold in write.committed().into_iter().flat_map(|outcome| &outcome.holds) {
            let pool = (hold.ledger, hold.pool);
            if rules.covers(pool) {
                holds.entry(pool).or_default().push((number, hold));
            }
        }
    }
    let mut holds = Vec::from_iter(holds);
    holds.sort_unstable_by_key(|(pool, _)| *pool);
    for (pool, mut holds) in holds {
        holds.sort_by(|a, b| writes[a.0].known_ms.total_cmp(&writes[b.0].known_ms));
        let stocked = origins.all_units(pool);
        let has_cap = rules.ever(pool).any(|rules| rules.max_per_account.is_some());
        // By account and unit, until when it is certainly held.
        let mut held = HashMap::<Option<Name>, HashMap<u16, f64>>::default();
        for (write, number, hold) in holds.into_iter().map(|(number, hold)| (&writes[number], number, hold)) {
            let exists = stocked.as_ref().is_none_or(|stocked| hold.set().is_subset(stocked));
            report.require(Promise::UnitsConserved, exists, write.line, || {
                format!("{:?} takes units of {} that were never stocked", write.op.key, hold.pool)
            });
            if !has_cap {
                continue;
            }
            let (own, until_ms) =
                (held.entry(write.account).or_default(), held_until_ms(writes, write, fates.of[number], hold));
            for unit in &hold.units {
                own.entry(*unit).and_modify(|ms| *ms = ms.max(until_ms)).or_insert(until_ms);
            }
            own.retain(|_, until_ms| write.known_ms < *until_ms);
            // A replacement may keep as many units as its original had.
            let allows = |rules: Rules| rules.max_per_account.is_none_or(|most| own.len() <= most);
            let mut before = write.amends.iter().flat_map(|&booking| writes[booking].holds_before(write.place));
            let is_within = write.op.replaces.is_some()
                || (write.op.op == Kind::Amend && write.amends.is_none())
                || before
                    .any(|old| (old.leg, old.pool) == (hold.leg, hold.pool) && old.units.len() >= hold.units.len())
                || until_ms <= write.known_ms
                || rules.between(pool, write.span()).any(allows);
            report.require(Promise::OperatorControl, is_within, write.line, || {
                format!(
                    "with {:?} its account holds {} units of {}, beyond its cap",
                    write.op.key,
                    own.len(),
                    hold.pool
                )
            });
        }
    }
}
