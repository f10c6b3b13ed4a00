//! What a snapshot holds for gateways: its public state, and an index of each party's share.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::Author;
use chimera_types::{Hash, Height, PartitionId, Piece, Rules, ValidatorSet};

use crate::channels::ChannelStatus;
use crate::extracts::extract::{Holder, Keys};
use crate::extracts::frozen::Section;
use crate::policy::policies::Policies;
use crate::policy::rewinds::AllRewinds;
use crate::records::format::{Ordinal, Pruned};
use crate::state::deadlines::Changes;
use crate::state::mirrored::Listed;
use crate::storage::{Blob, Pieces};

/// The newest certified snapshot, and the one before.
pub const SNAPSHOTS_CACHED: usize = 2;

/// A snapshot's last piece.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Directory {
    /// In order, each with its number of pieces.
    sections: Vec<(Section, u32)>,
    pub indexes: Vec<Hash>,
}

/// The small part of the state that every follower may know.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PublicState {
    pub rules: Rules,
    /// The root of the block's extracts.
    pub extracts: Hash,
    pub era: Height,
    pub time_ms: u64,
    pub end: Ordinal,
    pub pruned: Pruned,
    pub deadlines: Changes,
    pub first_deadline_ms: Option<u64>,
    pub sides: Vec<PublicSide>,
    pub rewinds: AllRewinds,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PublicSide {
    pub settled: Height,
    pub unsettled: Vec<Height>,
    pub keys: Option<Keys>,
    pub set: Arc<ValidatorSet>,
    pub channels: Vec<(PartitionId, ChannelStatus)>,
    pub policies: Policies,
    /// How many orders to revoke it has had, and how many are carried out.
    pub revocations: (u64, u64),
}

/// The small part of the state that only one party may know.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PrivateState {
    pub author: Author,
    /// For an account itself, and for an operator every account.
    pub holders: Vec<Holder>,
    pub is_full: bool,
    pub standings: Vec<Listed>,
    /// Of an operator's keys.
    pub pruned: Pruned,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Index {
    pub salt: Hash,
    pub state: PrivateState,
    pub reader: Option<u64>,
    pub shares: Vec<IndexedShare>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct IndexedShare {
    pub chunk: u64,
    /// The pieces of the whole chunk, and those of the share.
    pub sources: Vec<Hash>,
    pub pieces: Vec<Hash>,
}

/// What a follower needs to find its pieces of a snapshot.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Guide {
    pub directory: Bytes,
    pub indexes: Vec<Index>,
}

pub struct Export {
    pub last_piece: Bytes,
    pub indexes: Vec<Index>,
    /// Every piece that some follower may have, in order of hash. Two parties' shares can be alike.
    origins: Vec<(Hash, Origin)>,
}

#[derive(Clone, Copy)]
pub enum Origin {
    Section(Section),
    /// The positions of an index, and of one of its shares.
    Share(u32, u32),
}

impl Export {
    pub fn new(snapshot: &[Hash], last_piece: Bytes, directory: &Directory, indexes: Vec<Index>) -> Export {
        let is_open = |(section, _): &(Section, _)| matches!(section, Section::Public | Section::Operator(_));
        let open = directory.sections_of(snapshot).filter(is_open);
        let mut origins = Vec::from_iter(open.map(|(section, piece)| (*piece, Origin::Section(section))));
        for (index, Index { shares, .. }) in (0..).zip(&indexes) {
            for (share, IndexedShare { pieces, .. }) in (0..).zip(shares) {
                origins.extend(pieces.iter().map(|&piece| (piece, Origin::Share(index, share))));
            }
        }
        origins.sort_by_key(|(piece, _)| *piece);
        Export { last_piece, indexes, origins }
    }

    pub fn origins_of(&self, piece: &Hash) -> impl Iterator<Item = Origin> {
        let first = self.origins.partition_point(|(other, _)| other < piece);
        self.origins[first..].iter().take_while(move |(other, _)| other == piece).map(|(_, origin)| *origin)
    }
}

#[derive(Default)]
pub struct Exports(pub VecDeque<(Hash, Arc<Export>)>);

impl Index {
    pub fn hash(&self) -> Hash {
        Hash::of("chimera/2/index", self)
    }
}

impl Directory {
    pub fn read(last_piece: &[u8]) -> Option<Directory> {
        borsh::from_slice(last_piece.get(crate::storage::PREFIX_BYTES..)?).ok()
    }

    /// The pieces of the chosen sections, in order.
    pub fn pieces<'a>(
        &'a self,
        snapshot: &'a [Hash],
        chosen: impl Fn(Section) -> bool + 'a,
    ) -> impl Iterator<Item = &'a Hash> {
        self.sections_of(snapshot).filter(move |(section, _)| chosen(*section)).map(|(_, piece)| piece)
    }

    fn sections_of<'a>(&'a self, snapshot: &'a [Hash]) -> impl Iterator<Item = (Section, &'a Hash)> {
        let spans = self.sections.iter().scan(0, |end, &(section, count)| {
            *end += count as usize;
            Some((section, Range { start: *end - count as usize, end: *end }))
        });
        spans.flat_map(|(section, span)| std::iter::repeat(section).zip(snapshot.get(span).unwrap_or_default()))
    }
}

/// Yields the pieces of all sections, and then the indexes and the directory, which follow from them.
pub struct Indexed {
    pub sections: VecDeque<(Section, Pieces)>,
    pub counts: Vec<(Section, u32)>,
    pub count: u32,
    /// Called once the chunks' pieces have gone by, which leaves their digests behind.
    pub index: Option<Box<dyn FnOnce() -> Vec<Index> + Send>>,
    pub hashes: Option<Vec<Hash>>,
}

impl Iterator for Indexed {
    type Item = Piece;

    fn next(&mut self) -> Option<Piece> {
        loop {
            let Some((section, pieces)) = self.sections.front_mut() else {
                let Some(index) = self.index.take() else {
                    let directory =
                        Directory { sections: std::mem::take(&mut self.counts), indexes: self.hashes.take()? };
                    return Some(Bytes::copy_from_slice(Blob::of(&directory).whole()).into());
                };
                let indexes = index();
                self.hashes = Some(indexes.iter().map(Index::hash).collect());
                self.sections.push_back((Section::Indexes, Box::new(Blob::of(&indexes).pieces().map(Piece::from))));
                continue;
            };
            if let Some(piece) = pieces.next() {
                self.count += 1;
                return Some(piece);
            }
            self.counts.push((*section, std::mem::take(&mut self.count)));
            self.sections.pop_front();
        }
    }
}
