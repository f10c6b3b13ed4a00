//! A SHA-256 Merkle tree in the shape of RFC 6962: leaves are prefixed with 0, inner nodes with 1, and the last node
//! of an odd level moves up unchanged.

use std::collections::BTreeMap;
use std::ops::Range;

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

/// Appends the [`node`] of each pair.
fn nodes<'a>(mut pairs: impl Iterator<Item = &'a [Hash; 2]>, hashes: &mut Vec<Hash>) {
    let (mut joined, mut count) = ([[[0; 32]; 2]; SIDE_BY_SIDE], SIDE_BY_SIDE);
    while count == SIDE_BY_SIDE {
        count = joined.iter_mut().zip(&mut pairs).map(|(bytes, pair)| *bytes = [pair[0].0, pair[1].0]).count();
        Hash::of_each(&[1], joined[..count].iter().map(|pair| pair.as_flattened()), hashes);
    }
}

/// More than a block has outcomes, or a partition accounts.
const PARTIAL_LEAVES_MAX: usize = 1 << 17;

/// The siblings of the known nodes of a level that aren't known themselves.
fn lacking(known: &[u32], width: usize) -> impl Iterator<Item = usize> {
    let alone = known.chunk_by(|one, other| one / 2 == other / 2).filter(|pair| pair.len() == 1);
    alone.map(|pair| pair[0] as usize ^ 1).filter(move |&sibling| sibling < width)
}

/// Replaces nodes by their parents.
fn rise(known: &mut Vec<u32>) {
    known.iter_mut().for_each(|at| *at /= 2);
    known.dedup();
}

/// Every level of a tree, from the leaves up.
#[derive(Debug, Clone)]
pub struct Tree(Vec<Vec<Hash>>);

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Tree {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let ((pairs, last), mut above) = (level.as_chunks::<2>(), Vec::with_capacity(level.len().div_ceil(2)));
            nodes(pairs.iter(), &mut above);
            above.extend(last);
            levels.push(above);
        }
        Tree(levels)
    }

    /// The part of a tree of `count` leaves that leads from some of them to the root. The leaves come with their
    /// positions, ascending, and `siblings` are those of [`Tree::siblings`]. Only their paths can be asked for.
    pub fn partial(count: u32, leaves: &[(u32, Hash)], siblings: &[Hash]) -> Option<Tree> {
        let (&(last, _), count) = (leaves.last()?, count as usize);
        if count > PARTIAL_LEAVES_MAX || last as usize >= count || !leaves.is_sorted_by(|a, b| a.0 < b.0) {
            return None;
        }
        let (mut levels, mut level, mut siblings) = (Vec::new(), vec![Hash::ZERO; count], siblings.iter());
        leaves.iter().for_each(|&(position, hash)| level[position as usize] = hash);
        let mut known: Vec<u32> = leaves.iter().map(|&(position, _)| position).collect();
        while level.len() > 1 {
            for lacking in lacking(&known, level.len()) {
                level[lacking] = *siblings.next()?;
            }
            rise(&mut known);
            let mut above = vec![Hash::ZERO; level.len().div_ceil(2)];
            let (pairs, last) = level.as_chunks::<2>();
            let parents = known.iter().map(|&at| at as usize).filter(|&at| at < pairs.len());
            let mut hashes = Vec::with_capacity(known.len());
            nodes(parents.clone().map(|at| &pairs[at]), &mut hashes);
            parents.zip(hashes).for_each(|(at, hash)| above[at] = hash);
            above[pairs.len()..].copy_from_slice(last);
            levels.push(std::mem::replace(&mut level, above));
        }
        levels.push(level);
        siblings.next().is_none().then_some(Tree(levels))
    }

    /// The fewest hashes that lead from the leaves at these ascending positions to the root.
    pub fn siblings(&self, positions: &[u32]) -> Vec<Hash> {
        let (mut known, mut siblings) = (positions.to_vec(), Vec::new());
        for level in &self.0 {
            siblings.extend(lacking(&known, level.len()).map(|at| level[at]));
            rise(&mut known);
        }
        siblings
    }

    pub fn leaf_count(&self) -> u32 {
        self.0.first().map_or(0, |leaves| leaves.len() as u32)
    }

    /// The root, which is [`Hash::ZERO`] for no leaves.
    pub fn root(&self) -> Hash {
        self.0.last().and_then(|level| level.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// The siblings on the way from leaf `index` to the root.
    pub fn path(&self, index: u32) -> Vec<Hash> {
        let mut path = Vec::with_capacity(self.0.len());
        path.extend(self.0.iter().enumerate().filter_map(|(depth, level)| level.get((index as usize >> depth) ^ 1)));
        path
    }
}

/// A [`Crown`] has the nodes that are this far above the leaves.
const CROWN_DEPTH: usize = 6;

/// The top of a tree. With it a leaf's siblings follow from the few leaves around it.
#[derive(Default)]
pub struct Crown {
    leaf_count: u32,
    /// None if the tree isn't that high.
    nodes: Vec<Hash>,
}

impl Crown {
    pub fn of(tree: &Tree) -> Crown {
        Crown { leaf_count: tree.leaf_count(), nodes: tree.0.get(CROWN_DEPTH).cloned().unwrap_or_default() }
    }

    pub fn leaf_count(&self) -> u32 {
        self.leaf_count
    }

    /// Those of [`Tree::siblings`], given the `leaves` at any positions.
    pub fn siblings(&self, positions: &[u32], leaves: impl Fn(Range<u32>) -> Vec<Hash>) -> Vec<Hash> {
        let mut branches = BTreeMap::new();
        for number in positions.iter().map(|position| position >> CROWN_DEPTH) {
            let below = number << CROWN_DEPTH..self.leaf_count.min((number + 1) << CROWN_DEPTH);
            branches.entry(number as usize).or_insert_with(|| Tree::new(leaves(below)));
        }
        let (mut known, mut siblings) = (positions.to_vec(), Vec::new());
        for depth in 0..CROWN_DEPTH {
            let (width, each) = (self.leaf_count.div_ceil(1 << depth) as usize, 1 << (CROWN_DEPTH - depth));
            siblings.extend(lacking(&known, width).map(|at| branches[&(at / each)].0[depth][at % each]));
            rise(&mut known);
        }
        siblings.extend(Tree::new(self.nodes.clone()).siblings(&known));
        siblings
    }
}

/// The root that `path` leads to from leaf `index` of `count`, if the path has the right length.
pub fn climb(leaf: Hash, index: u32, count: u32, path: &[Hash]) -> Option<Hash> {
    climb_until(leaf, index, count, path, |_, _, _| false)
}

/// Stops early at a node for which `is_known` holds, given its index in its level and the rest of the path.
fn climb_until(
    mut hash: Hash,
    mut index: u32,
    mut count: u32,
    mut path: &[Hash],
    mut is_known: impl FnMut(u32, Hash, &[Hash]) -> bool,
) -> Option<Hash> {
    if index >= count {
        return None;
    }
    while count > 1 {
        if is_known(index, hash, path) {
            return Some(hash);
        }
        if index % 2 == 1 {
            hash = node(path.split_off_first()?, &hash);
        } else if index + 1 < count {
            hash = node(&hash, path.split_off_first()?);
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }
    path.is_empty().then_some(hash)
}

/// Checks paths to one root. It remembers the last good one, so that a neighbour's needs hashing only until they meet.
#[derive(Debug, Clone)]
pub struct Climber {
    root: Hash,
    count: u32,
    /// The index and hash of each node on the last good path, from its leaf up, and how many siblings were left there.
    nodes: Vec<(u32, Hash, usize)>,
    path: Vec<Hash>,
    trial: Vec<(u32, Hash, usize)>,
}

impl Climber {
    pub fn new(root: Hash, count: u32) -> Climber {
        Climber { root, count, nodes: Vec::new(), path: Vec::new(), trial: Vec::new() }
    }

    /// Whether [`climb`] would lead to the root.
    pub fn reaches_root(&mut self, leaf: Hash, index: u32, path: &[Hash]) -> bool {
        let mut has_met = false;
        self.trial.clear();
        let top = climb_until(leaf, index, self.count, path, |index, hash, rest| {
            let step = (index, hash, rest.len());
            has_met = self.nodes.get(self.trial.len()) == Some(&step) && self.path.ends_with(rest);
            self.trial.extend((!has_met).then_some(step));
            has_met
        });
        let is_good = has_met || top == Some(self.root);
        if is_good {
            self.nodes.resize(self.nodes.len().max(self.trial.len()), (0, Hash::ZERO, 0));
            self.nodes[..self.trial.len()].copy_from_slice(&self.trial);
            path.clone_into(&mut self.path);
        }
        is_good
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_leaves_and_their_siblings_give_the_root_and_the_same_paths() {
        for count in 1..9u32 {
            let leaves: Vec<_> = (0..count).map(|index| leaf(&index.to_le_bytes())).collect();
            let whole = Tree::new(leaves.clone());
            for bits in 1..1u32 << count {
                let positions: Vec<_> = (0..count).filter(|position| bits >> position & 1 == 1).collect();
                let known: Vec<_> = positions.iter().map(|&position| (position, leaves[position as usize])).collect();
                let siblings = whole.siblings(&positions);
                let partial = Tree::partial(count, &known, &siblings).unwrap();
                assert!(
                    partial.root() == whole.root() && positions.iter().all(|&at| partial.path(at) == whole.path(at))
                );
                assert!(Tree::partial(count, &known, &[&siblings[..], &[Hash::ZERO]].concat()).is_none());
            }
        }
    }

    #[test]
    fn a_crown_gives_the_siblings_of_its_tree() {
        for count in [1, 2, 33, 63, 64, 65, 66, 128, 129, 321u32] {
            let leaves = |range: Range<u32>| Vec::from_iter(range.map(|index| leaf(&index.to_le_bytes())));
            let tree = Tree::new(leaves(0..count));
            for step in 1..=count {
                let positions = Vec::from_iter((step - 1..count).step_by(step as usize));
                assert_eq!(Crown::of(&tree).siblings(&positions, leaves), tree.siblings(&positions));
            }
        }
    }

    #[test]
    fn a_climber_judges_every_path_as_a_fresh_climb_does() {
        for count in [1, 2, 3, 7, 13, 64, 77] {
            let leaves: Vec<_> = (0..count).map(|index: u32| leaf(&index.to_le_bytes())).collect();
            let tree = Tree::new(leaves.clone());
            let mut climber = Climber::new(tree.root(), count);
            for index in (0..count).chain((0..count).map(|step| step * 31 % count)) {
                let (own, path) = (leaves[index as usize], tree.path(index));
                let damaged = (0..path.len()).map(|at| [&path[..at], &[Hash::ZERO], &path[at + 1..]].concat());
                let resized =
                    [[&path[..], &[own]].concat()].into_iter().chain(path.split_last().map(|(_, rest)| rest.to_vec()));
                for _before_and_after in 0..2 {
                    assert!(
                        damaged.clone().chain(resized.clone()).all(|path| !climber.reaches_root(own, index, &path))
                    );
                    assert!(
                        !climber.reaches_root(Hash::ZERO, index, &path) && !climber.reaches_root(own, index ^ 1, &path)
                    );
                    assert!(
                        climber.reaches_root(own, index, &path) && climb(own, index, count, &path) == Some(tree.root())
                    );
                }
            }
        }
    }
}
