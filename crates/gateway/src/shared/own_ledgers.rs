//! The ledgers whose base chains show that they admit this gateway's account. It declares no others, since it has no business
//! knowing of their partitions.

use std::collections::BTreeSet;

use chimera_types::LedgerId;
use parking_lot::RwLock;

#[derive(Default)]
pub struct OwnLedgers(RwLock<BTreeSet<LedgerId>>);

impl OwnLedgers {
    /// If that adds a ledger, it returns all, since their base chains must hear of it.
    pub fn note(&self, ledger: LedgerId, admits: bool) -> Vec<LedgerId> {
        let was_admitted = self.0.read().contains(&ledger);
        if was_admitted && !admits {
            self.0.write().remove(&ledger);
        }
        if admits && !was_admitted && self.0.write().insert(ledger) { self.all() } else { Vec::new() }
    }

    pub fn all(&self) -> Vec<LedgerId> {
        self.0.read().iter().copied().collect()
    }
}
