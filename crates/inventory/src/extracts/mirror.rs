//! Whom a mirror acts for, and which of their parts it has been shown.

use std::collections::BTreeMap;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::wire::PoolDigest;
use chimera_types::{Hash, Height, Identity, LedgerId, Secret, encode};

use crate::extracts::extract::Extract;

/// A block has changed a pool's units, or on a base chain its holders.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stir {
    pub ledger: LedgerId,
    pub pool: PoolDigest,
    pub has_new_holder: bool,
}

pub struct Mirror {
    /// Whom the gateway acts for, each with its key.
    pub roles: Vec<(Author, Identity)>,
    /// Those keys' secrets, with which it reads an opened partition's letters.
    pub secrets: Vec<Secret>,
    /// Those of them whose records it lacks some of, since their keys weren't accepted at the time.
    pub gaps: Vec<Author>,
    /// For each block that the log should have: its height, the root of its extracts, and the positions of the parts that
    /// it was owed. The others were for keys that were admitted later, and may be withdrawn before it asks again.
    pub applied: BTreeMap<Hash, (Height, Hash, Vec<u32>)>,
    /// Kept only while somebody takes them.
    pub stirs: Option<Vec<Stir>>,
}

impl Mirror {
    pub fn new(roles: Vec<(Author, Identity)>) -> Mirror {
        Mirror { roles, secrets: Vec::new(), gaps: Vec::new(), applied: BTreeMap::new(), stirs: None }
    }

    pub fn forget(&mut self, up_to: Height) {
        self.applied.retain(|_, (height, ..)| *height > up_to);
    }

    /// Another copy of an extract that was applied, without its outcomes, if it has all that was owed.
    pub fn recheck(&self, block: &Hash, bytes: &[u8]) -> Option<Bytes> {
        let ((_, root, positions), extract): (_, Extract) = (self.applied.get(block)?, borsh::from_slice(bytes).ok()?);
        let is_whole = positions.iter().all(|own| extract.parts.iter().any(|(position, _)| position == own));
        (is_whole && extract.root() == Some(*root)).then(|| encode(&Extract { outcomes: None, ..extract }).into())
    }

    pub fn authors(&self) -> impl Iterator<Item = &Author> {
        let is_first = |&(index, (author, _)): &(usize, &(Author, _))| {
            self.roles[..index].iter().all(|(other, _)| other != author)
        };
        self.roles.iter().enumerate().filter(is_first).map(|(_, (author, _))| author)
    }

    pub fn keys_of(&self, author: &Author) -> Vec<Identity> {
        self.roles.iter().filter(|(of, _)| of == author).map(|(_, key)| *key).collect()
    }

    /// A block that lacked these parties' parts is decided by `ledger`, and perhaps `committed`.
    pub fn note_decided(&mut self, lacking: &[Author], ledger: LedgerId, committed: bool) {
        for author in lacking.iter().filter(|author| author.operator().map_or(committed, |own| own == ledger)) {
            self.gaps.extend((!self.gaps.contains(author)).then(|| author.clone()));
        }
    }
}
