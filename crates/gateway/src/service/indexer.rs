//! Keeps a gateway's [`Synopsis`] of the partition true.

use std::sync::atomic::Ordering::Relaxed;

use chimera_consensus::Output;
use chimera_inventory::Audience;
use chimera_ops::{Author, FeedCursor};
use chimera_types::Height;

use crate::router::{KeyTag, Route, Synopsis};
use crate::view::{Context, ReadView};

/// A start goes through all records, and the partition's other work has its turns in between.
const RECORDS_PER_TURN_MAX: u64 = 4_096;

#[derive(Default)]
pub(super) struct Indexer {
    /// The synopsis has the keys of the records before this one.
    next: u64,
    /// How far the records were pruned when it began.
    pruned: u64,
    is_behind: bool,
    /// The state from which the ends of the feeds were taken.
    shown: Option<Height>,
}

impl Indexer {
    /// Call it before any client can learn of the output.
    pub fn observe<'a>(&mut self, output: &Output, route: impl Fn() -> &'a Route) {
        if matches!(output, Output::Restored) {
            self.start_over(&mut route().synopsis.lock());
        }
        if matches!(output, Output::Decided { .. } | Output::Restored | Output::Overlap { .. } | Output::Changed) {
            (route().synopsis.lock().height, self.shown) = (None, None);
        }
    }

    fn start_over(&mut self, synopsis: &mut Synopsis) {
        (*self, *synopsis) = Default::default();
    }

    /// Call it once a base chain's sides are published, and the route's flags.
    pub fn turn(&mut self, route: &Route, context: &Context) {
        if !context.shared.authority.is_gateway() {
            return;
        }
        let (app, synopsis) = (context.replica.app(), &mut *route.synopsis.lock());
        let (end, pruned) = (app.committed_records(), app.pruned_records());
        // Pruned keys only take room, so they go once they may be half of all.
        let is_wasteful = pruned.saturating_sub(self.pruned) > end.saturating_sub(pruned).max(RECORDS_PER_TURN_MAX);
        if end < self.next || is_wasteful {
            self.start_over(synopsis);
            self.pruned = pruned;
        }
        let records = self.next..end.min(self.next + RECORDS_PER_TURN_MAX);
        (self.next, self.is_behind) = (records.end, records.end < end);
        if !records.is_empty() {
            app.visit_keys(records, |ordinal, key| {
                synopsis.keys.insert(KeyTag::of(key));
                synopsis.quiet_from = synopsis.quiet_from.max(ordinal + 1);
            });
        }
        synopsis.height = (!self.is_behind && is_usual(route, context.view())).then(|| app.height(None));
        if synopsis.height.is_some() && std::mem::replace(&mut self.shown, synopsis.height) != synopsis.height {
            (synopsis.quiet_from, synopsis.pruned_ms) = (synopsis.quiet_from.max(pruned), app.pruned_ms());
            let (view, members) = (context.view(), context.ledgers());
            let parties = members.iter().copied().map(Some).chain([None]);
            synopsis.ends.clear();
            synopsis.ends.extend(parties.filter_map(|party| {
                let (author, _) = view
                    .shared
                    .authority
                    .signers
                    .get(&party)
                    .filter(|(own, _)| app.covers(own) && !app.is_unsure_of(own))?;
                let audience = match author {
                    Author::Account(name) => Audience::Account(name),
                    Author::Operator(ledger) => Audience::Ledger(*ledger),
                };
                let mut end = app.feed(audience, FeedCursor::NOW, 1).next;
                if !end.has_passed_recovery() {
                    end.lineage = view.opening().unwrap_or(0);
                }
                Some((party, end))
            }));
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        self.is_behind.then_some(0)
    }
}

/// Whether a read that finds nothing here would say just that, and at once.
fn is_usual(route: &Route, view: ReadView) -> bool {
    let (replica, app) = (view.replica, view.replica.app());
    route.is_ready(None)
        && !(view.is_lagging || view.is_shut_out || route.solo.load(Relaxed) && view.ledgers().len() > 1)
        && view.ledgers().iter().all(|&ledger| app.height(Some(ledger)) == app.height(None))
        && replica.assured().is_none()
        && view.is_ready(None)
        && view.unopened_member().is_none()
        && !view.lacks_addition()
}
