//! The checks that span ledgers or partitions.

use foldhash::HashMap;
use rayon::prelude::*;
use roaring::RoaringBitmap;

use crate::bookings::Fates;
use crate::json::Kind;
use crate::keys::Write;
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::shelf::Shelf;
use crate::side::{Evidence, Replay, list};
use crate::stock::Pool;

/// No unit is certainly held in two partitions at one time. This needs no knowledge of stock or of moves.
pub fn held_in_one_partition(writes: &[Write], fates: &Fates) -> Report {
    let mut holders = HashMap::<Pool, Vec<(u16, usize)>>::default();
    for (number, write) in
        writes.iter().enumerate().filter(|(_, write)| write.op.op == Kind::Book && write.losses.is_none())
    {
        for hold in write.committed().iter().flat_map(|outcome| &outcome.holds) {
            holders.entry((hold.ledger, hold.pool)).or_default().extend(hold.units.iter().map(|unit| (*unit, number)));
        }
    }
    let held_until_ms = |number: usize| {
        let fate = fates.of[number];
        let ended_by = fate.ended.and_then(|(_, write)| write);
        ended_by.map_or(fate.fragile_ms, |write| writes[write].sent_ms)
    };
    let check = |mut report: Report, ((_, pool), mut holders): (Pool, Vec<(u16, usize)>)| {
        holders.retain(|(_, number)| writes[*number].known_ms < held_until_ms(*number));
        holders.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(writes[a.1].known_ms.total_cmp(&writes[b.1].known_ms)));
        for [(unit, first), (_, second)] in holders.array_windows().filter(|[a, b]| a.0 == b.0) {
            let (one, other) = (&writes[*first], &writes[*second]);
            if one.chain != other.chain {
                report.require(Promise::HeldOnce, held_until_ms(*first) <= other.known_ms, other.line, || {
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

/// A booking that ends unseen ends on all its ledgers at one place.
pub fn end_together(writes: &[Write], replays: &[Replay], report: &mut Report) {
    let mut all = HashMap::<usize, Evidence>::default();
    for (booking, seen) in replays.iter().flat_map(|replay| &replay.evidence) {
        let evidence = all.entry(*booking).or_default();
        evidence.live_until = evidence.live_until.max(seen.live_until);
        evidence.ended_by = evidence.ended_by.into_iter().chain(seen.ended_by).min();
    }
    for (booking, evidence) in all.into_iter().filter(|(booking, _)| writes[*booking].losses.is_none()) {
        let (Some((live, line)), Some((ended, other))) = (evidence.live_until, evidence.ended_by) else { continue };
        report.require(Promise::WholeBundles, live < ended, line, || {
            format!("{:?} holds units at {live}, but line {other} shows it ended by {ended}", writes[booking].op.key)
        });
    }
}

/// Stock from before the history started in one partition only.
pub fn start_in_one_partition(replays: &[Replay], report: &mut Report) {
    let mut earlier = HashMap::<Pool, Vec<(Name, &RoaringBitmap)>>::default();
    for (pool, partition, Shelf { found: units, found_line, .. }) in replays.iter().flat_map(|replay| &replay.found) {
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
