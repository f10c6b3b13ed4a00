//! The ledgers whose base chains show that they admit this gateway's account. It declares no others, since it has no business
//! knowing of their partitions.

use std::collections::BTreeSet;

use chimera_types::LedgerId;
use parking_lot::RwLock;

#[derive(Default)]
pub struct OwnLedgers {
    admitting: RwLock<BTreeSet<LedgerId>>,
    /// Those that must hear of them even if they hide no side, since a check has asked whom they allow.
    asked: RwLock<BTreeSet<LedgerId>>,
}

impl OwnLedgers {
    /// If that adds a ledger, it returns all, since their base chains must hear of it.
    pub fn note(&self, ledger: LedgerId, admits: bool) -> Vec<LedgerId> {
        let was_admitted = self.admitting.read().contains(&ledger);
        if was_admitted && !admits {
            self.admitting.write().remove(&ledger);
        }
        if admits && !was_admitted && self.admitting.write().insert(ledger) { self.all() } else { Vec::new() }
    }

    pub fn want_declared_at(&self, ledger: LedgerId) {
        self.asked.write().insert(ledger);
    }

    pub fn are_wanted_at(&self, ledger: LedgerId) -> bool {
        self.asked.read().contains(&ledger)
    }

    pub fn all(&self) -> Vec<LedgerId> {
        self.admitting.read().iter().copied().collect()
    }
}
