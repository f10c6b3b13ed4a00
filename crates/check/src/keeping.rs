//! A replacement that keeps a leg gets just that leg's units, on the terms of its first sale.

use foldhash::HashMap;

use crate::control::offers_taken;
use crate::history::Attempt;
use crate::json::{Hold, Keep, Kind, Leg, Offer, Request, Units, Wanted};
use crate::keys::{Legs, Write, bookings_by_key};
use crate::legs::gives;
use crate::report::{Promise, Report};
use crate::rulebook::Rulebook;
use crate::rules::Rules;

fn keeps(op: &Request) -> impl Iterator<Item = (usize, &Leg, &Keep)> {
    op.legs.iter().enumerate().filter_map(|(number, leg)| Some((number, leg, leg.keep.as_deref()?)))
}

/// A kept leg names no pools. It is given its original's options, which say what it may hold if it got no answer.
pub fn inherit_options(attempts: &mut [Attempt]) {
    let mut keepers = Vec::from_iter((0..attempts.len()).filter(|&at| keeps(&attempts[at].op).next().is_some()));
    keepers.sort_by(|&one, &other| attempts[one].sent_ms.total_cmp(&attempts[other].sent_ms));
    let mut by_key = HashMap::<_, Vec<usize>>::default();
    for (at, attempt) in attempts.iter().enumerate().filter(|(_, one)| !keepers.is_empty() && one.op.op == Kind::Book) {
        by_key.entry((attempt.chain, attempt.op.key.clone())).or_default().push(at);
    }
    let mut amendments = HashMap::<_, Vec<usize>>::default();
    for (at, attempt) in attempts.iter().enumerate().filter(|(_, one)| !keepers.is_empty() && one.op.op == Kind::Amend)
    {
        amendments.entry((attempt.chain, attempt.op.booking.clone().unwrap_or_default())).or_default().push(at);
    }
    amendments.into_iter().for_each(|(booking, all)| by_key.entry(booking).or_default().extend(all));
    // An original is nearly always sent first, so a second round seldom adds anything.
    let mut has_grown = true;
    while std::mem::take(&mut has_grown) {
        for &at in &keepers {
            let originals = attempts[at].op.replaces.clone().and_then(|key| by_key.get(&(attempts[at].chain, key)));
            for (number, from) in Vec::from_iter(keeps(&attempts[at].op).map(|(number, _, keep)| (number, keep.from))) {
                let mut options: Vec<Wanted> = std::mem::take(&mut attempts[at].op.legs[number].options).into();
                let legs = originals.into_iter().flatten().filter_map(|&original| attempts[original].op.legs.get(from));
                for option in legs.flat_map(|leg| &leg.options) {
                    if !options.contains(option) {
                        options.push(option.clone());
                        has_grown = true;
                    }
                }
                attempts[at].op.legs[number].options = options.into();
            }
        }
    }
}

/// Each answered booking that keeps legs of one which was committed before it, with that one, in order.
fn pairs(writes: &[Write]) -> Vec<(usize, usize)> {
    let bookings = std::cell::LazyCell::new(|| bookings_by_key(writes));
    let pair = |(number, write): (usize, &Write)| {
        write.outcome.and(keeps(write.op).next())?;
        let &original = bookings.get(&(write.chain, write.op.replaces.as_deref()?))?;
        (writes[original].place < write.place).then_some((number, original))
    };
    let mut pairs = Vec::from_iter(writes.iter().enumerate().filter_map(pair));
    pairs.sort_by_key(|&(number, _)| writes[number].place);
    pairs
}

pub fn mark(writes: &mut [Write]) {
    for (number, original) in pairs(writes) {
        writes[number].kept_from = Some(original);
    }
}

/// For each pool that a leg was sold with, every deadline for cancelling that it may then have had. Nothing if the history
/// lacks that sale.
pub fn deadlines(writes: &[Write], rules: &Rulebook, booking: &Write, leg: usize) -> Option<Vec<Vec<Option<u64>>>> {
    let earlier = |(write, leg): &(&Write, usize)| Some((&writes[write.kept_from?], write.op.keep(*leg)?.from));
    let keepers = std::iter::successors(Some((booking, leg)), earlier).take(writes.len());
    let mut all = Vec::new();
    for (sale, leg) in keepers {
        let keep = sale.op.keep(leg);
        if let Some(until_ms) = keep.and_then(Keep::own_offer).and_then(|offer| offer.cancel_until_ms) {
            all.push(vec![Some(until_ms)]);
            return Some(all);
        }
        let of = |hold: &Hold| {
            let offered = offers_taken(sale, hold).map(|offer| offer.and_then(|offer| offer.cancel_until_ms));
            let possible = || rules.between((hold.ledger, hold.pool), sale.span());
            offered.flat_map(|offered| possible().map(move |rules| offered.or(rules.cancel_until_ms))).collect()
        };
        all.extend(sale.holds().iter().filter(|hold| hold.leg == leg && sale.op.sells(hold)).map(of));
        if keep.is_none() {
            return Some(all);
        }
    }
    None
}

impl Keep {
    /// The offer for what is kept, and not for what is added.
    fn own_offer(&self) -> Option<&Offer> {
        self.offer.as_deref().filter(|_| self.add.is_empty())
    }
}

/// What a kept leg asks for besides: as many units of each added pool as it keeps of its last. Nothing if it adds none, or the
/// history doesn't show that count.
pub fn addition(writes: &[Write], write: &Write, leg: usize) -> Option<Wanted> {
    let (keep, original) = (write.op.keep(leg).filter(|keep| !keep.add.is_empty())?, &writes[write.kept_from?]);
    let last = original.holds_before(write.place).filter(|hold| has_pool(keep, hold)).last()?;
    let units = keep.units.clone().unwrap_or_else(|| Units(last.set()));
    let (count, units) = if keep.same_units { (None, Some(units)) } else { (Some(units.0.len()), None) };
    let wanted =
        Wanted { pools: keep.add.clone(), count, units, same_units: keep.same_units, offer: keep.offer.clone() };
    (write.known_ms < original.moved_unseen_ms(keep.from)).then_some(wanted)
}

/// The legs of a booking of which a cancel or a replacement gives up any part.
pub fn given_up(&Write { op, place, .. }: &Write, booking: &Write) -> impl Iterator<Item = usize> + use<> {
    let stays = |hold: &Hold| match op.op {
        Kind::Cancel => !op.legs.is_empty() && !Legs::named_by(op).has(hold),
        _ => keeps(op)
            .any(|(.., keep)| has_pool(keep, hold) && keep.units.iter().all(|Units(kept)| hold.set().is_subset(kept))),
    };
    let mut legs = Vec::from_iter(booking.holds_before(place).filter(|hold| !stays(hold)).map(|hold| hold.leg));
    legs.dedup();
    legs.into_iter()
}

fn has_pool(keep: &Keep, hold: &Hold) -> bool {
    hold.leg == keep.from && (keep.pools.is_empty() || keep.pools.contains(&hold.pool))
}

pub fn check(writes: &[Write], rules: &Rulebook, report: &mut Report) {
    for (write, original) in pairs(writes).into_iter().map(|(number, original)| (&writes[number], &writes[original])) {
        keeps(write.op)
            .for_each(|kept| check_leg((write, original), kept, addition(writes, write, kept.0), rules, report));
    }
}

fn check_leg(
    (write, original): (&Write, &Write),
    (number, leg, keep): (usize, &Leg, &Keep),
    added: Option<Wanted>,
    rules: &Rulebook,
    report: &mut Report,
) {
    let Some(outcome) = write.outcome.filter(|_| write.known_ms < original.moved_unseen_ms(keep.from)) else { return };
    let whole = Vec::from_iter(
        original.holds_before(write.place).filter(|hold| (hold.leg, hold.ledger) == (keep.from, leg.ledger)),
    );
    let chosen = || whole.iter().filter(|hold| has_pool(keep, hold));
    let units = |hold: &Hold| keep.units.as_ref().map_or_else(|| hold.set(), |Units(units)| units.clone());
    let fits = chosen().count() >= keep.pools.len() && chosen().all(|hold| units(hold).is_subset(&hold.set()));

    let (losses, [may_ms, must_ms]) = (original.losses.as_deref(), original.leg_revoked_ms(keep.from));
    let is_cancelled = |hold: &&Hold| losses.is_some_and(|losses| losses.by(write.place).has(hold));
    let is_gone = whole.iter().all(is_cancelled) || must_ms < write.sent_ms;
    let may_be_gone =
        is_gone || losses.and_then(|losses| losses.doubt_ms).map_or(may_ms, |ms| ms.min(may_ms)) <= write.known_ms;

    let pools = Vec::from_iter(chosen().map(|hold| hold.pool).chain(keep.add.iter().copied()));
    let is_narrowed = given_up(write, original).any(|own| own == keep.from);
    let is_short = |pool, rules: Rules| {
        let is_judged = is_narrowed || keep.add.contains(&pool);
        let minimums = rules.unmet_minimums(pool, &pools).into_iter().filter(|_| is_judged);
        let consent = rules.unmet_consent(keep.offer.as_deref(), outcome.time_ms);
        let mut unmet = minimums.chain(consent.filter(|_| is_judged || keep.own_offer().is_some()));
        unmet.any(|rule| ["", rule].contains(&outcome.reason()))
    };
    let mut shortages = pools
        .iter()
        .map(|&pool| rules.between((leg.ledger, pool), write.span()).map(move |rules| is_short(pool, rules)));

    let (promise, is_right) = match outcome.reason() {
        "" if shortages.clone().any(|mut possible| possible.all(|is_short| is_short)) => {
            (Promise::OperatorControl, false)
        }
        "" => {
            let own = outcome.holds.iter().filter(|hold| hold.leg == number);
            let (new, held): (Vec<_>, Vec<_>) = own.partition(|hold| write.op.sells(hold));
            let held = held.into_iter().map(|hold| (hold.pool, hold.set()));
            let has_added = added.is_none_or(|added| gives(&added, &new));
            (
                Promise::WholeBundles,
                fits && !is_gone && has_added && held.eq(chosen().map(|hold| (hold.pool, units(hold)))),
            )
        }
        _ if outcome.leg != Some(number) => return,
        "unknown_leg" => (Promise::JustifiedRefusals, may_be_gone),
        "not_in_leg" => (Promise::JustifiedRefusals, !fits),
        "min_pools" | "min_nights" | "offer_keys" | "offer_expired" => {
            (Promise::OperatorControl, shortages.any(|mut possible| possible.any(|is_short| is_short)))
        }
        "retired" => (Promise::JustifiedRefusals, original.op.hold_ms.is_some() && write.op.hold_ms.is_none()),
        _ => return,
    };
    report.require(promise, is_right, write.line, || {
        format!(
            "the answer to {:?} doesn't fit leg {} of {:?}, which it keeps",
            write.op.key, keep.from, original.op.key
        )
    });
}
