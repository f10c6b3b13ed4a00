//! Gives the mempool this replica's entries and its peers', and tells it who leads.

use chimera_types::{Disk, Entry, Hash, Identity, LedgerId, Transit};

use super::gossiping::gossiping;
use crate::facts::facts;
use crate::gossip;
use crate::mempool::{self, Mempool, Refusal, Submitter};

steps! {
    Submitting<D>, built by submitting!;
    reads: cx, chain, detector, executor, extracts, followers, offers, overlay, pacemaker, proposer, quota, rejoin,
        storage, voter;
    changes: outbox, app, gossip, mempool, reader, schedule, subscriptions;
}

impl<D: Disk> Submitting<'_, D> {
    fn with_mempool<T>(&mut self, step: impl FnOnce(&mut Mempool, &mut mempool::Surroundings) -> T) -> T {
        let (routes, patience) = (facts!(self).routes(), self.detector.patience(self.cx));
        let Self { mempool, cx, outbox, chain, quota, .. } = self;
        step(
            mempool,
            &mut mempool::Surroundings { cx, outbox, app: self.app, tree: chain.tree(), quota, routes, patience },
        )
    }

    pub fn submit(&mut self, entry: Entry) -> Result<Hash, Refusal> {
        self.submit_after(entry, Vec::new())
    }

    pub fn submit_after(&mut self, entry: Entry, awaited: Vec<Transit>) -> Result<Hash, Refusal> {
        self.with_mempool(|mempool, around| mempool.submit(around, entry, awaited))
    }

    pub fn carry(&mut self, entry: Entry, at_once: bool) -> Result<Hash, Refusal> {
        self.with_mempool(|mempool, around| mempool.carry(around, entry, at_once))
    }

    /// One of the next leaders keeps an entry too. Any validator passes a follower's on, since only that follower may have
    /// lost the leader.
    pub fn on_submit(&mut self, from: Identity, entry: Entry, awaited: Vec<Transit>) {
        let leads = self.proposer.leads_any() || facts!(self).is_captain();
        if !leads {
            gossiping!(self).prompt(from);
        }
        let keeps = leads || self.cx.ledgers().iter().any(|&ledger| self.pacemaker.may_lead_soon(self.cx, ledger));
        if let Some(submitter) = self.followers.submitter_of(self.cx, self.app, &from)
            && (keeps || (!self.cx.mine().is_empty() && self.mempool.would_pass_on(submitter)))
        {
            self.queue(from, submitter, entry, awaited);
        }
    }

    pub fn queue(&mut self, from: Identity, submitter: Submitter, entry: Entry, awaited: Vec<Transit>) {
        self.with_mempool(|mempool, around| mempool.on_submit(around, from, submitter, entry, awaited));
    }

    pub fn on_no_room(&mut self, from: Identity, hash: &Hash) {
        self.with_mempool(|mempool, around| mempool.on_no_room(around, from, hash));
    }

    pub fn on_complaint(&mut self, from: Identity, entry: Entry) {
        let hash = entry.hash();
        if gossip::should_tell_complainer(self.cx, &from, &hash) {
            gossiping!(self).prompt(from);
        }
        if let Some(submitter) = self.followers.submitter_of(self.cx, self.app, &from) {
            self.with_mempool(|mempool, around| mempool.on_complaint(around, from, submitter, entry, hash));
        }
    }

    pub fn on_reading(&mut self) {
        for no_op in self.reader.no_ops_if_stuck(facts!(self)) {
            if !self.mempool.contains(&no_op.hash()) && self.submit(no_op).is_ok() {
                self.schedule.want_tick();
            }
        }
    }

    pub fn on_new_leaders(&mut self, ledgers: &[LedgerId]) {
        self.with_mempool(|mempool, around| mempool.on_new_leaders(around, ledgers));
    }

    pub fn on_timer(&mut self) {
        self.with_mempool(|mempool, around| {
            mempool.on_heirs(around.cx, around.routes.values().filter_map(|route| route.heir).collect());
            mempool.on_timer(around);
        });
    }
}
