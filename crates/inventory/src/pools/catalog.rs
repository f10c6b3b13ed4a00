//! A side's decided pools in order of name, for searches by prefix. It costs four to eight bytes a pool.

use chimera_ops::limits::POOL_NAME_BYTES_MAX;
use chimera_types::Workers;

use crate::pools::Pools;

const LEAF_POOLS_MAX: usize = 256;
/// Workers take this many pools at a time.
const SHARE_POOLS: usize = 1 << 16;
/// A large sort is halved this often, and workers sort the parts.
const HALVINGS: usize = 4;
const KEY_BYTES: usize = 12;

/// Twelve bytes of a pool's name, and its number.
type Keyed = ([u32; 3], u32);

struct Leaf {
    /// No name in this leaf is less, and all in the leaves before it are. Finding a leaf thus looks up no pool.
    least: Box<[u8]>,
    numbers: Vec<u32>,
}

impl Leaf {
    fn new(pools: &Pools, numbers: Vec<u32>) -> Leaf {
        Leaf { least: pools.name(numbers[0])[..].into(), numbers }
    }
}

pub struct Catalog {
    /// Sorted. The first starts at the empty name.
    leaves: Vec<Leaf>,
    count: u32,
}

impl Catalog {
    pub fn of(pools: &Pools, workers: Workers) -> Catalog {
        let count = pools.mark().count;
        let mut keyed: Vec<_> = pools.numbers().map(|number| ([0; 3], number)).collect();
        sort_by_name(pools, &mut keyed, 0, workers);
        let leaf = |leaf: &[Keyed]| Leaf::new(pools, leaf.iter().map(|&(_, number)| number).collect());
        let first = Leaf { least: Box::default(), numbers: Vec::new() };
        Catalog { leaves: [first].into_iter().chain(keyed.chunks(LEAF_POOLS_MAX).map(leaf)).collect(), count }
    }

    /// Adds the pools that are numbered below `count`.
    pub fn extend(&mut self, pools: &Pools, count: u32) {
        (self.count..count).for_each(|number| self.insert(pools, number));
        self.count = self.count.max(count);
    }

    /// Forgets the pools that are numbered `count` or higher.
    pub fn truncate(&mut self, count: u32) {
        if count < self.count {
            self.leaves.iter_mut().for_each(|leaf| leaf.numbers.retain(|&number| number < count));
            self.count = count;
        }
    }

    pub fn remove(&mut self, pools: &Pools, number: u32) {
        let (leaf, at) = self.locate(pools, &pools.name(number));
        let numbers = &mut self.leaves[leaf].numbers;
        // A ledger beyond its bound can make a pool again whose memory isn't released yet.
        if let Some(offset) = numbers[at..].iter().position(|&own| own == number) {
            numbers.remove(at + offset);
            numbers.shrink_to(2 * numbers.len());
        }
        if numbers.is_empty() && leaf > 0 {
            self.leaves.remove(leaf);
        }
    }

    fn insert(&mut self, pools: &Pools, number: u32) {
        let (leaf, at) = self.locate(pools, &pools.name(number));
        let numbers = &mut self.leaves[leaf].numbers;
        numbers.insert(at, number);
        if numbers.len() >= LEAF_POOLS_MAX {
            let upper = Leaf::new(pools, numbers.split_off(LEAF_POOLS_MAX / 2));
            numbers.shrink_to_fit();
            self.leaves.insert(leaf + 1, upper);
        }
    }

    /// Where `name` is or would be.
    fn locate(&self, pools: &Pools, name: &[u8]) -> (usize, usize) {
        let leaf = self.leaves.partition_point(|leaf| *leaf.least <= *name) - 1;
        let (numbers, is_less) =
            (&self.leaves[leaf].numbers, |&number: &u32| pools.with_name(number, |own| precedes(own, name)));
        // New pools are mostly later dates.
        (leaf, if numbers.last().is_none_or(is_less) { numbers.len() } else { numbers.partition_point(is_less) })
    }

    /// The last pool whose name is less.
    pub fn before(&self, pools: &Pools, name: &[u8]) -> Option<u32> {
        let (leaf, at) = self.locate(pools, name);
        let earlier = self.leaves[..leaf].iter().flat_map(|leaf| &leaf.numbers);
        earlier.chain(&self.leaves[leaf].numbers[..at]).next_back().copied()
    }

    /// The pools whose names are `name` or greater.
    pub fn from(&self, pools: &Pools, name: &[u8]) -> impl Iterator<Item = u32> + use<'_> {
        let (leaf, at) = self.locate(pools, name);
        self.leaves[leaf..].iter().flat_map(|leaf| &leaf.numbers).skip(at).copied()
    }

    /// The pools from `name` on that begin with `prefix`, with those below `count` that aren't decided yet.
    pub fn with_prefix(&self, pools: &Pools, count: u32, prefix: &[u8], name: &[u8]) -> impl Iterator<Item = u32> {
        let matches = move |&number: &u32| pools.name(number).starts_with(prefix);
        let mut decided = self.from(pools, name.max(prefix)).take_while(matches).peekable();
        let mut new = Vec::from_iter((self.count..count).filter(matches).filter(|&new| *pools.name(new) >= *name));
        new.sort_by_cached_key(|&number| pools.name(number));
        let mut new = new.into_iter().peekable();
        std::iter::from_fn(move || {
            let is_first = |&new: &u32| decided.peek().is_none_or(|&old| pools.name(new) < pools.name(old));
            new.next_if(is_first).or_else(|| decided.next())
        })
    }
}

fn key_at(parts: [&[u8]; 3], mut offset: usize) -> [u32; 3] {
    let (mut key, mut lacking) = (0u128, KEY_BYTES);
    for part in parts {
        let rest = part.get(offset..).unwrap_or_default();
        key = rest.iter().take(lacking).fold(key, |key, &byte| key << 8 | u128::from(byte));
        (offset, lacking) = (offset.saturating_sub(part.len()), lacking.saturating_sub(rest.len()));
    }
    [64, 32, 0].map(|shift| (key << (8 * lacking) >> shift) as u32)
}

/// Whether the name with these parts is less than `name`.
fn precedes(parts: [&[u8]; 3], mut name: &[u8]) -> bool {
    for part in parts {
        match name.strip_prefix(part) {
            Some(rest) => name = rest,
            None => return part < name,
        }
    }
    !name.is_empty()
}

fn sort_by_key(keyed: &mut [Keyed], workers: Workers) {
    let key = |&([a, b, c], _): &Keyed| u128::from(a) << 64 | u128::from(b) << 32 | u128::from(c);
    if keyed.len() <= SHARE_POOLS || keyed.is_sorted_by_key(key) {
        return keyed.sort_unstable_by_key(key);
    }
    let mut parts = vec![keyed];
    for _ in 0..HALVINGS {
        let halves = workers.map(parts.into_iter(), |part| {
            part.select_nth_unstable_by_key(part.len() / 2, key);
            <[_; 2]>::from(part.split_at_mut(part.len() / 2))
        });
        parts = halves.into_iter().flatten().collect();
    }
    workers.map(parts.into_iter(), |part| part.sort_unstable_by_key(key));
}

/// Sorts pools whose names agree before `offset`, a few bytes at a time. Comparing the names themselves would cost
/// several cache misses each time.
fn sort_by_name(pools: &Pools, keyed: &mut [Keyed], offset: usize, workers: Workers) {
    if keyed.len() < 2 || offset >= POOL_NAME_BYTES_MAX {
        // Names can still differ in trailing zero bytes.
        return keyed.sort_unstable_by_key(|&(_, number)| pools.name(number));
    }
    let set_keys = |keyed: &mut [Keyed]| {
        for (key, number) in keyed {
            *key = pools.with_name(*number, |parts| key_at(parts, offset));
        }
    };
    let workers = workers.only_if(keyed.len() > SHARE_POOLS);
    workers.map(keyed.chunks_mut(SHARE_POOLS), set_keys);
    sort_by_key(keyed, workers);
    let ties = keyed.chunk_by_mut(|a, b| a.0 == b.0).filter(|alike| alike.len() > 1);
    let (large, small): (Vec<_>, Vec<_>) = ties.partition(|alike| alike.len() > SHARE_POOLS);
    let refine = |alike| sort_by_name(pools, alike, offset + KEY_BYTES, workers);
    large.into_iter().for_each(refine);
    workers.map(small.into_iter(), refine);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sorting_and_inserting_give_the_order_of_the_names() {
        let mut pools = Pools::new(&[1; 16], false);
        let mut grown = Catalog::of(&pools, Workers::ALONE);
        for number in 0..SHARE_POOLS as u32 + 999 {
            pools.find_or_create(&format!(
                "{}{}/{}",
                ["", "Graz/Harborline/"][number as usize % 2],
                number / 365,
                number % 365
            ));
        }
        grown.extend(&pools, pools.len());
        let mut sorted = Vec::from_iter(pools.numbers());
        sorted.sort_by_cached_key(|&number| pools.name_text(number));
        for catalog in [grown, Catalog::of(&pools, Workers::ALONE)] {
            assert!(catalog.from(&pools, b"").eq(sorted.iter().copied()));
        }
    }
}
