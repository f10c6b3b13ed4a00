//! The state machine of one partition: pools of units, bookings, and what operators and accounts may do to them.
//!
//! The state is a *side* for each ledger and one *book* of bookings. Each is on a `Track`, which holds a single copy
//! and moves it between executed blocks by undoing and redoing their effects. Start reading at `execute.rs`.

mod book;
mod bookings;
mod business;
mod caps;
mod catalog;
mod channel;
mod disclosure;
mod disputes;
mod entries;
mod execute;
mod feed;
mod fences;
mod import;
mod key_index;
mod lapses;
mod lifecycle;
mod live;
mod market;
mod opening;
mod overdue;
mod packed;
mod peer_sets;
mod place;
mod policies;
mod pools;
mod prepare;
mod pruned;
mod pruning;
mod pulls;
mod quotas;
mod reads;
mod receipts;
mod records;
mod recovery;
mod release;
mod revoking;
mod search;
mod side;
mod signatures;
mod size;
mod snapshot;
mod storage;
mod sweep;
mod table;
mod taking;
mod track;
mod unit_set;
mod upgrade;
mod usage;
mod validators;
mod views;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use chimera_ops::{Author, Commands};
use chimera_types::{
    Admission, Application, Draft, Entry, Execution, Hash, Header, Height, Identity, LedgerId, Network, PartitionId,
    Party, Rejection, Views, Workers,
};

use crate::book::Book;
pub use crate::bookings::BookingsPage;
use crate::catalog::Catalog;
use crate::channel::Commitment;
use crate::disputes::Disputes;
use crate::execute::Checks;
pub use crate::feed::{Audience, FeedPage};
pub use crate::import::{Export, ExportVersion};
use crate::key_index::KeyIndex;
pub use crate::lapses::LAPSE_WAIT_MS;
use crate::overdue::Overdue;
pub use crate::pools::PoolView;
use crate::prepare::Scratch;
pub use crate::pulls::{Plan, Supply, Transit, plan};
pub use crate::reads::{Counts, Moment, SearchPage, View};
pub use crate::receipts::Receipts;
pub use crate::recovery::{Approved, Audit, Census, Recovery, Repair, reconcile};
use crate::side::Side;
use crate::signatures::Signatures;
pub use crate::size::SIDE_BYTES_DEFAULT;
pub use crate::storage::ColdStorage;
pub use crate::sweep::{PREEMPTION_MS, RETENTION_MS};
use crate::track::Track;
use crate::views::{Exports, History, Mirror};

/// About 300,000 ordinary bookings, which a restart replays in about a second.
pub const SNAPSHOT_WORK_DEFAULT: u64 = 4_000_000;
/// About a million bookings, in 110 MB.
pub const HOT_CHUNKS_DEFAULT: usize = 160;

#[derive(Clone)]
pub struct Config {
    /// Keys this process's hash tables. It should be random and secret, and has no effect on the state.
    pub seed: [u8; 16],
    /// Whether to keep each block's outcomes for [`Inventory::receipts`].
    pub keep_receipts: bool,
    /// The least work between two snapshots. It must be the same on all of a partition's replicas.
    pub snapshot_work: u64,
    /// The most that one ledger may keep in a shared partition, and the basic room of an account. It must be the same too.
    pub side_bytes_max: u64,
    /// Without it all records stay in memory. It has no effect on the state.
    pub cold: Option<ColdStorage>,
}

impl Config {
    fn workers(&self) -> Workers {
        self.cold.as_ref().map_or(Workers::ALONE, |cold| cold.shelf.workers())
    }
}

struct Executed {
    commitment: Commitment,
    /// The sides, as bits, whose ledgers have decided the block.
    deciders: u8,
    receipts: Option<Arc<Receipts>>,
    /// In a mirror: those of its parties whose parts it wasn't shown.
    lacking: Vec<Author>,
}

pub struct Inventory {
    network: Arc<Network>,
    partition: PartitionId,
    config: Config,
    /// In the order of the partition's ledgers, like `catalogs`.
    sides: Vec<Track<Side>>,
    catalogs: Vec<Catalog>,
    /// Its decided block is the last committed one.
    book: Track<Book>,
    blocks: BTreeMap<Hash, Executed>,
    /// Whether the block executed last is a merge, which takes effect only in a child.
    after_merge: bool,
    /// Carried entries whose proofs `admit` has checked.
    screened: BTreeSet<Hash>,
    disputes: Disputes,
    signatures: Signatures,
    key_index: KeyIndex,
    /// The batch decoded last.
    commands: Commands,
    scratch: Scratch,
    overdue: Overdue,
    /// A gateway has this, and a validator the two that follow.
    mirror: Option<Mirror>,
    history: History,
    exports: Exports,
}

impl Inventory {
    /// The state at the partition's origin.
    pub fn new(network: Arc<Network>, partition: PartitionId, config: Config) -> Inventory {
        let (book, sides) = Inventory::empty_state(&network, partition, &config);
        let origin = (network.origin(partition), 0);
        Inventory::rooted(network, partition, config, origin, (book, sides), None)
    }

    /// The same for a gateway, which is shown only what concerns the parties that it acts for with these keys.
    pub fn mirror(
        network: Arc<Network>,
        partition: PartitionId,
        config: Config,
        roles: Vec<(Author, Identity)>,
    ) -> Inventory {
        Inventory { mirror: Some(Mirror::new(roles)), ..Inventory::new(network, partition, config) }
    }

    /// Takes in a network that has grown. That gives names to reads, and has no effect on the state.
    pub fn learn_of(&mut self, network: Arc<Network>) {
        self.network = network;
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    fn empty_state(network: &Arc<Network>, partition: PartitionId, config: &Config) -> (Book, Vec<Side>) {
        let side = |&ledger| Side::new(network, partition, ledger, config);
        (Book::new(config), network.ledgers_of(partition).iter().map(side).collect())
    }

    fn rooted(
        network: Arc<Network>,
        partition: PartitionId,
        config: Config,
        (root, height): (Hash, Height),
        (book, sides): (Book, Vec<Side>),
        extracts: Option<Hash>,
    ) -> Inventory {
        let mut inventory = Inventory {
            network,
            partition,
            catalogs: sides.iter().map(|side| Catalog::of(&side.pools, config.workers())).collect(),
            config,
            sides: sides.into_iter().map(|side| Track::new(side, root, height)).collect(),
            book: Track::new(book, root, height),
            blocks: BTreeMap::new(),
            after_merge: false,
            screened: BTreeSet::new(),
            disputes: Disputes::default(),
            key_index: KeyIndex::default(),
            signatures: Signatures::default(),
            commands: Commands::default(),
            scratch: Scratch::default(),
            overdue: Overdue::default(),
            mirror: None,
            history: History::default(),
            exports: Exports::default(),
        };
        let commitment = Commitment { heads: inventory.heads(0..inventory.sides.len()), extracts };
        inventory.blocks.insert(root, Executed { commitment, deciders: 0, receipts: None, lacking: Vec::new() });
        inventory
    }

    fn slot(&self, ledger: LedgerId) -> Option<usize> {
        self.sides.iter().position(|side| side.state.ledger == ledger)
    }

    fn side(&self, ledger: LedgerId) -> Option<&Track<Side>> {
        self.slot(ledger).map(|slot| &self.sides[slot])
    }
}

impl Application for Inventory {
    fn admit(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        self.screen(entry)
    }

    fn execute(&mut self, draft: &Draft, entries: &[Entry]) -> Result<Execution, String> {
        self.execute_hashed(draft, entries, &entries.iter().map(Entry::hash).collect::<Vec<_>>())
    }

    fn execute_hashed(&mut self, draft: &Draft, entries: &[Entry], hashes: &[Hash]) -> Result<Execution, String> {
        self.execute_block(draft, (entries, hashes), Checks::All)
    }

    fn is_affordable(&self, entries: &[Entry]) -> bool {
        entries.iter().filter_map(|entry| self.open_carried(entry)).all(|entry| self.disputes.explain(&entry))
    }

    /// A valid block can have an import whose proof is bad. Its header then counts that, and so differs from ours.
    fn replay(&mut self, header: &Header, entries: &[Entry], hashes: &[Hash]) -> Result<Execution, String> {
        match self.execute_block(&header.draft, (entries, hashes), Checks::None) {
            Ok(execution) if execution.results == header.results => return Ok(execution),
            Ok(Execution { results, .. }) => self.discard(&Header { draft: header.draft.clone(), results }.hash()),
            Err(_) => {}
        }
        self.execute_hashed(&header.draft, entries, hashes)
    }

    fn discard(&mut self, block: &Hash) {
        self.sides.iter_mut().for_each(|side| side.discard(block));
        self.book.discard(block);
        self.blocks.remove(block);
        self.history.discard(block);
    }

    fn decide(&mut self, ledger: LedgerId, block: &Hash) {
        let Some((slot, executed)) = self.slot(ledger).zip(self.blocks.get_mut(block)) else { return };
        executed.deciders |= 1 << slot;
        let committed = executed.deciders.count_ones() as usize == self.sides.len();
        self.mirror.iter_mut().for_each(|mirror| mirror.note_decided(&executed.lacking, ledger, committed));
        if committed {
            self.book.decide(*block);
        }
        let side = &mut self.sides[slot];
        // A ledger beyond its fault bound can leave a fork that it had decided.
        if let Some(fork) = side.common_ancestor(side.decided_block(), *block).and_then(|fork| side.mark(&fork)) {
            self.catalogs[slot].truncate(fork.pools.count);
        }
        side.decide(*block);
        self.catalogs[slot].extend(&side.state.pools, side.decided().pools.count);
    }

    fn prune(&mut self, root: &Hash) {
        let hot_chunks = self.config.cold.as_ref().map_or(HOT_CHUNKS_DEFAULT, |cold| cold.hot_chunks);
        let on_book = self.book.ancestors(*root);
        self.book.prune(*root);
        for (side, catalog) in self.sides.iter_mut().zip(&mut self.catalogs) {
            side.prune(*root);
            if let Some(mark) = side.mark(root).map(|mark| mark.pools).filter(|_| side.is_applied(root)) {
                side.state.pools.release(mark, |pools, number| catalog.remove(pools, number));
            }
        }
        for (block, _) in
            self.blocks.extract_if(.., |block, _| self.sides.iter().all(|side| side.mark(block).is_none()))
        {
            self.history.retire(block, on_book.contains(&block), hot_chunks);
        }
    }

    fn due_ms(&self) -> Option<u64> {
        let book = &self.book.state;
        if self.mirror.is_some() {
            return self.after_merge.then_some(0).or(book.summary.mirrored.first_deadline_ms);
        }
        // Gateways can follow a chain that 0.1.0 made only from its first snapshot under newer rules.
        let awaits_upgrade = !book.summary.rules.has_extracts() && book.summary.time_ms > 0;
        let now = (self.after_merge || awaits_upgrade).then_some(0);
        let passing = (self.has_orders_to_carry_out() || self.has_owners_to_find()).then_some(book.summary.time_ms);
        [self.pruning_due_ms(), now, passing, book.first_deadline_ms()].into_iter().flatten().min()
    }

    fn agreed_rules(&self, draft: &Draft) -> u32 {
        self.rules_after_parents(draft)
    }

    fn solo_due_ms(&self, ledger: LedgerId) -> Option<u64> {
        self.side(ledger)?.state.summary.lapses.due_ms()
    }

    fn party_of(&self, key: &Identity) -> Option<Party> {
        let mut ledgers = self.sides.iter().map(|side| side.state.ledger);
        let operated = ledgers.find(|&ledger| self.may_sign(&Author::Operator(ledger), key));
        operated.map(Party::Operator).or_else(|| self.account_of(key).map(Party::account))
    }

    fn views(&mut self) -> Option<&mut dyn Views> {
        Some(self)
    }

    fn snapshot_stored(&mut self, pieces: &[Hash]) {
        let stored = pieces.iter().copied().collect();
        self.book.state.records.chill(&stored);
        for Track { state: side, .. } in &mut self.sides {
            side.keys.chill(&stored);
            side.cold.iter().for_each(|_| side.summary.tombstones.chill(&stored));
        }
    }

    fn restore(&mut self, root: &Header, pieces: &mut dyn Iterator<Item = Bytes>) -> Result<(), String> {
        let thawed = self.thaw(root, pieces)?;
        *self = Inventory { disputes: std::mem::take(&mut self.disputes), ..thawed };
        Ok(())
    }
}
