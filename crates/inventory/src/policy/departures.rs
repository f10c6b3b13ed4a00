//! The units that a mirror has seen leave for another partition, and that may still be on their way.

use chimera_types::{LedgerId, PartitionId};

use crate::storage::Tree;

/// Units that haven't arrived this long after they left are stuck, and no booking waits for them.
const TRANSIT_MS: u64 = 5_000;

/// Something is on its way until partition `to` has received `count` transfers of `ledger` from `from`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transit {
    pub ledger: LedgerId,
    pub from: PartitionId,
    pub to: PartitionId,
    pub count: u64,
}

/// A mirror's note of the shared pools that units have left lately, since units on their way show in no partition.
#[derive(Clone, Default)]
pub struct Departures {
    /// By pool and by where the block sent anything: the count of transfers, and the time.
    by_pool: Tree<(u32, PartitionId), (u64, u64)>,
    last_ms: u64,
}

impl Departures {
    pub fn sweep(&mut self, now_ms: u64) {
        if now_ms > self.last_ms.saturating_add(TRANSIT_MS) {
            let recent = self.by_pool.iter().filter(|(_, (_, ms))| ms.saturating_add(TRANSIT_MS) > now_ms);
            *self.by_pool = recent.map(|(&key, &value)| (key, value)).collect();
            self.last_ms = now_ms;
        }
    }

    /// Units of a pool have left, and will have arrived once `to` has received `count` transfers.
    pub fn note(&mut self, pool: u32, to: PartitionId, count: u64, now_ms: u64) {
        self.by_pool.insert_mut((pool, to), (count, now_ms));
    }

    /// Where units of a pool may be going, each with that count.
    pub fn of(&self, pool: u32, now_ms: u64) -> impl Iterator<Item = (PartitionId, u64)> {
        let all = self.by_pool.range((pool, 0)..=(pool, PartitionId::MAX));
        let recent = all.filter(move |(_, (_, left_ms))| now_ms < left_ms.saturating_add(TRANSIT_MS));
        recent.map(|(&(_, to), &(count, _))| (to, count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_waits_for_units_that_left_long_ago() {
        let mut departures = Departures::default();
        departures.note(7, 2, 5, 1_000);
        departures.note(8, 2, 6, 1_000);
        assert_eq!(departures.of(7, 1_000).collect::<Vec<_>>(), [(2, 5)]);
        assert_eq!(departures.of(7, 1_000 + TRANSIT_MS).count(), 0);
    }
}
