//! A base chain can't tell whether a partner admits an account too. So it sends the account *sealed*: encrypted, with a
//! tag for each of its keys that only those who know both the name and that key can recognize.
//!
//! The ledger's validators run both chains. When they recognize the account on every other side of a partition, they
//! order a [`Reveal`] there, and from then on each change takes effect as it arrives.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::limits::IDENTITIES_MAX;
use chimera_types::{Hash, Identity, LedgerId, encode};

use crate::channels::Item;
use crate::policy::authority::{ACCOUNTS_MAX, Account, Authority};
use crate::policy::sealed::{SEALED_BYTES, Sealed, Seals, cipher, id_of};
use crate::state::side::{Side, SideSummary};
use crate::storage::Tree;

pub const REVEAL_TAG: u8 = 6;
pub const REVEAL_WORK: u64 = 100;

/// Gives a partition the key to one account's seals.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Reveal {
    pub ledger: LedgerId,
    pub key: Hash,
}

/// What a validator's base chain lends to its other partitions. It never leaves the process.
#[derive(Clone)]
pub struct SealKeys {
    pub ledger: LedgerId,
    pub keys: Tree<String, Hash>,
    pub authority: Arc<Authority>,
}

/// It names the ledger, so that a partner can't have an account revealed by copying its tags.
pub fn tag(ledger: LedgerId, name: &str, identity: &Identity) -> Hash {
    Hash::of("chimera/2/seal-tag", &(ledger, name, identity))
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
        let Seals { closed, revealed, keys } = &mut self.summary.v2.seals;
        if let Some(key) = revealed.get(&sealed.id) {
            let Some(Item::Account(name, account)) = sealed.open(key) else { return };
            if self.summary.rules.proves_refusals() && (keys.size() < ACCOUNTS_MAX || keys.contains_key(&name)) {
                keys.insert_mut(name.clone(), *key);
            }
            if self.summary.account(&name) != Some(&account) {
                self.receive(Item::Account(name, account));
            }
        } else if closed.size() + revealed.size() < ACCOUNTS_MAX || closed.contains_key(&sealed.id) {
            closed.insert_mut(sealed.id, sealed);
        }
    }

    pub fn reveal(&mut self, key: &Hash) {
        let Seals { closed, revealed, .. } = &mut self.summary.v2.seals;
        if let Some(sealed) = closed.get(&id_of(key)).cloned() {
            closed.remove_mut(&sealed.id);
            revealed.insert_mut(sealed.id, *key);
            if let Some(Item::Account(name, _)) = sealed.open(key).filter(|_| self.summary.rules.proves_refusals()) {
                self.drop_alias(&sealed.id, &name);
            }
            self.receive_sealed(sealed);
        }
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
