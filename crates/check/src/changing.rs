//! A change of suppliers books its new legs in one partition, and releases the old ones in another if and only if it has.
//!
//! Its line is read as two: a booking of the new legs, and a cancel of those that aren't kept, which is its *finish*. If the old
//! partition refuses it, the second is an *intent* instead. The other checks judge each, and these ones how they fit together.

use foldhash::HashMap;

use crate::amending::of_leg;
use crate::bookings::{Fate, Fates};
use crate::control::deadlines_of;
use crate::expiry::CLOCK_SLACK_MS;
use crate::history::{FeedPage, History, Read, View};
use crate::json::{Booking, Chain, Failure, Hold, IntentNote, Kind, Leg, Line, Outcome, Request, Status};
use crate::keys::{Legs, Place, Write, bookings_by_key};
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::rulebook::Rulebook;

/// A leg that is to go must have so long before its deadline, and so an intent lasts at least as long.
pub const MARGIN_MS: u64 = 30_000;
/// Nor does one last longer.
pub const INTENT_MS: u64 = 3_600_000;
/// Any gateway may give up a change that has been open for so long.
const ORPHAN_MS: f64 = 15_000.0;
/// No booking has more.
const LEGS_MAX: u64 = 8;
const FINISH: &str = "'s finish";
const INTENT: &str = "'s intent";

/// What a change's request says of the old booking.
#[derive(Debug, PartialEq)]
pub struct OldTrip {
    partition: Name,
    booking: Box<str>,
    kept: Vec<(Name, usize)>,
}

/// A change that may have been open on a booking.
pub struct Intent {
    pub going: Legs,
    /// From when and until when.
    pub open_ms: [f64; 2],
    /// Unless it has no answer.
    pub is_booked: Option<bool>,
}

impl OldTrip {
    fn going(&self) -> Legs {
        Legs::of((0..LEGS_MAX).filter(|&leg| self.kept.iter().all(|&(_, own)| own as u64 != leg)))
    }
}

fn untouched() -> Option<Outcome> {
    Some(Outcome { status: Status::Error, error: Some(Failure { code: Name::new("invalid") }), ..Outcome::default() })
}

/// If the line is of a change, leaves it the new legs, and returns the old partition's line.
pub fn split(line: &mut Line) -> Option<Line> {
    let op = &mut line.op;
    let partition =
        op.replaces_in.filter(|old| op.legs.iter().any(|leg| old.ledgers().all(|own| own != leg.ledger)))?;
    let (kept, new): (Vec<_>, Vec<_>) = std::mem::take(&mut op.legs).into_iter().partition(|leg| leg.keep.is_some());
    let numbers = Vec::from_iter(kept.iter().filter_map(|leg| Some((leg.ledger, leg.keep.as_ref()?.from))));
    let booking = op.replaces.take()?;
    let trip = OldTrip { partition, booking: booking.clone(), kept: numbers };
    let going = (0..LEGS_MAX).filter(|&leg| trip.going().has_leg(leg as usize));
    let going = going.map(|leg| Leg { number: Some(leg), ..Leg::default() }).collect();
    (op.legs, op.replaces_in, op.old_trip) = (new.into(), None, Some(trip.into()));

    let mut old = Request::about(Kind::Cancel, format!("{}{FINISH}", op.key), partition, booking, going);
    let mut outcome = match &mut line.outcome {
        Some(own) if own.status == Status::Refused && own.partition == Some(partition) => {
            (old.op, old.key, old.legs) = (Kind::Intent, format!("{}{INTENT}", op.key).into(), kept.into());
            std::mem::replace(&mut line.outcome, untouched())
        }
        Some(own) if own.status == Status::Committed => own.replaced.take().map(|replaced| *replaced),
        Some(own) if own.status == Status::Refused => untouched(),
        Some(Outcome { status, error, .. }) => {
            Some(Outcome { status: *status, error: error.clone(), ..Outcome::default() })
        }
        None => None,
    };
    old.is_finish = old.op == Kind::Cancel;
    if let Some(own) = &mut outcome {
        (own.key, own.released) = (None, std::mem::take(&mut own.holds));
        own.effect = own.effect.map(|effect| if own.released.is_empty() { effect } else { Name::new("released") });
    }
    Some(Line { op: old, outcome, ..*line })
}

/// The numbers of a change's writes.
struct Steps {
    decision: usize,
    finish: Option<usize>,
    intent: Option<usize>,
}

/// By the old partition and the change's key.
type Changes<'h> = HashMap<(Name, &'h str), Steps>;

fn changes<'h>(writes: &[Write<'h>]) -> Changes<'h> {
    let mut all = HashMap::default();
    for (decision, write) in writes.iter().enumerate() {
        if let Some(old) = &write.op.old_trip {
            all.insert((old.partition, &*write.op.key), Steps { decision, finish: None, intent: None });
        }
    }
    for (number, &Write { op, chain, .. }) in writes.iter().enumerate() {
        let suffix = if op.is_finish { FINISH } else { INTENT };
        let key = (op.is_finish || op.op == Kind::Intent).then(|| op.key.strip_suffix(suffix)).flatten();
        if let Some(steps) = key.and_then(|key| all.get_mut(&(chain.partition, key))) {
            *(if op.is_finish { &mut steps.finish } else { &mut steps.intent }) = Some(number);
        }
    }
    all
}

type Readings<'h> = HashMap<(Chain, &'h str), Vec<(&'h Read, &'h Booking)>>;

/// By booking, its account's reads.
fn readings(reads: &[Read]) -> Readings<'_> {
    let mut all = Readings::default();
    for read in reads {
        if let View::Booking { key, booking, ledger: None } = &read.view {
            all.entry((read.chain, &**key)).or_default().push((read, &**booking));
        }
    }
    all
}

/// By the old partition and the change's key, when a feed first showed that it was over.
fn ends_in_feeds(reads: &[Read]) -> HashMap<(Name, &str), f64> {
    let mut all = HashMap::<_, f64>::default();
    for read in reads {
        let View::Feed(page) = &read.view else { continue };
        let notes = page.changes.iter().filter_map(|change| change.intent.as_ref());
        for note in notes.filter(|note| note.state.as_str() != "open") {
            let first_ms = all.entry((read.chain.partition, &*note.key)).or_insert(read.done_ms);
            *first_ms = first_ms.min(read.done_ms);
        }
    }
    all
}

/// Gives each booking its [`Write::intents`]. A refusal in either partition settles the attempts that got no answer in the other.
pub fn mark(history: &History, writes: &mut [Write]) {
    let all = changes(writes);
    let reads = if all.is_empty() { &[][..] } else { &history.reads };
    let (readings, ends) = (readings(reads), ends_in_feeds(reads));
    let bookings = bookings_by_key(if all.is_empty() { &[] } else { writes });
    for (name, Steps { decision, finish, intent }) in all {
        // An attempt that got no answer is read as a finish, and may have made the intent.
        if let Some(Ok([intent, finish])) = intent.zip(finish).map(|both| writes.get_disjoint_mut(<[_; 2]>::from(both)))
        {
            (intent.sent_ms, intent.tried_ms) =
                (intent.sent_ms.min(finish.sent_ms), intent.tried_ms.min(finish.tried_ms));
        }
        let own = &mut writes[decision];
        own.is_unresolved &= intent.is_none();
        own.given_up_ms = own.given_up_ms.min(own.sent_ms + ORPHAN_MS - CLOCK_SLACK_MS);
        let Write { outcome, sent_ms, known_ms, is_unresolved, .. } = *own;
        let (may_be_booked, Some(finish)) = (own.may_count(), finish) else { continue };
        writes[finish].is_unresolved &= may_be_booked;
        let Write { op, chain, done_ms, .. } = writes[finish];
        let old = (chain, op.booking.as_deref().unwrap_or_default());
        let Some(&booking) = bookings.get(&old).filter(|_| is_unresolved || outcome.is_some()) else { continue };
        // A refusal may be answered before its intent is dropped.
        let is_over = |(read, shown): &&(&Read, &Booking)| {
            read.is_latest && known_ms < read.sent_ms && shown.state.as_str() == "booked"
        };
        let seen = readings.get(&old).into_iter().flatten().filter(is_over).map(|(read, _)| read.done_ms);
        let until_ms = seen.chain(ends.get(&name).copied()).fold(done_ms, f64::min);
        // One that has expired has failed, as far as the old booking goes.
        let is_booked = outcome.map(|_| writes[finish].committed().is_some()).filter(|_| !writes[finish].is_unresolved);
        writes[booking].intents.push(Intent { going: Legs::named_by(op), open_ms: [sent_ms, until_ms], is_booked });
    }
}

pub fn check(history: &History, writes: &[Write], fates: &Fates, rules: &Rulebook, report: &mut Report) {
    let all = changes(writes);
    let bookings = bookings_by_key(if all.is_empty() { &[] } else { writes });
    let reads = readings(if all.is_empty() { &[] } else { &history.reads });
    for read in &history.reads {
        if let View::Feed(page) = &read.view {
            check_page((read, page), (writes, rules), (&all, &bookings), report);
        }
    }
    let mut all = Vec::from_iter(all.into_values());
    all.sort_by_key(|steps| steps.decision);
    for Steps { decision, finish, intent } in all {
        let (decision, finish) = (&writes[decision], finish.map(|number| &writes[number]));
        if let Some(intent) = intent.map(|number| &writes[number]) {
            report.require(Promise::WholeChanges, decision.outcome.is_none(), intent.line, || {
                format!("{:?} is refused in its old partition, and also has an outcome in the new", decision.op.key)
            });
        }
        let Some(finish) = finish.filter(|_| decision.outcome.is_some()) else { continue };
        let old = finish.op.booking.as_deref().unwrap_or_default();
        if let Some(&booking) = bookings.get(&(finish.chain, old)) {
            let bar = bar_to(decision, writes, (&writes[booking], fates.of[booking]));
            report.require(Promise::WholeChanges, bar.is_none(), decision.line, || {
                format!(
                    "{:?} has an outcome in its new partition, though {old:?} {}",
                    decision.op.key,
                    bar.unwrap_or("")
                )
            });
        }
        if decision.committed().is_none() {
            continue;
        }
        let is_right = match (finish.outcome, bookings.get(&(finish.chain, old))) {
            (None, _) => false,
            (Some(outcome), _) if outcome.status == Status::Refused => {
                finish.known_ms - finish.sent_ms >= MARGIN_MS as f64 - CLOCK_SLACK_MS
            }
            (Some(outcome), Some(&booking)) => releases_the_rest((finish, outcome), &writes[booking], {
                let fate = fates.of[booking];
                fate.ended.is_some_and(|(place, _)| place < finish.place) || fate.fragile_ms <= finish.known_ms
            }),
            (Some(_), None) => true,
        };
        report.require(Promise::WholeChanges, is_right, decision.line, || {
            format!(
                "{:?} is committed, but has not released just the legs of {old:?} that it doesn't keep",
                decision.op.key
            )
        });

        // Once anybody has seen the new legs, the old ones are pending or gone.
        let of = |chain, key| reads.get(&(chain, key)).into_iter().flatten();
        let seen =
            of(decision.chain, &*decision.op.key).filter(|(read, new)| !read.is_overlap && !new.holds.is_empty());
        let (seen_ms, going) =
            (seen.map(|(read, _)| read.done_ms).fold(f64::INFINITY, f64::min), Legs::named_by(finish.op));
        let is_later = |read: &Read| read.is_latest && seen_ms < read.sent_ms && finish.committed().is_some();
        for (read, shown) in of(finish.chain, old).filter(|(read, _)| is_later(read)) {
            let has_both = shown.state.as_str() == "booked" && shown.holds.iter().any(|hold| going.has(hold));
            report.require(Promise::WholeChanges, !has_both, read.line, || {
                format!("{old:?} is read with its old legs, after {:?} was read with the new", decision.op.key)
            });
        }
    }
}

/// What was true of the old booking before a change was sent, and leaves it no intent.
fn bar_to(decision: &Write, writes: &[Write], (booking, fate): (&Write, Fate)) -> Option<&'static str> {
    let (trip, sent_ms) = (decision.op.old_trip.as_ref()?, decision.sent_ms);
    let is_earlier = |write: usize| writes[write].done_ms < sent_ms;
    let has_ended = fate.ended.and_then(|(_, write)| write).is_some_and(is_earlier)
        || booking.revoked_ms[1] < sent_ms
        || booking.is_doomed_by(sent_ms);
    let cancels = || booking.losses.iter().flat_map(|losses| &losses.known);
    let lacks = |&(ledger, leg): &(Name, usize)| {
        booking.op.legs.get(leg).is_none_or(|own| own.ledger != ledger)
            || booking.leg_revoked_ms(leg)[1] < sent_ms
            || cancels().any(|&(_, legs, cancel)| legs.has_leg(leg) && is_earlier(cancel))
    };
    let is_marked = |leg: usize| {
        let marks =
            || of_leg(writes, booking, leg).filter(|own| own.op.mark.is_some() && own.sent_ms <= decision.known_ms);
        let is_there = booking.leg_revoked_ms(leg)[0] > decision.known_ms
            && booking.losses.as_ref().is_none_or(|losses| losses.doubt_ms.is_none())
            && cancels().all(|&(_, legs, cancel)| !legs.has_leg(leg) || writes[cancel].sent_ms > decision.known_ms);
        is_there && marks().any(|own| own.done_ms < sent_ms) && marks().all(|own| own.op.mark.as_deref() != Some(""))
    };
    let confirms = |write: &Write| {
        (write.op.op, write.chain, write.op.booking.as_ref()) == (Kind::Confirm, booking.chain, Some(&booking.op.key))
            && (write.may_count() && write.sent_ms <= decision.known_ms)
    };
    let bars = [
        (has_ended, "had ended"),
        (trip.kept.iter().any(lacks), "lacks a leg that is to be kept"),
        (
            (0..booking.op.legs.len()).any(|leg| trip.going().has_leg(leg) && is_marked(leg)),
            "has a marked leg that is to go",
        ),
        (booking.op.hold_ms.is_some() && !writes.iter().any(confirms), "is only held"),
    ];
    bars.into_iter().find_map(|(is_so, bar)| is_so.then_some(bar))
}

fn releases_the_rest((finish, outcome): (&Write, &Outcome), booking: &Write, may_have_ended: bool) -> bool {
    let (going, before) = (Legs::named_by(finish.op), finish.place);
    let losses = booking.losses.as_deref();
    let earlier = losses.iter().flat_map(|losses| &losses.known).filter(|(place, ..)| *place < before);
    let gone = Legs(earlier.fold(0, |all, (_, legs, _)| all | legs.0));
    let is_known = |hold: &&Hold| finish.known_ms < booking.moved_unseen_ms(hold.leg);
    let due = Vec::from_iter(booking.holds_before(before).filter(|hold| going.has(hold) && !gone.has(hold)));
    let may_be_gone = |hold: &Hold| {
        (may_have_ended && outcome.released.is_empty())
            || booking.may_have_lost(hold, finish.known_ms)
            || losses.and_then(|losses| losses.doubt_ms).is_some_and(|doubt_ms| doubt_ms <= finish.known_ms)
    };
    outcome.released.iter().all(|hold| going.has(hold) && (due.contains(&hold) || !is_known(&hold)))
        && due.into_iter().filter(is_known).all(|hold| outcome.released.contains(hold) || may_be_gone(hold))
}

/// Only the account is shown a change's steps, and the last is the one that its answer calls for.
fn check_page(
    (read, page): (&Read, &FeedPage),
    (writes, rules): (&[Write], &Rulebook),
    (all, bookings): (&Changes, &HashMap<(Chain, &str), usize>),
    report: &mut Report,
) {
    for change in &page.changes {
        let Some(IntentNote { key, state, expires_ms }) = &change.intent else { continue };
        let Some(steps) = all.get(&(read.chain.partition, &**key)).filter(|_| page.ledger.is_none()) else {
            report.require(Promise::WholeChanges, page.ledger.is_none(), read.line, || {
                format!("an operator is shown the change {key:?}")
            });
            report.cannot_judge("changes in feeds that other clients or unanswered operations made");
            continue;
        };
        let (decision, finish) = (&writes[steps.decision], steps.finish.map(|number| &writes[number]));
        let finished = finish.and_then(|finish| Some((finish.outcome?.status, finish.place.height)));
        let is_right = match state.as_str() {
            "open" => {
                let booking = bookings.get(&(Chain::joint(read.chain.partition), &*change.booking));
                let going = decision.op.old_trip.as_ref().map(|trip| trip.going()).unwrap_or_default();
                let legs = change.holds.iter().filter(|hold| going.has(hold)).map(|hold| hold.leg);
                let at = (Place::end_of(change.height), read.done_ms);
                let legs = legs.filter_map(|leg| Some((&writes[*booking?], leg)));
                let mut deadlines = legs.flat_map(|leg| deadlines_of(writes, rules, leg, at));
                steps.intent.is_none()
                    && change.time_ms.is_none_or(|ms| (ms + MARGIN_MS + 1..=ms + INTENT_MS).contains(expires_ms))
                    && deadlines.all(|possible| possible.iter().any(|own| own.is_none_or(|ms| *expires_ms <= ms)))
            }
            "confirmed" => decision.may_count() && finished.is_none_or(|own| own == (Status::Committed, change.height)),
            "cancelled" => decision.committed().is_none(),
            _ => {
                finished.is_none_or(|(status, _)| status == Status::Refused)
                    && change.time_ms.is_none_or(|time_ms| *expires_ms <= time_ms)
            }
        };
        let is_its_own = finish.is_none_or(|finish| {
            (finish.chain, finish.op.booking.as_ref()) == (Chain::joint(read.chain.partition), Some(&change.booking))
        });
        report.require(Promise::WholeChanges, is_right && is_its_own, read.line, || {
            format!(
                "the feed shows the change {key:?} of {:?} as {state}, which its answer or a deadline rules out",
                change.booking
            )
        });
    }
}
