//! A removal lets the account finish the [changes of suppliers](chimera_ops::TripChange) that it has under way.
//!
//! Only its gateways carry the word between a change's two partitions, and they need their keys in both. So where a change
//! needs them, a removed account is *parting*: its last keys stay, as those of a suspended account that can begin nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::DECISION_MARGIN_MS;
use chimera_ops::codec::Var;
use chimera_types::{Height, Identity};

use crate::policy::authority::Account;
use crate::storage::Tree;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Parting {
    /// What its ledger has made of it, which has no keys.
    pub account: Account,
    pub last_keys: Vec<Identity>,
    /// When a block should look at it again.
    pub due_ms: u64,
}

/// One account's changes in a partition.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Underway {
    pub open_intents: u32,
    /// When the last of its intents expires.
    pub expires_ms: u64,
    /// The height at which one last ended.
    pub ended_at: Height,
    /// Until when a gateway may come to look up a decision. This partition never hears of the finish.
    pub decided_until_ms: u64,
}

/// By the account's number.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct TripChanges(Tree<Var, Underway>);

impl TripChanges {
    pub fn of(&self, account: Var) -> Underway {
        self.0.get(&account).copied().unwrap_or_default()
    }

    pub fn note_intent(&mut self, account: Var, expires_ms: u64) {
        let own = self.of(account);
        let (open_intents, expires_ms) = (own.open_intents + 1, own.expires_ms.max(expires_ms));
        self.0.insert_mut(account, Underway { open_intents, expires_ms, ..own });
    }

    pub fn note_end(&mut self, account: Var, ended_at: Height) {
        let own = self.of(account);
        self.0.insert_mut(account, Underway { open_intents: own.open_intents.saturating_sub(1), ended_at, ..own });
    }

    pub fn note_decision(&mut self, account: Var, now_ms: u64) {
        let own = self.of(account);
        self.0.insert_mut(account, Underway { decided_until_ms: now_ms + DECISION_MARGIN_MS, ..own });
    }
}
