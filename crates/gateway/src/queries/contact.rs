//! Finds out whether the ledgers' quorums still answer, while feeds are followed. A process that is cut off together with
//! some validators sees just what it would in a quiet partition.

use std::collections::BTreeMap;

use chimera_types::LedgerId;

use crate::shared::SILENCE_MAX;
use crate::view::Context;

pub const PROBE_INTERVAL_MS: u64 = 2_000;

#[derive(Default)]
pub struct Contact {
    wanted_until_ms: u64,
    due_ms: u64,
    /// The oldest read barrier that each ledger has not confirmed, and when it was begun.
    unconfirmed: BTreeMap<LedgerId, (u64, u64)>,
}

impl Contact {
    pub fn watch_until(&mut self, deadline_ms: u64) {
        self.wanted_until_ms = self.wanted_until_ms.max(deadline_ms);
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        Some(self.due_ms).filter(|&due_ms| due_ms < self.wanted_until_ms)
    }

    pub fn turn(&mut self, context: &mut Context) {
        self.unconfirmed.retain(|&ledger, (barrier, _)| !context.replica.read_is_fresh(*barrier, ledger));
        if self.deadline_ms().is_some_and(|due_ms| due_ms <= context.now_ms) {
            self.due_ms = context.now_ms + PROBE_INTERVAL_MS;
            let probe = (context.replica.begin_read(), context.now_ms);
            context.ledgers().iter().for_each(|&ledger| _ = self.unconfirmed.entry(ledger).or_insert(probe));
        }
    }

    /// When the next probe is due, if all have been answered.
    pub fn holds_until_ms(&self) -> Option<u64> {
        self.unconfirmed.is_empty().then_some(self.due_ms)
    }

    /// Whether one ledger's quorum has been silent for seconds, or for `None` that of every ledger.
    pub fn is_lost(&self, ledger: Option<LedgerId>, context: &Context) -> bool {
        let is_old = |&(_, begun_ms): &(u64, u64)| context.now_ms > begun_ms + SILENCE_MAX.as_millis() as u64;
        let members = context.ledgers();
        let ledgers = ledger.as_ref().map_or(&*members, std::slice::from_ref);
        ledgers.iter().all(|ledger| self.unconfirmed.get(ledger).is_some_and(is_old))
    }
}
