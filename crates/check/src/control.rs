//! An operator's closures, rules and revocations. Each is in force everywhere from some time between request and answer.

use foldhash::HashMap;

use crate::bookings::Fates;
use crate::json::{Hold, Kind, Request, Rules, Units};
use crate::keys::Write;
use crate::name::Name;
use crate::placement::held_until_ms;
use crate::report::{Promise, Report};
use crate::stock::{Origins, Pool};

/// The operations of these kinds that may have taken effect, by ledger and pool, in their base chain's order.
fn by_pool<'a, 'h>(writes: &'a [Write<'h>], kinds: &[Kind]) -> HashMap<(Name, Name), Vec<&'a Write<'h>>> {
    let mut orders = HashMap::<_, Vec<&Write>>::default();
    for write in writes.iter().filter(|write| kinds.contains(&write.op.op) && write.may_count()) {
        write.op.pools.iter().for_each(|pool| orders.entry((write.op.ledger, *pool)).or_default().push(write));
    }
    orders.values_mut().for_each(|orders| orders.sort_by_key(|order| order.place));
    orders
}

fn covers(order: &Request, unit: u16) -> bool {
    order.units.as_ref().is_none_or(|Units(units)| units.contains(unit.into()))
}

/// Whether one of `orders` that passes `test` may have been the last in force at `write`. `None` stands for there being none.
fn may<'a>(
    orders: impl Iterator<Item = &'a &'a Write<'a>>,
    write: &Write,
    test: impl Fn(Option<&Request>) -> bool,
) -> bool {
    let orders: Vec<_> = orders.filter(|order| order.sent_ms <= write.known_ms).collect();
    let certain = orders.iter().rposition(|order| order.done_ms < write.sent_ms);
    (certain.is_none() && test(None)) || orders[certain.unwrap_or(0)..].iter().any(|order| test(Some(order.op)))
}

/// Notes on each booking the revocations that concern it.
pub fn mark_revoked(writes: &mut [Write]) {
    let sweeps = by_pool(writes, &[Kind::Revoke]);
    let mut singles = HashMap::<(Name, String), Vec<&Write>>::default();
    for write in writes.iter().filter(|write| write.op.op == Kind::Revoke && write.may_count()) {
        // A booking's key has its account in front, if its line names one.
        if let Some((key, account)) = write.op.booking.as_deref().zip(write.op.account) {
            for key in [key.into(), format!("{account}:{key}")] {
                singles.entry((write.op.partition, key)).or_default().push(write);
            }
        }
    }
    if sweeps.is_empty() && singles.is_empty() {
        return;
    }
    let times = |booking: &Write| {
        let on = |hold: &Hold| {
            let orders = sweeps.get(&(hold.ledger, hold.pool)).into_iter().flatten();
            Vec::from_iter(orders.filter(|order| hold.units.iter().any(|unit| covers(order.op, *unit))))
        };
        let named = singles.get(&(booking.chain.partition, booking.op.key.to_string())).into_iter().flatten();
        let orders = booking.committed().into_iter().flat_map(|outcome| &outcome.holds).flat_map(on).chain(named);
        orders.filter(|order| booking.sent_ms <= order.done_ms).fold([f64::INFINITY; 2], |[may_ms, must_ms], order| {
            let is_certain = booking.known_ms < order.sent_ms && booking.losses.is_none();
            [may_ms.min(order.sent_ms), if is_certain { must_ms.min(order.done_ms) } else { must_ms }]
        })
    };
    let bookings = writes.iter().enumerate().filter(|(_, write)| write.op.op == Kind::Book);
    for (number, revoked_ms) in Vec::from_iter(bookings.map(|(number, write)| (number, times(write)))) {
        writes[number].revoked_ms = revoked_ms;
    }
}

/// No booking takes a closed unit or breaks a rule, and none is refused for a rule that nobody made.
pub fn check(writes: &[Write], origins: &Origins, report: &mut Report) {
    let (closures, rules) = (by_pool(writes, &[Kind::Close, Kind::Reopen]), by_pool(writes, &[Kind::SetRules]));
    let may_rule = |pool, write, test: &dyn Fn(Option<&Rules>) -> bool| {
        may(rules.get(&pool).into_iter().flatten(), write, |order| test(order.and_then(|order| order.rules.as_deref())))
    };
    for write in writes.iter().filter(|write| write.op.op == Kind::Book) {
        let Some(outcome) = write.outcome else { continue };
        for hold in outcome.holds.iter().filter(|_| !closures.is_empty() || !rules.is_empty()) {
            let (pool, pools) =
                ((hold.ledger, hold.pool), outcome.holds.iter().filter(|other| other.leg == hold.leg).count());
            let is_open = |unit: &u16| {
                let orders = closures.get(&pool).into_iter().flatten().filter(|order| covers(order.op, *unit));
                may(orders, write, |order| order.is_none_or(|order| order.op == Kind::Reopen))
            };
            let allows = |rules: &Rules| {
                rules.min_pools.is_none_or(|least| pools >= least)
                    && rules.max_hold_ms.is_none_or(|most| write.op.hold_ms.unwrap_or(0) <= most)
            };
            // A replacement may keep a unit that was closed while its original had it.
            let is_allowed = (write.op.replaces.is_some() || hold.units.iter().all(is_open))
                && may_rule(pool, write, &|rules| rules.is_none_or(allows));
            report.require(Promise::OperatorControl, is_allowed, write.line, || {
                format!("{:?} takes a closed unit of {}, or breaks its rules", write.op.key, hold.pool)
            });
        }
        let has_rule: fn(&Rules) -> bool = match outcome.reason() {
            "min_pools" => |rules| rules.min_pools.is_some(),
            "max_hold_ms" => |rules| rules.max_hold_ms.is_some(),
            "sell_until_ms" => |rules| rules.sell_until_ms.is_some(),
            "max_per_account" => |rules| rules.max_per_account.is_some(),
            _ => continue,
        };
        let leg = outcome.leg.and_then(|leg| write.op.legs.get(leg));
        let mut pools =
            leg.iter().flat_map(|leg| leg.options.iter().flat_map(|one| &one.pools).map(|pool| (leg.ledger, *pool)));
        let is_just =
            pools.any(|pool| may_rule(pool, write, &|rules| rules.map_or(origins.began_with_rules(pool), has_rule)));
        report.require(Promise::OperatorControl, is_just, write.line, || {
            format!("{:?} is refused for {}, but no pool of that leg has such a rule", write.op.key, outcome.reason())
        });
    }
}

/// What no one partition's replay can tell of pools with rules: that a booked unit was stocked somewhere, and that no
/// booking took an account beyond a cap.
pub fn check_across_partitions(writes: &[Write], fates: &Fates, origins: &Origins, report: &mut Report) {
    let rules = by_pool(writes, &[Kind::SetRules]);
    let mut holds = HashMap::<Pool, Vec<(usize, &Hold)>>::default();
    for (number, write) in writes.iter().enumerate().filter(|(_, write)| write.op.op == Kind::Book) {
        for hold in write.committed().into_iter().flat_map(|outcome| &outcome.holds) {
            let pool = (hold.ledger, hold.pool);
            if rules.contains_key(&pool) || origins.began_with_rules(pool) {
                holds.entry(pool).or_default().push((number, hold));
            }
        }
    }
    let mut holds = Vec::from_iter(holds);
    holds.sort_unstable_by_key(|(pool, _)| *pool);
    for (pool, mut holds) in holds {
        holds.sort_by(|a, b| writes[a.0].known_ms.total_cmp(&writes[b.0].known_ms));
        let (stocked, orders) = (origins.all_units(pool), rules.get(&pool).map_or(&[][..], Vec::as_slice));
        let has_cap =
            orders.iter().any(|order| order.op.rules.as_ref().is_some_and(|rules| rules.max_per_account.is_some()));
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
            let allows = |rules: &Rules| rules.max_per_account.is_none_or(|most| own.len() <= most);
            let is_within = write.op.replaces.is_some()
                || until_ms <= write.known_ms
                || may(orders.iter(), write, |order| order.and_then(|order| order.rules.as_deref()).is_none_or(allows));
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
