//! Compares the holds in an answer with what was asked for.

use roaring::RoaringBitmap;

use crate::json::{Hold, Kind, Leg, Outcome, Request, Status, Units, Wanted};
use crate::keys::Write;
use crate::name::Name;
use crate::report::{Promise, Report};

pub fn check_holds(writes: &[Write]) -> Report {
    let mut report = Report::default();
    for write in writes {
        let Some(outcome) = write.outcome else { continue };
        let (promise, fits) = match (write.op.op, outcome.status) {
            (Kind::Book, Status::Committed) => (Promise::WholeBundles, is_whole(write.op, outcome)),
            (Kind::Amend, Status::Committed) if write.takes_units() => {
                (Promise::WholeBundles, is_whole(write.op, outcome))
            }
            (Kind::Amend, Status::Refused) => (
                Promise::WholeBundles,
                outcome.holds.is_empty() && outcome.leg.is_none_or(|leg| Some(leg) == write.op.leg),
            ),
            (Kind::Book, _) => {
                // These name a leg of the booking that it replaces, and are judged by that.
                let is_old = write.op.replaces.is_some() && matches!(outcome.reason(), "marked" | "cancel_until_ms");
                let names_a_leg = is_old || outcome.leg.is_none_or(|leg| leg < write.op.legs.len());
                (Promise::WholeBundles, outcome.holds.is_empty() && names_a_leg)
            }
            (Kind::Move | Kind::Withdraw, Status::Committed) => (Promise::Moves, is_within(write.op, outcome)),
            _ => continue,
        };
        report
            .require(promise, fits, write.line, || format!("the answer to {:?} doesn't fit the request", write.op.key));
    }
    report
}

fn is_whole(op: &Request, outcome: &Outcome) -> bool {
    let is_served = |(number, leg): (usize, &Leg)| match leg.keep {
        Some(_) => outcome.holds.iter().any(|hold| hold.leg == number),
        None if op.leg.is_some_and(|amended| amended != number) => true,
        None => chosen_option(op, number, &outcome.holds).is_some(),
    };
    op.has_terms(outcome.terms.map(Name::as_str))
        && outcome.holds.iter().all(|hold| op.legs.get(hold.leg).is_some_and(|leg| leg.ledger == hold.ledger))
        && op.legs.iter().enumerate().all(is_served)
}

/// The first option of a leg that gives exactly its new holds.
pub fn chosen_option(op: &Request, number: usize, holds: &[Hold]) -> Option<usize> {
    let holds: Vec<_> = holds.iter().filter(|hold| hold.leg == number && op.sells(hold)).collect();
    op.legs[number].options.iter().position(|option| gives(option, &holds))
}

pub fn gives(option: &Wanted, holds: &[&Hold]) -> bool {
    let has_its_units = |pool: &Name| {
        let listed = || holds.iter().filter(|hold| hold.pool == *pool).flat_map(|hold| hold.units.iter());
        let units: RoaringBitmap = listed().map(|unit| u32::from(*unit)).collect();
        units.len() == listed().count() as u64
            && units.len() == demand(option, *pool)
            && option.units.as_ref().is_none_or(|Units(named)| *named == units)
    };
    holds.iter().all(|hold| option.pools.contains(&hold.pool))
        && option.pools.iter().all(has_its_units)
        && (!option.same_units || holds.array_windows().all(|[one, other]| one.units == other.units))
}

/// How many units the option takes from the pool.
pub fn demand(option: &Wanted, pool: Name) -> u64 {
    let each = option.units.as_ref().map_or(option.count.unwrap_or(1), |Units(named)| named.len());
    each.saturating_mul(option.pools.iter().filter(|other| **other == pool).count() as u64)
}

/// Whether a move or a withdrawal took something, and only what it was allowed.
fn is_within(op: &Request, outcome: &Outcome) -> bool {
    let is_allowed = |hold: &Hold| {
        let units = hold.set();
        let repeats = op.pools.iter().filter(|pool| **pool == hold.pool).count() as u64;
        hold.ledger == op.ledger
            && (op.pools.is_empty() || repeats > 0)
            && units.len() == hold.units.len() as u64
            && op.count.is_none_or(|count| units.len() <= count.saturating_mul(repeats.max(1)))
            && op.units.as_ref().is_none_or(|Units(named)| units.is_subset(named))
    };
    let asked = op.units.as_ref().map_or(op.count.unwrap_or(0), |Units(named)| named.len());
    let is_same = |hold: &Hold| hold.units == outcome.holds[0].units;
    let keeps_conditions =
        |hold: &Hold| (!op.same_units || is_same(hold)) && (!op.all_or_none || hold.units.len() as u64 == asked);
    outcome.holds.iter().any(|hold| !hold.units.is_empty())
        && outcome.holds.iter().all(|hold| is_allowed(hold) && keeps_conditions(hold))
        && (!(op.same_units || op.all_or_none) || outcome.holds.len() == op.pools.len())
}
