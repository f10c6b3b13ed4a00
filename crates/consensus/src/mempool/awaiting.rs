//! Entries that follow an import, such as a booking that is sent along with its pull.
//!
//! The sender names the transfers, and the leader orders the entry right after their import, usually in the same block.
//! No block or vote knows of it, and a complaint ends the wait. An entry that goes too early is only put off.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Entry, Hash, Transit};

use super::tracked::{Role, Tracked};
use super::{Mempool, Submitter, Surroundings};
use crate::Message;
use crate::durations::IMPORT_AWAITED_FOR;

/// Each turn of a submitter passes over its waiting entries, so none waits behind more than this many.
const AHEAD_MAX: usize = 256;
const TRANSITS_MAX: usize = 64;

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
