//! A validator's side of a gateway's start: each snapshot commits to every party's share of the state.
//!
//! The shares of the book aren't stored. A snapshot has only an *index* of their hashes for each party, and a share is
//! cut from its chunk when it is asked for. The snapshot's last piece says which of the others are whose.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::Author;
use chimera_types::{
    Hash, Height, Identity, LedgerId, PartitionId, Piece, PieceSource, Rules, ValidatorSet, Workers, encode,
};

use super::deadlines::Changes;
use super::extract::{Holder, Keys};
use super::shares::{self, Reader};
use super::standings::{self, Listed};
use crate::Inventory;
use crate::channel::ChannelStatus;
use crate::overdue::STEP_MS;
use crate::policies::Policies;
use crate::records::Ordinal;
use crate::revoking::Progress;
use crate::side::Side;
use crate::snapshot::{Part, later};
use crate::storage::{Blob, BlobReader, CHUNK_ITEMS, Chunk, Full, Pieces};
use crate::sweep::Pruned;

/// The newest certified snapshot, and the one before.
const SNAPSHOTS_CACHED: usize = 2;

/// Who may have some pieces of a snapshot.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Section {
    Validators,
    /// The [`PublicState`], and then each side's pools.
    Public,
    Operator(LedgerId),
    /// Every party's [`Index`], for validators only.
    Indexes,
}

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
    salt: Hash,
    pub state: PrivateState,
    reader: Option<u64>,
    pub shares: Vec<IndexedShare>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct IndexedShare {
    pub chunk: u64,
    /// The pieces of the whole chunk, and those of the share.
    sources: Vec<Hash>,
    pub pieces: Vec<Hash>,
}

/// What a follower needs to find its pieces of a snapshot.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Guide {
    pub directory: Bytes,
    pub indexes: Vec<Index>,
}

struct Export {
    last_piece: Bytes,
    directory: Directory,
    indexes: Vec<Index>,
}

#[derive(Default)]
pub struct Exports(VecDeque<(Hash, Arc<Export>)>);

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
        let spans = self.sections.iter().scan(0, |end, &(section, count)| {
            *end += count as usize;
            Some((section, Range { start: *end - count as usize, end: *end }))
        });
        spans.filter(move |(section, _)| chosen(*section)).flat_map(|(_, span)| snapshot.get(span).unwrap_or_default())
    }
}

/// Yields the pieces of all sections, and then the indexes and the directory, which follow from them.
struct Indexed {
    sections: VecDeque<(Section, Pieces)>,
    counts: Vec<(Section, u32)>,
    count: u32,
    /// Called once the chunks' pieces have gone by, which leaves their digests behind.
    index: Option<Box<dyn FnOnce() -> Vec<Index> + Send>>,
    hashes: Option<Vec<Hash>>,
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

impl Inventory {
    /// The [`PublicState`], as a part of a snapshot.
    pub(crate) fn public_state(&self, extracts: Hash) -> Part {
        let book = &self.book.state;
        let side = |(side, progress): (&Side, Progress)| PublicSide {
            policies: side.summary.v2.policies.clone(),
            revocations: (side.summary.v2.orders.count(), progress.done),
            settled: side.summary.settled,
            unsettled: side.summary.unsettled.iter().map(|block| block.height).collect(),
            keys: Keys::between(None, &side.summary.authority),
            set: side.summary.set.clone(),
            channels: side
                .summary
                .channels
                .iter()
                .map(|(&peer, channel)| (peer, channel.status(side.ledger)))
                .collect(),
        };
        let (held, told) =
            (self.mirror.is_none().then(|| Changes::of_all(book)), book.summary.mirrored.deadlines.clone());
        let first_deadline_ms = match self.mirror {
            Some(_) => book.summary.mirrored.first_deadline_ms,
            None => book.first_deadline_ms().map(|ms| ms.next_multiple_of(STEP_MS)),
        };
        let state = PublicState {
            rules: book.summary.rules,
            extracts,
            era: book.summary.era,
            time_ms: book.summary.time_ms,
            end: book.records.len(),
            pruned: book.summary.v2.pruned,
            deadlines: Changes::default(),
            first_deadline_ms,
            sides: self.sides.iter().map(|track| &track.state).zip(book.summary.v2.revoking).map(side).collect(),
        };
        Box::new(move || later(PublicState { deadlines: held.map_or_else(|| told.all(), |held| held()), ..state })())
    }

    pub(super) fn private_state(&self, author: Author, standings: &[Listed]) -> PrivateState {
        let numbers = &self.book.state.summary.accounts;
        let holder = |name: &String| Holder { name: name.clone(), number: numbers.get(name).copied() };
        let (holders, is_full) = match &author {
            Author::Account(name) => (vec![holder(name)], self.is_full_now(name)),
            Author::Operator(_) => (numbers.keys().map(holder).collect(), false),
        };
        let side = author.operator().and_then(|ledger| self.side(ledger));
        PrivateState {
            standings: standings::shown_to(&author, standings),
            author,
            holders,
            is_full,
            pruned: side.map(|side| side.state.summary.v2.pruned).unwrap_or_default(),
        }
    }

    /// Returns what turns a snapshot's sections into its pieces. `chunks` are the book's.
    pub(crate) fn indexer(&self, chunks: Vec<Full>) -> impl FnOnce(Vec<(Section, Pieces)>) -> Pieces + Send + use<> {
        let (first, standings) = (&self.sides[0].state.summary, self.standings(true));
        let index = |author: Author, reader: Option<Reader>| Index {
            salt: Hash::of("chimera/2/index-salt", &(first.v2.secret, &author)),
            state: self.private_state(author, &standings),
            reader: reader.map(Reader::id),
            shares: Vec::new(),
        };
        let operators = self.sides.iter().enumerate();
        let operators =
            operators.map(|(slot, side)| index(Author::Operator(side.state.ledger), Some(Reader::Ledger(slot))));
        let accounts = first.authority.accounts.keys().map(|name| {
            let number = self.book.state.summary.accounts.get(name);
            index(Author::Account(name.clone()), number.map(|&number| Reader::Account(number.into())))
        });
        let mut indexes: Vec<_> = operators.chain(accounts).collect();
        let fill = move || {
            let positions: BTreeMap<_, _> =
                indexes.iter().enumerate().filter_map(|(at, index)| Some((index.reader?, at))).collect();
            for (chunk, full) in (0..).zip(&chunks) {
                for (reader, pieces) in full.digests() {
                    let share = IndexedShare { chunk, sources: full.piece_hashes().to_vec(), pieces: pieces.clone() };
                    positions.get(reader).into_iter().for_each(|&at| indexes[at].shares.push(share.clone()));
                }
            }
            indexes
        };
        move |sections| {
            let (sections, index) = (sections.into(), Some(Box::new(fill) as Box<_>));
            Box::new(Indexed { sections, counts: Vec::new(), count: 0, index, hashes: None })
        }
    }

    /// Reads a snapshot's directory and indexes. One that 0.1.0 wrote has none.
    fn open_export(&mut self, snapshot: &[Hash], disk: PieceSource) -> Option<Arc<Export>> {
        let last = snapshot.last()?;
        if let Some((_, export)) = self.exports.0.iter().find(|(hash, _)| hash == last) {
            return Some(export.clone());
        }
        let last_piece = disk(last)?;
        let directory = Directory::read(&last_piece)?;
        let indexes = read_blob(directory.pieces(snapshot, |section| section == Section::Indexes), disk)?;
        let export = Arc::new(Export { indexes: borsh::from_slice(indexes.contents()).ok()?, last_piece, directory });
        self.exports.0.truncate(SNAPSHOTS_CACHED - 1);
        self.exports.0.push_front((*last, export.clone()));
        Some(export)
    }

    pub(super) fn make_guide(&mut self, snapshot: &[Hash], keys: &[Identity], disk: PieceSource) -> Option<Bytes> {
        let export = self.open_export(snapshot, disk)?;
        let indexes = export.indexes.iter().filter(|index| self.is_entitled(keys, &index.state.author)).cloned();
        Some(encode(&Guide { directory: export.last_piece.clone(), indexes: indexes.collect() }).into())
    }

    pub(super) fn export_piece(
        &mut self,
        snapshot: &[Hash],
        piece: &Hash,
        keys: &[Identity],
        disk: PieceSource,
    ) -> Option<Bytes> {
        let export = self.open_export(snapshot, disk)?;
        let is_open = |section| match section {
            Section::Public => true,
            Section::Operator(ledger) => self.is_entitled(keys, &Author::Operator(ledger)),
            Section::Validators | Section::Indexes => false,
        };
        if export.directory.pieces(snapshot, is_open).any(|open| open == piece) {
            return disk(piece);
        }
        let own = export.indexes.iter().filter(|index| self.is_entitled(keys, &index.state.author));
        let mut shares = own.flat_map(|index| index.shares.iter().map(move |share| (index.reader, share)));
        let (reader, share) = shares.find(|(_, share)| share.pieces.contains(piece))?;
        let chunk = Chunk::from(read_blob(share.sources.iter(), disk)?);
        let blobs = shares::blobs_of(&chunk, share.chunk * CHUNK_ITEMS, self.network.ledgers_of(self.partition));
        let (_, blob) = blobs.into_iter().find(|(of, _)| Some(*of) == reader)?;
        blob.pieces().nth(share.pieces.iter().position(|hash| hash == piece)?)
    }
}

fn read_blob<'a>(hashes: impl Iterator<Item = &'a Hash>, disk: PieceSource) -> Option<Blob> {
    let (pieces, rules) = (&mut hashes.map_while(disk), Rules::LATEST);
    BlobReader { pieces, workers: Workers::ALONE, rules }.blob().ok()
}
