//! A base chain can't tell whether a partner admits an account too. So it sends the account *sealed*: encrypted, with a
//! tag for each of its keys that only those who know both the name and that key can recognize.
//!
//! The ledger's validators run both chains. When they recognize the account on every other side of a partition, they
//! order a [`Reveal`] there, and from then on each change takes effect as it arrives.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::limits::IDENTITIES_MAX;
use chimera_types::{Entry, Hash, Identity, LedgerId, encode};

use crate::Inventory;
use crate::business::ACCOUNTS_MAX;
use crate::channel::Item;
use crate::side::{Account, Authority, Side, SideSummary};
use crate::storage::Tree;

pub const REVEAL_TAG: u8 = 6;
pub const REVEAL_WORK: u64 = 100;
/// Any account fits, so the length shows nothing.
const SEALED_BYTES: usize = 384;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Sealed {
    /// See [`id_of`].
    id: Hash,
    tags: Vec<Hash>,
    nonce: Hash,
    ciphertext: Bytes,
}

/// Gives a partition the key to one account's seals.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Reveal {
    pub ledger: LedgerId,
    key: Hash,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Seals {
    /// On a base chain, by account. Those of the genesis have none, and nor do those that older rules made known.
    keys: Tree<String, Hash>,
    /// Elsewhere, by id: the latest of each account that is still unknown, and the keys of the others.
    closed: Tree<Hash, Sealed>,
    revealed: Tree<Hash, Hash>,
}

/// What a validator's base chain lends to its other partitions. It never leaves the process.
#[derive(Clone)]
pub struct SealKeys {
    ledger: LedgerId,
    keys: Tree<String, Hash>,
    authority: Arc<Authority>,
}

fn id_of(key: &Hash) -> Hash {
    Hash::of("chimera/2/seal-id", key)
}

/// It names the ledger, so that a partner can't have an account revealed by copying its tags.
fn tag(ledger: LedgerId, name: &str, identity: &Identity) -> Hash {
    Hash::of("chimera/2/seal-tag", &(ledger, name, identity))
}

/// Encrypts or decrypts, with a keyed hash of a counter as the key stream. The channel proves who sent it.
fn cipher(key: &Hash, nonce: &Hash, text: &[u8]) -> Vec<u8> {
    let stream = (0u8..).flat_map(|counter| Hash::of("chimera/2/seal-stream", &(key, nonce, counter)).0);
    stream
        .zip(text.iter().chain(std::iter::repeat(&0)))
        .take(SEALED_BYTES)
        .map(|(stream, byte)| stream ^ byte)
        .collect()
}

impl Sealed {
    pub fn is_valid(&self) -> bool {
        self.tags.len() <= IDENTITIES_MAX && self.ciphertext.len() == SEALED_BYTES
    }

    fn open(&self, key: &Hash) -> Option<Item> {
        let (name, account) =
            BorshDeserialize::deserialize(&mut &cipher(key, &self.nonce, &self.ciphertext)[..]).ok()?;
        let mut item = Some(Item::Account(name, account)).filter(Item::is_valid)?;
        item.drop_weak_keys();
        Some(item)
    }
}

impl Reveal {
    pub fn is_news(&self, side: &SideSummary) -> bool {
        !side.v2.seals.revealed.contains_key(&id_of(&self.key))
    }

    pub fn is_ready(&self, side: &SideSummary) -> bool {
        side.v2.seals.closed.contains_key(&id_of(&self.key))
    }
}

impl SealKeys {
    pub fn of(ledger: LedgerId, base: &SideSummary) -> Option<SealKeys> {
        let keys = Some(base.v2.seals.keys.clone()).filter(|keys| !keys.is_empty())?;
        Some(SealKeys { ledger, keys, authority: base.authority.clone() })
    }
}

impl std::fmt::Debug for SealKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("SealKeys").finish_non_exhaustive()
    }
}

impl Side {
    /// On the base chain: has a new account travel sealed.
    pub fn seal_from_now_on(&mut self, name: &str, account: &Account) {
        // In a chain's first block the secret is still zero, and only the account's keys can't be guessed.
        let key = Hash::of("chimera/2/seal-key", &(self.summary.v2.secret, name, account));
        self.summary.v2.seals.keys.insert_mut(name.into(), key);
    }

    /// On the base chain: the item that tells another partition of an account.
    pub fn account_item(&self, name: &str, account: &Account) -> Item {
        let Some(key) = self.summary.v2.seals.keys.get(name) else {
            return Item::Account(name.into(), account.clone());
        };
        let nonce = Hash::of("chimera/2/seal-nonce", &(key, self.summary.v2.secret, account));
        let tags = account.identities.iter().map(|identity| tag(self.ledger, name, identity)).collect();
        let ciphertext = cipher(key, &nonce, &encode(&(name, account))).into();
        Item::Sealed(Sealed { id: id_of(key), tags, nonce, ciphertext })
    }

    pub fn receive_sealed(&mut self, sealed: Sealed) {
        let Seals { closed, revealed, .. } = &mut self.summary.v2.seals;
        if let Some(key) = revealed.get(&sealed.id) {
            sealed.open(key).into_iter().for_each(|item| self.receive(item));
        } else if closed.size() + revealed.size() < ACCOUNTS_MAX || closed.contains_key(&sealed.id) {
            closed.insert_mut(sealed.id, sealed);
        }
    }

    pub fn reveal(&mut self, Reveal { key, .. }: &Reveal) {
        let Seals { closed, revealed, .. } = &mut self.summary.v2.seals;
        if let Some(sealed) = closed.get(&id_of(key)).cloned() {
            closed.remove_mut(&sealed.id);
            revealed.insert_mut(sealed.id, *key);
            self.receive_sealed(sealed);
        }
    }
}

impl Inventory {
    /// Changes whenever [`Inventory::reveals`] may have more for the same export.
    pub fn accounts_version(&self) -> u64 {
        let from_base =
            |side: &Side, summary: &SideSummary| summary.channels.get(&side.base).map(|end| end.head.received);
        self.sides.iter().filter_map(|side| from_base(&side.state, &side.decided().summary)).sum()
    }

    /// The entries that reveal those of a ledger's accounts which every other ledger here admits under one same key.
    pub(crate) fn reveals_with(&self, SealKeys { ledger, keys, authority }: &SealKeys) -> Vec<Entry> {
        let Some(own) = self.side(*ledger).map(|side| &side.decided().summary) else { return Vec::new() };
        if own.v2.seals.closed.is_empty() {
            return Vec::new();
        }
        let others = self.sides.iter().filter(|side| side.state.ledger != *ledger).map(|side| {
            let summary = &side.decided().summary;
            let tags: BTreeSet<_> = summary.v2.seals.closed.values().flat_map(|sealed| &sealed.tags).collect();
            (side.state.ledger, summary, tags)
        });
        let others: Vec<_> = others.collect();
        let all_admit = |name: &str, identity: &Identity| {
            let mut others = others.iter();
            others.all(|(other, side, tags)| side.admits(name, identity) || tags.contains(&tag(*other, name, identity)))
        };
        let is_common = |name: &str| {
            authority
                .accounts
                .get(name)
                .is_some_and(|account| account.identities.iter().any(|key| all_admit(name, key)))
        };
        let reveals = keys.iter().map(|(name, &key)| (name, Reveal { ledger: *ledger, key }));
        let due = reveals.filter(|(name, reveal)| reveal.is_ready(own) && is_common(name));
        due.map(|(_, reveal)| Entry::Application(encode(&(REVEAL_TAG, reveal)).into())).collect()
    }
}

#[cfg(test)]
mod tests {
    use chimera_ops::limits::KEY_BYTES_MAX;

    use super::*;

    #[test]
    fn the_largest_account_fits_a_seal() {
        let account =
            Account { identities: vec![Identity([1; 32]); IDENTITIES_MAX], max_units: Some(1), suspended: true };
        assert!(encode(&("a".repeat(KEY_BYTES_MAX), account)).len() <= SEALED_BYTES);
    }
}
