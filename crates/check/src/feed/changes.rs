//! A feed's changes to bookings.

use foldhash::{HashMap, HashSet};

use super::Sequence;
use crate::expiry::Glimpse;
use crate::history::Read;
use crate::json::{Chain, Change, Hold, Kind};
use crate::keys::{Extension, Place, Write};
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::stock::Origins;

/// A booking's key, and a state that it enters. None enters a state twice.
type Step<'a> = (&'a str, &'a str);

/// Whether a booking had this hold at some place in a block, or may have.
fn is_its_own(booking: &Write, hold: &Hold, height: u64) -> bool {
    let mut versions = booking.versions([height.saturating_sub(1), height].map(Place::end_of));
    booking.moved_unseen_ms(hold.leg).is_finite()
        || versions.any(|place| booking.holds_before(place).any(|own| own == hold))
}

/// What the other answers say that a partition's feeds must show.
#[derive(Default)]
pub struct Expected<'a> {
    bookings: HashMap<&'a str, &'a Write<'a>>,
    steps: HashMap<Step<'a>, Place>,
    /// Those that are committed or may be, by their booking.
    amendments: HashMap<&'a str, Vec<&'a Write<'a>>>,
    /// By height.
    times_ms: HashMap<u64, u64>,
    /// The heights by which holds are known to have expired.
    expiries: HashMap<&'a str, u64>,
    /// For each held replacement, the booking that it stands beside.
    originals: HashMap<&'a str, &'a str>,
    /// The bookings that an operation with no final answer may have changed.
    doubtful: HashSet<&'a str>,
}

impl<'a> Sequence<'a, Change> {
    /// The feed keeps to its account or ledger, and to the order of heights.
    pub(super) fn check_audience(&self, ledger: Option<Name>, account: Option<Name>, report: &mut Report) {
        let account = account.or(self.items.first().map(|(change, _)| change.account));
        let mut height = 0;
        for (change, read) in &self.items {
            let is_of =
                |ledger| change.holds.iter().chain(change.released.iter().flatten()).all(|hold| hold.ledger == ledger);
            let is_within = ledger.map_or(account == Some(change.account), is_of);
            report.require(
                Promise::TrueFeeds,
                is_within && (height..=read.height).contains(&change.height),
                read.line,
                || format!("{:?} is out of order, or of another account or ledger", change.booking),
            );
            height = change.height;
        }
    }

    pub(super) fn expiries(&self, partition: Name) -> Vec<Glimpse<'a>> {
        let glimpses = |&(change, read): &(&'a Change, &Read)| {
            let (key, line, done_ms) = (&*change.booking, read.line, read.done_ms);
            let glimpse = |height, has_expired| Glimpse { partition, key, height, has_expired, line, done_ms };
            [glimpse(change.height.saturating_sub(1), false), glimpse(change.height, true)]
        };
        self.items
            .iter()
            .filter(|(change, _)| change.state.as_str() == "expired" && change.is_step())
            .flat_map(glimpses)
            .collect()
    }
}

impl<'a> Expected<'a> {
    pub(super) fn new(partition: Name, account: Option<Name>, writes: &'a [Write], glimpses: &[Glimpse<'a>]) -> Self {
        let mut expected = Self::default();
        let is_shown = |write: &&Write| account.is_none() || write.account == account;
        for write in writes.iter().filter(|write| write.chain == Chain::joint(partition)).filter(is_shown) {
            let (op, named) = (write.op, write.op.booking.as_deref().or(write.op.replaces.as_deref()));
            if (write.is_unresolved && !matches!(op.op, Kind::Extend | Kind::Attest)) || write.may_be_last {
                expected.doubtful.extend(named.into_iter().chain([&*op.key]));
            }
            expected.originals.extend(op.original().map(|original| (&*op.key, original)));
            if let Some(key) = named.filter(|_| op.op == Kind::Amend && write.may_count()) {
                expected.amendments.entry(key).or_default().push(write);
            }
            let Some(outcome) = write.committed() else { continue };
            expected.times_ms.extend(outcome.time_ms.map(|time_ms| (write.place.height, time_ms)));
            if op.op == Kind::Book {
                expected.bookings.insert(&op.key, write);
                expected.steps.insert((&op.key, if op.hold_ms.is_some() { "held" } else { "booked" }), write.place);
            }
            let state = match (op.op, outcome.effect()) {
                (Kind::Book, _) if op.hold_ms.is_some() => continue,
                (Kind::Book, _) => "replaced",
                (_, "released") if write.is_partial => continue,
                (_, "released") => "cancelled",
                (_, "confirmed") => "booked",
                _ => continue,
            };
            expected.steps.extend(named.map(|key| ((key, state), write.place)));
        }
        for (&replacement, &original) in &expected.originals {
            if let Some(&place) = expected.steps.get(&(replacement, "booked")) {
                expected.steps.insert((original, "replaced"), place);
            }
            if expected.doubtful.contains(replacement) || expected.doubtful.contains(original) {
                expected.doubtful.extend([replacement, original]);
            }
        }
        for glimpse in glimpses.iter().filter(|glimpse| glimpse.partition == partition && glimpse.has_expired) {
            if expected.bookings.contains_key(glimpse.key) {
                let height = expected.expiries.entry(glimpse.key).or_insert(glimpse.height);
                *height = glimpse.height.min(*height);
            }
        }
        expected
    }

    /// Every change is one that happened, shown once, in its place and with its booking's units.
    pub(super) fn explain(
        &self,
        sequence: &Sequence<Change>,
        ledger: Option<Name>,
        origins: &Origins,
        report: &mut Report,
    ) {
        let (mut seen, mut last) = (HashSet::default(), Place::default());
        for (change, read) in sequence.items.iter().filter(|(change, _)| change.intent.is_none()) {
            let step @ (key, state) = (&*change.booking, change.state.as_str());
            let booking = self.bookings.get(key);
            let is_private = || change.holds.iter().any(|hold| origins.is_private((hold.ledger, hold.pool)));
            let has_happened = match (self.steps.get(&step), booking) {
                (_, Some(hold)) if let Some(until_ms) = change.extended_to_ms => {
                    let gave_it = |own: &Extension| match own.place {
                        Place::NEVER => until_ms <= own.until_ms,
                        place => (place.height, own.until_ms) == (change.height, until_ms),
                    };
                    state == "held" && hold.extensions.iter().any(gave_it)
                }
                _ if change.amended.is_some() => {
                    let is_in_view = |write: &Write| ledger.is_none_or(|own| own == write.op.ledger);
                    state == "booked" && (self.amendments_as(change).any(is_in_view) || origins.allows_other_clients())
                }
                (_, Some(write)) if let Some((released, by)) = change.released.as_ref().zip(change.revoked_by) => {
                    let is_covered =
                        |hold| is_its_own(write, hold, change.height) && write.may_have_lost(hold, read.done_ms);
                    state == "booked" && released.iter().all(|hold| hold.ledger == by && is_covered(hold))
                }
                (_, Some(write)) if change.released.is_some() => write.losses.as_ref().is_some_and(|losses| {
                    losses.doubt_ms.is_some() || losses.known.iter().any(|(place, ..)| place.height == change.height)
                }),
                (Some(&place), _) if change.released.is_none() => {
                    place.height == change.height && std::mem::replace(&mut last, place) <= place
                }
                (None, Some(write)) if state == "expired" => write.op.hold_ms.is_some(),
                (None, Some(write)) if state == "revoked" => {
                    let original = write.op.original().and_then(|original| self.bookings.get(original));
                    [write].into_iter().chain(original).any(|write| write.revoked_ms[0] <= read.done_ms)
                }
                (None, Some(write)) if state == "cancelled" && write.dropped_ms <= read.done_ms => true,
                (None, Some(_)) if self.ends_with_original(change) => true,
                (None, _) if self.doubtful.contains(key) || (booking.is_none() && !is_private()) => {
                    report.cannot_judge("changes in feeds that other clients or unanswered operations made");
                    true
                }
                _ => false,
            };
            let block = [Place::end_of(change.height.saturating_sub(1)), Place::end_of(change.height)];
            let has_its_units = booking.is_none_or(|write| {
                write.held(&change.holds, block, read.done_ms, |hold| ledger.is_none_or(|own| own == hold.ledger))
                    && write.op.has_terms(change.terms.as_deref())
            }) && self.has_its_notes(change);
            let is_new =
                change.released.is_some() || change.amended.is_some() || seen.insert((step, change.extended_to_ms));
            report.require(Promise::TrueFeeds, has_happened && has_its_units && is_new, read.line, || {
                format!("{key:?} did not become {state} with these units at this place, at height {}", change.height)
            });
        }
    }

    /// The amendments that the change may show.
    fn amendments_as(&self, change: &Change) -> impl Iterator<Item = &'a Write<'a>> {
        let all = self.amendments.get(&*change.booking).into_iter().flatten().copied();
        all.filter(move |Write { op, place, is_unresolved, .. }| {
            (*is_unresolved || place.height == change.height)
                && change
                    .amended
                    .as_ref()
                    .is_some_and(|own| (Some(own.leg), own.waive, &own.mark) == (op.leg, op.waive, &op.mark))
        })
    }

    /// A change has its block's time, and names the booking that replaced its own.
    fn has_its_notes(&self, change: &Change) -> bool {
        let time_ms = self.times_ms.get(&change.height).copied();
        let replacer = change.replaced_by.as_deref().and_then(|key| self.bookings.get(key));
        // A held replacement ends with its original.
        let replaces = |key: &str| key == &*change.booking || self.originals.get(&*change.booking) == Some(&key);
        time_ms.zip(change.time_ms).is_none_or(|(right, shown)| right == shown)
            && replacer.is_none_or(|write| write.op.replaces.as_deref().is_some_and(replaces))
    }

    /// Whatever ends a booking ends its open replacement, in the same way.
    fn ends_with_original(&self, Change { booking, state, height, .. }: &Change) -> bool {
        let ending = self.originals.get(&**booking).and_then(|original| self.steps.get(&(*original, state.as_str())));
        matches!(state.as_str(), "cancelled" | "replaced") && ending.is_some_and(|place| place.height == *height)
    }

    /// Every change that happened precedes the end of each page that has got past its height.
    pub(super) fn find(&self, sequence: &Sequence<Change>, ledger: Option<Name>, report: &mut Report) {
        let shown = sequence.items.iter().map(|(change, _)| (&*change.booking, change.state.as_str()));
        let is_step = |(_, at): &(Step, usize)| sequence.items[*at].0.is_step();
        let mut positions: HashMap<Step, usize> = shown.zip(0..).filter(is_step).collect();
        for (position, (change, _)) in sequence.items.iter().enumerate().rev() {
            positions.extend(self.amendments_as(change).map(|write| ((&*write.op.key, "amended"), position)));
        }
        let amendments =
            self.amendments.values().flatten().filter(|write| ledger.is_none_or(|own| own == write.op.ledger));
        let amendments = amendments
            .filter(|write| !write.is_unresolved)
            .map(|write| (write.place.height, (&*write.op.key, "amended")));
        let steps = self.steps.iter().map(|(step, place)| (place.height, *step)).chain(amendments);
        let steps = steps.chain(self.expiries.iter().map(|(key, height)| (*height, (*key, "expired"))));
        // A ledger hears no more of a booking once its last leg there is released.
        let has_left = |height, key| {
            let is_own = |hold: &Hold| Some(hold.ledger) == ledger;
            self.bookings.get(key).is_some_and(|write| {
                let may_have_lost = write.losses.is_some() && write.place.height < height;
                !write.holds().iter().any(is_own)
                    || (may_have_lost && write.held(&[], [Place::end_of(height); 2], f64::INFINITY, is_own))
            })
        };
        let steps = steps.filter(|(height, (key, _))| ledger.is_none() || !has_left(*height, *key));
        let mut due: Vec<_> =
            steps.map(|(height, step)| (height, positions.get(&step).copied().unwrap_or(usize::MAX), step)).collect();
        let extended = sequence.items.iter().zip(0..);
        let extended = extended.filter_map(|((change, _), at)| Some(((&*change.booking, change.extended_to_ms?), at)));
        let extended = HashMap::from_iter(extended);
        for (&key, hold) in &self.bookings {
            for &Extension { place: Place { height, .. }, until_ms } in &hold.extensions {
                let position = extended.get(&(key, until_ms)).copied().unwrap_or(usize::MAX);
                due.extend((ledger.is_none() || !has_left(height, key)).then_some((
                    height,
                    position,
                    (key, "extended"),
                )));
            }
        }
        due.sort_unstable();
        due.dedup_by(|later, furthest| later.1 <= furthest.1);
        for (read, page, end) in &sequence.pages {
            let passed = page.passed(read.height);
            let Some((height, position, (key, state))) = due[..due.partition_point(|due| due.0 <= passed)].last()
            else {
                continue;
            };
            report.require(Promise::TrueFeeds, position < end, read.line, || {
                format!("the feed has got to height {passed}, but lacks that {key:?} became {state} by height {height}")
            });
        }
    }
}
