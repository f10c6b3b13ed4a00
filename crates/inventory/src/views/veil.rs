//! How an opened partition keeps its accounts from each other's gateways, and how a mirror still finds its gaps.
//!
//! Its keys travel in [letters](crate::extracts::keys), and its accounts' parts and indexes lie in a secret order. A mirror
//! whose key is added to an account later couldn't see when that was first known. So it notes the last block that had no part
//! for it, and its first letter tells since when there may have been one.

use std::sync::Arc;

use chimera_ops::Author;
use chimera_types::{Hash, Height};

use crate::extracts::keys::Keys;
use crate::policy::authority::Authority;
use crate::state::mirrored::MirroredBook;
use crate::state::side::{Side, SideSummary};

impl Side {
    pub fn is_veiled(&self) -> bool {
        self.partition.is_opened() && self.summary.rules.veils_accounts()
    }

    /// What the block at this height, which has just been executed, tells of the keys.
    pub fn tell_keys(&mut self, old: &Arc<Authority>, height: Height) -> Keys {
        let new = self.summary.authority.clone();
        if Arc::ptr_eq(old, &new) {
            return Keys::Unchanged;
        } else if !self.is_veiled() {
            return Keys::between(Some(old), &new);
        }
        for name in new.accounts.keys().filter(|name| !old.accounts.contains_key(*name)) {
            self.summary.known_since.insert_mut(name.clone(), height);
        }
        Keys::veiled(Some(old), &new, &self.summary.known_since, self.letters_secret("block"))
    }

    /// All keys, for a snapshot. A validator's letters are written when its pieces are, on their thread.
    pub fn all_keys(&self, is_mirror: bool) -> impl FnOnce() -> Keys + Send + use<> {
        let (authority, since) = (self.summary.authority.clone(), self.summary.known_since.clone());
        let secret = (self.is_veiled() && !is_mirror).then(|| self.letters_secret("snapshot"));
        move || match secret {
            Some(secret) => Keys::veiled(None, &authority, &since, secret),
            None => Keys::between(None, &authority),
        }
    }

    fn letters_secret(&self, purpose: &str) -> Hash {
        Hash::of("chimera/6/letters", &(self.summary.v2.secret, self.ledger, purpose))
    }
}

impl MirroredBook {
    pub fn note_unshown(&mut self, parties: Vec<Author>, height: Height) {
        for party in parties {
            if let Author::Account(name) = party {
                self.unshown.insert(name, height);
            }
        }
    }

    /// Whether it lacks a part of the account from a time when all sides knew that. `None` if it can't tell yet.
    pub fn has_missed<'a>(&self, author: &Author, sides: impl Iterator<Item = &'a SideSummary>) -> Option<bool> {
        let Author::Account(name) = author else { return Some(false) };
        let Some(&unshown) = self.unshown.get(name) else { return Some(false) };
        let since = |side: &SideSummary| {
            side.authority.accounts.contains_key(name).then(|| side.known_since.get(name).copied().unwrap_or(0))
        };
        sides.map(since).try_fold(true, |has_missed, since| Some(since? <= unshown && has_missed))
    }
}
