//! How a header commits to the heads of its channels.
//!
//! Each head is a leaf with a secret salt, in a binary trie by the bits of those salts. An import shows one leaf and the hashes
//! beside its way to the root, which tell a partner nothing of whom else the ledger deals with. Blocks share the nodes that they
//! don't change, so a block pays only for the channels that it uses.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, LedgerId, PartitionId, Rules};

/// The trie's depth, and the other ledgers' roots.
const PATH_MAX: usize = 256 + chimera_types::LEDGERS_PER_PARTITION_MAX;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelHead {
    pub sent: u64,
    pub chain: Hash,
    pub received: u64,
    /// Counts the imports whose proofs execution found bad, so that a header tells whether its block had one.
    pub unproven: u64,
}

/// The heads of every channel of a block's ledgers, by ledger and then by peer.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Heads(pub Vec<(LedgerId, PartitionId, ChannelHead)>);

impl Heads {
    pub fn get(&self, ledger: LedgerId, peer: PartitionId) -> Option<ChannelHead> {
        self.0.iter().find(|head| (head.0, head.1) == (ledger, peer)).map(|head| head.2)
    }
}

/// What [`chimera_types::Results::channels`] commits to. Each has the root of the block's extracts too.
#[derive(Debug, Clone)]
pub enum Commitment {
    /// The roots of the tries of the block's ledgers, [joined](join_all).
    Tree { root: Hash, extracts: Hash },
    /// Before rules 4. Rules 1 had no extracts.
    List { heads: Heads, extracts: Option<Hash> },
}

impl Commitment {
    pub fn digest(&self) -> Hash {
        match self {
            Commitment::Tree { root, extracts } => Rules::V4.digest("channels", &(root, extracts)),
            Commitment::List { heads, extracts: None } => Rules::V1.digest("channels", heads),
            Commitment::List { heads, extracts: Some(root) } => Rules::V2.digest("channels", &(heads, root)),
        }
    }
}

/// One head, and all that leads from it to a header.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct ShownHead {
    pub head: ChannelHead,
    pub salt: Hash,
    /// From the leaf upward.
    pub path: Vec<Hash>,
    pub extracts: Hash,
}

impl ShownHead {
    /// What the header must commit to, if this is the head of the ledger's channel to `peer`.
    pub fn commitment(&self, ledger: LedgerId, peer: PartitionId) -> Option<Commitment> {
        let root = || self.path.iter().copied().fold(leaf(self.salt, ledger, peer, &self.head), join);
        (self.path.len() <= PATH_MAX).then(|| Commitment::Tree { root: root(), extracts: self.extracts })
    }
}

pub fn leaf(salt: Hash, ledger: LedgerId, peer: PartitionId, head: &ChannelHead) -> Hash {
    Hash::of("chimera/4/head", &(salt, ledger, peer, head))
}

/// A leaf names its channel, so its place needs no proof, and the order doesn't count.
fn join(one: Hash, other: Hash) -> Hash {
    Hash::of("chimera/4/heads", &(one.min(other), one.max(other)))
}

pub fn join_all(roots: impl IntoIterator<Item = Hash>) -> Option<Hash> {
    roots.into_iter().reduce(join)
}

/// Its shape depends only on its salts, and not on the order in which they came.
#[derive(Clone, Default)]
pub struct Trie(Option<Arc<Node>>);

enum Node {
    Leaf {
        salt: Hash,
        hash: Hash,
    },
    /// It has at least two leaves below it.
    Fork {
        halves: [Trie; 2],
        hash: Hash,
    },
}

fn bit(salt: &Hash, depth: usize) -> usize {
    usize::from(salt.0[depth / 8] >> (depth % 8) & 1)
}

impl Trie {
    pub fn root(&self) -> Option<Hash> {
        self.0.as_deref().map(|(Node::Leaf { hash, .. } | Node::Fork { hash, .. })| *hash)
    }

    /// Adds or replaces the leaf with this salt, or without a hash removes it.
    pub fn set(&mut self, salt: Hash, hash: Option<Hash>) {
        *self = self.with(salt, hash, 0);
    }

    fn with(&self, salt: Hash, hash: Option<Hash>, depth: usize) -> Trie {
        let mut halves = match self.0.as_deref() {
            Some(Node::Fork { halves, .. }) => halves.clone(),
            Some(Node::Leaf { salt: other, .. }) if *other != salt => {
                std::array::from_fn(|half| if half == bit(other, depth) { self.clone() } else { Trie(None) })
            }
            _ => return Trie(hash.map(|hash| Arc::new(Node::Leaf { salt, hash }))),
        };
        let half = &mut halves[bit(&salt, depth)];
        *half = half.with(salt, hash, depth + 1);
        match &halves {
            [Trie(None), only] | [only, Trie(None)] if matches!(only.0.as_deref(), Some(Node::Leaf { .. })) => {
                only.clone()
            }
            _ => Trie(join_all(halves.iter().filter_map(Trie::root)).map(|hash| Arc::new(Node::Fork { halves, hash }))),
        }
    }

    /// The hashes beside the way from the leaf with this salt up to the root.
    pub fn path(&self, salt: &Hash) -> Vec<Hash> {
        let (mut path, mut trie, mut depth) = (Vec::new(), self, 0);
        while let Some(Node::Fork { halves, .. }) = trie.0.as_deref() {
            path.extend(halves[1 - bit(salt, depth)].root());
            (trie, depth) = (&halves[bit(salt, depth)], depth + 1);
        }
        path.reverse();
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn salt(number: u32) -> Hash {
        Hash::of("salt", &number)
    }

    fn trie_of(numbers: impl Iterator<Item = u32>) -> Trie {
        let mut trie = Trie::default();
        numbers.for_each(|number| trie.set(salt(number), Some(Hash::of("leaf", &number))));
        trie
    }

    #[test]
    fn the_root_depends_only_on_the_leaves_and_each_has_a_short_way_to_it() {
        let mut trie = trie_of((0..3_000).rev());
        (2_000..3_000).for_each(|number| trie.set(salt(number), None));
        assert_eq!(trie.root(), trie_of(0..2_000).root());
        for number in 0..2_000 {
            let path = trie.path(&salt(number));
            assert!(path.len() < 20);
            assert_eq!(Some(path.into_iter().fold(Hash::of("leaf", &number), join)), trie.root());
        }
        (1..2_000).for_each(|number| trie.set(salt(number), None));
        assert_eq!(trie.root(), Some(Hash::of("leaf", &0u32)));
    }
}
