//! The units that a mirror has seen leave for another partition, and that may still be on their way.

use std::sync::Arc;

use chimera_types::PartitionId;

use crate::storage::Tree;

const SWEEP_INTERVAL_MS: u64 = 5_000;

/// A mirror's note of the pools that units have left, since units on their way show in no partition.
///
/// It isn't told which pool's units went where, so each may have gone wherever their block sent anything.
#[derive(Clone, Default)]
pub struct Departures {
    /// Each pool with the numbers of the blocks in which units left it.
    by_pool: Tree<(u32, u64), ()>,
    /// For each of those blocks: its destinations, ascending, each with the count of transfers.
    sends: Tree<u64, Arc<[(PartitionId, u64)]>>,
    blocks: u64,
    /// A snapshot doesn't say what so many transfers had.
    unseen: Tree<PartitionId, u64>,
    swept_ms: u64,
}

impl Departures {
    /// Now and then forgets those that have arrived, going by how many transfers each peer has `acknowledged`.
    pub fn sweep(&mut self, now_ms: u64, acknowledged: impl Fn(PartitionId) -> u64) {
        if now_ms > self.swept_ms.saturating_add(SWEEP_INTERVAL_MS) {
            let open = self.sends.iter().filter(|(_, all)| all.iter().any(|&(to, count)| count > acknowledged(to)));
            *self.sends = open.map(|(&block, all)| (block, all.clone())).collect();
            let open = self.by_pool.keys().filter(|(_, block)| self.sends.contains_key(block));
            *self.by_pool = open.map(|&key| (key, ())).collect();
            self.swept_ms = now_ms;
        }
    }

    /// Units of these pools have left, and will have arrived once each destination has received its count of transfers.
    pub fn note(&mut self, pools: impl Iterator<Item = u32>, mut sends: Vec<(PartitionId, u64)>) {
        let mut pools = pools.peekable();
        if !sends.is_empty() && pools.peek().is_some() {
            self.blocks += 1;
            sends.sort_unstable();
            self.sends.insert_mut(self.blocks, sends.into());
            pools.for_each(|pool| self.by_pool.insert_mut((pool, self.blocks), ()));
        }
    }

    pub fn note_unseen(&mut self, to: PartitionId, count: u64) {
        self.unseen.insert_mut(to, count);
    }

    /// The count of the last transfer to a partition that may have had units of a pool, unless that is forgotten.
    pub fn last(&self, pool: u32, to: PartitionId) -> Option<u64> {
        let mut blocks = self.by_pool.range((pool, 0)..=(pool, u64::MAX)).rev().map(|((_, at), ())| &self.sends[at]);
        let seen = blocks.find_map(|all| Some(all[all.binary_search_by_key(&to, |&(to, _)| to).ok()?].1));
        seen.or_else(|| self.unseen.get(&to).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_are_on_their_way_until_they_are_acknowledged_however_long_that_takes() {
        let (mut departures, [one, two, three]) = (Departures::default(), [1, 2, 3].map(PartitionId::listed));
        departures.note_unseen(three, 9);
        departures.note([7].into_iter(), vec![(two, 4), (one, 2)]);
        departures.note([7].into_iter(), vec![(two, 5)]);
        departures.note([8].into_iter(), vec![(two, 6)]);
        let last = |departures: &Departures, pool| [one, two, three].map(|to| departures.last(pool, to));
        departures.sweep(1_000_000, |to| if to == two { 4 } else { 0 });
        assert_eq!(last(&departures, 7), [Some(2), Some(5), Some(9)]);
        departures.sweep(2_000_000, |_| 5);
        assert_eq!([7, 8].map(|pool| last(&departures, pool)), [[None, None, Some(9)], [None, Some(6), Some(9)]]);
    }
}
