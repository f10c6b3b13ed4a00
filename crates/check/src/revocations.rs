//! Which bookings and legs an operator's revocations may have ended, and which they must have.
//!
//! Each takes effect at some time between its request and its answer.

use foldhash::HashMap;

use crate::amending::of_leg;
use crate::control::covers;
use crate::json::{Chain, Hold, Kind};
use crate::keys::{Legs, Place, Write, bookings_by_key};
use crate::name::Name;
use crate::rulebook::by_pool;

const NEVER: [f64; 2] = [f64::INFINITY; 2];

/// Gives each booking its [`Write::revoked_ms`], and its legs theirs if they are revoked singly.
pub fn mark(writes: &mut [Write]) {
    let covered = covered_legs(writes);
    if covered.is_empty() {
        return;
    }
    let (bookings, confirmed_ms) = (bookings_by_key(writes), confirmations(writes));
    let may_be_held = |write: &Write, at_ms: f64| {
        write.op.hold_ms.is_some() && confirmed_ms.get(&(write.chain, &*write.op.key)).is_none_or(|&ms| at_ms <= ms)
    };
    for (number, legs) in covered {
        let write = &mut writes[number];
        let [may_ms, must_ms] = earliest(legs.iter().copied());
        if !write.op.revokes_by_leg() {
            write.revoked_ms = [may_ms, if write.losses.is_none() { must_ms } else { f64::INFINITY }];
            if let Some(losses) = write.losses.as_mut().filter(|losses| losses.going != Legs(0)) {
                let alone = |([may_ms, _], leg): ([f64; 2], usize)| {
                    if losses.going.0 >> leg.min(63) & 1 == 1 { [may_ms, f64::INFINITY] } else { NEVER }
                };
                losses.revoked_ms = legs.into_iter().zip(0..).map(alone).collect();
            }
            continue;
        }
        let is_held = may_be_held(write, may_ms);
        let losses = write.losses.get_or_insert_default();
        let cancelled = if losses.doubt_ms.is_some() { Legs::ALL } else { losses.by(Place::NEVER) };
        let is_cancelled = |leg: usize| cancelled.0 >> leg.min(63) & 1 == 1;
        // It ends with its last leg.
        let left = legs.iter().enumerate().filter(|(leg, _)| !is_held && !is_cancelled(*leg));
        let last_ms = left.fold(may_ms, |last_ms, (_, [may_ms, _])| last_ms.max(*may_ms));
        write.revoked_ms = [last_ms, legs.iter().fold(must_ms, |last_ms, [_, must_ms]| last_ms.max(*must_ms))];
        // A leg that was cancelled first is covered by no order.
        let certain = |([may_ms, must_ms], leg): ([f64; 2], usize)| {
            [may_ms, if is_cancelled(leg) { f64::INFINITY } else { must_ms }]
        };
        losses.revoked_ms = legs.into_iter().zip(0..).map(certain).collect();
    }
    for number in 0..writes.len() {
        let write = &writes[number];
        let named = write.op.original().or(write.op.booking.as_deref().filter(|_| write.op.op == Kind::Cancel));
        let Some(booking) = named.and_then(|key| bookings.get(&(write.chain, key))).map(|&at| &writes[at]) else {
            continue;
        };
        let Some(losses) = booking.losses.as_ref().filter(|losses| !losses.revoked_ms.is_empty()) else { continue };
        let ([may_ms, _], gone, named) =
            (earliest(losses.revoked_ms.iter().copied()), losses.by(write.place), Legs::named_by(write.op));
        let (mut holds, may_be_lost) =
            (booking.holds().iter(), |hold: &Hold| booking.may_have_lost(hold, write.known_ms));
        match write.outcome.map_or("", |outcome| outcome.effect()) {
            // An open replacement ends with any leg of its original.
            _ if may_be_held(write, may_ms) => writes[number].revoked_ms[0] = write.revoked_ms[0].min(may_ms),
            "released" if write.is_partial => {
                writes[number].may_be_last = holds.all(|hold| gone.has(hold) || may_be_lost(hold))
            }
            "already_revoked" => writes[number].is_partial = holds.any(|hold| named.has(hold) && may_be_lost(hold)),
            _ => {}
        }
    }
}

fn earliest(times: impl Iterator<Item = [f64; 2]>) -> [f64; 2] {
    times.fold(NEVER, |[may_ms, must_ms], [may, must]| [may_ms.min(may), must_ms.min(must)])
}

/// When each hold was known to be confirmed.
fn confirmations<'h>(writes: &[Write<'h>]) -> HashMap<(Chain, &'h str), f64> {
    let confirms = writes.iter().filter(|write| write.outcome.is_some_and(|outcome| outcome.effect() == "confirmed"));
    confirms.filter_map(|write| Some(((write.chain, write.op.booking.as_deref()?), write.known_ms))).collect()
}

/// Each booking that some revocation may cover, with the times for each of its legs.
fn covered_legs(writes: &[Write]) -> Vec<(usize, Vec<[f64; 2]>)> {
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
        return Vec::new();
    }
    let times = |booking: &Write| {
        let (mut legs, named) =
            (vec![NEVER; booking.op.legs.len()], singles.get(&(booking.chain.partition, booking.op.key.to_string())));
        for ((number, leg), times) in booking.op.legs.iter().enumerate().zip(&mut legs) {
            let on = |hold: &Hold| {
                let orders = sweeps.get(&(hold.ledger, hold.pool)).into_iter().flatten();
                Vec::from_iter(orders.filter(|order| hold.units.iter().any(|unit| covers(order.op, *unit))))
            };
            // `taker` gave the leg the units that the order covers, and it kept them at least until `kept_ms`.
            let span = |taker: &Write, order: &Write, kept_ms: f64| {
                let is_sure = taker.known_ms < order.sent_ms && order.done_ms <= kept_ms;
                (taker.sent_ms <= order.done_ms)
                    .then_some([order.sent_ms, if is_sure { order.done_ms } else { f64::INFINITY }])
            };
            let own = named.into_iter().flatten().filter(|order| order.op.ledger == leg.ledger);
            let mut all = Vec::from_iter(own.filter_map(|order| span(booking, order, f64::INFINITY)));
            let moves = Vec::from_iter(of_leg(writes, booking, number).filter(|write| write.takes_units()));
            for (at, taker) in [booking].into_iter().chain(moves.iter().copied()).enumerate() {
                let later = || moves[at..].iter();
                let kept_ms = later().map(|next| next.sent_ms).fold(f64::INFINITY, f64::min);
                let gone_ms = later().map(|next| next.done_ms).fold(f64::INFINITY, f64::min);
                let held = taker.holds().iter().filter(|hold| hold.leg == number).flat_map(on);
                let options = taker
                    .op
                    .legs
                    .last()
                    .filter(|_| at > 0 && taker.is_unresolved)
                    .into_iter()
                    .flat_map(|own| &own.options);
                let wanted = options
                    .flat_map(|option| &option.pools)
                    .filter_map(|&pool| sweeps.get(&(leg.ledger, pool)))
                    .flatten();
                let orders = held.chain(wanted).filter(|order| order.sent_ms <= gone_ms);
                all.extend(orders.filter_map(|order| span(taker, order, kept_ms)));
            }
            *times = earliest(all.into_iter());
        }
        legs
    };
    let bookings = writes.iter().enumerate().filter(|(_, write)| write.op.op == Kind::Book);
    bookings
        .map(|(number, write)| (number, times(write)))
        .filter(|(_, legs)| legs.iter().any(|own| *own != NEVER))
        .collect()
}
