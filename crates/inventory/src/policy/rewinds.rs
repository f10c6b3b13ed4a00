//! Where recoveries may have cut a chain short. Later blocks, records and transfers reuse the numbers of the lost ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Epoch, Hash, Height, PartitionId};

/// A recovery that may have lost blocks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// That of the records.
    pub end: u64,
    /// It tells two recoveries from one backup apart.
    pub plan: Hash,
    /// The next after that of the last kept block.
    pub height: Height,
    /// The last that any lost block of the ledger may have had.
    pub epoch: Epoch,
    /// For each of the ledger's other partitions, the count of transfers that it went on from.
    pub received: Vec<(PartitionId, u64)>,
    /// Until the base chain has [retold](super::mending::Retelling) what the dropped transfers had: that chain, and the count
    /// of those that did arrive.
    pub untold: Option<(PartitionId, u64)>,
}

impl Cut {
    /// Whether the last of `count` transfers was dropped, and what it had is still to come.
    pub fn awaits(&self, source: PartitionId, count: u64) -> bool {
        self.untold.is_some_and(|(base, arrived)| base == source && arrived < count)
            && self.received.iter().any(|&(peer, received)| peer == source && count <= received)
    }
}

/// How the chains ended that a recovery has kept. Lost blocks may have had the heights of the last kept ones.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tail {
    /// The last block that no lost one can have replaced.
    pub sure: Height,
    pub kept: Height,
    /// The hashes of the blocks after the sure one, the last first.
    pub blocks: Vec<Hash>,
    /// A partner is witness that no committed joint block is lost.
    pub has_joint_blocks: bool,
    /// The time of the last kept block in each of the ledger's partitions.
    pub kept_ms: BTreeMap<PartitionId, u64>,
}

impl Tail {
    /// Only damage leaves more than a few. Any further ones count as lost.
    pub const BLOCKS_MAX: usize = 256;

    /// Whether a block has the height of one of these, and isn't that one.
    pub fn has_replaced(&self, height: Height, block: &Hash) -> bool {
        self.sure < height && height <= self.kept && !self.blocks.contains(block)
    }
}

/// Those of one side's cuts, by plan. Older rules have recorded none.
pub type Tails = Arc<BTreeMap<Hash, Tail>>;

/// When a cut's chain stood still. A block of a later time below the cut is lost, and so is one of an earlier time above it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pause {
    /// That of the last block that was kept.
    pub kept_ms: u64,
    /// The earliest of any block since. It needn't be the first one's, since a merge may be older than a solo block.
    pub resumed_ms: u64,
}

/// Those of one side's last cuts, oldest first. Older rules have recorded none.
pub type Pauses = Arc<Vec<Pause>>;

/// Takes in the time of each of a side's blocks. A recovery's own block has that of the last kept one.
pub fn note_time(pauses: &mut Pauses, time_ms: u64, is_cut: bool) {
    if is_cut {
        Arc::make_mut(pauses).push(Pause { kept_ms: time_ms, resumed_ms: u64::MAX });
    } else if pauses.last().is_some_and(|last| time_ms < last.resumed_ms) {
        Arc::make_mut(pauses).iter_mut().for_each(|pause| pause.resumed_ms = pause.resumed_ms.min(time_ms));
    }
}

/// How an opened side has begun. A recovery may have lost an earlier opening without a trace, and has then raised the epoch.
/// So nothing is recorded in the first epoch, nor under older rules.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Beginning {
    pub epoch: Epoch,
    /// That of the first block. Two recoveries from one backup begin the same epoch.
    pub time_ms: u64,
    /// As in [`Pause::resumed_ms`].
    pub earliest_ms: u64,
}

impl Beginning {
    /// Whether a block is of an earlier opening.
    pub fn follows(&self, epoch: Epoch, time_ms: u64) -> bool {
        epoch < self.epoch || time_ms < self.earliest_ms
    }
}

/// Newest first, each with its pause if that is recorded.
pub fn timed<'a>(rewinds: &'a Rewinds, pauses: &'a Pauses) -> impl Iterator<Item = (&'a Cut, Option<&'a Pause>)> {
    rewinds.iter().rev().zip(pauses.iter().rev().map(Some).chain(std::iter::repeat(None)))
}

pub fn awaits_retelling(rewinds: &Rewinds) -> bool {
    rewinds.iter().any(|cut| cut.untold.is_some())
}

pub fn end_retelling(rewinds: &mut Rewinds) {
    Arc::make_mut(rewinds).iter_mut().for_each(|cut| cut.untold = None);
}

/// Those of one side, oldest first.
pub type Rewinds = Arc<Vec<Cut>>;
