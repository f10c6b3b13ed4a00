//! The opened partitions in which this process's parties are known, as each base chain has told it.
//!
//! That is all that a gateway needs to find them again after a restart, or on an empty disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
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

/// What else this process's copy of a base chain shows.
#[derive(Clone, Default)]
pub struct Base {
    /// The sides for which the process lacks a member's charter, or has another.
    pub unreadable: BTreeSet<(Known, PartitionId)>,
    /// This validator has left the ledger, so its copy hears of no further side.
    pub is_left: bool,
}

#[derive(Default)]
pub struct Sides {
    /// Each with the time at which this process heard of it.
    readable: RwLock<BTreeMap<(LedgerId, Known, PartitionId), Instant>>,
    /// Those of them that know the account, each once.
    of_account: RwLock<BTreeSet<PartitionId>>,
    bases: RwLock<BTreeMap<LedgerId, Base>>,
    /// The partitions whose own state shows that all members have told them of the account. A new gateway can't hear that
    /// from a dark member's base chain.
    introduced: RwLock<BTreeSet<PartitionId>>,
    version: AtomicU64,
}

impl Sides {
    pub fn note_base(&self, ledger: LedgerId, base: Base) {
        self.bases.write().insert(ledger, base);
        self.version.fetch_add(1, SeqCst);
    }

    pub fn is_left(&self, ledger: LedgerId) -> bool {
        self.bases.read().get(&ledger).is_some_and(|base| base.is_left)
    }

    pub fn note(&self, ledger: LedgerId, known: Known, partition: PartitionId) {
        self.of_account.write().extend((known == Known::Account).then_some(partition));
        self.readable.write().entry((ledger, known, partition)).or_insert_with(Instant::now);
        self.version.fetch_add(1, SeqCst);
    }

    /// It grows after each change to what [`Sides::of_party`] gives.
    pub fn version(&self) -> u64 {
        self.version.load(SeqCst)
    }

    pub fn has(&self, ledger: LedgerId, known: Known, partition: PartitionId) -> bool {
        self.readable.read().contains_key(&(ledger, known, partition))
    }

    pub fn note_introduced(&self, partition: PartitionId) {
        self.introduced.write().insert(partition);
    }

    /// The members that have yet to tell an opened partition of the account.
    pub fn strangers(&self, partition: PartitionId) -> Vec<LedgerId> {
        if self.introduced.read().contains(&partition) {
            return Vec::new();
        }
        let members = partition.members().into_iter().flat_map(|members| members.iter().copied());
        members.filter(|&ledger| !self.has(ledger, Known::Account, partition)).collect()
    }

    /// All that an operator's base chain has opened, or for `None` that any has told of the account. Each comes with whether
    /// this process has its charters. Of one that comes twice, the last counts.
    pub fn of_party(&self, operator: Option<LedgerId>) -> Vec<(PartitionId, bool)> {
        let is_own = |ledger, known| operator.map_or(known == Known::Account, |own| own == ledger);
        let mut unreadable = Vec::new();
        // A side becomes readable before it ceases to be unreadable, so in this order none is missed.
        for (&ledger, base) in self.bases.read().iter() {
            unreadable.extend(base.unreadable.iter().filter(|side| is_own(ledger, side.0)).map(|side| (side.1, false)));
        }
        let mut all: Vec<_> = match operator {
            None => self.of_account.read().iter().map(|&partition| (partition, true)).collect(),
            Some(own) => {
                let keys = (own, Known::Side, PartitionId::MIN)..=(own, Known::Side, PartitionId::MAX);
                self.readable.read().range(keys).map(|(&(.., partition), _)| (partition, true)).collect()
            }
        };
        all.extend(unreadable);
        all
    }

    pub fn count_of_party(&self, operator: Option<LedgerId>) -> usize {
        operator.map_or_else(|| self.of_account.read().len(), |ledger| self.count(ledger))
    }

    pub fn count(&self, ledger: LedgerId) -> usize {
        let key = |partition| (ledger, Known::Side, partition);
        self.readable.read().range(key(PartitionId::MIN)..=key(PartitionId::MAX)).count()
    }

    /// Ascending.
    pub fn of(&self, ledger: LedgerId) -> Vec<PartitionId> {
        std::iter::successors(self.after(ledger, PartitionId::MIN), |&last| self.after(ledger, last)).collect()
    }

    pub fn after(&self, ledger: LedgerId, partition: PartitionId) -> Option<PartitionId> {
        let (all, key) = (self.readable.read(), |partition| (ledger, Known::Side, partition));
        all.range(key(partition)..=key(PartitionId::MAX)).map(|(key, _)| key.2).find(|&next| next > partition)
    }

    /// Whether some ledger has yet to tell an opened partition of the account, or has only just done so. For an operator
    /// only its own ledger counts.
    pub fn is_beginning(&self, partition: PartitionId, operator: Option<LedgerId>) -> bool {
        let is_new = |key| self.readable.read().get(&key).is_none_or(|since| since.elapsed() < BEGINNING_MAX);
        partition.members().is_some_and(|members| match operator {
            Some(ledger) => is_new((ledger, Known::Side, partition)),
            None => members.iter().any(|&ledger| is_new((ledger, Known::Account, partition))),
        })
    }
}
