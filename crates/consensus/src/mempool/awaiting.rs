//! Entries that follow an import, such as a booking that is sent along with its pull.
//!
//! The sender names the transfers, and the leader orders the entry right after their import, usually in the same block.
//! No block or vote knows of it, and a complaint ends the wait. An entry that goes too early is only put off.
//!
//! A bundle's imports come from several ledgers, one after another. A captain lets the first wait for the last, since each
//! would otherwise cost a block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Application, Entry, Hash, Transit};

use super::queue::Queued;
use super::tracked::{Role, Tracked};
use super::{Mempool, Submitter, Surroundings};
use crate::Message;
use crate::durations::{CARRY_DELAY, IMPORT_AWAITED_FOR};

/// Each turn of a submitter passes over its waiting entries, so none waits behind more than this many.
const AHEAD_MAX: usize = 256;
const TRANSITS_MAX: usize = 64;
/// With more imports or channels than this, a block is worth its cost, and looking at them all isn't.
const GATHERED_MAX: usize = 8;

/// Whether an executed block has imported a transfer.
pub(crate) fn has_come(app: &dyn Application, transit: &Transit) -> bool {
    app.transfers_after(&[], transit.ledger, transit.from) >= transit.count
}

impl Tracked {
    /// Until when a correct leader may keep it back.
    pub(super) fn awaits_until(&self) -> Duration {
        if self.awaited.is_empty() { Duration::ZERO } else { self.born_at + IMPORT_AWAITED_FOR }
    }

    pub(super) fn submission(&self, now: Duration) -> Message {
        match now < self.awaits_until() {
            true => Message::SubmitAfter(self.entry.clone(), self.awaited.clone()),
            false => Message::Submit(self.entry.clone()),
        }
    }
}

impl Mempool {
    /// Keeps an own entry whose author is about to be admitted.
    pub fn track_ahead(&mut self, entry: Entry, now: Duration) -> Hash {
        let hash = entry.hash();
        self.track(Tracked::new(entry, hash, Role::Own, None, now));
        hash
    }

    /// Those of the `awaited` transfers for which a submitter's new entry is kept back.
    pub(super) fn still_awaited(
        &self,
        around: &Surroundings,
        submitter: Submitter,
        mut awaited: Vec<Transit>,
    ) -> Vec<Transit> {
        let may_wait = awaited.len() <= TRANSITS_MAX && self.queue.usage_of(&submitter).count < AHEAD_MAX;
        awaited.retain(|own| may_wait && !has_come(around.app, own));
        awaited
    }

    /// Until when the queue calls for no block, if all that is ready are imports for entries which await others too.
    pub fn gathers_until(&self, app: &dyn Application, now: Duration) -> Option<Duration> {
        self.queue.awaited().next()?;
        let until = self.queue.ready().next()?.born_at + CARRY_DELAY;
        let is_carried = |(nth, queued): (usize, &Queued)| nth < GATHERED_MAX && queued.admission.author.is_none();
        (now < until && self.queue.ready().enumerate().all(is_carried)).then_some(())?;
        let channels = BTreeSet::from_iter(self.queue.awaited().flatten().map(|it| (it.ledger, it.from)));
        let counts = |next: &[Entry]| {
            BTreeMap::from_iter(
                channels.iter().map(|&(ledger, from)| ((ledger, from), app.transfers_after(next, ledger, from))),
            )
        };
        let before = (channels.len() <= GATHERED_MAX).then(|| counts(&[]))?;
        let mut after = before.clone();
        for import in self.queue.ready() {
            let brought = Some(counts(std::slice::from_ref(&import.entry))).filter(|brought| *brought != before)?;
            after.iter_mut().for_each(|(channel, count)| *count = brought[channel].max(*count));
        }
        let has_come = |transit: &Transit| after[&(transit.ledger, transit.from)] >= transit.count;
        (!self.queue.awaited().any(|awaited| awaited.iter().all(has_come))).then_some(until)
    }

    /// Ends the waits that the `next` entries end, or that have lasted too long. Returns whether there were any.
    pub(super) fn end_waits(&mut self, app: &dyn Application, next: &[Entry], now: Duration) -> bool {
        let mut counts = BTreeMap::new();
        self.queue.end_waits(|queued| {
            let has_come = |&Transit { ledger, from, count, .. }: &Transit| {
                *counts.entry((ledger, from)).or_insert_with(|| app.transfers_after(next, ledger, from)) >= count
            };
            now >= queued.born_at + IMPORT_AWAITED_FOR || queued.awaited.iter().all(has_come)
        })
    }
}
