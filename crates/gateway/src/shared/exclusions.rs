//! Which partitions are closed to an account. Its gateway can't follow those, so it asks the validators of one that it can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use chimera_inventory::Admissions;
use chimera_types::PartitionId;
use parking_lot::Mutex;

#[derive(Default)]
pub struct Exclusions {
    /// Of each partition that this process is up to date with.
    admissions: Mutex<BTreeMap<PartitionId, Admissions>>,
    /// Until when validators' word counts that a partition is closed to this gateway's account.
    attested: Mutex<BTreeMap<PartitionId, Instant>>,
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
        self.admissions.lock().get(&partition).is_some_and(|admissions| admissions.exclude(account))
    }

    pub fn attest(&self, partition: PartitionId, life: Duration) {
        self.attested.lock().insert(partition, Instant::now() + life);
    }

    /// Whether `partition` is known to be closed. Either way the validators of `home` are asked anew.
    pub fn inquire(&self, partition: PartitionId, home: PartitionId) -> bool {
        self.inquiries.lock().insert(home);
        self.attested.lock().get(&partition).is_some_and(|&until| Instant::now() < until)
    }

    pub fn take_inquiry(&self, home: PartitionId) -> bool {
        self.inquiries.lock().remove(&home)
    }
}
