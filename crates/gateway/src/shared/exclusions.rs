//! Which partitions are closed to an account. Its gateway can't follow those, so it asks the validators of one that it can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use chimera_inventory::Admissions;
use chimera_types::{Identity, LedgerId, PartitionId};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Exclusions {
    /// Of each partition that this process is up to date with.
    admissions: Mutex<BTreeMap<PartitionId, Admissions>>,
    /// When a ledger's quorum last called a partition closed to this gateway's account.
    attested: Mutex<BTreeMap<(PartitionId, LedgerId), Instant>>,
    /// The partitions whose validators are to be asked.
    inquiries: Mutex<BTreeSet<PartitionId>>,
}

impl Exclusions {
    pub fn publish(&self, partition: PartitionId, admissions: Option<Admissions>) {
        match admissions {
            Some(admissions) => self.admissions.lock().insert(partition, admissions),
            None => self.admissions.lock().remove(&partition),
        };
    }

    pub fn excludes(&self, partition: PartitionId, account: &str) -> bool {
        self.admissions(partition).is_some_and(|admissions| admissions.exclude(account, &self.keys_of(account)))
    }

    /// Whether every ledger has admitted this key for the account, or with `None` any one key, if this process can say.
    pub fn admits(&self, partition: PartitionId, account: &str, key: Option<Identity>) -> Option<bool> {
        let (admissions, keys) =
            (self.admissions(partition)?, key.map_or_else(|| self.keys_of(account), |key| vec![key]));
        Some(keys.iter().any(|key| admissions.include(account, key)))
    }

    fn admissions(&self, partition: PartitionId) -> Option<Admissions> {
        self.admissions.lock().get(&partition).cloned()
    }

    /// A base chain knows those of an account that its other partitions have only sealed.
    fn keys_of(&self, account: &str) -> Vec<Identity> {
        let keys: BTreeSet<_> = self.admissions.lock().values().flat_map(|each| each.keys_of(account)).collect();
        keys.into_iter().collect()
    }

    pub fn attest(&self, source: (PartitionId, LedgerId), time: Instant) {
        self.attested.lock().entry(source).and_modify(|known| *known = time.max(*known)).or_insert(time);
    }

    /// Whether `source` was closed at some time `since` then. If that isn't known, the validators of `home` are asked.
    pub fn inquire(&self, source: (PartitionId, LedgerId), since: Instant, home: PartitionId) -> bool {
        let is_known = self.attested.lock().get(&source).is_some_and(|&time| time >= since);
        self.inquiries.lock().extend((!is_known).then_some(home));
        is_known
    }

    pub fn take_inquiry(&self, home: PartitionId) -> bool {
        self.inquiries.lock().remove(&home)
    }
}
