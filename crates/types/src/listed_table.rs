//! A value for each listed partition of a network that grows. Values stay, so looking one up takes no lock.

use std::sync::OnceLock;

use crate::{LEDGERS_MAX, Network, PartitionId};

pub struct ListedTable<T> {
    numbered: boxcar::Vec<T>,
    /// By ledger.
    chartered: Box<[OnceLock<Box<T>>]>,
}

impl<T> Default for ListedTable<T> {
    fn default() -> Self {
        ListedTable { numbered: boxcar::Vec::new(), chartered: (0..LEDGERS_MAX).map(|_| OnceLock::new()).collect() }
    }
}

impl<T> ListedTable<T> {
    pub fn get(&self, partition: PartitionId) -> Option<&T> {
        match partition.chartered_ledger() {
            Some(ledger) => self.chartered.get(usize::from(ledger))?.get().map(Box::as_ref),
            None => self.numbered.get(partition.number()?.into()),
        }
    }

    /// Makes the values that are missing, and returns whether any were. Callers take turns.
    pub fn grow(&self, network: &Network, mut make: impl FnMut(PartitionId) -> T) -> bool {
        let added = Vec::from_iter(network.partitions().filter(|&partition| self.get(partition).is_none()));
        for &partition in &added {
            match partition.chartered_ledger() {
                Some(ledger) => _ = self.chartered[usize::from(ledger)].set(make(partition).into()),
                None => _ = self.numbered.push(make(partition)),
            }
        }
        !added.is_empty()
    }
}
