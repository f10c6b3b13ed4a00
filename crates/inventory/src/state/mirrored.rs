//! What a mirror is told of the book, in place of working it out.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Height, LedgerId};
use rpds::RedBlackTreeMapSync;

/// What a mirror is told of the book, in place of working it out.
#[derive(Clone, Default)]
pub struct MirroredBook {
    pub first_deadline_ms: Option<u64>,
    /// Those of its own accounts that may store no more.
    pub full: BTreeSet<String>,
    pub standings: Standings,
    /// For its own accounts: the last block or snapshot without their part, while it didn't know them to exist.
    pub unshown: BTreeMap<String, Height>,
}

impl MirroredBook {
    pub fn note(&mut self, standings: &[Listed]) {
        standings.iter().for_each(|(of, standing)| self.standings.insert_mut(of.clone(), *standing));
    }
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    pub suspended: bool,
    pub max_units: Option<u32>,
    pub units: u64,
}

/// By ledger and account.
pub type Listed = ((LedgerId, String), AccountState);

pub type Standings = RedBlackTreeMapSync<(LedgerId, String), AccountState>;
