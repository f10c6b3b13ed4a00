//! Each ledger's time, for the reads that say whether sales have ended. This process's own clock may be wrong, or may jump.

use std::collections::BTreeMap;
use std::time::Instant;

use chimera_types::LedgerId;
use parking_lot::RwLock;

/// The last time that a ledger's validators have vouched for, and when that was.
#[derive(Default)]
pub struct Clocks(RwLock<BTreeMap<LedgerId, (u64, Instant)>>);

impl Clocks {
    pub fn note(&self, ledger: LedgerId, wall_ms: u64) {
        self.0.write().insert(ledger, (wall_ms, Instant::now()));
    }

    pub fn now_ms(&self, ledger: LedgerId) -> Option<u64> {
        self.0.read().get(&ledger).map(|(wall_ms, at)| wall_ms.saturating_add(at.elapsed().as_millis() as u64))
    }
}
