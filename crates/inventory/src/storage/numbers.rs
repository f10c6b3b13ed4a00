//! A growing set of some thousands of numbers, of which every block can keep a copy.
//!
//! A [`super::Tree`] would miss the cache at each of its levels, and copy as many nodes for each new number. This has two sorted
//! lists. Copies share the long one, and the short one is merged into it now and then.

use std::sync::Arc;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

const NEWEST_MAX: usize = 128;

/// It is encoded as an ascending list.
#[derive(Clone, Default)]
pub struct NumberSet {
    older: Arc<Vec<u64>>,
    newest: Vec<u64>,
}

impl NumberSet {
    pub fn count(&self) -> usize {
        self.older.len() + self.newest.len()
    }

    pub fn contains(&self, number: u64) -> bool {
        [&self.older, &self.newest].iter().any(|list: &&Vec<u64>| list.binary_search(&number).is_ok())
    }

    pub fn insert(&mut self, number: u64) {
        if let (Err(_), Err(at)) = (self.older.binary_search(&number), self.newest.binary_search(&number)) {
            self.newest.insert(at, number);
        }
        if self.newest.len() == NEWEST_MAX {
            self.older = Arc::new(self.ascending());
            self.newest.clear();
        }
    }

    fn ascending(&self) -> Vec<u64> {
        let (mut all, mut rest) = (Vec::with_capacity(self.count()), &self.older[..]);
        for &number in &self.newest {
            let lower;
            (lower, rest) = rest.split_at(rest.partition_point(|&older| older < number));
            all.extend_from_slice(lower);
            all.push(number);
        }
        all.extend_from_slice(rest);
        all
    }
}

impl BorshSerialize for NumberSet {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.ascending().serialize(writer)
    }
}

impl BorshDeserialize for NumberSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut all = Vec::<u64>::deserialize_reader(reader)?;
        all.sort_unstable();
        all.dedup();
        Ok(NumberSet { older: Arc::new(all), newest: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::encode;

    use super::*;
    use crate::storage::Tree;

    /// Earlier releases kept these numbers in a tree.
    #[test]
    fn each_copy_keeps_the_members_and_the_bytes_that_a_trees_would() {
        let (mut set, mut tree, mut copies) = (NumberSet::default(), Tree::default(), Vec::new());
        let universe = 6 * NEWEST_MAX as u64 + 1;
        for number in (0..universe).map(|step| step * step % universe) {
            set.insert(number);
            tree.insert_mut(number, ());
            copies.push((set.clone(), tree.clone()));
        }
        assert!(set.count() > 2 * NEWEST_MAX);
        for (set, tree) in copies {
            assert_eq!((encode(&set), set.count()), (encode(&tree), tree.size()));
            for set in [borsh::from_slice(&encode(&tree)).unwrap(), set] {
                assert!((0..universe).all(|number| set.contains(number) == tree.contains_key(&number)));
            }
        }
    }
}
