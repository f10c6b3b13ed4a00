//! A side's decided pools in order of name, for searches by prefix. It costs four bytes a pool.

use chimera_ops::limits::POOL_NAME_BYTES_MAX;

use crate::pools::Pools;

const LEAF_POOLS_MAX: usize = 512;

/// Twelve bytes of a pool's name, and its number.
type Keyed = ([u32; 3], u32);
const KEY_BYTES: usize = 12;

#[derive(Default)]
pub struct Catalog {
    /// Sorted, and none is empty.
    leaves: Vec<Vec<u32>>,
    count: u32,
}

impl Catalog {
    /// Adds the pools that are numbered below `count`.
    pub fn extend(&mut self, pools: &Pools, count: u32) {
        if self.leaves.is_empty() {
            let mut keyed: Vec<_> = (0..count).map(|number| ([0; 3], number)).collect();
            sort_by_name(pools, &mut keyed, 0);
            let numbers = |leaf: &[Keyed]| leaf.iter().map(|&(_, number)| number).collect();
            self.leaves = keyed.chunks(LEAF_POOLS_MAX).map(numbers).collect();
        } else {
            (self.count..count).for_each(|number| self.insert(pools, number));
        }
        self.count = self.count.max(count);
    }

    fn insert(&mut self, pools: &Pools, number: u32) {
        let (leaf, at) = self.locate(pools, &pools.name(number));
        self.leaves[leaf].insert(at, number);
        if self.leaves[leaf].len() > LEAF_POOLS_MAX {
            let upper = self.leaves[leaf].split_off(LEAF_POOLS_MAX / 2);
            self.leaves[leaf].shrink_to(LEAF_POOLS_MAX);
            self.leaves.insert(leaf + 1, upper);
        }
    }

    /// Where `name` is or would be.
    fn locate(&self, pools: &Pools, name: &[u8]) -> (usize, usize) {
        let leaf = self.leaves.partition_point(|leaf| *pools.name(leaf[0]) <= *name).saturating_sub(1);
        (leaf, self.leaves.get(leaf).map_or(0, |leaf| leaf.partition_point(|&number| *pools.name(number) < *name)))
    }

    /// The pools whose names are `name` or greater.
    pub fn from(&self, pools: &Pools, name: &[u8]) -> impl Iterator<Item = u32> + use<'_> {
        let (leaf, at) = self.locate(pools, name);
        self.leaves[leaf..].iter().flatten().skip(at).copied()
    }
}

/// Sorts pools whose names agree before `offset`, a few bytes at a time. Comparing the names themselves would cost
/// two cache misses each time.
fn sort_by_name(pools: &Pools, keyed: &mut [Keyed], offset: usize) {
    if keyed.len() < 2 || offset >= POOL_NAME_BYTES_MAX {
        // Names can still differ in trailing zero bytes.
        return keyed.sort_unstable_by_key(|&(_, number)| pools.name(number));
    }
    for (key, number) in keyed.iter_mut() {
        let name = pools.name(*number);
        let byte = |at: usize| name.get(offset + at).copied().unwrap_or(0);
        *key = std::array::from_fn(|word| u32::from_be_bytes(std::array::from_fn(|at| byte(4 * word + at))));
    }
    keyed.sort_unstable_by_key(|&([a, b, c], _)| u128::from(a) << 64 | u128::from(b) << 32 | u128::from(c));
    keyed.chunk_by_mut(|a, b| a.0 == b.0).for_each(|alike| sort_by_name(pools, alike, offset + KEY_BYTES));
}
