//! Which partitions are closed to an account. Its gateway can't follow those, so it asks the validators of one that it can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use chimera_inventory::Admissions;
use chimera_types::{Identity, LedgerId, Members, PartitionId};
use parking_lot::Mutex;

type Source = (PartitionId, LedgerId);

/// What one ledger's quorum has said of a partition and an account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Closure {
    /// The account can't book there, so its units there can be counted. A partner may have admitted it unknown to them.
    InEffect,
    /// The partner has confirmed that it doesn't admit the account, so a booking can be refused without those free units.
    Confirmed,
}

#[derive(Default)]
pub struct Exclusions {
    /// Of each partition that this process is up to date with.
    admissions: Mutex<BTreeMap<PartitionId, Admissions>>,
    /// When a ledger's quorum last called a partition closed to this gateway's account.
    attested: Mutex<BTreeMap<(Source, Closure), Instant>>,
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

    /// The opened partitions that the account has used, and from which a member has removed it.
    pub fn openings_closed_to(&self, account: &str) -> Vec<PartitionId> {
        let (keys, all) = (self.keys_of(account), self.admissions.lock());
        let is_closed = |(partition, admissions): &(&PartitionId, &Admissions)| {
            let has_used = |members: Members| members.iter().all(|&ledger| admissions.has_heard_of(ledger, account));
            partition.members().is_some_and(has_used) && admissions.exclude(account, &keys)
        };
        all.iter().filter(is_closed).map(|(&partition, _)| partition).collect()
    }

    pub fn admissions(&self, partition: PartitionId) -> Option<Admissions> {
        self.admissions.lock().get(&partition).cloned()
    }

    /// A base chain knows those of an account that its other partitions have only sealed.
    pub fn keys_of(&self, account: &str) -> Vec<Identity> {
        let keys: BTreeSet<_> = self.admissions.lock().values().flat_map(|each| each.keys_of(account)).collect();
        keys.into_iter().collect()
    }

    pub fn attest(&self, source: (Source, Closure), time: Instant) {
        self.attested.lock().entry(source).and_modify(|known| *known = time.max(*known)).or_insert(time);
    }

    /// Whether `source` was closed at some time `since` then. If that isn't known, the validators of `home` are asked.
    pub fn inquire(&self, source: (Source, Closure), since: Instant, home: PartitionId) -> bool {
        let is_known = self.attested.lock().get(&source).is_some_and(|&time| time >= since);
        self.inquiries.lock().extend((!is_known).then_some(home));
        is_known
    }

    /// Has that partition's validators asked in any case.
    pub fn want_inquiry(&self, partition: PartitionId) {
        self.inquiries.lock().insert(partition);
    }

    pub fn take_inquiry(&self, home: PartitionId) -> bool {
        self.inquiries.lock().remove(&home)
    }
}
