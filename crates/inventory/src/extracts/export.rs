//! What a snapshot holds for gateways: its public state, and an index of each party's share.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::sections::Flagged;
use chimera_types::{Alias, Hash, Height, Piece, Rules, ValidatorSet, encode};

use crate::channels::ChannelStatus;
use crate::extracts::extract::Holder;
use crate::extracts::frozen::Audience;
use crate::extracts::keys::Keys;
use crate::policy::policies::Policies;
use crate::records::format::{Ordinal, Pruned};
use crate::state::book::{Book, BookSummary};
use crate::state::deadlines::Changes;
use crate::state::mirrored::Listed;
use crate::state::sections::{PUBLIC_BOOK, PUBLIC_SIDE};
use crate::state::side::{Side, SideSummary};
use crate::storage::{Blob, Pieces, unreadable};

/// The newest certified snapshot, and the one before.
pub const SNAPSHOTS_CACHED: usize = 2;

/// A snapshot's last piece.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Directory {
    /// In order, each with its number of pieces.
    parts: Vec<(Audience, u32)>,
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
    pub sections: PublicSections,
}

/// The rest of the blob: the book's public sections, and each side's. Older formats have each side's rewinds, if any has one.
pub struct PublicSections(Vec<u8>);

impl PublicSections {
    pub fn of(book: &BookSummary, sides: &[&SideSummary]) -> PublicSections {
        PublicSections(if book.rules.names_sections() {
            encode(&((PUBLIC_BOOK.save)(book), Vec::from_iter(sides.iter().copied().map(PUBLIC_SIDE.save))))
        } else if sides.iter().any(|side| !side.rewinds.is_empty()) {
            encode(&Vec::from_iter(sides.iter().map(|side| &side.rewinds)))
        } else {
            Vec::new()
        })
    }
}

impl BorshSerialize for PublicSections {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for PublicSections {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<PublicSections> {
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest).map(|_| PublicSections(rest))
    }
}

impl PublicState {
    pub fn load_sections(&self, book: &mut Book, sides: &mut [Side]) -> Result<(), String> {
        let bytes = &self.sections.0;
        if self.rules.names_sections() {
            let (of_book, of_sides): (_, Vec<_>) = borsh::from_slice(bytes).map_err(unreadable)?;
            (PUBLIC_BOOK.load)(&mut book.summary, of_book).map_err(unreadable)?;
            for (side, sections) in sides.iter_mut().zip(of_sides) {
                (PUBLIC_SIDE.load)(&mut side.summary, sections).map_err(unreadable)?;
            }
        } else if !bytes.is_empty() {
            let all: Vec<_> = borsh::from_slice(bytes).map_err(unreadable)?;
            sides.iter_mut().zip(all).for_each(|(side, rewinds)| side.summary.rewinds = rewinds);
        }
        Ok(())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PublicSide {
    pub settled: Height,
    pub unsettled: Vec<Height>,
    pub keys: Keys,
    pub set: Arc<ValidatorSet>,
    pub channels: Vec<(Alias, ChannelStatus)>,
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
    /// Whether the account has no room, and the party's named sections.
    pub is_full: Flagged,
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
    Audience(Audience),
    /// The positions of an index, and of one of its shares.
    Share(u32, u32),
}

impl Export {
    pub fn new(snapshot: &[Hash], last_piece: Bytes, directory: &Directory, indexes: Vec<Index>) -> Export {
        let is_open = |(audience, _): &(Audience, _)| matches!(audience, Audience::Public | Audience::Operator(_));
        let open = directory.audiences_of(snapshot).filter(is_open);
        let mut origins = Vec::from_iter(open.map(|(audience, piece)| (*piece, Origin::Audience(audience))));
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
    /// The pieces of the public state, and then those of each side's pools.
    pub fn public_parts<'a>(&'a self, mut snapshot: &'a [Hash]) -> impl Iterator<Item = &'a [Hash]> {
        let parts = self
            .parts
            .iter()
            .map_while(move |&(audience, count)| Some((audience, snapshot.split_off(..count as usize)?)));
        parts.filter_map(|(audience, pieces)| (audience == Audience::Public).then_some(pieces))
    }

    pub fn read(last_piece: &[u8]) -> Option<Directory> {
        borsh::from_slice(last_piece.get(crate::storage::PREFIX_BYTES..)?).ok()
    }

    /// The pieces for the chosen audiences, in order.
    pub fn pieces<'a>(
        &'a self,
        snapshot: &'a [Hash],
        chosen: impl Fn(Audience) -> bool + 'a,
    ) -> impl Iterator<Item = &'a Hash> {
        self.audiences_of(snapshot).filter(move |(audience, _)| chosen(*audience)).map(|(_, piece)| piece)
    }

    fn audiences_of<'a>(&'a self, snapshot: &'a [Hash]) -> impl Iterator<Item = (Audience, &'a Hash)> {
        let spans = self.parts.iter().scan(0, |end, &(audience, count)| {
            *end += count as usize;
            Some((audience, Range { start: *end - count as usize, end: *end }))
        });
        spans.flat_map(|(audience, span)| std::iter::repeat(audience).zip(snapshot.get(span).unwrap_or_default()))
    }
}

/// Yields the pieces of all parts, and then the indexes and the directory, which follow from them.
pub struct Indexed {
    pub parts: VecDeque<(Audience, Pieces)>,
    pub counts: Vec<(Audience, u32)>,
    pub count: u32,
    /// Called once the chunks' pieces have gone by, which leaves their digests behind.
    pub index: Option<Box<dyn FnOnce() -> Vec<Index> + Send>>,
    pub hashes: Option<Vec<Hash>>,
}

impl Iterator for Indexed {
    type Item = Piece;

    fn next(&mut self) -> Option<Piece> {
        loop {
            let Some((audience, pieces)) = self.parts.front_mut() else {
                let Some(index) = self.index.take() else {
                    let directory = Directory { parts: std::mem::take(&mut self.counts), indexes: self.hashes.take()? };
                    return Some(Bytes::copy_from_slice(Blob::of(&directory).whole()).into());
                };
                let indexes = index();
                self.hashes = Some(indexes.iter().map(Index::hash).collect());
                self.parts.push_back((Audience::Indexes, Box::new(Blob::of(&indexes).pieces().map(Piece::from))));
                continue;
            };
            if let Some(piece) = pieces.next() {
                self.count += 1;
                return Some(piece);
            }
            self.counts.push((*audience, std::mem::take(&mut self.count)));
            self.parts.pop_front();
        }
    }
}
