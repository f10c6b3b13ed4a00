//! The opened partitions in which this process's parties are known, as each base chain has told it.
//!
//! That is all that a gateway needs to find them again after a restart, or on an empty disk.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use chimera_types::{LedgerId, PartitionId};
use parking_lot::RwLock;

/// A partition is given this long to begin, and a replica to catch up with a new one, before requests stop waiting for it.
pub const BEGINNING_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Known {
    /// The side is open, and this process may follow it.
    Side,
    /// The base chain has also told it of the account.
    Account,
}

/// Each with the time at which this process heard of it.
#[derive(Default)]
pub struct Sides(RwLock<BTreeMap<(LedgerId, Known, PartitionId), Instant>>);

impl Sides {
    pub fn note(&self, ledger: LedgerId, known: Known, partition: PartitionId) {
        self.0.write().entry((ledger, known, partition)).or_insert_with(Instant::now);
    }

    pub fn has(&self, ledger: LedgerId, known: Known, partition: PartitionId) -> bool {
        self.0.read().contains_key(&(ledger, known, partition))
    }

    /// The members that have yet to tell an opened partition of the account.
    pub fn strangers(&self, partition: PartitionId) -> Vec<LedgerId> {
        let members = partition.members().into_iter().flat_map(|members| members.iter().copied());
        members.filter(|&ledger| !self.has(ledger, Known::Account, partition)).collect()
    }

    /// Those that may have records of an operator, or for `None` of the account.
    pub fn of_party(&self, operator: Option<LedgerId>) -> Vec<PartitionId> {
        if let Some(ledger) = operator {
            return self.of(ledger);
        }
        let mut told = BTreeMap::<_, usize>::new();
        self.0.read().keys().filter(|key| key.1 == Known::Account).for_each(|key| *told.entry(key.2).or_default() += 1);
        told.retain(|partition, count| partition.members().is_some_and(|members| members.len() == *count));
        told.into_keys().collect()
    }

    /// Ascending.
    pub fn of(&self, ledger: LedgerId) -> Vec<PartitionId> {
        std::iter::successors(self.after(ledger, PartitionId::MIN), |&last| self.after(ledger, last)).collect()
    }

    pub fn after(&self, ledger: LedgerId, partition: PartitionId) -> Option<PartitionId> {
        let (all, key) = (self.0.read(), |partition| (ledger, Known::Side, partition));
        all.range(key(partition)..=key(PartitionId::MAX)).map(|(key, _)| key.2).find(|&next| next > partition)
    }

    /// Whether some ledger has yet to tell an opened partition of the account, or has only just done so. For an operator
    /// only its own ledger counts.
    pub fn is_beginning(&self, partition: PartitionId, operator: Option<LedgerId>) -> bool {
        let is_new = |key| self.0.read().get(&key).is_none_or(|since| since.elapsed() < BEGINNING_MAX);
        partition.members().is_some_and(|members| match operator {
            Some(ledger) => is_new((ledger, Known::Side, partition)),
            None => members.iter().any(|&ledger| is_new((ledger, Known::Account, partition))),
        })
    }
}
