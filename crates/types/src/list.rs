//! One signature as a vote on many partitions' blocks.
//!
//! A list is a Merkle tree with a leaf for each block. Whoever signs its root has cast the vote of every leaf, so one leaf's
//! path turns that signature into a vote in the leaf's partition, and shows nothing of the others.
//!
//! ```text
//! leaf    = H("chimera/6/leaf", (domain, partition, ballot, height, block, salt))
//! node    = H("chimera/6/node", (min(left, right), max(left, right)))
//! signed  = H("chimera/6/votes", (kind, root)), or the statement's own digest in a list of one
//! ```
//!
//! `models/convoy_signatures.py` shows the forms that fork, and journal/listed-votes.md why this one was chosen.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Kind, PartitionId, Statement, byte_string};

pub const PATH_HASHES_MAX: usize = 12;
pub const LIST_LEAVES_MAX: usize = 1 << PATH_HASHES_MAX;

byte_string!(
    /// A secret of one leaf. Without it, whoever sees the leaf's hash on another's path could confirm a guess at the leaf.
    VoteSalt,
    16
);

impl Statement {
    /// Its hash in a list. That leaves out the kind, so one list serves a block's 1b and its 2a.
    pub fn leaf(&self, domain: Hash, partition: PartitionId, salt: VoteSalt) -> Hash {
        Hash::of("chimera/6/leaf", &(domain, partition, &self.ballot, self.height, self.block, salt))
    }
}

/// The two are sorted, so a path needn't say where in the list its leaf lies.
fn node(one: &Hash, other: &Hash) -> Hash {
    Hash::of("chimera/6/node", &(one.min(other), one.max(other)))
}

/// Every level of a list's tree, from the leaves up. The last node of an odd level moves up unchanged.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct List(Vec<Vec<Hash>>);

impl List {
    /// `None` unless there are 1 to [`LIST_LEAVES_MAX`]. A voter must have made each with [`Statement::leaf`] itself, since
    /// a hash that it is given may hide any vote.
    pub fn new(leaves: Vec<Hash>) -> Option<List> {
        if !(1..=LIST_LEAVES_MAX).contains(&leaves.len()) {
            return None;
        }
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, last) = level.as_chunks::<2>();
            levels.push(pairs.iter().map(|[one, other]| node(one, other)).chain(last.iter().copied()).collect());
        }
        Some(List(levels))
    }

    pub fn leaves(&self) -> &[Hash] {
        &self.0[0]
    }

    pub fn root(&self) -> Hash {
        self.0[self.0.len() - 1][0]
    }

    /// The siblings on the way from a leaf to the root. Only a list of one has none.
    pub fn path(&self, index: usize) -> Vec<Hash> {
        assert!(index < self.leaves().len(), "a path begins at a leaf");
        self.0.iter().enumerate().filter_map(|(depth, level)| level.get((index >> depth) ^ 1)).copied().collect()
    }

    /// `salt` is the one that the leaf was made with.
    pub fn place(&self, index: usize, salt: VoteSalt) -> Place {
        let path = self.path(index);
        if path.is_empty() { Place::ALONE } else { Place { salt, path } }
    }
}

/// Where a vote lies in a signed list.
#[derive(Debug, Clone, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub salt: VoteSalt,
    #[borsh(deserialize_with = "read_at_most::<PATH_HASHES_MAX, _>")]
    pub path: Vec<Hash>,
}

impl Place {
    /// That of the only vote in its list.
    pub const ALONE: Place = Place { salt: VoteSalt([0; _]), path: Vec::new() };

    /// What is signed for a vote at this place. It is the same for all leaves of a list.
    pub fn digest(&self, statement: &Statement, domain: Hash, partition: PartitionId) -> Hash {
        if self.path.is_empty() {
            return statement.digest_in(domain, partition);
        }
        let leaf = statement.leaf(domain, partition, self.salt);
        digest_of_root(statement.kind, self.path.iter().fold(leaf, |below, sibling| node(&below, sibling)))
    }

    /// Whether some list could have it. A verifier asks this first, which also bounds its work.
    pub fn is_well_formed(&self) -> bool {
        self.path.len() <= PATH_HASHES_MAX && (!self.path.is_empty() || *self == Place::ALONE)
    }
}

fn digest_of_root(kind: Kind, root: Hash) -> Hash {
    Hash::of("chimera/6/votes", &(kind, root))
}

/// Decodes a `Vec`, and refuses a long one before it reads any item.
pub(crate) fn read_at_most<const MAX: usize, T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    match u32::deserialize_reader(reader)? as usize {
        count if count > MAX => Err(io::Error::new(io::ErrorKind::InvalidData, format!("more than {MAX} items"))),
        count => (0..count).map(|_| T::deserialize_reader(reader)).collect(),
    }
}
