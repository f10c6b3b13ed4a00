use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Evidence, Handover, Hash, Height, LEDGERS_PER_PARTITION_MAX, LedgerId, PartitionId, Rules, SetId, ValidatorSet,
};

/// The most bytes in the entries of one block, and so in one entry.
pub const BLOCK_BYTES_MAX: usize = 2 << 20;
/// The most work in one block, and so in one entry; see [`crate::Admission::work`].
pub const BLOCK_WORK_MAX: u64 = 200_000;
/// So many blocks with an [`Entry::SnapshotRequest`] bring a snapshot.
pub const REQUESTS_PER_SNAPSHOT: u64 = 80;

/// What each ledger of a shared partition may make a replica hold by working solo.
pub const QUOTA_BYTES: u64 = 512 << 20;

/// How far a new block's time may be from a voter's clock. It bounds a leader's power over holds.
pub const CLOCK_TOLERANCE_MS: u64 = 5_000;

/// A block's place on one ledger's chain, and the set that votes on it for that ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub set: SetId,
    pub parent: Hash,
}

/// The part of a header that is known before the block is executed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    pub partition: PartitionId,
    pub height: Height,
    /// A joint block has a link for each of the partition's ledgers, in order. A solo block has one.
    pub links: Vec<Link>,
    /// The leader's clock, in milliseconds since 1970, and never less than the parent's. A merge's is never less
    /// than that of the last block which its chains share.
    pub time_ms: u64,
    /// The recorded verdict: the height of an ancestor that every ledger has decided. It falls only at a merge, which
    /// has the least of its parents' and changes nothing.
    /// A joint block whose parent is a merge has that merge's height here, and no solo block settles a merge.
    pub settled: Height,
    /// A digest of the entries, which also names the block's [`Rules`].
    pub body: Hash,
}

/// The part of a header that execution gives.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Results {
    /// The Merkle root over the outcomes of the block's operations.
    pub outcomes: Hash,
    pub outcome_count: u32,
    /// The application's commitment to what this block's ledgers have sent to, and received from, other partitions.
    pub channels: Hash,
    /// The hashes of the validator sets that vote from the next block on. Such a block is a handover.
    pub handovers: Vec<Hash>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub draft: Draft,
    pub results: Results,
}

impl Draft {
    pub fn link(&self, ledger: LedgerId) -> Option<&Link> {
        self.links.iter().find(|link| link.set.ledger == ledger)
    }

    /// Whether the block joins chains that had parted. A merge has no entries.
    pub fn is_merge(&self) -> bool {
        self.links.windows(2).any(|pair| pair[0].parent != pair[1].parent)
    }

    pub fn sets(&self) -> Vec<SetId> {
        self.links.iter().map(|link| link.set).collect()
    }
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::of("chimera/1/header", self)
    }

    /// Whether its lists are no longer than a valid block's.
    pub fn is_small(&self) -> bool {
        self.draft.links.len().max(self.results.handovers.len()) <= LEDGERS_PER_PARTITION_MAX
    }
}

/// One thing to be ordered.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// Bytes that only the application understands.
    Application(Bytes),
    /// A base chain's proof of its next set, for another partition to adopt.
    Handover(Arc<Handover>),
    /// Proof of double signing, for a base chain.
    Evidence(Arc<Evidence>),
    /// Asks a ledger for a block that is provably new. It changes no state.
    Marker {
        ledger: LedgerId,
        nonce: Hash,
        /// Set by a validator with a lost log, which votes again only a window of blocks after this one.
        rejoin: bool,
    },
    /// Brings the next snapshot nearer. Only a leader adds it, when abandoned blocks have made its log long.
    SnapshotRequest,
    /// Stands for all of a block's entries on the way to a follower; see [`crate::Views`]. It is never ordered.
    Extract(Bytes),
    /// The set that a side of an opened partition begins with. Only a leader adds it, ahead of all other entries, to the
    /// first block on that side that is no merge.
    Opening(Arc<ValidatorSet>),
}

impl Entry {
    pub fn hash(&self) -> Hash {
        match self {
            Entry::Application(bytes) => Hash::of("chimera/1/bytes", &Hash::of_bulk(bytes)),
            other => Hash::of("chimera/1/entry", other),
        }
    }

    pub fn size(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }
}

/// The digest for [`Draft::body`] under the latest rules, from the hashes of the entries.
pub fn body_digest(entries: &[Hash]) -> Hash {
    Rules::LATEST.body_digest(entries)
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub entries: Vec<Entry>,
}

impl Block {
    /// The bytes of its entries.
    pub fn size(&self) -> usize {
        self.entries.iter().map(Entry::size).sum()
    }
}
