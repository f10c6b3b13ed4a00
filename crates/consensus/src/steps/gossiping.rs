//! Tells peers where this replica stands, and which of them it follows.

use chimera_types::{Disk, Identity};

use crate::facts::facts;
use crate::gossip::{self, Gossip};

steps! {
    Gossiping<D>, built by gossiping!;
    reads: cx, app, chain, detector, executor, extracts, followers, offers, overlay, pacemaker, quota, rejoin, storage,
        voter;
    changes: outbox, gossip, reader, subscriptions;
}

impl<D: Disk> Gossiping<'_, D> {
    pub fn with_gossip<T>(&mut self, step: impl FnOnce(&mut Gossip, &mut gossip::Surroundings) -> T) -> T {
        let around = &mut gossip::Surroundings { facts: facts!(self), app: self.app, outbox: self.outbox };
        step(self.gossip, around)
    }

    pub fn send_status(&mut self, to: impl IntoIterator<Item = Identity>, reply: bool) {
        self.with_gossip(|gossip, around| gossip.send_status(around, to, reply));
    }

    /// Exchanges statuses with a peer that seems to know more or less than this replica.
    pub fn prompt(&mut self, peer: Identity) {
        self.with_gossip(|gossip, around| gossip.send_unasked(around, peer, true));
    }

    /// The same, for a peer that knows less.
    pub fn inform(&mut self, peer: Identity) {
        self.with_gossip(|gossip, around| gossip.send_unasked(around, peer, false));
    }

    pub fn subscribe(&mut self) {
        self.subscriptions.update(facts!(self), self.outbox, self.extracts, self.reader.is_recent(self.cx));
    }

    pub fn begin_read(&mut self) -> u64 {
        let (was_idle, id) = (!self.reader.is_recent(self.cx), self.reader.begin(self.cx));
        if was_idle {
            self.subscribe();
        }
        id
    }
}
