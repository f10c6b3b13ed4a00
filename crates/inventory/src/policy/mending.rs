//! How far a side has come with what follows its last recovery.
//!
//! A recovery's block leaves news in each shared partition's channels. The base chain awaits the end of all that, and puts
//! its operator's changes of pools off meanwhile. Then it tells the others that they have heard everything.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;
use chimera_types::{Hash, PartitionId};

use crate::storage::Tree;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Mending {
    /// That of the last recovery under rules 3.
    pub plan: Option<Hash>,
    /// The partitions whose news of it has yet to end. There is no list if the other end was under older rules.
    pub awaited: Option<Vec<PartitionId>>,
    /// On a base chain, all that it awaited at first. The others can't decode its answer.
    pub listeners: Vec<PartitionId>,
    /// On a base chain, until nothing is awaited.
    pub retelling: Option<Retelling>,
    /// Meanwhile, its record of what earlier recoveries have closed. The informant may know that those were reopened.
    pub earlier_doubts: Tree<u32, Units>,
}

/// The sides differ in more than a block can list. So each withdraws all of its free units, the base chain forgets the
/// units that are elsewhere, and the channels carry the pools, taken units, retirements and policies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retelling {
    /// The partition with the latest policies, unless the base chain has those.
    pub informant: Option<PartitionId>,
}

impl Mending {
    pub fn awaits(&self, peer: PartitionId) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.contains(&peer))
    }

    pub fn is_under_way(&self) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| !awaited.is_empty())
    }

    pub fn is_over(&self) -> bool {
        self.awaited.as_ref().is_some_and(Vec::is_empty)
    }

    /// A peer's news of a plan has ended. Returns whether that was the last.
    pub fn note_end(&mut self, peer: PartitionId, plan: Hash) -> bool {
        let counts = self.plan == Some(plan) && self.awaits(peer);
        self.awaited.iter_mut().filter(|_| counts).for_each(|awaited| awaited.retain(|&other| other != peer));
        counts && self.is_over()
    }
}
