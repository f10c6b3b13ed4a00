//! What would keep a validator from voting in a ledger's opened partitions.
//!
//! A process gives each name and number one meaning, and other ledgers can bring it charters. So before a ledger takes on a
//! partner or changes its validators, its operator asks those. A newcomer runs none of the ledger's sides yet, so the question
//! goes to the base chain.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Charter, Hash, Identity, LedgerId, Network, PartitionId, Signature};

/// What the ledger needs its validators to run.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Demands {
    pub charters: Vec<CharterClaim>,
    pub sides: Vec<PartitionId>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CharterClaim {
    pub number: LedgerId,
    pub name: String,
    pub id: Hash,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct HindrancesQuestion {
    pub demands: Demands,
    /// The operator's key, and its signature on the caller's [`warrant`].
    pub operator: (Identity, Signature),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hindrances {
    /// The charters whose name or number stands for another ledger at the validator.
    pub clashes: Vec<LedgerId>,
    /// One of the sides that its config omits.
    pub omitted: Option<PartitionId>,
    /// One in which it can't vote until the ledger has decided a block without it.
    pub lost: Option<PartitionId>,
}

pub fn warrant(network: &Network, caller: &Identity) -> Hash {
    Hash::of("chimera/5/hindrances", &(network.id(), caller))
}

impl CharterClaim {
    pub fn of(charter: &Charter) -> CharterClaim {
        CharterClaim { number: charter.number(), name: charter.ledger.name.clone(), id: charter.id() }
    }

    /// For a process that knows `network`, and is about to take on the charters that its base chains have `consented` to.
    pub fn clashes(&self, network: &Network, consented: &[Arc<Charter>]) -> bool {
        let is_known = network.charter_id(self.number) == Some(self.id);
        let is_taken = network.find_ledger(self.number).is_some() || network.ledger_named(&self.name).is_some();
        let is_rival = |other: &Arc<Charter>| {
            (other.number() == self.number || other.ledger.name == self.name) && other.id() != self.id
        };
        !is_known && (is_taken || consented.iter().any(is_rival))
    }
}
