//! An operator's amendment gives one leg of a booking other units, a mark or a waiver, and leaves the other legs alone.
//!
//! One that moves its leg is judged like a booking of only that leg. Its units are its booking's from its place on.

use crate::json::{Chain, Hold, Kind, Status};
use crate::keys::{Place, Write, bookings_by_key};
use crate::report::{Promise, Report};

/// What operators may have done to a booking.
#[derive(Default)]
pub struct Amendments<'h> {
    /// Those that are committed, in order, and then those that got no answer.
    pub all: Vec<usize>,
    /// The committed ones that move a leg: where, which leg, and to which units.
    moves: Vec<(Place, usize, &'h [Hold])>,
    /// The others that would: which leg, and when it was sent.
    doubts: Vec<(usize, f64)>,
}

impl<'h> Write<'h> {
    /// What a booking had just before this place, with the legs that it had released.
    pub fn holds_before(&self, place: Place) -> impl Iterator<Item = &'h Hold> + use<'h> {
        let first = self.outcome.map_or(&[][..], |outcome| &outcome.holds);
        let moves = self.amendments.iter().flat_map(|own| &own.moves).filter(|(at, ..)| *at < place);
        let moves = Vec::from_iter(moves.map(|&(_, leg, holds)| (leg, holds)));
        let now = move |leg: &'h [Hold]| moves.iter().rfind(|(own, _)| *own == leg[0].leg).map_or(leg, |last| last.1);
        first.chunk_by(|one, other| one.leg == other.leg).flat_map(now)
    }

    /// The first of two places, and that just after each move up to the second.
    pub fn versions(&self, [from, to]: [Place; 2]) -> impl Iterator<Item = Place> {
        let moves = self.amendments.iter().flat_map(|own| &own.moves).filter(move |(at, ..)| (from..to).contains(at));
        [from].into_iter().chain(moves.map(|(at, ..)| Place { index: at.index.saturating_add(1), ..*at }))
    }

    /// When the first move of this leg was sent that got no answer.
    pub fn moved_unseen_ms(&self, leg: usize) -> f64 {
        let doubts = self.amendments.iter().flat_map(|own| &own.doubts).filter(|(own, _)| *own == leg);
        doubts.map(|&(_, sent_ms)| sent_ms).fold(f64::INFINITY, f64::min)
    }

    /// Whether it is a booking, or an amendment that moves its leg.
    pub fn takes_units(&self) -> bool {
        self.op.op == Kind::Book || (self.op.op == Kind::Amend && !self.op.legs.is_empty())
    }

    /// Whether all its legs stay as they were made for as long as it stands.
    pub fn is_unchanged(&self) -> bool {
        self.losses.is_none() && self.amendments.is_none()
    }
}

/// The amendments of one of a booking's legs that count or may, in the order of [`Amendments::all`].
pub fn of_leg<'a, 'h>(writes: &'a [Write<'h>], booking: &'a Write, leg: usize) -> impl Iterator<Item = &'a Write<'h>> {
    let all = booking.amendments.iter().flat_map(|own| &own.all).map(|&number| &writes[number]);
    all.filter(move |write| write.op.leg == Some(leg))
}

/// Ties each amendment to its booking.
pub fn mark(writes: &mut [Write]) {
    let mut all = Vec::from_iter((0..writes.len()).filter(|&number| writes[number].op.op == Kind::Amend));
    all.sort_by_key(|&number| writes[number].place);
    let bookings = bookings_by_key(if all.is_empty() { &[] } else { writes });
    for number in all {
        let write @ &Write { op, chain, place, sent_ms, is_unresolved, .. } = &writes[number];
        let (moves, holds, counts) = (write.takes_units(), write.holds(), write.may_count());
        let Some((&booking, leg)) = op.booking.as_deref().and_then(|key| bookings.get(&(chain, key))).zip(op.leg)
        else {
            continue;
        };
        writes[number].amends = Some(booking);
        if counts {
            let own = writes[booking].amendments.get_or_insert_default();
            own.all.push(number);
            own.moves.extend((moves && !is_unresolved).then_some((place, leg, holds)));
            own.doubts.extend((moves && is_unresolved).then_some((leg, sent_ms)));
        }
    }
}

/// An amendment ends the held replacement that is open then, as a revocation would.
pub fn end_replacements(writes: &mut [Write]) {
    for (number, original) in held_replacements(writes) {
        let amendments = writes[original].amendments.iter().flat_map(|own| &own.all).map(|&at| &writes[at]);
        let later =
            amendments.filter(|amendment| writes[number].place < amendment.place || writes[number].is_unresolved);
        let first_ms = later.map(|amendment| amendment.sent_ms).fold(f64::INFINITY, f64::min);
        writes[number].revoked_ms[0] = writes[number].revoked_ms[0].min(first_ms);
    }
}

/// Those of amended bookings, each with its original.
fn held_replacements(writes: &[Write]) -> Vec<(usize, usize)> {
    let has_any = writes.iter().any(|write| write.amendments.is_some());
    let bookings = bookings_by_key(if has_any { writes } else { &[] });
    let pair = |(number, write): (usize, &Write)| Some((number, *bookings.get(&(write.chain, write.op.original()?))?));
    writes.iter().enumerate().filter_map(pair).filter(|&(_, original)| writes[original].amendments.is_some()).collect()
}

/// What a leg may have by some write: each mark, with `None` for none, and whether its deadline may be lifted and may stand.
pub struct Notes<'h> {
    pub marks: Vec<Option<&'h str>>,
    pub may_be_waived: bool,
    pub may_bind: bool,
}

/// Those of a booking's leg just before `place`, which was filled by `known_ms`. A kept leg begins with its original's.
pub fn notes<'h>(writes: &[Write<'h>], (booking, leg): (&Write<'h>, usize), place: Place, known_ms: f64) -> Notes<'h> {
    let mut notes = match (booking.op.keep(leg), booking.kept_from) {
        (Some(keep), Some(original)) => notes(writes, (&writes[original], keep.from), booking.place, booking.known_ms),
        (Some(_), None) => Notes { marks: vec![None, Some("")], may_be_waived: true, may_bind: true },
        (None, _) => Notes { marks: vec![None], may_be_waived: false, may_bind: true },
    };
    for write in of_leg(writes, booking, leg) {
        let is_sure = write.place < place;
        if is_sure || (write.is_unresolved && write.sent_ms <= known_ms) {
            notes.marks.retain(|_| !is_sure || write.op.mark.is_none());
            notes.marks.extend(write.op.mark.as_deref().map(|mark| Some(mark).filter(|mark| !mark.is_empty())));
            notes.may_be_waived |= write.op.waive;
            notes.may_bind &= !(is_sure && write.op.waive);
        }
    }
    notes
}

impl Notes<'_> {
    /// An empty mark stands for one that the history doesn't show.
    pub fn allow(&self, shown: Option<&str>) -> bool {
        self.marks.contains(&shown) || self.marks.contains(&Some(""))
    }
}

pub fn check(writes: &[Write], report: &mut Report) {
    for write in writes.iter().filter(|write| write.op.op == Kind::Amend) {
        if let Some((booking, leg)) = write.amends.map(|number| &writes[number]).zip(write.op.leg) {
            check_leg(write, booking, leg, report);
        }
    }
    check_marks(writes, report);
    let confirms = writes.iter().filter(|write| write.outcome.is_some_and(|outcome| outcome.effect() == "confirmed"));
    let confirms = std::cell::LazyCell::new(|| {
        foldhash::HashMap::<(Chain, &str), &Write>::from_iter(
            confirms.filter_map(|write| Some(((write.chain, write.op.booking.as_deref()?), write))),
        )
    });
    for (held, original) in
        held_replacements(writes).into_iter().map(|(held, original)| (&writes[held], &writes[original]))
    {
        let Some(confirm) = confirms.get(&(held.chain, &*held.op.key)) else { continue };
        let mut places = original.amendments.iter().flat_map(|own| &own.all).map(|&number| writes[number].place);
        let has_outlived = places.any(|place| (held.place..confirm.place).contains(&place));
        report.require(Promise::BookingLifecycle, !has_outlived, confirm.line, || {
            format!("{:?} is confirmed, though {:?} was amended while it was held", held.op.key, original.op.key)
        });
    }
}

/// It is committed only for a standing leg of its own ledger, and one that doesn't move it shows that leg's units.
fn check_leg(write: &Write, booking: &Write, leg: usize, report: &mut Report) {
    let Some(outcome) = write.outcome.filter(|_| booking.place < write.place) else { return };
    let own = Vec::from_iter(
        booking.holds_before(write.place).filter(|hold| (hold.leg, hold.ledger) == (leg, write.op.ledger)),
    );
    let (losses, [may_ms, must_ms]) = (booking.losses.as_deref(), booking.leg_revoked_ms(leg));
    let is_cancelled = own.iter().all(|hold| losses.is_some_and(|losses| losses.by(write.place).has(hold)));
    let may_be_gone = losses.and_then(|losses| losses.doubt_ms).map_or(may_ms, |ms| ms.min(may_ms)) <= write.known_ms;
    let is_unseen = booking.moved_unseen_ms(leg) <= write.known_ms;
    let has_pools = write.op.kept_pools.iter().all(|pool| own.iter().any(|hold| hold.pool == *pool));
    let is_expected = write.op.expected.as_ref().is_none_or(|lots| {
        lots.len() == own.len()
            && own.iter().all(|hold| lots.iter().any(|lot| lot.pool == hold.pool && lot.units.0 == hold.set()))
    });
    let (promise, is_right) = match (outcome.status, outcome.reason()) {
        (Status::Committed, _) => {
            let is_as_it_was = own.iter().copied().eq(&outcome.holds) || is_unseen;
            let is_kept = |hold: &&Hold| !write.op.sells(hold);
            let has_kept = has_pools && own.iter().copied().filter(is_kept).eq(outcome.holds.iter().filter(is_kept));
            let fits = (write.takes_units() || is_as_it_was) && (is_unseen || (has_kept && is_expected));
            (Promise::WholeBundles, !is_cancelled && write.sent_ms <= must_ms && fits)
        }
        (_, "not_in_leg") => (Promise::JustifiedRefusals, is_unseen || !has_pools),
        (_, "unknown_leg") => {
            let may_differ = write.op.expected.is_some() && (is_unseen || !is_expected);
            (Promise::JustifiedRefusals, is_cancelled || may_be_gone || may_differ)
        }
        (_, "revoked") if outcome.leg.is_some() => (Promise::JustifiedRefusals, may_ms <= write.known_ms),
        _ => return,
    };
    report.require(promise, is_right, write.line, || {
        format!("the answer to {:?} doesn't fit leg {leg} of {:?}, which it amends", write.op.key, booking.op.key)
    });
}

/// A permanent booking gives up no leg that has a mark, and nothing else is refused as `marked`.
fn check_marks(writes: &[Write], report: &mut Report) {
    let is_relevant =
        |write: &Write| write.op.mark.is_some() || write.outcome.is_some_and(|own| own.reason() == "marked");
    let bookings = bookings_by_key(if writes.iter().any(is_relevant) { writes } else { &[] });
    for write in writes.iter().filter(|write| matches!(write.op.op, Kind::Book | Kind::Cancel | Kind::Intent)) {
        let named = write.op.booking.as_deref().or(write.op.replaces.as_deref());
        let booking = named.and_then(|key| bookings.get(&(write.chain, key))).map(|&number| &writes[number]);
        let Some((booking, outcome)) = booking.zip(write.outcome) else { continue };
        let marks = |leg| notes(writes, (booking, leg), write.place, write.known_ms).marks;
        let mut legs = crate::keeping::given_up(write, booking);
        let releases = outcome.effect() == "released" || (write.op.op == Kind::Book && write.committed().is_some());
        // A hold may have kept a marked leg.
        let is_permanent =
            |leg| booking.op.hold_ms.is_none() || of_leg(writes, booking, leg).any(|own| own.place < write.place);
        let is_right = match outcome.reason() {
            "marked" => legs.any(|leg| outcome.may_blame(leg) && marks(leg).iter().any(Option::is_some)),
            _ if releases => {
                // A mark stops no change of suppliers that is under way.
                let is_late =
                    |leg| write.op.is_finish && of_leg(writes, booking, leg).any(|own| write.sent_ms <= own.known_ms);
                legs.filter(|&leg| booking.surely_has(leg, write) && is_permanent(leg) && !is_late(leg))
                    .all(|leg| marks(leg).contains(&None))
            }
            _ => continue,
        };
        report.require(Promise::OperatorControl, is_right, write.line, || {
            format!("the answer to {:?} doesn't fit the marks on {:?}", write.op.key, booking.op.key)
        });
    }
}
