//! How a follower shows that an admitted account stands behind it.

use chimera_types::{Application, Disk, Identity, Party, Secret, Signature};

use super::Replica;
use crate::followers::credential;
use crate::{Message, Output};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether `peer` is in a ledger's latest set, or the one before.
    pub fn is_validator(&self, peer: &Identity) -> bool {
        self.cx.members.is_validator(peer)
    }

    /// The account or operator by whose right `peer` follows.
    pub fn account_of(&self, peer: &Identity) -> Option<Party> {
        self.followers.party_of(&self.app, peer)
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
            let signature =
                self.cx.config.network.scheme().sign(account, &credential(&self.cx.config.network, &self.cx.me));
            let message = Message::Introduce { account: account.identity(), signature };
            Output::Send { to: to.clone(), message, durable: false }
        };
        // A validator keeps a key that it doesn't accept only once another has been, so the first ones go twice.
        let keys = &self.cx.config.accounts;
        keys.iter().chain(&keys[..keys.len() - 1]).filter(|_| !to.is_empty()).map(introduce).collect()
    }

    pub(super) fn on_introduction(&mut self, from: Identity, key: Identity, signature: &Signature) {
        let heard_at = |peer: &Identity| self.detector.heard_at(peer);
        let evicted = self.followers.on_introduction(&self.cx, &self.app, (from, key, signature), heard_at);
        if let Some(peer) = evicted.filter(|peer| !self.is_validator(peer)) {
            self.peers.remove(&peer);
            self.detector.forget(&peer);
        }
    }
}
