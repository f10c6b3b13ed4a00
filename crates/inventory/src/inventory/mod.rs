//! The state of one partition at every executed block, and the indexes and caches beside it.

pub mod dates;
pub mod decisions;
pub mod disputes;
pub mod key_index;
pub mod place;
pub mod signatures;
pub mod sources;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_ops::{Author, Commands};
use chimera_types::{Hash, Header, Height, Identity, LedgerId, Network, PartitionId};

use crate::channels::heads::{Commitment, Heads, join_all};
use crate::config::Config;
use crate::extracts::export::Exports;
use crate::extracts::history::History;
use crate::extracts::mirror::Mirror;
use crate::inventory::decisions::Decisions;
use crate::inventory::disputes::Disputes;
use crate::inventory::key_index::KeyIndex;
use crate::inventory::signatures::Signatures;
use crate::inventory::sources::Sources;
use crate::local::import::Unchecked;
use crate::policy::usage::Room;
use crate::pools::catalog::Catalog;
use crate::records::receipts::Receipts;
use crate::records::scratch::Scratch;
use crate::state::book::{Book, BookSummary};
use crate::state::side::{Side, SideSummary};
use crate::state::track::Track;

impl Inventory {
    /// The channel heads of the sides at `slots`, as they are now.
    pub(crate) fn heads(&self, slots: impl Iterator<Item = usize>) -> Heads {
        let sides = slots.map(|slot| &self.sides[slot].state);
        let heads =
            sides.flat_map(|side| side.summary.channels.iter().map(|(&peer, end)| (side.ledger, peer, end.head)));
        Heads(heads.collect())
    }

    /// The root over the heads of those sides, at the end of the last block.
    pub(crate) fn root_of_heads(&self, slots: impl Iterator<Item = usize>) -> Hash {
        join_all(slots.filter_map(|slot| self.sides[slot].state.summary.channels.root())).unwrap_or_default()
    }

    /// What the header of the last block commits to. `root` is that of its heads, if it has a tree.
    pub(crate) fn commitment(
        &self,
        slots: impl Iterator<Item = usize>,
        root: Hash,
        extracts: Option<Hash>,
    ) -> Commitment {
        let mut slots = slots.peekable();
        let has_tree = slots.peek().is_some_and(|&slot| self.sides[slot].state.summary.rules.has_tree_of_heads());
        match extracts.filter(|_| has_tree) {
            Some(extracts) => Commitment::Tree { root, extracts },
            None => Commitment::List { heads: self.heads(slots), extracts },
        }
    }
}

pub struct Executed {
    pub commitment: Commitment,
    /// The signatures that its execution has left to voters.
    pub unchecked: Vec<Unchecked>,
    /// The sides, as bits, whose ledgers have decided the block.
    pub deciders: u8,
    pub receipts: Option<Arc<Receipts>>,
    /// In a mirror: those of its parties whose parts it wasn't shown.
    pub lacking: Vec<Author>,
}

pub struct Inventory {
    pub network: Arc<Network>,
    pub partition: PartitionId,
    pub config: Config,
    /// In the order of the partition's ledgers, like `catalogs`.
    pub sides: Vec<Track<Side>>,
    pub catalogs: Vec<Catalog>,
    /// Its decided block is the last committed one.
    pub book: Track<Book>,
    pub blocks: BTreeMap<Hash, Executed>,
    /// Whether the block executed last is a merge, which takes effect only in a child.
    pub after_merge: bool,
    /// Carried entries whose proofs `admit` has checked.
    pub screened: BTreeSet<Hash>,
    pub disputes: Disputes,
    pub sources: Sources,
    pub signatures: Signatures,
    pub key_index: KeyIndex,
    /// The same for each side, after the last executed block.
    pub executed_keys: Vec<KeyIndex>,
    /// The batch decoded last.
    pub commands: Commands,
    pub scratch: Scratch,
    /// A gateway has this, and a validator the two that follow.
    pub mirror: Option<Mirror>,
    pub history: History,
    pub exports: Exports,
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

    /// Gives a mirror the secrets of its keys. Without them it learns of no account in an opened partition.
    pub fn holding(mut self, secrets: Vec<chimera_types::Secret>) -> Inventory {
        self.mirror = self.mirror.map(|mirror| Mirror { secrets, ..mirror });
        self
    }

    /// Lets its imports rest on what the same validator's other replicas have verified.
    pub fn sharing(self, decisions: Decisions) -> Inventory {
        Inventory { sources: Sources::sharing(decisions), ..self }
    }

    pub fn decisions(&self) -> &Decisions {
        &self.sources.decisions
    }

    /// Takes in a network that has grown. That gives names to reads, and has no effect on the state.
    pub fn learn_of(&mut self, network: Arc<Network>) {
        self.network = network;
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub(crate) fn empty_state(network: &Arc<Network>, partition: PartitionId, config: &Config) -> (Book, Vec<Side>) {
        let network = &network.as_of(partition);
        let side = |&ledger| Side::new(network, partition, ledger, config);
        (Book::new(config), network.ledgers_of(partition).iter().map(side).collect())
    }

    pub(crate) fn rooted(
        network: Arc<Network>,
        partition: PartitionId,
        config: Config,
        (root, height): (Hash, Height),
        (book, sides): (Book, Vec<Side>),
        extracts: Option<Hash>,
    ) -> Inventory {
        let mut inventory = Inventory {
            history: History::new(config.cold.as_ref()),
            network,
            partition,
            catalogs: sides.iter().map(|side| Catalog::of(&side.pools, config.workers())).collect(),
            executed_keys: sides.iter().map(|_| KeyIndex::default()).collect(),
            config,
            sides: sides.into_iter().map(|side| Track::new(side, root, height)).collect(),
            book: Track::new(book, root, height),
            blocks: BTreeMap::new(),
            after_merge: false,
            screened: BTreeSet::new(),
            disputes: Disputes::default(),
            sources: Sources::default(),
            key_index: KeyIndex::default(),
            signatures: Signatures::default(),
            commands: Commands::default(),
            scratch: Scratch::default(),
            mirror: None,
            exports: Exports::default(),
        };
        let commitment = inventory.commitment(0..inventory.sides.len(), inventory.book.state.summary.heads, extracts);
        inventory.blocks.insert(
            root,
            Executed { commitment, unchecked: Vec::new(), deciders: 0, receipts: None, lacking: Vec::new() },
        );
        inventory
    }

    pub(crate) fn slot(&self, ledger: LedgerId) -> Option<usize> {
        self.sides.iter().position(|side| side.state.ledger == ledger)
    }

    pub(crate) fn side(&self, ledger: LedgerId) -> Option<&Track<Side>> {
        self.slot(ledger).map(|slot| &self.sides[slot])
    }
}

impl Inventory {
    /// Whether a state that was just restored has the channels that this header commits to.
    pub(crate) fn is_rooted_at(&self, root: &Header) -> bool {
        self.blocks.values().all(|block| block.commitment.digest() == root.results.channels)
    }
}

impl Inventory {
    /// Whether the ledgers would store no new booking of this account, not even its refusal.
    pub fn is_account_full(&self, name: &str) -> bool {
        self.is_full_in(&self.book.decided().summary, |side| &side.decided().summary, name)
    }

    /// The same, after the block executed last.
    pub(crate) fn is_full_now(&self, name: &str) -> bool {
        self.is_full_in(&self.book.state.summary, |side| &side.state.summary, name)
    }

    fn is_full_in(&self, book: &BookSummary, state: fn(&Track<Side>) -> &SideSummary, name: &str) -> bool {
        let mut accounts = self.sides.iter().filter_map(|side| state(side).authority.accounts.get(name));
        let suspended = accounts.any(|account| account.suspended);
        let usage = book.accounts.get(name).and_then(|&number| book.v2.usage.get(number as usize));
        usage.is_some_and(|usage| usage.room(self.config.side_bytes_max, suspended) != Room::Anything)
            || book.mirrored.full.contains(name)
    }
}
