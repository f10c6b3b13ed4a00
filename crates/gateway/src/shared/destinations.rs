//! The partitions to which each base chain can send units now. A move between siblings passes through there, and its source
//! can't see that.

use std::collections::BTreeMap;

use chimera_types::{LedgerId, PartitionId};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Destinations(Mutex<BTreeMap<LedgerId, chimera_inventory::Destinations>>);

impl Destinations {
    pub fn publish(&self, ledger: LedgerId, partitions: chimera_inventory::Destinations) {
        self.0.lock().insert(ledger, partitions);
    }

    pub fn include(&self, ledger: LedgerId, partition: PartitionId) -> bool {
        self.0.lock().get(&ledger).is_some_and(|partitions| partitions.contains(&partition))
    }
}
