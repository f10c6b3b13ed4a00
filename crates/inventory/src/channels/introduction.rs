//! What a partition needs in order to open a channel to one that was added.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{LEDGERS_PER_PARTITION_MAX, Network, PartitionId, Sets, Step, ValidatorSet};

/// A larger introduction might not fit a block, and would then stop its channel for good.
const INTRODUCTION_BYTES_MAX: usize = 512 << 10;

/// What a side needs to check another partition's proofs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Introduction {
    pub peer: PartitionId,
    pub first: Vec<Arc<ValidatorSet>>,
    /// Each ledger's last handover there, so that no key which has retired is trusted.
    pub last: Vec<Step>,
}

impl Introduction {
    pub fn of(sets: &Sets) -> Introduction {
        let first = sets.ledgers().iter().map(|&ledger| sets.first(ledger).clone()).collect();
        Introduction { peer: sets.partition(), first, last: sets.tail(1) }
    }

    pub fn into_sets(self, network: &Arc<Network>) -> Sets {
        let mut sets = Sets::starting(network.clone(), self.peer, self.first);
        self.last.into_iter().for_each(|step| sets.trust(step));
        sets
    }

    pub fn peer(&self) -> PartitionId {
        self.peer
    }

    pub fn size(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }

    pub fn is_valid(&self) -> bool {
        let mut sets = self.first.iter().chain(self.last.iter().map(|step| &step.handover.set));
        self.first.len().max(self.last.len()) <= LEDGERS_PER_PARTITION_MAX
            && self.first.is_sorted_by(|a, b| a.id.ledger < b.id.ledger)
            && self.size() <= INTRODUCTION_BYTES_MAX
            && sets.all(|set| set.check_shape().is_ok())
    }
}
