//! The checks that span ledgers or partitions.

use foldhash::HashMap;
use rayon::prelude::*;
use roaring::RoaringBitmap;

use crate::amending::of_leg;
use crate::bookings::{Fate, Fates};
use crate::json::Hold;
use crate::keys::Write;
use crate::name::Name;
use crate::pool_state::PoolState;
use crate::report::{Promise, Report};
use crate::side::{Evidence, Replay, list};
use crate::stock::Pool;

/// No unit is certainly held in two partitions at one time. This needs no knowledge of stock or of moves.
pub fn held_in_one_partition(writes: &[Write], fates: &Fates) -> Report {
    let mut holders = HashMap::<Pool, Vec<(u16, usize, f64)>>::default();
    for (number, write) in writes.iter().enumerate().filter(|(_, write)| write.takes_units()) {
        for hold in write.committed().iter().flat_map(|outcome| &outcome.holds) {
            let until_ms = held_until_ms(writes, write, fates.of[number], hold);
            if write.known_ms < until_ms {
                let units = hold.units.iter().map(|unit| (*unit, number, until_ms));
                holders.entry((hold.ledger, hold.pool)).or_default().extend(units);
            }
        }
    }
    let check = |mut report: Report, ((_, pool), mut holders): (Pool, Vec<(u16, usize, f64)>)| {
        holders.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(writes[a.1].known_ms.total_cmp(&writes[b.1].known_ms)));
        for [(unit, first, until_ms), (_, second, _)] in holders.array_windows().filter(|[a, b]| a.0 == b.0) {
            let (one, other) = (&writes[*first], &writes[*second]);
            if one.chain != other.chain {
                report.require(Promise::HeldOnce, *until_ms <= other.known_ms, other.line, || {
                    let (key, partition, line) = (&one.op.key, one.chain.partition, one.line);
                    format!("unit {unit} of {pool} is also held by {key:?} of line {line}, in {partition}")
                });
            }
        }
        report
    };
    holders.into_par_iter().fold(Report::default, check).reduce(Report::default, |mut all, report| {
        all.absorb(report);
        all
    })
}

/// Until when a booking certainly kept this hold, which it or an amendment of it has taken.
pub fn held_until_ms(writes: &[Write], taker: &Write, fate: Fate, hold: &Hold) -> f64 {
    let booking = taker.amends.map_or(taker, |booking| &writes[booking]);
    let later = of_leg(writes, booking, hold.leg).filter(|other| other.takes_units() && other.place > taker.place);
    let ended_by = fate.ended.and_then(|(_, write)| write);
    let until_ms = ended_by.map_or(fate.fragile_ms, |write| writes[write].sent_ms);
    let until_ms = later.map(|other| other.sent_ms).fold(until_ms, f64::min);
    let Some(losses) = &booking.losses else { return until_ms };
    let cancels = losses.known.iter().filter(|(_, legs, _)| legs.has(hold));
    cancels
        .map(|(.., cancel)| writes[*cancel].sent_ms)
        .chain(losses.doubt_ms)
        .fold(until_ms.min(booking.leg_revoked_ms(hold.leg)[0]), f64::min)
}

/// A booking that ends unseen ends on all its ledgers at one place.
pub fn end_together(writes: &[Write], replays: &[Replay], report: &mut Report) {
    let mut all = HashMap::<usize, Evidence>::default();
    for (booking, seen) in replays.iter().flat_map(|replay| &replay.evidence) {
        let evidence = all.entry(*booking).or_default();
        evidence.live_until = evidence.live_until.max(seen.live_until);
        evidence.ended_by = evidence.ended_by.into_iter().chain(seen.ended_by).min();
    }
    // A cancel of some legs that got no answer may have ended it on one ledger only.
    let is_known = |booking: usize| {
        writes[booking].losses.as_ref().is_none_or(|losses| losses.doubt_ms.is_none())
            && (0..writes[booking].op.legs.len()).all(|leg| writes[booking].moved_unseen_ms(leg).is_infinite())
    };
    for (booking, evidence) in all.into_iter().filter(|(booking, _)| is_known(*booking)) {
        let (Some((live, line)), Some((ended, other))) = (evidence.live_until, evidence.ended_by) else { continue };
        report.require(Promise::WholeBundles, live < ended, line, || {
            format!("{:?} holds units at {live}, but line {other} shows it ended by {ended}", writes[booking].op.key)
        });
    }
}

/// Stock from before the history started in one partition only.
pub fn start_in_one_partition(replays: &[Replay], report: &mut Report) {
    let mut earlier = HashMap::<Pool, Vec<(Name, &RoaringBitmap)>>::default();
    for (pool, partition, PoolState { found: units, found_line, .. }) in replays.iter().flat_map(|replay| &replay.found)
    {
        let earlier = earlier.entry(*pool).or_default();
        for (other, theirs) in earlier.iter() {
            let both = units & *theirs;
            report.require(Promise::UnitsConserved, both.is_empty(), *found_line, || {
                format!("units {} of {} are in both {partition} and {other}, with no move", list(&both), pool.1)
            });
        }
        earlier.push((*partition, units));
    }
}
