//! What a validator says of its own records in a roll call, so that nobody has to guess whether a key may go.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Epoch, Hash, LedgerId, PartitionId, SetId};

/// Of one ledger in one partition.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Particulars {
    pub ledger: LedgerId,
    /// It has taken part in a recovery, and so votes only in a later set.
    pub has_left_epoch: bool,
    pub is_on_dropped_fork: bool,
    /// The number of the newest rules that its program knows.
    pub newest_rules: u32,
    /// The ledger has decided a block here.
    pub has_begun: bool,
    pub has_all_handovers: bool,
    /// The oldest of the ledger's sets on whose word an open channel would still take transfers.
    pub oldest_trusted: Option<Epoch>,
    /// On a base chain, the last addition that the ledger has approved.
    pub approved: Option<Approved>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approved {
    pub partition: PartitionId,
    pub addition: Hash,
    /// The sets that it starts with. They are known only of a partition that this ledger would share.
    pub sets: Vec<SetId>,
}
