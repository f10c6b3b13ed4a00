//! A charter brings a ledger into a network without anybody's approval, so each process knows only some ledgers.
//!
//! The charter names its own number and name, which must differ only among the ledgers that one process knows. Two charters
//! may therefore share them. Nothing that is signed for one counts for the other; see [`crate::Network::domain`].

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::genesis::check_cards;
use crate::{Hash, LEDGERS_MAX, Ledger, LedgerId, Scheme};

/// The list of the charters that a party accepts, beside its genesis.
pub const CHARTERS_FILE: &str = "charters.json";

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The hash of the genesis.
    pub network: Hash,
    pub ledger: Ledger,
}

/// From whom a process has a charter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// One of its own base chains, whose ledger allows that partner.
    Consent,
    /// Only such a charter can make a validator serve the ledger.
    User,
}

impl Charter {
    pub fn id(&self) -> Hash {
        Hash::of("chimera/4/charter", self)
    }

    pub fn number(&self) -> LedgerId {
        self.ledger.set.id.ledger
    }

    pub fn check_shape(&self) -> Result<(), String> {
        if usize::from(self.number()) >= LEDGERS_MAX {
            return Err(format!("a charter's number is below {LEDGERS_MAX}"));
        }
        self.ledger.check_shape(self.number())
    }

    /// Checks its keys and cards, at a pairing each. Whoever is given a charter does this once.
    pub fn check_cards(&self, scheme: Scheme) -> Result<(), String> {
        check_cards(std::slice::from_ref(&self.ledger), scheme)
    }
}
