//! Feeds: the pages, from whichever nodes, must join into one sequence, which must be just the history's changes.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::expiry::Glimpse;
use crate::history::{FeedPage, History, Read, View};
use crate::json::{Chain, Change, Kind};
use crate::keys::{Place, Write};
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::stock::Origins;

/// A booking's key, and a state that it enters. None enters a state twice.
type Step<'a> = (&'a str, &'a str);

/// What the other answers say that a partition's feeds must show.
#[derive(Default)]
struct Expected<'a> {
    bookings: HashMap<&'a str, &'a Write<'a>>,
    steps: HashMap<Step<'a>, Place>,
    /// The heights by which holds are known to have expired.
    expiries: HashMap<&'a str, u64>,
    /// The bookings that an operation with no final answer may have changed.
    doubtful: HashSet<&'a str>,
}

/// One feed's changes, each with the first read that showed it, and how many of them precede each page's end.
#[derive(Default)]
struct Sequence<'a> {
    changes: Vec<(&'a Change, &'a Read)>,
    pages: Vec<(&'a Read, &'a FeedPage, usize)>,
}

/// Returns what the feeds show of expiries, whose heights no other answer gives.
pub fn check<'a>(
    history: &'a History,
    writes: &[Write],
    origins: &Origins,
    glimpses: &[Glimpse],
    report: &mut Report,
) -> Vec<Glimpse<'a>> {
    let mut feeds = BTreeMap::<_, Vec<(&Read, &FeedPage)>>::new();
    for read in &history.reads {
        if let View::Feed(page) = &read.view {
            let account = page.account.filter(|_| page.ledger.is_none());
            feeds.entry((read.chain.partition, page.ledger, account)).or_default().push((read, page));
        }
    }
    let judge = |((partition, ledger, account), pages)| {
        let mut report = Report::default();
        let expected = Expected::new(partition, account, writes, glimpses);
        let sequence = Sequence::join(pages, &mut report);
        sequence.check_audience(ledger, account, &mut report);
        expected.explain(&sequence, ledger, origins, &mut report);
        expected.find(&sequence, &mut report);
        (report, sequence.expiries(partition))
    };
    let mut expiries = Vec::new();
    for (found, shown) in feeds.into_par_iter().map(judge).collect::<Vec<_>>() {
        report.absorb(found);
        expiries.extend(shown);
    }
    expiries
}

impl<'a> Sequence<'a> {
    fn join(mut pages: Vec<(&'a Read, &'a FeedPage)>, report: &mut Report) -> Self {
        pages.sort_by(|a, b| a.0.done_ms.total_cmp(&b.0.done_ms));
        let mut sequence = Self::default();
        let mut positions = HashMap::<Option<Name>, usize>::from_iter([(None, 0)]);
        for (read, page) in pages {
            let Some(&start) = positions.get(&page.cursor) else {
                report.cannot_judge("pages whose cursor no answer in the history gave out");
                continue;
            };
            let (known, end) = (&sequence.changes[start..], start + page.changes.len());
            let agrees = known.iter().zip(&page.changes).all(|((known, _), change)| *known == change)
                && *positions.entry(Some(page.next)).or_insert(end) == end;
            report.require(Promise::TrueFeeds, agrees, read.line, || {
                "the page disagrees with an earlier page about what follows or precedes a cursor".into()
            });
            let fits = page.changes.len() <= page.limit && page.changes.iter().all(|c| c.height <= read.height);
            report.require(Promise::TrueFeeds, fits, read.line, || "the page goes past its limit or its height".into());
            if agrees {
                let new = page.changes.iter().skip(known.len());
                sequence.changes.extend(new.map(|change| (change, read)));
                sequence.pages.push((read, page, end));
            }
        }
        sequence
    }

    /// The feed keeps to its account or ledger, and to the order of heights.
    fn check_audience(&self, ledger: Option<Name>, account: Option<Name>, report: &mut Report) {
        let account = account.or(self.changes.first().map(|(change, _)| change.account));
        let mut height = 0;
        for (change, read) in &self.changes {
            let is_of = |ledger| change.holds.iter().all(|hold| hold.ledger == ledger);
            let is_within = ledger.map_or(account == Some(change.account), is_of);
            report.require(Promise::TrueFeeds, is_within && change.height >= height, read.line, || {
                format!("{:?} is out of order, or of another account or ledger", change.booking)
            });
            height = change.height;
        }
    }

    fn expiries(&self, partition: Name) -> Vec<Glimpse<'a>> {
        let glimpses = |&(change, read): &(&'a Change, &Read)| {
            let (key, line, done_ms) = (&*change.booking, read.line, read.done_ms);
            let glimpse = |height, has_expired| Glimpse { partition, key, height, has_expired, line, done_ms };
            [glimpse(change.height.saturating_sub(1), false), glimpse(change.height, true)]
        };
        self.changes.iter().filter(|(change, _)| change.state.as_str() == "expired").flat_map(glimpses).collect()
    }
}

impl<'a> Expected<'a> {
    fn new(partition: Name, account: Option<Name>, writes: &'a [Write], glimpses: &[Glimpse<'a>]) -> Self {
        let mut expected = Self::default();
        let is_shown = |write: &&Write| account.is_none() || write.account == account;
        for write in writes.iter().filter(|write| write.chain == Chain::joint(partition)).filter(is_shown) {
            let (op, named) = (write.op, write.op.booking.as_deref().or(write.op.replaces.as_deref()));
            if write.is_unresolved {
                expected.doubtful.extend(named.into_iter().chain([&*op.key]));
            }
            let Some(outcome) = write.committed() else { continue };
            if op.op == Kind::Book {
                expected.bookings.insert(&op.key, write);
                expected.steps.insert((&op.key, if op.hold_ms.is_some() { "held" } else { "booked" }), write.place);
            }
            let state = match (op.op, outcome.effect()) {
                (Kind::Book, _) => "replaced",
                (_, "released") => "cancelled",
                (_, "confirmed") => "booked",
                _ => continue,
            };
            expected.steps.extend(named.map(|key| ((key, state), write.place)));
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
    fn explain(&self, sequence: &Sequence, ledger: Option<Name>, origins: &Origins, report: &mut Report) {
        let (mut seen, mut last) = (HashSet::default(), Place::default());
        for (change, read) in &sequence.changes {
            let step @ (key, state) = (&*change.booking, change.state.as_str());
            let booking = self.bookings.get(key);
            let is_private = || change.holds.iter().any(|hold| origins.is_private((hold.ledger, hold.pool)));
            let has_happened = match (self.steps.get(&step), booking) {
                (Some(&place), _) => place.height == change.height && std::mem::replace(&mut last, place) <= place,
                (None, Some(write)) if state == "expired" => write.op.hold_ms.is_some(),
                (None, _) if self.doubtful.contains(key) || (booking.is_none() && !is_private()) => {
                    report.cannot_judge("changes in feeds that other clients or unanswered operations made");
                    true
                }
                _ => false,
            };
            let has_its_units = booking.and_then(|write| write.outcome).is_none_or(|outcome| {
                outcome.holds.iter().filter(|hold| ledger.is_none_or(|own| own == hold.ledger)).eq(&change.holds)
            });
            report.require(Promise::TrueFeeds, has_happened && has_its_units && seen.insert(step), read.line, || {
                format!("{key:?} did not become {state} with these units at this place, at height {}", change.height)
            });
        }
    }

    /// Every change that happened precedes the end of each page that has got past its height.
    fn find(&self, sequence: &Sequence, report: &mut Report) {
        let shown = sequence.changes.iter().map(|(change, _)| (&*change.booking, change.state.as_str()));
        let positions: HashMap<Step, usize> = shown.zip(0..).collect();
        let steps = self.steps.iter().map(|(step, place)| (place.height, *step));
        let steps = steps.chain(self.expiries.iter().map(|(key, height)| (*height, (*key, "expired"))));
        let mut due: Vec<_> =
            steps.map(|(height, step)| (height, positions.get(&step).copied().unwrap_or(usize::MAX), step)).collect();
        due.sort_unstable();
        due.dedup_by(|later, furthest| later.1 <= furthest.1);
        for (read, page, end) in &sequence.pages {
            let before_last = page.changes.last().map_or(0, |change| change.height.saturating_sub(1));
            let passed = if page.more { before_last } else { read.height };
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
