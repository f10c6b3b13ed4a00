//! How much each of a process's partitions has been ordering, so that the quiet ones can give way to the busy ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_consensus::Busiest;
use chimera_types::PartitionId;
use parking_lot::Mutex;

const PERIOD: Duration = Duration::from_millis(500);
/// About 3,000 bookings a second. A process with less than this in every partition has time for all their blocks.
const BUSY_BYTES_PER_S: u64 = 256_000;

/// Each busy partition's bytes a second and mean time between blocks in its last period, and when that ended.
#[derive(Clone, Default)]
pub(crate) struct Loads(Arc<Mutex<BTreeMap<PartitionId, Period>>>);

type Period = (u64, Duration, Instant);

/// One partition's entry in the [`Loads`].
pub(crate) struct Load {
    all: Loads,
    partition: PartitionId,
    bytes: u64,
    /// This period's blocks, with the times of its first and its last. A standby gets several at once, so the clock won't do.
    blocks: Option<(u32, u64, u64)>,
    since: Duration,
}

impl Load {
    pub fn new(all: Loads, partition: PartitionId) -> Load {
        Load { all, partition, bytes: 0, blocks: None, since: Duration::ZERO }
    }

    pub fn on_block(&mut self, bytes: usize, time_ms: u64) {
        self.bytes += bytes as u64;
        let (count, first_ms, _) = self.blocks.unwrap_or((0, time_ms, time_ms));
        self.blocks = Some((count + 1, first_ms, time_ms));
    }

    /// Once a period: the busiest partition, unless none is busy.
    pub fn turn(&mut self, now: Duration) -> Option<Option<Busiest>> {
        let passed = now.checked_sub(self.since).filter(|passed| *passed >= PERIOD)?;
        let own = (std::mem::take(&mut self.bytes) as f64 / passed.as_secs_f64()) as u64;
        self.since = now;
        let (count, first_ms, last_ms) = self.blocks.take().unwrap_or_default();
        let gap = Duration::from_millis(last_ms.saturating_sub(first_ms)).checked_div(count.saturating_sub(1));
        let mut all = self.all.0.lock();
        all.insert(self.partition, (own, gap.unwrap_or_default(), Instant::now()));
        // One that has fallen idle has no turn in which to say so.
        all.retain(|_, (bytes, _, at)| *bytes >= BUSY_BYTES_PER_S && at.elapsed() < 4 * PERIOD);
        Some(
            all.values()
                .copied()
                .max()
                .map(|(bytes, gap, _)| Busiest { load_ratio: bytes as f64 / own.max(1) as f64, gap }),
        )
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
        let [mut quiet, mut other] = [0, 1].map(PartitionId::listed).map(|partition| Load::new(all.clone(), partition));
        let mut second = 0;
        let mut busiest = |bytes: usize| {
            second += 1;
            (0..4).for_each(|block| other.on_block(bytes / 4, second * 1_000 + block * 40));
            quiet.on_block(50_000, second * 1_000);
            [&mut other, &mut quiet].map(|load| load.turn(Duration::from_secs(second)).unwrap())
        };
        let busy = [1.0, 8.0].map(|load_ratio| Some(Busiest { load_ratio, gap: Duration::from_millis(40) }));
        assert_eq!([200_000, 400_000, 0].map(&mut busiest), [[None; 2], busy, [None; 2]]);
    }
}
