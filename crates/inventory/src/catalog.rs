//! A side's decided pools in order of name, for searches by prefix. It costs four bytes a pool.

use crate::pools::Pools;

const LEAF_POOLS_MAX: usize = 512;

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
            let mut numbers: Vec<u32> = (0..count).collect();
            numbers.sort_unstable_by_key(|&number| pools.name(number));
            self.leaves = numbers.chunks(LEAF_POOLS_MAX).map(<[u32]>::to_vec).collect();
        } else {
            (self.count..count).for_each(|number| self.insert(pools, number));
        }
        self.count = self.count.max(count);
    }

    fn insert(&mut self, pools: &Pools, number: u32) {
        let (leaf, at) = self.locate(pools, pools.name(number));
        self.leaves[leaf].insert(at, number);
        if self.leaves[leaf].len() > LEAF_POOLS_MAX {
            let upper = self.leaves[leaf].split_off(LEAF_POOLS_MAX / 2);
            self.leaves[leaf].shrink_to(LEAF_POOLS_MAX);
            self.leaves.insert(leaf + 1, upper);
        }
    }

    /// Where `name` is or would be.
    fn locate(&self, pools: &Pools, name: &[u8]) -> (usize, usize) {
        let leaf = self.leaves.partition_point(|leaf| pools.name(leaf[0]) <= name).saturating_sub(1);
        (leaf, self.leaves.get(leaf).map_or(0, |leaf| leaf.partition_point(|&number| pools.name(number) < name)))
    }

    /// The pools whose names are `name` or greater.
    pub fn from(&self, pools: &Pools, name: &[u8]) -> impl Iterator<Item = u32> + use<'_> {
        let (leaf, at) = self.locate(pools, name);
        self.leaves[leaf..].iter().flatten().skip(at).copied()
    }
}
