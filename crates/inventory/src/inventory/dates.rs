//! The dates of accounts' batches. A key keeps a write from acting twice only until it is pruned, and whoever has the
//! signed batch can keep it for longer.

use chimera_ops::Batch;

use crate::inventory::Inventory;
use crate::state::book::BookSummary;

/// Far longer than any client waits, and than a gateway's clock may be behind.
const BATCH_LIFE_MS: u64 = 10 * 60_000;

impl BookSummary {
    /// Whether an account's batch is so old that its keys may have been pruned since. One without a date is older than all
    /// pruning. An operator's pruned keys name only retired pools, and a pull has its own time.
    pub fn has_outlived(&self, batch: &Batch) -> bool {
        let is_old = batch.date_ms.unwrap_or(0).saturating_add(BATCH_LIFE_MS) <= self.time_ms;
        is_old && batch.owner.is_none() && self.rules.dates_batches() && self.v2.pruned.end > 0
    }
}

impl Inventory {
    /// The date for an account's batch that is signed now, if the committed rules allow one. The chain's time makes up for
    /// a clock that is behind.
    pub fn batch_date(&self, wall_ms: u64) -> Option<u64> {
        let book = &self.book.decided().summary;
        book.rules.dates_batches().then(|| wall_ms.max(book.time_ms))
    }
}
