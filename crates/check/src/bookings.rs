//! Follows each booking's life: what cancels, confirms, swaps and reads say of it must form one story.

use foldhash::HashMap;
use rayon::prelude::*;

use crate::amending;
use crate::expiry::{CLOCK_SLACK_MS, Glimpse};
use crate::history::{History, Read, View};
use crate::json::{Booking, Hold, Kind, Outcome, Status};
use crate::keys::{Place, Write};
use crate::name::Name;
use crate::order::Sighting;
use crate::report::{Promise, Report};

/// How a committed booking ends.
#[derive(Clone, Copy)]
pub struct Fate {
    /// It was certainly live up to here.
    pub live_until: Place,
    /// From this time it may have ended unseen, by expiry or by an operation that got no answer.
    pub fragile_ms: f64,
    /// From this time one ledger may have released it, whatever the order says.
    pub overdue_ms: f64,
    /// For a held replacement: the booking that may have the same units.
    pub original: Option<usize>,
    /// It had certainly ended by here, with the write that says so, if it was one.
    pub ended: Option<(Place, Option<usize>)>,
}

impl Fate {
    pub fn may_have_ended(&self, place: Place, latest_ms: f64) -> bool {
        self.may_have_ended_in_order(place, latest_ms) || self.overdue_ms <= latest_ms
    }

    /// Whether it may have ended on all its ledgers.
    pub fn may_have_ended_in_order(&self, place: Place, latest_ms: f64) -> bool {
        place > self.live_until && self.fragile_ms <= latest_ms
    }
}

pub struct Fates {
    /// By the write's number.
    pub of: Vec<Fate>,
    pub sightings: Vec<Sighting>,
}

/// What an answer says of a booking just before that answer's place.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Claim {
    Live,
    Ended,
    Refused,
    Absent,
    NotLive,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// The history shows that the booking comes later, or never.
    NotYetMade,
    /// The booking is older than the history, or got no answer.
    Opaque,
    Live,
    Ended,
    Refused,
    Preempted,
}

struct Story<'a> {
    state: State,
    /// The booking's own write.
    write: Option<usize>,
    changed_by: Option<usize>,
    /// When a cancel or swap was first sent that got no answer.
    doubt_ms: f64,
    is_confirmed: bool,
    /// When a confirm was first sent that got no answer.
    confirm_doubt_ms: f64,
    /// Whether it was `cancelled`, `expired` or `replaced`, if that is known.
    ending: Option<&'static str>,
    /// The booking that this held replacement stands beside, and this booking's latest held replacement.
    original: Option<&'a str>,
    replacement: Option<&'a str>,
    /// A read has shown it released by one ledger.
    is_released: bool,
}

impl Default for Story<'_> {
    fn default() -> Self {
        Self {
            state: State::Opaque,
            write: None,
            changed_by: None,
            doubt_ms: f64::INFINITY,
            is_confirmed: false,
            confirm_doubt_ms: f64::INFINITY,
            ending: None,
            original: None,
            replacement: None,
            is_released: false,
        }
    }
}

/// An answer that speaks of a booking.
#[derive(Clone, Copy)]
struct Witness {
    line: usize,
    place: Place,
    done_ms: f64,
    write: Option<usize>,
}

struct Stories<'a> {
    writes: &'a [Write<'a>],
    stories: HashMap<(Name, &'a str), Story<'a>>,
    fates: Fates,
    report: &'a mut Report,
}

enum Event<'a> {
    Write(usize),
    Read(&'a Read),
    Glimpse(&'a Glimpse<'a>),
}

/// `expiries` are what feeds have shown of holds.
pub fn follow(history: &History, writes: &[Write], expiries: &[Glimpse], report: &mut Report) -> Fates {
    let fate = |write: &Write| Fate {
        live_until: write.place,
        fragile_ms: f64::INFINITY,
        overdue_ms: f64::INFINITY,
        original: None,
        ended: None,
    };
    let fates = Fates { of: writes.iter().map(fate).collect(), sightings: Vec::new() };
    let mut stories = Stories { writes, stories: HashMap::default(), fates, report };
    let marketplace = || writes.iter().enumerate().filter(|(_, write)| write.chain.ledger.is_none());
    marketplace().for_each(|(number, write)| stories.introduce(number, write));
    marketplace().for_each(|(_, write)| stories.doubt_original(write));

    let reads = history.reads.iter().filter(|read| read.chain.ledger.is_none());
    let mut events: Vec<_> = reads.map(|read| (Place::end_of(read.height), Event::Read(read))).collect();
    events.extend(marketplace().map(|(number, write)| (write.place, Event::Write(number))));
    events.extend(expiries.iter().map(|glimpse| (Place::end_of(glimpse.height), Event::Glimpse(glimpse))));
    events.par_sort_by_key(|(place, _)| *place);
    for (_, event) in events {
        match event {
            Event::Write(number) => stories.write(number),
            Event::Read(read) => stories.read(read),
            Event::Glimpse(glimpse) => stories.glimpse(glimpse),
        }
    }
    for &(partition, key) in stories.stories.keys() {
        let story = &stories.stories[&(partition, key)];
        if let Some(number) = story.write {
            let original = story.original.and_then(|key| stories.stories[&(partition, key)].write);
            let (fragile_ms, overdue_ms) = (stories.fragile_ms(partition, key), stories.overdue_ms(partition, key));
            stories.fates.of[number] = Fate { fragile_ms, overdue_ms, original, ..stories.fates.of[number] };
        }
    }
    for (number, write) in writes.iter().enumerate().filter(|(_, write)| write.op.op == Kind::Amend) {
        let unknown = Fate { fragile_ms: f64::NEG_INFINITY, ..fate(write) };
        stories.fates.of[number] =
            write.amends.map_or(unknown, |booking| Fate { original: None, ..stories.fates.of[booking] });
    }
    stories.fates
}

impl<'a> Stories<'a> {
    fn story(&mut self, partition: Name, key: &'a str) -> &mut Story<'a> {
        self.stories.entry((partition, key)).or_default()
    }

    /// A booking's story, and its original's for as long as the end of that would end it too.
    fn with_original(&self, partition: Name, key: &'a str) -> impl Iterator<Item = &Story<'a>> {
        let story = self.stories.get(&(partition, key));
        let original = story.filter(|story| !story.is_confirmed).and_then(|story| story.original);
        story.into_iter().chain(original.and_then(|key| self.stories.get(&(partition, key))))
    }

    fn fragile_ms(&self, partition: Name, key: &'a str) -> f64 {
        let own = |story: &Story| {
            let Some(write) = story.write.map(|number| &self.writes[number]).filter(|write| write.outcome.is_some())
            else {
                return f64::NEG_INFINITY;
            };
            let hold_ms = write.hold_ms().filter(|_| !story.is_confirmed);
            story.doubt_ms.min(write.revoked_ms[0]).min(hold_ms.map_or(f64::INFINITY, |hold_ms| {
                write.sent_ms + hold_ms as f64 + write.gained_ms()[0] - CLOCK_SLACK_MS
            }))
        };
        self.with_original(partition, key).map(own).fold(f64::INFINITY, f64::min)
    }

    fn overdue_ms(&self, partition: Name, key: &'a str) -> f64 {
        let unconfirmed = self.with_original(partition, key).filter(|story| !story.is_confirmed);
        let may_expire = unconfirmed.filter(|story| story.ending.is_none_or(|ending| ending == "expired"));
        may_expire.filter_map(|story| Some(self.writes[story.write?].overdue_ms)).fold(f64::INFINITY, f64::min)
    }

    /// A confirm that got no answer may have ended the original of a held replacement.
    fn doubt_original(&mut self, write: &'a Write) {
        if let Some(original) = write.op.original() {
            let confirm_doubt_ms = self.story(write.chain.partition, &write.op.key).confirm_doubt_ms;
            let story = self.story(write.chain.partition, original);
            story.doubt_ms = story.doubt_ms.min(confirm_doubt_ms);
        }
    }

    fn introduce(&mut self, number: usize, write: &'a Write) {
        let (op, partition) = (write.op, write.chain.partition);
        if op.op == Kind::Book {
            let story = self.story(partition, &op.key);
            story.doubt_ms = story.doubt_ms.min(write.dropped_ms);
            if write.is_unresolved {
                (story.state, story.write) = (State::Opaque, Some(number));
            } else if story.write.is_none() && (write.outcome.is_some() || !write.was_called_reused) {
                (story.state, story.write) = (State::NotYetMade, Some(number));
            }
        }
        if let Some(key) = op.booking.as_deref().filter(|_| op.op == Kind::Confirm && write.is_unresolved) {
            let story = self.story(partition, key);
            story.confirm_doubt_ms = story.confirm_doubt_ms.min(write.sent_ms);
        }
        let ends = if op.op == Kind::Cancel || (op.op == Kind::Amend && write.takes_units()) {
            &op.booking
        } else {
            &op.replaces
        };
        if let Some(key) = ends.as_deref().filter(|_| write.is_unresolved || write.may_be_last) {
            let story = self.story(partition, key);
            story.doubt_ms = story.doubt_ms.min(write.sent_ms);
        }
    }

    fn may_have_lost_legs(&mut self, partition: Name, key: &'a str) -> bool {
        let made = self.story(partition, key).write.map(|number| &self.writes[number]);
        let lacks_ledger =
            |write: &Write| partition.ledgers().any(|own| write.op.legs.iter().all(|leg| leg.ledger != own));
        made.is_none_or(|write| write.losses.is_some() || write.outcome.is_none() || lacks_ledger(write))
    }

    fn write(&mut self, number: usize) {
        let write = &self.writes[number];
        let Some(outcome) = write.outcome else { return };
        let by = Witness { line: write.line, place: write.place, done_ms: write.known_ms, write: Some(number) };
        let (op, partition) = (write.op, write.chain.partition);
        let is_committed = outcome.status == Status::Committed;
        if let Some(key) = op.booking.as_deref().or(op.replaces.as_deref()) {
            match claim_of(op.op, outcome) {
                // An operator is told that once its own legs are gone.
                _ if op.op == Kind::Attest
                    && op.account.is_some()
                    && matches!(outcome.reason(), "cancelled" | "revoked")
                    && self.may_have_lost_legs(partition, key) =>
                {
                    self.report.cannot_judge("an operator's attestations of legs that are said to be gone")
                }
                Some(Claim::Ended) if write.is_partial => {}
                Some(claim) => {
                    self.outlives_no_revocation(partition, key, claim, write.sent_ms, by);
                    self.hear_state(partition, key, state_in(op.op, outcome), by);
                    self.hear(partition, key, claim, by);
                }
                None if op.op == Kind::Book || op.is_finish || outcome.reason() == "account_suspended" => {}
                None => self.report.cannot_judge("cancels and confirms with another reason or effect"),
            }
            match op.op {
                Kind::Attest if is_committed => self.attest(write, outcome, key),
                Kind::Confirm if is_committed => self.confirm(partition, key, by),
                Kind::Book if is_committed && op.hold_ms.is_some() => self.stand_beside(write, key),
                Kind::Cancel if is_committed && !write.is_partial => self.end(partition, key, "cancelled", by),
                Kind::Cancel if outcome.reason() == "preempted" => self.end(partition, key, "cancelled", by),
                Kind::Book if is_committed => self.end(partition, key, "replaced", by),
                _ => {}
            }
        }
        if op.op == Kind::Book {
            self.book(write, outcome, number);
        }
    }

    fn book(&mut self, write: &'a Write, outcome: &Outcome, number: usize) {
        let key = &write.op.key;
        let story = self.story(write.chain.partition, key);
        let (was_preempted, may_be_preempted) = (story.state == State::Preempted, story.doubt_ms <= write.known_ms);
        story.state = if outcome.status == Status::Committed { State::Live } else { State::Refused };
        story.changed_by = Some(number);
        if was_preempted {
            self.report.require(Promise::BookingLifecycle, outcome.status == Status::Refused, write.line, || {
                format!("{key:?} is booked after a cancel preempted it")
            });
        } else if outcome.reason() == "cancelled" && write.op.replaces.is_none() {
            self.report.require(Promise::JustifiedRefusals, may_be_preempted, write.line, || {
                format!("{key:?} is refused as cancelled, but no cancel came before it")
            });
        }
    }

    /// It has what a read at its place would show.
    fn attest(&mut self, write: &Write, outcome: &Outcome, key: &'a str) {
        let made = self.story(write.chain.partition, key).write.map(|number| &self.writes[number]);
        let Some(made) = made.filter(|made| made.committed().is_some()) else { return };
        let is_shown = |hold: &Hold| write.op.account.is_none() || hold.ledger == write.op.ledger;
        let is_true = (made.held(&outcome.holds, [write.place; 2], write.known_ms, is_shown))
            && made.op.has_terms(outcome.terms.map(Name::as_str))
            && (outcome.expires_ms.is_none() || made.may_have_deadline(outcome.expires_ms, write.place));
        self.report.require(Promise::WholeBundles, is_true, write.line, || {
            format!("booking {key:?} is attested with other holds, terms or expires_ms than it has")
        });
    }

    fn confirm(&mut self, partition: Name, key: &'a str, by: Witness) {
        let story = self.story(partition, key);
        if let (false, Some(original)) = (std::mem::replace(&mut story.is_confirmed, true), story.original) {
            self.end(partition, original, "replaced", by);
        }
    }

    /// A booking has at most one open replacement.
    fn stand_beside(&mut self, write: &'a Write, original: &'a str) {
        let (partition, key) = (write.chain.partition, &*write.op.key);
        self.story(partition, key).original = Some(original);
        if let Some(earlier) = self.story(partition, original).replacement.replace(key) {
            let by = Witness { line: write.line, place: write.place, done_ms: write.known_ms, write: None };
            self.hear(partition, earlier, Claim::NotLive, by);
        }
    }

    /// A committed cancel or swap leaves nothing live, an open replacement neither.
    fn end(&mut self, partition: Name, key: &'a str, ending: &'static str, by: Witness) {
        let story = self.story(partition, key);
        let (was, number) = (story.state, story.write);
        if was == State::Live {
            story.ending = Some(ending);
        }
        story.state = match was {
            State::Live => State::Ended,
            State::NotYetMade => State::Preempted,
            _ => return,
        };
        story.changed_by = by.write;
        if let Some(number) = number.filter(|_| was == State::Live) {
            self.fates.of[number].ended = Some((by.place, by.write));
        }
        let Some(replacement) = self.story(partition, key).replacement else { return };
        let story = self.story(partition, replacement);
        if story.state == State::Live && !story.is_confirmed {
            self.end(partition, replacement, ending, by);
            // It may have expired before.
            let may_have_ended = self.fragile_ms(partition, replacement) <= by.done_ms;
            self.story(partition, replacement).ending.take_if(|_| may_have_ended);
        }
    }

    fn read(&mut self, read: &'a Read) {
        let View::Booking { key, booking, ledger } = &read.view else { return };
        // A ledger hears no more of a booking once its own legs are cancelled.
        if ledger.is_some() && booking.holds.is_empty() && self.may_have_lost_legs(read.chain.partition, key) {
            return self.report.cannot_judge("an operator's reads of bookings in which it may have no leg");
        }
        let claim = match booking.state.as_str() {
            "booked" | "held" => Claim::Live,
            "cancelled" | "expired" | "replaced" | "revoked" => Claim::Ended,
            "refused" => Claim::Refused,
            "unknown" => Claim::Absent,
            _ => return self.report.cannot_judge("reads of a booking whose verdict was pending"),
        };
        let by = Witness { line: read.line, place: Place::end_of(read.height), done_ms: read.done_ms, write: None };
        if read.is_latest {
            self.outlives_no_revocation(read.chain.partition, key, claim, read.sent_ms, by);
        }
        self.hear_state(read.chain.partition, key, booking.state.as_str(), by);
        if booking.state.as_str() == "expired" && self.overdue_ms(read.chain.partition, key) <= read.done_ms {
            self.story(read.chain.partition, key).is_released = true;
            return;
        }
        self.hear(read.chain.partition, key, claim, by);
        let story = self.story(read.chain.partition, key);
        let (write, changed_by) = (story.write, story.changed_by.filter(|_| !read.is_overlap));
        self.fates.sightings.extend(changed_by.map(|write| Sighting { write, line: by.line, done_ms: by.done_ms }));
        if let Some(write) = write.map(|number| &self.writes[number]).filter(|_| claim == Claim::Live) {
            check_holds(read, booking, *ledger, write, self.report);
            let is_noted = |hold: &Hold| {
                let shown = booking.legs.iter().find(|note| note.leg == hold.leg).and_then(|note| note.mark.as_deref());
                amending::notes(self.writes, (write, hold.leg), by.place, read.done_ms).allow(shown)
            };
            self.report.require(
                Promise::TrueReads,
                write.outcome.is_none() || booking.holds.iter().all(is_noted),
                by.line,
                || format!("booking {key:?} is read with other marks than its legs were given"),
            );
        }
    }

    fn glimpse(&mut self, glimpse: &'a Glimpse) {
        let Glimpse { partition, key, height, has_expired, line, done_ms } = *glimpse;
        let by = Witness { line, place: Place::end_of(height), done_ms, write: None };
        self.hear_state(partition, key, if has_expired { "expired" } else { "held" }, by);
        self.hear(partition, key, if has_expired { Claim::Ended } else { Claim::Live }, by);
    }

    fn outlives_no_revocation(&mut self, partition: Name, key: &'a str, claim: Claim, asked_ms: f64, by: Witness) {
        if self.story(partition, key).write.is_some_and(|number| self.writes[number].revoked_ms[1] < asked_ms) {
            self.report.require(Promise::OperatorControl, claim != Claim::Live, by.line, || {
                format!("booking {key:?} stands at {}, after its revocation was answered", by.place)
            });
        }
    }

    /// Checks the very state that an answer names: held or booked, and how the booking ended.
    fn hear_state(&mut self, partition: Name, key: &'a str, named: &'static str, by: Witness) {
        let is_a_hold = |story: &Story| {
            !story.is_confirmed && story.write.is_none_or(|number| self.writes[number].op.hold_ms.is_some())
        };
        let is_revocable =
            |story: &Story| story.write.is_none_or(|number| self.writes[number].revoked_ms[0] <= by.done_ms);
        let may_be_revoked = self.with_original(partition, key).any(is_revocable);
        let may_expire = self.with_original(partition, key).any(is_a_hold);
        let may_be_ended = self
            .with_original(partition, key)
            .any(|story| story.doubt_ms <= by.done_ms || story.ending == Some(named) || story.state == State::Opaque);
        let story = self.stories.entry((partition, key)).or_default();
        let booking = story.write.map(|number| &self.writes[number]).filter(|write| write.committed().is_some());
        let Some(booking) = booking.filter(|_| matches!(story.state, State::Live | State::Ended)) else { return };
        let is_hold = booking.op.hold_ms.is_some() && !story.is_confirmed;
        let is_possible = match (named, story.ending) {
            ("held", _) => is_hold,
            ("booked", _) => !is_hold || story.confirm_doubt_ms <= by.done_ms,
            ("revoked", None) => may_be_revoked,
            ("cancelled" | "expired" | "replaced" | "revoked", Some(ending)) => named == ending,
            ("expired", None) => may_expire,
            ("cancelled" | "replaced", None) => may_be_ended,
            _ => return,
        };
        let promise = if by.write.is_some() { Promise::BookingLifecycle } else { Promise::TrueReads };
        self.report.require(promise, is_possible, by.line, || {
            format!("at {} booking {key:?} is said to be {named}, which nothing in the history has made it", by.place)
        });
        match named {
            "booked" => story.is_confirmed |= is_possible,
            "held" => {}
            _ => story.ending = story.ending.or(Some(named).filter(|_| is_possible)),
        }
    }

    /// Checks a claim against the story so far, and adds to the story what the claim reveals.
    fn hear(&mut self, partition: Name, key: &'a str, claim: Claim, by: Witness) {
        let fragile_ms = self.fragile_ms(partition, key);
        let story = self.stories.entry((partition, key)).or_default();
        let was = story.state;
        let is_consistent = match (was, claim) {
            (State::Opaque, _) => true,
            (State::Live, Claim::Live) => !story.is_released || by.write.is_none(),
            (State::Live, Claim::Ended | Claim::NotLive) => fragile_ms <= by.done_ms,
            (State::Live, _) | (_, Claim::Live) => false,
            (_, Claim::NotLive) | (State::Preempted, _) => true,
            (State::NotYetMade, _) => claim == Claim::Absent || story.doubt_ms <= by.done_ms,
            (State::Ended, _) => claim == Claim::Ended,
            // A booking that was preempted is both refused and cancelled.
            (State::Refused, _) => {
                claim == Claim::Refused || (claim == Claim::Ended && was_cancelled(story, self.writes))
            }
        };
        let got_only_errors = was == State::NotYetMade && story.write.is_some_and(|n| self.writes[n].outcome.is_none());
        let promise = match by.write {
            _ if got_only_errors => Promise::ErrorsChangeNothing,
            Some(_) => Promise::BookingLifecycle,
            None => Promise::TrueReads,
        };
        self.report.require(promise, is_consistent, by.line, || {
            format!("at {} booking {key:?} is said to be {claim:?}, but the history has it {was:?}", by.place)
        });
        story.state = match (was, claim) {
            (State::Opaque, Claim::Live) => State::Live,
            (State::Live, Claim::Ended | Claim::NotLive) | (State::Opaque, Claim::Ended) if is_consistent => {
                State::Ended
            }
            _ => was,
        };
        if let Some(fate) = story.write.filter(|_| was == State::Live).map(|number| &mut self.fates.of[number]) {
            match story.state {
                State::Ended => fate.ended = Some((by.place, None)),
                _ => fate.live_until = by.place,
            }
        }
    }
}

fn was_cancelled(story: &Story, writes: &[Write]) -> bool {
    story.write.and_then(|number| writes[number].outcome).is_some_and(|outcome| outcome.reason() == "cancelled")
}

/// The state in which a cancel, a confirm or a swap found the booking that it names, or else nothing.
fn state_in(kind: Kind, outcome: &Outcome) -> &'static str {
    match (outcome.effect(), outcome.reason()) {
        ("confirmed" | "extended" | "unchanged", _) | (_, "unconfirmed") => "held",
        (_, "") if kind == Kind::Amend => "booked",
        (_, "") if kind == Kind::Attest => outcome.expires_ms.map_or("booked", |_| "held"),
        (_, "revoked") if outcome.leg.is_some() => "",
        ("already_confirmed", _) => "booked",
        (_, reason @ ("cancelled" | "expired" | "replaced" | "revoked")) => reason,
        (effect, _) => effect.strip_prefix("already_").unwrap_or_default(),
    }
}

/// What a cancel, a confirm or a swap says of the booking that it names.
fn claim_of(kind: Kind, outcome: &Outcome) -> Option<Claim> {
    Some(match (kind, outcome.status, outcome.effect.map_or(outcome.reason(), Name::as_str)) {
        (Kind::Cancel, Status::Committed, "released")
        | (Kind::Confirm | Kind::Extend | Kind::Attest | Kind::Book, Status::Committed, _) => Claim::Live,
        (Kind::Extend, _, "max_hold_ms" | "offer_keys" | "too_complex") => Claim::Live,
        (Kind::Intent, _, "unconfirmed" | "marked" | "cancel_until_ms" | "unknown_leg") => Claim::Live,
        (Kind::Amend, _, "cancelled") => Claim::Ended,
        (Kind::Amend, _, reason) if outcome.leg.is_some() || matches!(reason, "" | "unconfirmed") => Claim::Live,
        (
            Kind::Cancel,
            Status::Committed,
            "already_cancelled" | "already_expired" | "already_replaced" | "already_revoked",
        ) => Claim::Ended,
        (Kind::Cancel, Status::Committed, "was_refused") => Claim::Refused,
        // It was an effect before it became a reason, and a key keeps its outcome.
        (Kind::Cancel, _, "preempted") => Claim::Absent,
        (_, Status::Refused, "expired" | "replaced" | "revoked") => Claim::Ended,
        (Kind::Confirm | Kind::Extend | Kind::Attest | Kind::Intent, Status::Refused, "cancelled")
        | (_, Status::Refused, "unknown_booking") => Claim::NotLive,
        _ => return None,
    })
}

fn check_holds(read: &Read, booking: &Booking, ledger: Option<Name>, write: &Write, report: &mut Report) {
    let Some(outcome) = write.committed() else { return };
    let is_shown = |hold: &Hold| ledger.is_none_or(|own| own == hold.ledger);
    let is_same = write.held(&booking.holds, [Place::end_of(read.height); 2], read.done_ms, is_shown)
        && write.op.has_terms(booking.terms.map(Name::as_str));
    // A hold ends with any of its legs.
    let standing = if booking.state.as_str() == "held" { &outcome.holds } else { &booking.holds };
    if read.is_latest && write.losses.is_some() {
        // Its account reads it as pending while a change is open.
        let outlives = standing.iter().any(|hold| write.leg_revoked_ms(hold.leg)[1] < read.sent_ms)
            || (ledger.is_none() && write.is_doomed_by(read.sent_ms));
        report.require(Promise::OperatorControl, !outlives, read.line, || {
            format!("booking {:?} is read with a leg that an earlier revocation has to end", write.op.key)
        });
    }
    let keeps_its_deadline =
        booking.expires_ms.is_none() || write.may_have_deadline(booking.expires_ms, Place::end_of(read.height));
    report.require(Promise::ExactExpiry, keeps_its_deadline, read.line, || {
        format!("booking {:?} is read with another expires_ms than line {} gave it", write.op.key, write.line)
    });
    report.require(Promise::WholeBundles, is_same, read.line, || {
        format!("booking {:?} is read with other holds or terms than line {} gave it", write.op.key, write.line)
    });
}
