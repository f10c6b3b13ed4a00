//! What a validator says of its own records in a roll call, so that nobody has to guess whether a key may go.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Epoch, Hash, Identity, Ledger, LedgerId, PartitionId, SetId};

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
    /// On a base chain, how many sides it has opened. A caller that may not follow it is told 0.
    pub side_count: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approved {
    pub partition: PartitionId,
    pub addition: Hash,
    /// The sets that it starts with. They are known only of a partition that this ledger would share.
    pub sets: Vec<SetId>,
}

/// Stands for a ledger that a validator serves or has served. Only those who have that ledger's charter can tell which.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerTag([u8; 8]);

impl LedgerTag {
    pub fn new(ledger: &Ledger, validator: &Identity) -> LedgerTag {
        let hash = Hash::of("chimera/5/ledger-tag", &(ledger, validator));
        LedgerTag(std::array::from_fn(|at| hash.0[at]))
    }
}
