//! Which of a ledger's partitions may have units of each pool. Only its base chain keeps this, since all units pass there.
//!
//! A partition stays a *holder* until the pool is pruned. That it has no unit left proves nothing, since the next may be on
//! its way. Every gateway is sent this, so it has only aliases. See journal/star.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Alias, PartitionId};

use crate::storage::Tree;

/// 128 neighbouring pools, and a partition.
type Word = (u32, Alias);

/// So many consecutive aliases form a group.
const GROUP: u64 = 16;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = sum_up)]
pub struct Holders {
    /// A bit for each pool.
    words: Tree<Word, u128>,
    /// The same for each group, by its first alias. Most holders of a pool's neighbours are passed over that way.
    #[borsh(skip)]
    groups: Tree<Word, u128>,
    /// These count as holders of all pools below a number, since nobody knows which they have had: before rules 4, or
    /// before a recovery.
    presumed: Arc<BTreeMap<Alias, u32>>,
    /// The opened partitions to which the operator has sent units. In the others, no unit stays free for long.
    stocked: Tree<Alias, ()>,
    /// What this block has set of the words, and added to the stocked partitions.
    #[borsh(skip)]
    changed: Arc<(BTreeSet<Word>, BTreeSet<Alias>)>,
}

/// What a block has changed.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct HolderNews {
    words: Vec<(Word, u128)>,
    presumed: Option<Arc<BTreeMap<Alias, u32>>>,
    stocked: Vec<Alias>,
}

fn set(words: &mut Tree<Word, u128>, word: Word, bits: u128) {
    match bits {
        0 => _ = words.remove_mut(&word),
        _ => words.insert_mut(word, bits),
    }
}

fn bit(pool: u32) -> u128 {
    1 << (pool % u128::BITS)
}

/// The first and the last word of a word's group. A listed partition is alone in its own.
fn group_of((pools, Alias(partition)): Word) -> [Word; 2] {
    let first = partition.serial() / GROUP * GROUP;
    [first, first + (GROUP - 1)].map(|end| (pools, Alias(partition.with_serial(end))))
}

impl Holders {
    fn members(&self, word: Word) -> impl Iterator<Item = (Alias, u128)> {
        let [first, last] = group_of(word);
        self.words.range(first..=last).map(|(&(_, partition), &bits)| (partition, bits))
    }

    fn sum_up(&mut self) {
        for (&word, bits) in self.words.iter() {
            let [first, _] = group_of(word);
            let all = self.groups.get(&first).unwrap_or(&0) | bits;
            self.groups.insert_mut(first, all);
        }
    }

    /// Those that have been made holders of this very pool.
    pub fn listed(&self, pool: u32) -> impl Iterator<Item = Alias> {
        let [first, last] = [PartitionId::MIN, PartitionId::MAX].map(|end| (pool / u128::BITS, Alias(end)));
        let groups = self.groups.range(first..=last).filter(move |(_, bits)| **bits & bit(pool) != 0);
        let words = groups.flat_map(|(&word, _)| self.members(word));
        words.filter(move |(_, bits)| bits & bit(pool) != 0).map(|(partition, _)| partition)
    }

    pub fn lists(&self, pool: u32, partition: Alias) -> bool {
        self.words.get(&(pool / u128::BITS, partition)).is_some_and(|bits| bits & bit(pool) != 0)
    }

    pub fn presumed(&self, pool: u32) -> impl Iterator<Item = Alias> {
        self.presumed.iter().filter(move |(_, end)| pool < **end).map(|(&partition, _)| partition)
    }

    pub fn presumes(&self, pool: u32, partition: Alias) -> bool {
        self.presumed.get(&partition).is_some_and(|&end| pool < end)
    }

    pub fn add(&mut self, pool: u32, partition: Alias) {
        self.edit((pool / u128::BITS, partition), |bits| bits | bit(pool));
    }

    pub fn is_stocked(&self, partition: Alias) -> bool {
        self.stocked.contains_key(&partition)
    }

    pub fn stocked_count(&self) -> u64 {
        self.stocked.size() as u64
    }

    pub fn note_stocked(&mut self, partition: Alias) {
        if partition.0.is_opened() && !self.is_stocked(partition) {
            self.stocked.insert_mut(partition, ());
            Arc::make_mut(&mut self.changed).1.insert(partition);
        }
    }

    /// Presumes that these partitions hold all of the first `count` pools.
    pub fn presume(&mut self, partitions: impl Iterator<Item = Alias>, count: u32) {
        self.presumed = Arc::new(partitions.filter(|_| count > 0).map(|partition| (partition, count)).collect());
    }

    /// For a pool that is pruned.
    pub fn forget(&mut self, pool: u32) {
        for partition in Vec::from_iter(self.listed(pool)) {
            self.edit((pool / u128::BITS, partition), |bits| bits & !bit(pool));
        }
    }

    fn edit(&mut self, word: Word, edit: impl FnOnce(u128) -> u128) {
        let old = self.words.get(&word).copied().unwrap_or(0);
        let (new, [group, _]) = (edit(old), group_of(word));
        if new == old {
            return;
        }
        set(&mut self.words, word, new);
        let all = match old & !new {
            0 => self.groups.get(&group).unwrap_or(&0) | new,
            _ => self.members(word).fold(0, |all, (_, bits)| all | bits),
        };
        set(&mut self.groups, group, all);
        Arc::make_mut(&mut self.changed).0.insert(word);
    }

    pub fn begin_block(&mut self) {
        if *self.changed != Default::default() {
            self.changed = Arc::default();
        }
    }

    /// `before` are those of the block's parent.
    pub fn news(&self, before: &Holders) -> HolderNews {
        HolderNews {
            words: self.changed.0.iter().map(|word| (*word, self.words.get(word).copied().unwrap_or(0))).collect(),
            presumed: (self.presumed != before.presumed).then(|| self.presumed.clone()),
            stocked: self.changed.1.iter().copied().collect(),
        }
    }

    /// The pools that this news gives a further holder, unless it may be any.
    pub fn gaining(&self, news: &HolderNews) -> Option<BTreeSet<u32>> {
        let gains = news.words.iter().flat_map(|(word, bits)| {
            let added = bits & !self.words.get(word).copied().unwrap_or(0);
            let lowest = std::iter::successors(Some(added), |left| Some(left & left.wrapping_sub(1)));
            lowest.take_while(|&left| left != 0).map(|left| word.0.wrapping_mul(u128::BITS) + left.trailing_zeros())
        });
        news.presumed.is_none().then(|| gains.collect())
    }

    pub fn mirror(&mut self, news: HolderNews) {
        news.words.into_iter().for_each(|(word, bits)| self.edit(word, |_| bits));
        news.presumed.into_iter().for_each(|presumed| self.presumed = presumed);
        news.stocked.into_iter().for_each(|partition| self.note_stocked(partition));
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_groups_hide_no_holder_also_in_a_snapshot(steps in vec((0..8u8, 126..131u32, 0..40u16), 0..100)) {
            let (mut holders, mut expected) = (Holders::default(), BTreeSet::new());
            for (step, pool, number) in steps {
                let alias = if number < 3 { Alias(PartitionId::listed(number)) } else { Alias::numbered(1, number.into()) };
                match step {
                    0 => {
                        holders.forget(pool);
                        expected.retain(|&(own, _)| own != pool);
                    }
                    1 => holders = borsh::from_slice(&borsh::to_vec(&holders).unwrap()).unwrap(),
                    _ => {
                        holders.add(pool, alias);
                        expected.insert((pool, alias));
                    }
                }
                let listed = (126..131).flat_map(|pool| holders.listed(pool).map(move |alias| (pool, alias)));
                prop_assert_eq!(Vec::from_iter(listed), Vec::from_iter(expected.iter().copied()));
            }
        }
    }
}
