//! The units that a partition's bookings already count on, which no state shows yet.
//!
//! Without this a new booking would take the unit that an older one has just pulled, and all who want a last room would pull
//! their other legs in vain. It only guides pulls. No refusal rests on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use chimera_ops::Units;
use chimera_ops::wire::{PoolDigest, PoolRef};
use chimera_types::PartitionId;

/// How many of a pool's units in some partition are spoken for.
#[derive(Default)]
pub struct Promises(BTreeMap<(PartitionId, PoolDigest), Arc<AtomicUsize>>);

/// It ends when it is dropped, on whichever thread.
pub struct Promise {
    total: Arc<AtomicUsize>,
    count: usize,
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.total.fetch_sub(self.count, Relaxed);
    }
}

impl Promises {
    pub fn make(&mut self, place: PartitionId, pool: PoolDigest, count: usize) -> Promise {
        let total = self.0.entry((place, pool)).or_default().clone();
        total.fetch_add(count, Relaxed);
        Promise { total, count }
    }

    pub fn count(&self, place: PartitionId, pool: PoolDigest) -> usize {
        self.0.get(&(place, pool)).map_or(0, |total| total.load(Relaxed))
    }

    /// What is left for another booking of these pools. The lowest units are taken first.
    pub fn spare(&self, place: PartitionId, pools: &[PoolRef], mut supply: Vec<Option<Units>>) -> Vec<Option<Units>> {
        for (pool, units) in pools.iter().zip(&mut supply) {
            if let (&PoolRef::Digest(pool), Some(units)) = (pool, units)
                && let promised @ 1.. = self.count(place, pool)
            {
                *units = units.without(&units.lowest(promised));
            }
        }
        supply
    }

    pub fn forget_ended(&mut self) {
        self.0.retain(|_, total| Arc::strong_count(total) > 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pulled_units_are_no_other_bookings_until_their_own_is_done() {
        let (mut promises, room) = (Promises::default(), PoolDigest::of("room"));
        let [home, other] = [0, 1].map(PartitionId::listed);
        let pools = [room, PoolDigest::of("suite")].map(PoolRef::Digest);
        let spare = |promises: &Promises, place| {
            let left = promises.spare(place, &pools, vec![Some(Units::every().lowest(3)); 2]);
            Vec::from_iter(left.into_iter().flatten().map(|units| units.len()))
        };
        let (first, second) = (promises.make(home, room, 1), promises.make(home, room, 2));
        assert_eq!([home, other].map(|place| spare(&promises, place)), [[0, 3], [3, 3]]);
        drop(second);
        assert_eq!(spare(&promises, home), [2, 3]);
        drop(first);
        promises.forget_ended();
        assert!(promises.0.is_empty());
    }
}
