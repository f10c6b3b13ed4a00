//! Which bookings and legs an operator's revocations may have ended, and which they must have.
//!
//! Each takes effect at some time between its request and its answer.

use foldhash::HashMap;

use crate::amending::of_leg;
use crate::control::covers;
use crate::json::{Chain, Hold, Kind};
use crate::keys::{Legs, Write, bookings_by_key};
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
    for (number, mut legs) in covered {
        let write = &writes[number];
        let [may_ms, must_ms] = earliest(legs.iter().copied());
        let cancelled_ms = Vec::from_iter((0..legs.len()).map(|leg| cancelled_ms(writes, write, leg)));
        // It ends with its last leg.
        let left = legs.iter().zip(&cancelled_ms).filter(|(_, ms)| ms.is_infinite() && !may_be_held(write, may_ms));
        let last_ms = left.fold(may_ms, |last_ms, ([may_ms, _], _)| last_ms.max(*may_ms));
        let all_ms = legs.iter().fold(must_ms, |last_ms, [_, must_ms]| last_ms.max(*must_ms));
        // A leg that was cancelled first is covered by no order.
        for ([_, must_ms], _) in legs.iter_mut().zip(cancelled_ms).filter(|([_, must_ms], ms)| ms <= must_ms) {
            *must_ms = f64::INFINITY;
        }
        let write = &mut writes[number];
        if write.op.revokes_by_leg() {
            write.revoked_ms = [last_ms, all_ms];
            write.losses.get_or_insert_default().revoked_ms = legs;
        } else {
            revoke_whole(write, legs, last_ms);
        }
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

/// When the first write was sent that may have released this leg alone.
fn cancelled_ms(writes: &[Write], booking: &Write, leg: usize) -> f64 {
    let Some(losses) = &booking.losses else { return f64::INFINITY };
    let known = losses.known.iter().filter(|(_, legs, _)| legs.has_leg(leg));
    known.map(|&(.., cancel)| writes[cancel].sent_ms).chain(losses.doubt_ms).fold(f64::INFINITY, f64::min)
}

/// A booking ends with any of its legs, but for one that an open change of suppliers gives up. If that change fails, the booking
/// ends then. From `last_ms` on, all of its legs may be gone.
fn revoke_whole(booking: &mut Write, mut legs: Vec<[f64; 2]>, last_ms: f64) {
    let (mut whole, mut doomed_ms) = ([last_ms, f64::INFINITY], f64::INFINITY);
    for (leg, times) in legs.iter_mut().enumerate() {
        let [may_ms, must_ms] = *times;
        let own = || booking.intents.iter().filter(|intent| intent.going.has_leg(leg));
        let met = || own().filter(|intent| intent.open_ms[0] <= must_ms && may_ms <= intent.open_ms[1]);
        // The booking stood when such a change began, and had lost the leg when it was over.
        if own().all(|intent| intent.is_booked != Some(true)) {
            whole[0] = whole[0].min(may_ms);
        }
        if met().all(|intent| intent.is_booked == Some(false)) {
            whole[1] = whole[1].min(met().fold(must_ms, |ms, intent| ms.max(intent.open_ms[1])));
            doomed_ms = doomed_ms.min(must_ms);
        }
        if met().next().is_none() {
            *times = NEVER;
        }
    }
    booking.revoked_ms = whole;
    if legs.iter().any(|times| *times != NEVER) {
        let losses = booking.losses.get_or_insert_default();
        (losses.revoked_ms, losses.doomed_ms) = (legs, Some(doomed_ms));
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
