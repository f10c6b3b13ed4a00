//! Keeps what a gateway's [`Index`] has of the partition true.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chimera_consensus::Output;
use chimera_inventory::{Audience, View};
use chimera_ops::{Author, FeedCursor};
use chimera_types::{Height, LedgerId, PartitionId};

use crate::router::{Blank, Edition, Index, KeyTag, Route, Synopsis};
use crate::view::{Context, ReadView};

/// A start goes through all records, and the partition's other work has its turns in between.
const RECORDS_PER_TURN_MAX: u64 = 4_096;

#[derive(Default)]
pub(super) struct Indexer {
    edition: Option<Edition>,
    /// That has the keys of the records before this one.
    next: u64,
    /// How far the records were pruned when it began.
    pruned: u64,
    /// The record after the last of them that is of the gateway's parties.
    quiet_from: u64,
    is_behind: bool,
    /// The height and the time of the next probe that the synopses show, and whose they are.
    shown: Option<(Height, Option<u64>)>,
    parties: Vec<Option<LedgerId>>,
}

impl Indexer {
    /// Call it before any client can learn of the output.
    pub fn observe(&mut self, output: &Output, index: &Index, partition: PartitionId) {
        match output {
            Output::Restored => self.start_over(index, partition),
            Output::Decided { .. } | Output::Overlap { .. } | Output::Changed => self.withdraw(index, partition),
            _ => {}
        }
    }

    fn withdraw(&mut self, index: &Index, partition: PartitionId) {
        if self.shown.take().is_some() {
            index.withdraw(partition, self.parties.drain(..));
        }
    }

    pub fn start_over(&mut self, index: &Index, partition: PartitionId) {
        self.withdraw(index, partition);
        std::mem::take(self).edition.into_iter().for_each(|edition| index.end(edition));
    }

    /// Call it once a base chain's sides are published, and the route's flags.
    pub fn turn(&mut self, index: &Index, route: &Route, in_touch_until_ms: Option<u64>, context: &Context) {
        if !context.shared.authority.is_gateway() {
            return;
        }
        let edition = self.add_keys(index, context);
        let state = (!self.is_behind && is_usual(route, context.view()))
            .then(|| (context.replica.app().height(None), in_touch_until_ms));
        if self.shown != state {
            self.withdraw(index, context.partition);
            if state.is_some() {
                let synopses = self.synopses(in_touch_until_ms, context);
                index.show(context.partition, edition, &synopses);
                self.parties.extend(synopses.iter().map(|&(party, _)| party));
            }
            self.shown = state;
        }
    }

    fn add_keys(&mut self, index: &Index, context: &Context) -> Edition {
        let app = context.replica.app();
        let (end, pruned) = (app.committed_records(), app.pruned_records());
        // Pruned keys only take room, so they go once they may be half of all.
        let is_wasteful = pruned.saturating_sub(self.pruned) > end.saturating_sub(pruned).max(RECORDS_PER_TURN_MAX);
        if end < self.next || is_wasteful {
            self.start_over(index, context.partition);
            self.pruned = pruned;
        }
        let (edition, mut tags) = (*self.edition.get_or_insert_with(|| index.begin()), Vec::new());
        let records = self.next..end.min(self.next + RECORDS_PER_TURN_MAX);
        (self.next, self.is_behind) = (records.end, records.end < end);
        if !records.is_empty() {
            app.visit_keys(records, |ordinal, key| {
                tags.push(KeyTag::of(key));
                self.quiet_from = self.quiet_from.max(ordinal + 1);
            });
        }
        index.add_keys(edition, &tags);
        edition
    }

    /// One for each party whose records are here.
    fn synopses(&self, in_touch_until_ms: Option<u64>, context: &Context) -> Vec<(Option<LedgerId>, Synopsis)> {
        let (view, app) = (context.view(), context.replica.app());
        let (height, pruned_ms, quiet_from) =
            (app.height(None), app.pruned_ms(), self.quiet_from.max(app.pruned_records()));
        let left_ms = in_touch_until_ms.and_then(|until_ms| until_ms.checked_sub(context.now_ms));
        let in_touch_until = left_ms.map(|left_ms| Instant::now() + Duration::from_millis(left_ms));
        let of = |party| {
            let signer = view.shared.authority.signers.get(&party);
            let audience = match &signer.filter(|(own, _)| app.covers(own) && !app.is_unsure_of(own))?.0 {
                Author::Account(name) => Audience::Account(name),
                Author::Operator(ledger) => Audience::Ledger(*ledger),
            };
            let mut feed_end = app.feed(audience, FeedCursor::NOW, 1).next;
            if !feed_end.has_passed_recovery() {
                feed_end.lineage = view.opening().unwrap_or(0);
            }
            Some((party, Synopsis { blank: Blank { height, feed_end, pruned_ms }, quiet_from, in_touch_until }))
        };
        context.ledgers().iter().copied().map(Some).chain([None]).filter_map(of).collect()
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
        && !app.has_unrecorded_lapses(View::Decided, None)
        && view.is_ready(None)
        && view.unopened_member().is_none()
        && !view.lacks_addition()
}
