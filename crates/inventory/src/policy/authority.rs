//! Who may act on a ledger's items.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Height, Identity};

use crate::storage::Tree;

pub const ACCOUNTS_MAX: usize = 4_096;

/// For each account, the height at which a side of an opened partition first heard of it. Older rules have left none.
pub type KnownSince = Tree<String, Height>;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub identities: Vec<Identity>,
    pub max_units: Option<u32>,
    pub suspended: bool,
}

/// Who may act on the ledger's items. The base chain decides this, and tells the other partitions.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Authority {
    pub operators: Vec<Identity>,
    pub accounts: BTreeMap<String, Account>,
}

impl Authority {
    pub fn admits(&self, account: &str, signer: &Identity) -> bool {
        self.accounts.get(account).is_some_and(|account| account.identities.contains(signer))
    }

    pub fn excludes(&self, account: &str) -> bool {
        self.accounts.get(account).is_none_or(|account| account.identities.is_empty())
    }

    pub fn drop_weak_keys(&mut self) {
        let lists = self.accounts.values_mut().map(|account| &mut account.identities).chain([&mut self.operators]);
        lists.for_each(|keys| keys.retain(|key| !key.is_weak()));
    }
}
