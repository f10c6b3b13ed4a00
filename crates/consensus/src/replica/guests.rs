//! How a follower shows that an admitted account stands behind it.

use chimera_types::{Application, Disk, Hash, Identity, Secret, Signature};

use super::Replica;
use crate::{Message, Output};

const FOLLOWERS_PER_ACCOUNT_MAX: usize = 128;

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether `peer` is in a ledger's latest set, or the one before.
    pub fn is_validator(&self, peer: &Identity) -> bool {
        self.cx.members.is_validator(peer)
    }

    /// The key of the account or operator by whose right `peer` follows.
    pub fn account_of(&self, peer: &Identity) -> Option<Identity> {
        Some(*self.guests.get(peer).unwrap_or(peer)).filter(|account| self.app.may_follow(account))
    }

    fn credential_digest(&self, follower: &Identity) -> Hash {
        Hash::of("chimera/1/follower", &(self.cx.config.network.id(), follower))
    }

    /// This follower's credentials, for those of `peers` that may not have them.
    pub(super) fn introduction_to(&mut self, peers: &[Identity]) -> Vec<Output> {
        if self.cx.config.accounts.is_empty() {
            return Vec::new();
        }
        let is_new = |peer: &Identity| !self.peers.get(peer).is_some_and(|peer| peer.introduced);
        let to: Vec<_> =
            peers.iter().copied().filter(|peer| self.cx.members.is_validator(peer) && is_new(peer)).collect();
        to.iter().for_each(|&peer| self.peers.entry(peer).or_default().introduced = true);
        let introduce = |account: &Secret| {
            let signature = self.cx.config.network.scheme().sign(account, &self.credential_digest(&self.cx.me));
            let message = Message::Introduce { account: account.identity(), signature };
            Output::Send { to: to.clone(), message, durable: false }
        };
        self.cx.config.accounts.iter().filter(|_| !to.is_empty()).map(introduce).collect()
    }

    pub(super) fn on_introduction(&mut self, from: Identity, account: Identity, signature: &Signature) {
        let known = self.guests.get(&from) == Some(&account);
        if known
            || !self.app.may_follow(&account)
            || !self.cx.config.network.scheme().signed(&account, &self.credential_digest(&from), signature)
        {
            return;
        }
        // An operator could otherwise bring in more with each new key.
        for (guest, _) in self.guests.extract_if(.., |_, account| !self.app.may_follow(account)) {
            if !self.cx.members.is_validator(&guest) {
                self.peers.remove(&guest);
            }
        }
        let fellows: Vec<_> =
            self.guests.iter().filter(|(_, other)| **other == account).map(|(guest, _)| *guest).collect();
        let heard_at = |guest: &&Identity| self.peers.get(guest).and_then(|peer| peer.heard_at);
        if let Some(quietest) =
            fellows.iter().min_by_key(heard_at).filter(|_| fellows.len() >= FOLLOWERS_PER_ACCOUNT_MAX)
        {
            self.guests.remove(quietest);
            self.peers.remove(quietest);
        }
        self.guests.insert(from, account);
    }
}
