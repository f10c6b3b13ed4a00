//! The partitions whose logs a process has failed to open, and tries again.
//!
//! Clients and partners decide which partitions open by themselves, and a base chain names those again at each start. So a
//! failure there must not end the process, and nor does a refused read in any other partition.
//! Until it passes, the process is as if down in that partition alone, or for a base chain in that ledger.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use chimera_types::PartitionId;
use parking_lot::Mutex;

use crate::launcher::Birth;

const PAUSE_MIN: Duration = Duration::from_secs(2);
/// A replay that fails only at its end takes no more than this share of a thread.
const PAUSES_PER_ATTEMPT: u32 = 10;

struct Setback {
    cause: String,
    birth: Birth,
    /// `None` during an attempt.
    retry_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Setbacks(Mutex<BTreeMap<PartitionId, Setback>>);

impl Setbacks {
    pub fn note(&self, (partition, birth): (PartitionId, Birth), cause: &anyhow::Error, spent: Duration) {
        let retry_at = Some(Instant::now() + PAUSE_MIN.max(spent * PAUSES_PER_ATTEMPT));
        self.0.lock().insert(partition, Setback { cause: format!("{cause:#}"), birth, retry_at });
    }

    pub fn has(&self, partition: PartitionId) -> bool {
        self.0.lock().contains_key(&partition)
    }

    pub fn clear(&self, partition: PartitionId) {
        self.0.lock().remove(&partition);
    }

    pub fn take_due(&self, now: Instant) -> Vec<(PartitionId, Birth)> {
        let due =
            |(&id, one): (&PartitionId, &mut Setback)| one.retry_at.take_if(|at| *at <= now).and(Some((id, one.birth)));
        self.0.lock().iter_mut().filter_map(due).collect()
    }

    pub fn causes(&self) -> BTreeMap<PartitionId, String> {
        self.0.lock().iter().map(|(&partition, setback)| (partition, setback.cause.clone())).collect()
    }
}
