//! A validator's side of a gateway's start: each snapshot commits to every party's share of the state.
//!
//! The shares of the book aren't stored. A snapshot has only an *index* of their hashes for each party, and a share is
//! cut from its chunk when it is asked for. The snapshot's last piece says which of the others are whose.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::sections::{Flagged, Sections};
use chimera_types::{Hash, Identity, PieceSource, Rules, Workers, encode};

use crate::extracts::export::{
    Directory, Export, Guide, Index, Indexed, IndexedShare, Origin, PrivateState, PublicSections, PublicSide,
    PublicState, SNAPSHOTS_CACHED,
};
use crate::extracts::extract::{Holder, shown_to};
use crate::extracts::frozen::{Audience, Part, later};
use crate::extracts::keys::Keys;
use crate::extracts::shares;
use crate::extracts::shares::Reader;
use crate::inventory::Inventory;
use crate::policy::expiry::STEP_MS;
use crate::policy::orders::Progress;
use crate::state::book::BookSummary;
use crate::state::deadlines::Changes;
use crate::state::mirrored::Listed;
use crate::state::side::Side;
use crate::storage::{Blob, BlobReader, CHUNK_ITEMS, Chunk, Full, Pieces};

impl Inventory {
    /// The [`PublicState`], as a part of a snapshot.
    pub(crate) fn public_state(&self, extracts: Hash) -> Part {
        let book = &self.book.state;
        let side = |(side, progress): (&Side, Progress)| PublicSide {
            policies: side.summary.v2.policies.clone(),
            revocations: (side.summary.v2.orders.count(), progress.done),
            settled: side.summary.settled,
            unsettled: side.summary.unsettled.iter().map(|block| block.height).collect(),
            keys: Keys::Unchanged,
            set: side.summary.set.clone(),
            channels: side.by_alias(side.summary.channels.iter().map(|(&peer, end)| (peer, end.status(side.ledger)))),
        };
        let BookSummary { rules, deadlines, told_deadlines, .. } = &book.summary;
        let deadlines =
            if rules.lapses_replacements() || self.mirror.is_some() { deadlines } else { told_deadlines }.clone();
        let first_deadline_ms = match self.mirror {
            Some(_) => book.summary.mirrored.first_deadline_ms,
            None => book.first_deadline_ms().map(|ms| ms.next_multiple_of(STEP_MS)),
        };
        let keys = Vec::from_iter(self.sides.iter().map(|side| side.state.all_keys(self.mirror.is_some())));
        let mut state = PublicState {
            rules: book.summary.rules,
            extracts,
            era: book.summary.era,
            time_ms: book.summary.time_ms,
            end: book.records.len(),
            pruned: book.summary.v2.pruned,
            deadlines: Changes::default(),
            first_deadline_ms,
            sides: self.sides.iter().map(|track| &track.state).zip(book.summary.v2.revoking).map(side).collect(),
            sections: PublicSections::of(
                &book.summary,
                &Vec::from_iter(self.sides.iter().map(|side| &side.state.summary)),
            ),
        };
        Box::new(move || {
            state.sides.iter_mut().zip(keys).for_each(|(side, keys)| side.keys = keys());
            later(PublicState { deadlines: deadlines.all(), ..state })()
        })
    }

    pub(crate) fn private_state(&self, author: Author, standings: &[Listed]) -> PrivateState {
        let numbers = &self.book.state.summary.accounts;
        let holder = |name: &String| Holder { name: name.clone(), number: numbers.get(name).copied() };
        let (holders, is_full) = match &author {
            Author::Account(name) => (vec![holder(name)], self.is_full_now(name)),
            Author::Operator(_) => (numbers.keys().map(holder).collect(), false),
        };
        let side = author.operator().and_then(|ledger| self.side(ledger));
        let mut sections = Sections::default();
        sections.put("sides", &self.sides[0].state.summary.openings.all_for(&author));
        PrivateState {
            standings: shown_to(&author, standings),
            author,
            holders,
            is_full: Flagged(is_full, sections),
            pruned: side.map(|side| side.state.summary.v2.pruned).unwrap_or_default(),
        }
    }

    /// Returns what turns a snapshot's parts into its pieces. `chunks` are the book's.
    pub(crate) fn indexer(&self, chunks: Vec<Full>) -> impl FnOnce(Vec<(Audience, Pieces)>) -> Pieces + Send + use<> {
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
        if self.sides[0].state.is_veiled() {
            indexes[self.sides.len()..].sort_by_key(|index| index.salt);
        }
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
        move |parts| {
            let (parts, index) = (parts.into(), Some(Box::new(fill) as Box<_>));
            Box::new(Indexed { parts, counts: Vec::new(), count: 0, index, hashes: None })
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
        let indexes = read_blob(directory.pieces(snapshot, |audience| audience == Audience::Indexes), disk)?;
        let export =
            Arc::new(Export::new(snapshot, last_piece, &directory, borsh::from_slice(indexes.contents()).ok()?));
        self.exports.0.truncate(SNAPSHOTS_CACHED - 1);
        self.exports.0.push_front((*last, export.clone()));
        Some(export)
    }

    pub(crate) fn make_guide(&mut self, snapshot: &[Hash], keys: &[Identity], disk: PieceSource) -> Option<Bytes> {
        let export = self.open_export(snapshot, disk)?;
        let indexes = export.indexes.iter().filter(|index| self.is_entitled(keys, &index.state.author)).cloned();
        Some(encode(&Guide { directory: export.last_piece.clone(), indexes: indexes.collect() }).into())
    }

    pub(crate) fn export_piece(
        &mut self,
        snapshot: &[Hash],
        piece: &Hash,
        keys: &[Identity],
        disk: PieceSource,
    ) -> Option<Bytes> {
        let export = self.open_export(snapshot, disk)?;
        let is_open = |origin: &Origin| match *origin {
            Origin::Audience(Audience::Operator(ledger)) => self.is_entitled(keys, &Author::Operator(ledger)),
            Origin::Audience(audience) => audience == Audience::Public,
            Origin::Share(index, _) => self.is_entitled(keys, &export.indexes[index as usize].state.author),
        };
        let Origin::Share(index, share) = export.origins_of(piece).find(is_open)? else { return disk(piece) };
        let index = &export.indexes[index as usize];
        let (reader, share) = (index.reader, &index.shares[share as usize]);
        let chunk = Chunk::from(read_blob(share.sources.iter(), disk)?);
        let blobs = shares::blobs_of(&chunk, share.chunk * CHUNK_ITEMS, &self.network.ledgers_of(self.partition));
        let (_, blob) = blobs.into_iter().find(|(of, _)| Some(*of) == reader)?;
        blob.pieces().nth(share.pieces.iter().position(|hash| hash == piece)?)
    }
}

fn read_blob<'a>(hashes: impl Iterator<Item = &'a Hash>, disk: PieceSource) -> Option<Blob> {
    let (pieces, rules) = (&mut hashes.map_while(disk), Rules::LATEST);
    BlobReader { pieces, workers: Workers::ALONE, rules }.blob().ok()
}
