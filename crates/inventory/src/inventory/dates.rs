//! The dates of batches. A date is the time of the last block that the gateway knew, so it rests on no gateway's clock.

use chimera_ops::Batch;
use chimera_types::{Entry, Hash, LedgerId};

use crate::inventory::Inventory;

impl Inventory {
    /// The date for a batch that is signed now. `owner` is its [`Batch::owner`].
    pub fn batch_date(&self, owner: Option<LedgerId>) -> u64 {
        let (book, side) = (&self.book.decided().summary, owner.and_then(|ledger| self.side(ledger)));
        side.map_or(book.time_ms, |side| side.decided().time_ms)
    }

    /// See [`chimera_types::Admission::may_be_replay`].
    pub(crate) fn may_be_replay(&self, batch: &Batch, entry: &Entry) -> bool {
        let book = &self.book.state.summary;
        let (rules, replays, now_ms) = match batch.owner.and_then(|ledger| self.side(ledger)).map(|side| &side.state) {
            Some(side) => (side.summary.rules, &side.summary.replays, side.pools.time_ms),
            None => (book.rules, &book.v3.replays, book.time_ms),
        };
        rules.dates_batches() && !replays.stays_new(batch, &entry.hash(), now_ms)
    }

    /// A batch runs in a block of this time. Returns whether it is sure to be new.
    pub(crate) fn note_batch(&mut self, batch: &Batch, hash: &Hash, now_ms: u64) -> bool {
        match batch.owner.and_then(|ledger| self.slot(ledger)) {
            Some(slot) => self.sides[slot].state.summary.replays.note(batch, hash, now_ms),
            None => self.book.state.summary.v3.replays.note(batch, hash, now_ms),
        }
    }
}
