//! The units that a mirror has seen leave for another partition, and that may still be on their way.

use chimera_types::PartitionId;

use crate::storage::Tree;

const SWEEP_INTERVAL_MS: u64 = 5_000;
/// Stands for every pool.
const ANY_POOL: u32 = u32::MAX;

/// A mirror's note of the pools that units have left, since units on their way show in no partition.
#[derive(Clone, Default)]
pub struct Departures {
    /// By pool and by where the block sent anything: the count of transfers.
    by_pool: Tree<(u32, PartitionId), u64>,
    swept_ms: u64,
}

impl Departures {
    /// Now and then forgets those that have arrived, going by how many transfers each peer has `acknowledged`.
    pub fn sweep(&mut self, now_ms: u64, acknowledged: impl Fn(PartitionId) -> u64) {
        if now_ms > self.swept_ms.saturating_add(SWEEP_INTERVAL_MS) {
            let open = self.by_pool.iter().filter(|((_, to), count)| **count > acknowledged(*to));
            *self.by_pool = open.map(|(&key, &count)| (key, count)).collect();
            self.swept_ms = now_ms;
        }
    }

    /// Units of a pool have left, and will have arrived once `to` has received `count` transfers.
    pub fn note(&mut self, pool: u32, to: PartitionId, count: u64) {
        self.by_pool.insert_mut((pool, to), count);
    }

    /// A snapshot doesn't say what the first `count` transfers had.
    pub fn note_unseen(&mut self, to: PartitionId, count: u64) {
        self.note(ANY_POOL, to, count);
    }

    /// Where units of a pool may be going, each with that count.
    pub fn of(&self, pool: u32) -> impl Iterator<Item = (PartitionId, u64)> {
        let all = [pool, ANY_POOL].map(|pool| self.by_pool.range((pool, PartitionId::MIN)..=(pool, PartitionId::MAX)));
        all.into_iter().flatten().map(|(&(_, to), &count)| (to, count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_are_on_their_way_until_they_are_acknowledged_however_long_that_takes() {
        let mut departures = Departures::default();
        departures.note(7, PartitionId::listed(2), 5);
        departures.note(8, PartitionId::listed(2), 6);
        departures.note_unseen(PartitionId::listed(3), 9);
        departures.sweep(1_000_000, |_| 4);
        assert_eq!(Vec::from_iter(departures.of(7)), [(PartitionId::listed(2), 5), (PartitionId::listed(3), 9)]);
        departures.sweep(2_000_000, |to| if to == PartitionId::listed(2) { 5 } else { 9 });
        assert_eq!([7, 8].map(|pool| Vec::from_iter(departures.of(pool))), [vec![], vec![(PartitionId::listed(2), 6)]]);
    }
}
