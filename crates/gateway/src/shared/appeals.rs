//! The questions about admissions that wait to be put to a partition's validators.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use chimera_types::{LedgerId, PartitionId};
use parking_lot::Mutex;

/// What a request needs to be admitted, and this replica doesn't know to be.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// The key of this gateway's account.
    OwnKey,
    /// An account, with any key.
    Account(String),
    /// At a base chain: this gateway's charter of a ledger.
    Charter(LedgerId),
    /// At a base chain: the other members of a partition, as the ledger's partners.
    Consent(PartitionId),
}

/// Whether the ledgers have admitted it, once validators have said.
pub type Ruling = OnceLock<bool>;

#[derive(Default)]
pub struct Appeals(Mutex<BTreeMap<PartitionId, BTreeMap<Claim, Weak<Ruling>>>>);

impl Appeals {
    /// The validators are asked after this call, for as long as the ruling is held.
    pub fn lodge(&self, partition: PartitionId, claim: Claim) -> Arc<Ruling> {
        let mut all = self.0.lock();
        let shared = all.entry(partition).or_default().entry(claim).or_default();
        let ruling = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&ruling);
        ruling
    }

    pub fn has_any(&self, partition: PartitionId) -> bool {
        self.0.lock().contains_key(&partition)
    }

    pub fn take(&self, partition: PartitionId) -> BTreeMap<Claim, Weak<Ruling>> {
        self.0.lock().remove(&partition).unwrap_or_default()
    }
}
