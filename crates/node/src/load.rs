//! How much each of a process's partitions has been ordering, so that the quiet ones can give way to the busy ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::PartitionId;
use parking_lot::Mutex;

const PERIOD: Duration = Duration::from_millis(500);
/// About 3,000 bookings a second. A process with less than this in every partition has time for all their blocks.
const BUSY_BYTES_PER_S: u64 = 256_000;

/// Each partition's bytes a second, in its last period.
#[derive(Clone, Default)]
pub(crate) struct Loads(Arc<Mutex<BTreeMap<PartitionId, u64>>>);

/// One partition's entry in the [`Loads`].
pub(crate) struct Load {
    all: Loads,
    partition: PartitionId,
    bytes: u64,
    since: Duration,
}

impl Load {
    pub fn new(all: Loads, partition: PartitionId) -> Load {
        Load { all, partition, bytes: 0, since: Duration::ZERO }
    }

    pub fn on_block(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
    }

    /// Once a period: how many times this partition's bytes the busiest one orders, or 1 if none is busy.
    pub fn turn(&mut self, now: Duration) -> Option<f64> {
        let passed = now.checked_sub(self.since).filter(|passed| *passed >= PERIOD)?;
        let own = (std::mem::take(&mut self.bytes) as f64 / passed.as_secs_f64()) as u64;
        self.since = now;
        let mut all = self.all.0.lock();
        all.insert(self.partition, own);
        let busiest = all.values().copied().max().filter(|&busiest| busiest >= BUSY_BYTES_PER_S);
        Some(busiest.map_or(1.0, |busiest| busiest as f64 / own.max(1) as f64))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.partition);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_gives_way_only_while_another_is_busy() {
        let all = Loads::default();
        let [mut quiet, mut other] = [0, 1].map(|partition| Load::new(all.clone(), partition));
        let mut second = 0;
        let mut ratios = |bytes| {
            second += 1;
            other.on_block(bytes);
            quiet.on_block(50_000);
            [&mut other, &mut quiet].map(|load| load.turn(Duration::from_secs(second)).unwrap())
        };
        assert_eq!([200_000, 400_000, 0].map(&mut ratios), [[1.0, 1.0], [1.0, 8.0], [1.0, 1.0]]);
    }
}
