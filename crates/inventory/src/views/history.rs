//! A validator's side of extracts: it commits to them in each header, and makes them for as long as it has the blocks.
//!
//! Only recent blocks keep their outcomes. A committed one keeps only its public part, and its other parts are made again
//! from the book's own records. A ledger's legs are never kept, but cut from the accounts' records when they are sent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::codec::{Var, append};
use chimera_types::merkle::Tree;
use chimera_types::{Draft, EXTRACT_BYTES_MAX, Hash, Height, Identity, LedgerId, ValidatorSet, encode};

use super::deadlines::Changes;
use super::effects::Packer;
use super::extract::{self, BookNews, Extract, Holder, Keys, Part, Party, Public, SideNews};
use super::recent::{Recent, Retired};
use super::shares::{self, Owners, Sparse};
use super::standings::{self, Listed};
use super::{legs, speaks_for};
use crate::Inventory;
use crate::overdue::STEP_MS;
use crate::place::Place;
use crate::pools::PoolsMark;
use crate::receipts::{Placed, Receipts};
use crate::records::{Ordinal, Records, RecordsMark};
use crate::side::{Authority, Side, SideMark};
use crate::storage::{CHUNK_ITEMS, Chunk};
use crate::sweep::Pruned;

/// Recent blocks keep at most this much for each chunk of records that stays in memory. By default that is 48 MB, or about five
/// seconds at 25,000 bundles a second.
const RECENT_BYTES_PER_HOT_CHUNK: usize = 300_000;

/// A buffer that has grown larger isn't kept for the next block.
pub const BUFFER_BYTES_MAX: usize = 1 << 20;

/// What it takes to make a block's extracts.
struct Source {
    height: Height,
    time_ms: u64,
    public: Bytes,
    secret: Hash,
    batches: Vec<(Author, Placed)>,
    sides: Vec<SideSource>,
    book: Option<BookSource>,
}

struct SideSource {
    ledger: LedgerId,
    /// As it was before the block.
    authority: Arc<Authority>,
    keys: extract::Records,
    end: Ordinal,
    pruned: Pruned,
}

struct BookSource {
    appended: Range<Ordinal>,
    /// With their accounts.
    pruned: Vec<(Ordinal, Var)>,
    /// Its accounts are those that have a part.
    roster: Arc<Authority>,
    numbers: Arc<BTreeMap<String, u32>>,
    full: Vec<String>,
    standings: Vec<Listed>,
}

/// All parts but the public one, and the tree over all.
struct Made {
    parts: Vec<Part>,
    tree: Tree,
    /// What the legs would take, which the parts lack.
    legs_bytes: usize,
}

/// A block's extracts, before its hash is known.
pub struct Making {
    source: Source,
    made: Made,
}

struct Kept {
    source: Source,
    made: Option<Made>,
    receipts: Option<Arc<Receipts>>,
}

#[derive(Default)]
pub struct History {
    blocks: BTreeMap<Hash, Kept>,
    recent: Recent,
    /// Chunks as they were before they were pruned, while some block here has records in them.
    unpruned: BTreeMap<u64, Chunk>,
    forgotten: Height,
    /// Buffers that one block leaves to the next.
    lists: Vec<Sparse>,
    packer: Packer,
}

impl Making {
    pub fn root(&self) -> Hash {
        self.made.tree.root()
    }

    pub fn size(&self) -> usize {
        self.source.public.len() + self.made.legs_bytes + self.made.parts.iter().map(Part::size).sum::<usize>()
    }

    /// Says in the public part that the block has a snapshot. That is its last byte.
    pub fn mark_snapshot(&mut self) {
        let mut public = self.source.public.to_vec();
        public.last_mut().into_iter().for_each(|is_snapshot| *is_snapshot = 1);
        self.source.public = public.into();
        self.made.tree = tree(&self.source.public, &self.made.parts);
    }
}

fn tree(public: &[u8], parts: &[Part]) -> Tree {
    Tree::new([extract::public_leaf(public)].into_iter().chain(parts.iter().map(Part::leaf)).collect())
}

impl History {
    pub fn keep(&mut self, block: Hash, Making { source, made }: Making, receipts: Option<Arc<Receipts>>) {
        self.recent.on_block(source.time_ms);
        self.blocks.entry(block).or_insert(Kept { source, made: Some(made), receipts });
    }

    pub fn discard(&mut self, block: &Hash) {
        self.blocks.remove(block);
    }

    /// The block has left the tree. Unless it was `committed`, its records have gone with it.
    pub fn retire(&mut self, block: Hash, committed: bool, hot_chunks: usize) {
        let Some(Kept { source, made, receipts }) = self.blocks.get_mut(&block) else { return };
        made.take_if(|_| committed || source.book.is_none());
        let bytes = receipts.as_ref().map_or(0, |receipts| receipts.size());
        self.recent.push(Retired { block, time_ms: source.time_ms, bytes });
        // A gateway that has to fetch a block asks only after its decision, so there must always be room for some.
        while let Some(oldest) = self.recent.pop_excess(hot_chunks.max(1) * RECENT_BYTES_PER_HOT_CHUNK) {
            self.blocks.entry(oldest.block).and_modify(|kept| kept.receipts = None);
        }
    }

    pub fn forget(&mut self, up_to: Height) {
        if up_to > std::mem::replace(&mut self.forgotten, up_to) {
            self.blocks.retain(|_, kept| kept.source.height > up_to);
            self.recent.forget(|block| !self.blocks.contains_key(block));
            let first = self.first_ordinal();
            self.unpruned.retain(|&number, _| (number + 1) * CHUNK_ITEMS > first);
        }
    }

    fn first_ordinal(&self) -> Ordinal {
        let books = self.blocks.values().filter_map(|kept| kept.source.book.as_ref());
        books.map(|book| book.appended.start).min().unwrap_or(Ordinal::MAX)
    }

    /// Returns the records that were pruned since `mark`, with their accounts.
    fn note_pruning(&mut self, records: &Records, mark: RecordsMark) -> Vec<(Ordinal, Var)> {
        for (number, chunk) in records.chunks_replaced_since(mark) {
            if (number + 1) * CHUNK_ITEMS > self.first_ordinal() {
                self.unpruned.entry(number).or_insert_with(|| chunk.clone());
            }
        }
        records.pruned_since(mark)
    }
}

impl Side {
    fn news(&self, before: &SideMark, effects: Vec<u8>, next_set: Option<Arc<ValidatorSet>>) -> SideNews {
        let (old, new, pools) = (&before.summary, &self.summary, self.pools.mark());
        let has_new_authority = !Arc::ptr_eq(&old.authority, &new.authority);
        let statuses = new.channels.iter().map(|(&peer, channel)| (peer, channel.status(self.ledger)));
        let channels = statuses
            .filter(|(peer, status)| old.channels.get(peer).is_none_or(|old| old.status(self.ledger) != *status));
        SideNews {
            new_pools: (before.pools.count..pools.count).map(|pool| self.pools.name_text(pool)).collect(),
            effects,
            next_set,
            keys: has_new_authority.then(|| Keys::between(Some(&old.authority), &new.authority)).flatten(),
            channels: channels.collect(),
            lapsed: new.lapses.beyond(&old.lapses).map(Var).collect(),
            policies: new.v2.policies.changes(),
            orders: Var(new.v2.orders.count()),
            pruned: self.pools.pruned_since(before.pools),
        }
    }

    fn source(&self, before: &SideMark) -> SideSource {
        let mut keys = Sparse::new();
        self.keys.pruned_since(before.keys).into_iter().for_each(|(ordinal, _)| shares::push(&mut keys, ordinal, &[]));
        let appended = (before.keys.end..self.keys.len()).map(|ordinal| (ordinal, self.keys.raw(ordinal)));
        appended.filter(|(_, record)| !record.is_empty()).for_each(|(at, record)| shares::push(&mut keys, at, &record));
        let (ledger, authority) = (self.ledger, before.summary.authority.clone());
        SideSource { ledger, authority, keys: keys.into(), end: self.keys.len(), pruned: self.summary.v2.pruned }
    }
}

impl Inventory {
    /// Works out the extracts of the block that has just been executed, given the hashes of its entries.
    pub(crate) fn begin_extracts(
        &mut self,
        draft: &Draft,
        place: &Place,
        entries: &[Hash],
        next_sets: &[Arc<ValidatorSet>],
        batches: Vec<(Author, Placed)>,
    ) -> Making {
        // Each batch's signature adds to the secret, which no follower is ever sent.
        let secrets: Vec<_> = place.parts.iter().map(|part| self.sides[part.slot].state.summary.v2.secret).collect();
        let secret = Hash::of("chimera/2/secret", &(secrets, entries));
        let (mut news, mut sides) = (Vec::new(), Vec::new());
        for part in &place.parts {
            let side = &mut self.sides[part.slot];
            side.state.summary.v2.secret = secret;
            let next_set = next_sets.iter().find(|set| set.id.ledger == side.state.ledger).cloned();
            let PoolsMark { count, journal, .. } = side.state.pools.mark();
            let effects = self.history.packer.pack(side.state.pools.effects(part.journal..journal), count);
            news.push(side.state.news(side.start(), effects, next_set));
            sides.push(side.state.source(side.start()));
        }
        let (book_news, book) = place.trades.then(|| self.book_news(draft.height)).unzip();
        let rules = self.sides[place.parts[0].slot].state.summary.rules;
        // It is kept until the next snapshot, so it gets no room to spare.
        let mut public = Vec::new();
        append(&mut public, &Public { rules, sides: news, book: book_news, is_snapshot: false });
        let public = Bytes::copy_from_slice(&public);
        let source = Source { height: draft.height, time_ms: draft.time_ms, public, secret, batches, sides, book };
        // The book has all of this block's records, and a chunk that was set aside may be another branch's.
        let mut lists = std::mem::take(&mut self.history.lists);
        let made = self.make_parts(&source, &BTreeMap::new(), &mut lists);
        self.history.lists = lists.into_iter().filter(|list| list.capacity() <= BUFFER_BYTES_MAX).collect();
        Making { made, source }
    }

    fn book_news(&mut self, height: Height) -> (BookNews, BookSource) {
        let (book, before) = (&self.book.state, self.book.start());
        let (appended, roster) =
            (before.records.end..book.records.len(), self.sides[0].state.summary.authority.clone());
        let has_holds = before.first_deadline_ms.or(book.first_deadline_ms()).is_some();
        let news = BookNews {
            end: Var(appended.end),
            revoked: book.summary.v2.revoking[..self.sides.len()].iter().map(|progress| Var(progress.done)).collect(),
            pruned: book.summary.v2.pruned,
            deadlines: if has_holds { Changes::since(&book.records, appended.clone()) } else { Changes::default() },
            first_deadline_ms: book.first_deadline_ms().map(|ms| ms.next_multiple_of(STEP_MS)),
        };
        let pruned = self.history.note_pruning(&book.records, before.records);
        let full = book.summary.accounts.keys().filter(|name| self.is_full_now(name)).cloned().collect();
        // Solo blocks tell accounts no standings, so the first block after a merge has every standing.
        let standings = self.standings(height <= book.summary.era + 1);
        (news, BookSource { appended, pruned, roster, numbers: book.summary.accounts.clone(), full, standings })
    }

    /// Each account's records in a block. They come from the `unpruned` chunks, or else from the book.
    fn own_records(&self, book: &BookSource, unpruned: &BTreeMap<u64, Chunk>) -> BTreeMap<u64, Sparse> {
        let mut owners = Owners::expecting(book.appended.end - book.appended.start);
        book.pruned.iter().for_each(|&(ordinal, account)| owners.add_pruned(ordinal, account));
        self.book.state.records.for_each_raw(book.appended.clone(), |ordinal, record| {
            let before =
                unpruned.get(&(ordinal / CHUNK_ITEMS)).map(|chunk| chunk.get((ordinal % CHUNK_ITEMS) as usize));
            owners.add(ordinal, before.unwrap_or(record));
        });
        owners.into_lists()
    }

    /// `lists` are empty buffers.
    fn make_parts(&self, source: &Source, unpruned: &BTreeMap<u64, Chunk>, lists: &mut Vec<Sparse>) -> Made {
        let mut own = source.book.as_ref().map_or_else(BTreeMap::new, |book| self.own_records(book, unpruned));
        let ledgers = self.network.ledgers_of(self.partition);
        lists.resize_with(ledgers.len(), Sparse::new);
        let part = |author: Author, records: extract::Records, party: Party| {
            let batches = source.batches.iter().filter(|(of, _)| *of == author).map(|(_, placed)| placed.clone());
            let salt = Hash::of("chimera/2/salt", &(source.secret, &author));
            let standings = standings::shown_to(&author, source.book.as_ref().map_or(&[], |book| &book.standings));
            Part { salt, batches: batches.collect(), records, standings, party }
        };
        let (mut accounts, mut legs, mut legs_bytes) = (Vec::new(), vec![Vec::new(); source.sides.len()], 0);
        for (book, name) in
            source.book.iter().flat_map(|book| book.roster.accounts.keys().map(move |name| (book, name)))
        {
            let holder = Holder { name: name.clone(), number: book.numbers.get(name).copied() };
            let own = holder.number.and_then(|number| own.remove(&number.into())).unwrap_or_default();
            legs::cut(&own, ledgers, lists);
            for (all, list) in legs.iter_mut().zip(&mut *lists).filter(|(_, list)| !list.is_empty()) {
                all.push((holder.clone(), extract::Records { digest: Hash::of_bulk(list), bytes: None }));
                legs_bytes += list.len();
                list.clear();
            }
            let party = Party::Account { holder, is_full: book.full.contains(name) };
            accounts.push(part(Author::Account(name.clone()), own.into(), party));
        }
        // In a solo block an account has a part only if it has pulled, and that tells it what became of its pulls.
        for (author, _) in source.batches.iter().filter(|_| source.book.is_none()) {
            if let Author::Account(name) = author
                && accounts.iter().all(|part| part.account() != Some(name))
            {
                let party = Party::Account { holder: Holder { name: name.clone(), number: None }, is_full: false };
                accounts.push(part(author.clone(), Sparse::new().into(), party));
            }
        }
        let ledger = |(side, legs): (&SideSource, _)| {
            let party = Party::Ledger { end: Var(side.end), pruned: side.pruned, legs };
            part(Author::Operator(side.ledger), side.keys.clone(), party)
        };
        let parts: Vec<_> = source.sides.iter().zip(legs).map(ledger).chain(accounts).collect();
        Made { tree: tree(&source.public, &parts), parts, legs_bytes }
    }

    /// A key that has been withdrawn still gets the blocks up to that, or its gateway could never learn of it.
    pub(super) fn make_extract(&self, block: &Hash, keys: &[Identity]) -> Option<Bytes> {
        let Kept { source, made, receipts } = self.history.blocks.get(block)?;
        self.history.recent.on_extract(source.time_ms);
        let remade = made.is_none().then(|| self.make_parts(source, &self.history.unpruned, &mut Vec::new()));
        let Made { parts, tree, .. } = made.as_ref().or(remade.as_ref())?;
        let is_shown = |(position, part): &(u32, &Part)| {
            let author = match part.account() {
                Some(name) => Author::Account(name.into()),
                None => Author::Operator(source.sides[*position as usize - 1].ledger),
            };
            let then = source.sides.iter().map(|side| (side.ledger, &*side.authority));
            self.is_entitled(keys, &author) || speaks_for(keys, &author, then)
        };
        let (all, ledgers) = (parts, self.network.ledgers_of(self.partition));
        let mut parts: Vec<_> =
            (1..).zip(all).filter(is_shown).map(|(position, part)| (position, part.clone())).collect();
        let accounts: Vec<String> = parts.iter().filter_map(|(_, part)| part.account().map(Into::into)).collect();
        for (slot, (_, part)) in parts.iter_mut().map(|shown| (shown.0 as usize - 1, shown)) {
            let Party::Ledger { legs, .. } = &mut part.party else { continue };
            // Both lists are in the order of the names.
            let mut all = all.iter();
            for (holder, legs) in legs.iter_mut().filter(|(holder, _)| !accounts.contains(&holder.name)) {
                let own = all.find(|part| part.account() == Some(&holder.name))?.records.bytes.as_ref()?;
                let mut list = [Sparse::with_capacity(own.len())];
                legs::cut(own, &ledgers[slot..=slot], &mut list);
                let [list] = list;
                legs.bytes = Some(list.into());
            }
        }
        let positions: Vec<u32> = [0].into_iter().chain(parts.iter().map(|(position, _)| *position)).collect();
        let batches = parts.iter().flat_map(|(_, part)| &part.batches);
        let outcomes = receipts.as_ref().map(|receipts| receipts.prove(batches));
        let (public, siblings) = (source.public.clone(), tree.siblings(&positions));
        let mut extract = Extract { public, leaf_count: tree.leaf_count(), parts, siblings, outcomes };
        let fitting = |extract: &Extract| Some(encode(extract)).filter(|bytes| bytes.len() <= EXTRACT_BYTES_MAX);
        let bytes = fitting(&extract).or_else(|| extract.outcomes.take().and_then(|_| fitting(&extract)));
        bytes.map(Into::into)
    }
}
