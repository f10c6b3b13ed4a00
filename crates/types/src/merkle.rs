//! A SHA-256 Merkle tree in the shape of RFC 6962: leaves are prefixed with 0, inner nodes with 1, and the last node
//! of an odd level moves up unchanged.

use sha2::{Digest, Sha256};

use crate::{Hash, SIDE_BY_SIDE};

pub fn leaf(bytes: &[u8]) -> Hash {
    Hash(Sha256::new().chain_update([0]).chain_update(bytes).finalize().into())
}

/// Appends the hash of each leaf.
pub fn leaves<'a>(leaves: impl IntoIterator<Item = &'a [u8]>, hashes: &mut Vec<Hash>) {
    Hash::of_each(&[0], leaves, hashes);
}

fn node(left: &Hash, right: &Hash) -> Hash {
    let mut bytes = [1; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    Hash(Sha256::digest(bytes).into())
}

/// Every level of a tree, from the leaves up.
#[derive(Debug, Clone)]
pub struct Tree(Vec<Vec<Hash>>);

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Tree {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let ((pairs, last), mut above) = (level.as_chunks::<2>(), Vec::with_capacity(level.len().div_ceil(2)));
            for group in pairs.chunks(SIDE_BY_SIDE) {
                let mut joined = [[[0; 32]; 2]; SIDE_BY_SIDE];
                joined.iter_mut().zip(group).for_each(|(bytes, pair)| *bytes = pair.map(|hash| hash.0));
                Hash::of_each(&[1], joined[..group.len()].iter().map(|pair| pair.as_flattened()), &mut above);
            }
            above.extend(last);
            levels.push(above);
        }
        Tree(levels)
    }

    /// The root, which is [`Hash::ZERO`] for no leaves.
    pub fn root(&self) -> Hash {
        self.0.last().and_then(|level| level.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// The siblings on the way from leaf `index` to the root.
    pub fn path(&self, index: u32) -> Vec<Hash> {
        self.0
            .iter()
            .enumerate()
            .filter_map(|(depth, level)| level.get((index as usize >> depth) ^ 1))
            .copied()
            .collect()
    }
}

/// The root that `path` leads to from leaf `index` of `count`, if the path has the right length.
pub fn climb(leaf: Hash, mut index: u32, mut count: u32, path: &[Hash]) -> Option<Hash> {
    if index >= count {
        return None;
    }
    let (mut hash, mut siblings) = (leaf, path.iter());
    while count > 1 {
        if index % 2 == 1 {
            hash = node(siblings.next()?, &hash);
        } else if index + 1 < count {
            hash = node(&hash, siblings.next()?);
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }
    siblings.next().is_none().then_some(hash)
}
