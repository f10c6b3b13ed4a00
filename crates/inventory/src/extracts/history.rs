//! What a validator keeps of each block, so that it can make its extracts later.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::codec::Var;
use chimera_types::merkle::{Crown, Tree};
use chimera_types::{Alias, Hash, Height, LedgerId, PartitionId, ValidatorSet};

use crate::config::HOT_CHUNKS_DEFAULT;
use crate::extracts::effects::Packer;
use crate::extracts::extract;
use crate::extracts::extract::{Part, SideNews, StarNews};
use crate::extracts::keys::Keys;
use crate::extracts::recent::{Recent, Retired};
use crate::extracts::sparse::{self, Sparse};
use crate::policy::authority::Authority;
use crate::policy::openings::SidesNews;
use crate::policy::rewinds::awaits_retelling;
use crate::records::format::{Ordinal, Pruned};
use crate::records::receipts::{Placed, Receipts};
use crate::state::mirrored::Listed;
use crate::state::side::{Side, SideMark};
use crate::storage::{Activity, CHUNK_ITEMS, Chunk, Claim, ColdStorage};

/// Recent blocks keep at most this much for each chunk of records that stays in memory. By default that is 48 MB, or about five
/// seconds at 25,000 bundles a second.
const RECENT_BYTES_PER_HOT_CHUNK: usize = 300_000;

/// What it takes to make a block's extracts.
pub struct Source {
    pub height: Height,
    pub time_ms: u64,
    pub public: Bytes,
    pub secret: Hash,
    pub batches: Vec<(Author, Placed)>,
    pub sides: Vec<SideSource>,
    pub book: Option<BookSource>,
    /// Its accounts have a part, whatever they did.
    pub roster: Option<Arc<Authority>>,
    /// If the parts aren't in the order of the names: whose each is.
    pub order: Box<[u16]>,
    pub standings: Vec<Listed>,
    pub openings: BTreeMap<Author, SidesNews>,
}

pub struct SideSource {
    pub ledger: LedgerId,
    /// As it was before the block.
    pub authority: Arc<Authority>,
    pub authority_after: Arc<Authority>,
    pub keys: extract::Records,
    pub end: Ordinal,
    pub pruned: Pruned,
}

pub struct BookSource {
    pub appended: Range<Ordinal>,
    /// With their accounts.
    pub pruned: Vec<(Ordinal, Var)>,
    /// The chunks that it has pruned, as they were before, until it is committed.
    pub replaced: Vec<(u64, Chunk)>,
    pub numbers: Arc<BTreeMap<String, u32>>,
    pub full: Vec<String>,
}

/// Each account's records in a block, by its number.
pub type OwnRecords = BTreeMap<u64, Bytes>;

/// All parts but the public one, and the tree over all.
pub struct Made {
    pub parts: Vec<Part>,
    pub tree: Tree,
    /// What the accounts' records and their legs would take. The parts have only their digests.
    pub lacking_bytes: usize,
}

/// A block's extracts, before its hash is known.
pub struct Making {
    pub source: Source,
    pub made: Made,
}

pub struct Kept {
    pub source: Source,
    pub made: Option<Made>,
    /// Of its tree, so that an extract can be made again without every account's part.
    pub crown: Crown,
    /// Only of a block that the book may drop without having committed it.
    pub set_aside: Option<OwnRecords>,
    pub receipts: Option<Arc<Receipts>>,
}

#[derive(Default)]
pub struct History {
    /// Boxed, since a node of the map has room for eleven, and an idle partition has few.
    pub blocks: BTreeMap<Hash, Box<Kept>>,
    pub recent: Recent,
    recent_bytes_max: usize,
    claim: Claim,
    /// Chunks as they were before committed blocks pruned them, while some block here has records in them.
    pub unpruned: BTreeMap<u64, Chunk>,
    forgotten: Height,
    /// Buffers that one block leaves to the next.
    pub lists: Vec<Sparse>,
    pub packer: Packer,
}

impl Making {
    pub fn root(&self) -> Hash {
        self.made.tree.root()
    }

    pub fn size(&self) -> usize {
        self.source.public.len() + self.made.lacking_bytes + self.made.parts.iter().map(Part::size).sum::<usize>()
    }

    /// Says in the public part that the block has a snapshot. That is its last byte, since no recovery has one.
    pub fn mark_snapshot(&mut self) {
        let mut public = self.source.public.to_vec();
        public.last_mut().into_iter().for_each(|sequel| *sequel = 1);
        self.source.public = public.into();
        self.made.tree = tree(&self.source.public, &self.made.parts);
    }
}

pub fn tree(public: &[u8], parts: &[Part]) -> Tree {
    Tree::new([extract::public_leaf(public)].into_iter().chain(parts.iter().map(Part::leaf)).collect())
}

impl History {
    pub fn new(cold: Option<&ColdStorage>) -> History {
        let recent_bytes_max = cold.map_or(HOT_CHUNKS_DEFAULT, |cold| cold.hot_chunks) * RECENT_BYTES_PER_HOT_CHUNK;
        let claim = cold.map(|cold| cold.budget.claim()).unwrap_or_default();
        History { recent_bytes_max, claim, ..History::default() }
    }

    pub fn keep(&mut self, block: Hash, Making { source, made }: Making, receipts: Option<Arc<Receipts>>) {
        self.recent.on_block(source.time_ms);
        let crown = Crown::of(&made.tree);
        let kept = Kept { source, made: Some(made), crown, set_aside: None, receipts };
        self.blocks.entry(block).or_insert_with(|| kept.into());
    }

    pub fn discard(&mut self, block: &Hash) {
        self.blocks.remove(block);
    }

    /// The block has left the tree. Unless it was `committed`, its records have gone with it.
    pub fn retire(&mut self, block: Hash, committed: bool) {
        let Some(Kept { source, made, set_aside, receipts, .. }) = self.blocks.get_mut(&block).map(Box::as_mut) else {
            return;
        };
        made.take_if(|_| committed || source.book.is_none());
        set_aside.take_if(|_| committed);
        source.book.iter_mut().for_each(|book| book.replaced.clear());
        let bytes = receipts.as_ref().map_or(0, |receipts| receipts.size());
        self.recent.push(Retired { block, time_ms: source.time_ms, bytes });
        self.fit_budget(Activity::Working);
    }

    pub fn fit_budget(&mut self, activity: Activity) {
        // A gateway that has to fetch a block asks only after its decision, so there must always be room for some.
        let room = self.claim.room(activity).min(self.recent_bytes_max).max(RECENT_BYTES_PER_HOT_CHUNK);
        while let Some(oldest) = self.recent.pop_excess(room) {
            self.blocks.entry(oldest.block).and_modify(|kept| kept.receipts = None);
        }
        self.claim.hold(self.recent.bytes());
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

    /// Keeps what these blocks have pruned. A fork's chunks would have other records under the same ordinals.
    pub fn note_prunings(&mut self, committed: &BTreeSet<Hash>) {
        let mut replaced = BTreeMap::new();
        for block in committed {
            if let Some(Source { height, book: Some(book), .. }) =
                self.blocks.get_mut(block).map(|kept| &mut kept.source)
                && !book.replaced.is_empty()
            {
                replaced.insert(*height, std::mem::take(&mut book.replaced));
            }
        }
        for (number, chunk) in replaced.into_values().flatten() {
            if (number + 1) * CHUNK_ITEMS > self.first_ordinal() {
                self.unpruned.entry(number).or_insert(chunk);
            }
        }
    }
}

impl Side {
    /// They are sorted anew, since the order of the ids would tell of their members.
    pub fn by_alias<T>(&self, by_peer: impl Iterator<Item = (PartitionId, T)>) -> Vec<(Alias, T)> {
        let mut all = Vec::from_iter(by_peer.map(|(peer, value)| (self.alias(peer), value)));
        all.sort_unstable_by_key(|&(alias, _)| alias);
        all
    }

    pub fn news(
        &self,
        before: &SideMark,
        effects: Vec<u8>,
        next_set: Option<Arc<ValidatorSet>>,
        keys: Keys,
    ) -> SideNews {
        let (old, new, pools) = (&before.summary, &self.summary, self.pools.mark());
        let statuses = new.channels.touched().map(|(&peer, channel)| (peer, channel.status(self.ledger)));
        let channels = statuses
            .filter(|(peer, status)| old.channels.get(peer).is_none_or(|old| old.status(self.ledger) != *status));
        SideNews {
            new_pools: (before.pools.count..pools.count).map(|pool| self.pools.name_text(pool)).collect(),
            effects,
            next_set,
            keys,
            channels: self.by_alias(channels),
            lapsed: new.lapses.beyond(&old.lapses).map(Var).collect(),
            policies: new.v2.policies.changes(),
            orders: Var(new.v2.orders.count()),
            pruned: self.pools.pruned_since(before.pools),
            star: StarNews {
                siblings: new.siblings.news(&old.siblings),
                holders: new.holders.news(&old.holders),
                first_set: (old.set.id.is_unknown() && !new.set.id.is_unknown()).then(|| new.set.clone()),
                has_left: new.has_left,
            },
            hearing: new.hearing,
            is_retold: awaits_retelling(&old.rewinds) && !awaits_retelling(&new.rewinds),
        }
    }

    pub fn source(&self, before: &SideMark) -> SideSource {
        let mut keys = Sparse::new();
        self.keys.pruned_since(before.keys).into_iter().for_each(|(ordinal, _)| sparse::push(&mut keys, ordinal, &[]));
        let appended = (before.keys.end..self.keys.len()).map(|ordinal| (ordinal, self.keys.raw(ordinal)));
        appended.filter(|(_, record)| !record.is_empty()).for_each(|(at, record)| sparse::push(&mut keys, at, &record));
        let (ledger, authority) = (self.ledger, before.summary.authority.clone());
        let authority_after = self.summary.authority.clone();
        SideSource {
            ledger,
            authority,
            authority_after,
            keys: keys.into(),
            end: self.keys.len(),
            pruned: self.summary.v2.pruned,
        }
    }
}
