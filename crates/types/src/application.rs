//! The boundary between consensus, which orders entries, and the state machine that gives them meaning.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Draft, Entry, Epoch, Hash, Header, Identity, LedgerId, PartitionId, Results, ValidatorSet, Workers};

/// The most bytes in one piece of a snapshot.
pub const PIECE_BYTES_MAX: usize = 2 << 20;

pub const RESULTS_DIFFER: &str = "its results differ from ours";

/// Whom a key speaks for. Shares of a validator's time and room go by party, since new keys cost nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    /// By a digest of its name.
    Account(Hash),
    Operator(LedgerId),
}

impl Party {
    pub fn account(name: &str) -> Party {
        Party::Account(Hash::of("chimera/1/party", name))
    }
}

/// Something is on its way until partition `to` has received `count` transfers of `ledger` from `from`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transit {
    pub ledger: LedgerId,
    pub from: PartitionId,
    pub to: PartitionId,
    pub count: u64,
}

/// What a leader must know to place an entry in a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Admission {
    /// The ledger whose own business this is. `None` is a marketplace's entry, which needs a joint block.
    pub owner: Option<LedgerId>,
    /// Who signed it. What validators carry has no author.
    pub author: Option<Party>,
    /// The cost of executing it, in touches of a pool, of about 0.2 µs each.
    pub work: u64,
    /// Its ledger needs it to bring its items home or change its validators or keys, and no partner can make another such.
    pub essential: bool,
    /// It is only news from elsewhere, which can come without end and without which items still go home.
    pub can_wait: bool,
    /// Unless this is set, its first block won't take it for a replay either, even after a wait in a leader's queue.
    pub may_be_replay: bool,
    /// It is an account's batch with no new booking, such as payments, and may pass a backlog of those.
    pub is_settlement: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the entry is malformed or unauthorized")]
    Invalid,
    /// Judged by decided state alone. What only an undecided block has outdone is `Early`.
    #[error("the entry can have no effect any more")]
    Stale,
    #[error("the entry can have no effect until the partition has advanced")]
    Early,
    #[error("the partition has yet to hear of its author")]
    UnknownAuthor,
}

/// Why a validator doesn't believe a block's imports.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unproven {
    /// It doesn't know the keys of the source's other ledgers yet.
    LacksKeys,
    False,
}

pub struct Execution {
    pub results: Results,
    /// The sets whose hashes are in [`Results::handovers`], at most one for each of the block's ledgers.
    pub next_sets: Vec<Arc<ValidatorSet>>,
    /// The state after this block, if a snapshot is due. Every replica must choose the same blocks, and only joint
    /// ones that are neither merges nor handovers.
    pub frozen: Option<Box<dyn Frozen>>,
    pub footprint: Footprint,
    /// For each entry that has an author.
    pub work: Vec<Served>,
    pub concerns: Concerns,
}

/// What one entry of a block has done for its author.
#[derive(Debug, Clone, Copy)]
pub struct Served {
    pub author: Party,
    pub work: u64,
    /// Nothing shows that the author was still waiting for it.
    pub may_be_replay: bool,
}

/// What consensus must know of a valid block: what a faulty leader could abuse in it, and who waits for it.
#[derive(Debug, Clone, Copy, Default)]
pub struct Concerns {
    /// Validators sign it only by hand.
    pub is_recovery: bool,
    /// It drops records, which reads then miss although it isn't decided.
    pub prunes: bool,
    /// It sends another partition what a booking waits for. A validator can carry that only once it has the decision.
    pub is_urgent: bool,
    /// It opens a side, which each validator begins only once it has the decision.
    pub opens_side: bool,
    /// It changes who may follow, which a validator heeds only once it has the decision.
    pub changes_keys: bool,
    /// Some voters may lack the keys for [`Application::check_imports`].
    pub cites_partners: bool,
}

/// About how many bytes the application holds for a block until it is pruned.
#[derive(Debug, Clone, Copy, Default)]
pub struct Footprint {
    /// For items that left the partition. Each leaves a chain only once, so on one chain this is bounded by the state.
    pub released: u64,
    pub other: u64,
}

/// A cheap, unchanging copy of the state, which another thread turns into a snapshot.
pub trait Frozen: Send {
    /// The same bytes on every replica, in pieces of at most [`PIECE_BYTES_MAX`]. Pieces are stored by their hash, so
    /// one that an earlier snapshot had costs no disk.
    fn pieces(self: Box<Self>) -> Box<dyn Iterator<Item = Piece>>;
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Piece {
    /// [`Hash::of_bulk`] of the bytes.
    pub hash: Hash,
    /// Absent if the application left the piece to the [`PieceStore`], which has it from an earlier snapshot.
    pub bytes: Option<Bytes>,
}

impl From<Bytes> for Piece {
    fn from(bytes: Bytes) -> Piece {
        Piece { hash: Hash::of_bulk(&bytes), bytes: Some(bytes) }
    }
}

/// The pieces on a replica's disk, from which an application can read back what it has dropped from memory.
pub trait PieceStore: Send + Sync {
    fn has(&self, piece: &Hash) -> bool;

    /// Exactly `length` bytes of a piece, which the caller must check.
    fn read(&self, piece: &Hash, offset: usize, length: usize) -> std::io::Result<Vec<u8>>;

    /// A read of this piece failed or was wrong. If it is damaged, the replica is told and repairs it.
    fn suspect(&self, _piece: &Hash) {}

    /// Starts fetching bytes that will soon be read, without waiting for them.
    fn read_ahead(&self, piece: &Hash, offset: usize, length: usize);

    /// The threads on which to restore a large snapshot.
    fn workers(&self) -> Workers;
}

/// The deterministic state machine of one partition.
///
/// It holds a tree of executed blocks above a root, which at first is the partition's origin. A block is executed
/// once, after all of its parents, and before anyone knows whether it will be decided.
pub trait Application {
    /// Screens an entry for the leader's queue, against the most recently executed state. Never sees a marker.
    fn admit(&mut self, entry: &Entry) -> Result<Admission, Rejection>;

    /// How many of a ledger's transfers will have come `from` another partition, once the `next` entries follow the most
    /// recently executed block. Only the order of a leader's entries rests on it.
    fn transfers_after(&self, _next: &[Entry], _ledger: LedgerId, _from: PartitionId) -> u64 {
        u64::MAX
    }

    /// Executes a block on the state that its parents give, and keeps it under the hash of `Header { draft, results }`.
    ///
    /// Any mix of admitted entries within the block limits must succeed: one that has become stale or unauthorized
    /// has no effect. An error means that no correct leader would have built this block.
    fn execute(&mut self, draft: &Draft, entries: &[Entry]) -> Result<Execution, String>;

    /// Whether these entries can cost no more than a block may, so that a leader's word is enough to execute them.
    /// Otherwise that takes a quorum's. Replicas needn't agree on this.
    fn is_affordable(&self, _entries: &[Entry]) -> bool {
        true
    }

    /// Checks that `ledger` has decided the sources of its imports in an executed block. Execution skips that, since only a
    /// validator's replica of a source has the keys. Replicas needn't agree on this.
    fn check_imports(&self, _block: &Hash, _ledger: LedgerId) -> Result<(), Unproven> {
        Ok(())
    }

    /// This validator knows that a quorum of its set has cast a 2a on an executed block, though it has no proof of that. It
    /// may spare the process's other replicas the check of an import, and must change no state.
    fn note_unproven_decision(&mut self, _block: &Hash, _set: &ValidatorSet) {}

    /// Like [`Application::execute`], for a caller that has the [`Entry::hash`] of each entry already.
    fn execute_hashed(&mut self, draft: &Draft, entries: &[Entry], _hashes: &[Hash]) -> Result<Execution, String> {
        self.execute(draft, entries)
    }

    /// Like that, for another replica's block. Where its rules leave the results open, the header settles them. If they
    /// differ from the header's, it may fail with [`RESULTS_DIFFER`].
    fn follow(&mut self, header: &Header, entries: &[Entry], hashes: &[Hash]) -> Result<Execution, String> {
        self.execute_hashed(&header.draft, entries, hashes)
    }

    /// Like that, for a block that is known to be valid: it was logged, or every ledger has decided it.
    fn replay(&mut self, header: &Header, entries: &[Entry], hashes: &[Hash]) -> Result<Execution, String> {
        self.follow(header, entries, hashes)
    }

    /// Forgets an executed block that has no children.
    fn discard(&mut self, block: &Hash);

    /// `ledger` has decided `block`. Called for each block of that ledger's chain, in order. A ledger beyond its fault
    /// bound can go on from another fork above the root.
    fn decide(&mut self, ledger: LedgerId, block: &Hash);

    /// Makes `root`, a joint block that every ledger has decided, the root, and forgets all but its descendants.
    /// A merge becomes the root only together with a later block.
    fn prune(&mut self, root: &Hash);

    /// The block time at which a joint block is wanted even if it has no entries, since it would change the state.
    fn due_ms(&self) -> Option<u64>;

    /// The same, without the blocks that only tidy up. Whoever needs one of those sends an entry.
    fn pressing_due_ms(&self) -> Option<u64> {
        self.due_ms()
    }

    /// Whether an entry is *housekeeping*: own business that only follows from bundles, and that no operator waits for.
    fn is_housekeeping(&self, _entry: &Entry) -> bool {
        false
    }

    /// The number of the rules for a block on these parents, which may be newer than this program. They are the newest of
    /// its parents' and [`crate::Rules::FLOOR`], or in a joint block any newer ones that every ledger has consented to.
    fn agreed_rules(&self, _draft: &Draft) -> u32 {
        crate::Rules::LATEST.number()
    }

    /// The parties whose holds end first, each with that time.
    fn first_deadlines(&self) -> Vec<(Party, u64)> {
        Vec::new()
    }

    /// When a ledger that is solo should make a block even if it has no entries.
    fn solo_due_ms(&self, _ledger: LedgerId) -> Option<u64> {
        None
    }

    /// On a base chain: its ledger's open sides in the decided state, each with the epoch in which it was opened.
    fn sides(&self) -> Vec<(PartitionId, Epoch)> {
        Vec::new()
    }

    /// Changes whenever that list does.
    fn sides_version(&self) -> u64 {
        0
    }

    /// The admitted account or the operator that has this key, and so may follow the partition.
    fn party_of(&self, key: &Identity) -> Option<Party>;

    /// Whether any one side has this key after the last executed block. Its holder then knows that the partition exists.
    fn has_heard_of(&self, key: &Identity) -> bool {
        self.party_of(key).is_some()
    }

    /// Whether this is a key of the ledger's operator. One key can operate several ledgers.
    fn operates(&self, ledger: LedgerId, key: &Identity) -> bool {
        self.party_of(key) == Some(Party::Operator(ledger))
    }

    /// What followers are sent. Without views, an application has no secrets and they get whole blocks.
    fn views(&mut self) -> Option<&mut dyn crate::Views> {
        None
    }

    /// A snapshot of a committed block is on disk. Its pieces stay there until a later one is stored or restored.
    fn snapshot_stored(&mut self, _pieces: &[Hash]) {}

    /// Replaces the whole state with a snapshot, whose block becomes the root, and whose pieces stay as those above.
    fn restore(&mut self, root: &Header, pieces: &mut dyn Iterator<Item = Bytes>) -> Result<(), String>;
}
