//! Keeps in touch with peers, takes on followers, and turns from those that fail.

use chimera_types::{Disk, Identity, Signature};

use super::gossiping::gossiping;
use crate::durations::{FOLLOWER_LEASE, IDLE_HEARTBEAT_PROMISED, RENEWAL_INTERVAL};
use crate::facts::facts;
use crate::followers::KEYS_PER_FOLLOWER_MAX;
use crate::gossip;
use crate::{Note, Permit, rejoin};

steps! {
    Contacts<D>, built by contacts!;
    reads: cx, app, chain, executor, mempool, offers, pacemaker, quota, rejoin, storage, voter;
    changes: outbox, credentials, detector, extracts, fetcher, followers, gossip, overlay, penalties, proposer, reader,
        schedule, subscriptions;
}

impl<D: Disk> Contacts<'_, D> {
    /// `expects_block` is whether the state calls for one.
    pub fn keep_in_touch(&mut self, dormant: bool, expects_block: bool) {
        let renewal = self.detector.slowed(RENEWAL_INTERVAL);
        self.end_leases();
        self.detector.set_dormant(self.cx, dormant || self.proposer.is_dormant());
        // Its sources may not be slow, and a validator's lease has no time to spare.
        let renewal = if self.cx.mine().is_empty() { renewal.min(FOLLOWER_LEASE / 2) } else { RENEWAL_INTERVAL };
        let decided = self.chain.decided_heights().map(|(_, height)| height).sum();
        let awaited = (!dormant && self.awaits_news()).then_some(decided);
        let waited = self.subscriptions.waited(self.cx.now.monotonic, awaited);
        // A convoy's block comes only once it is decided, which takes twice as long as a proposal.
        let patience = if facts!(self).is_lent() { 2 * renewal } else { renewal };
        let is_served = waited < patience && self.cx.mine().is_empty() && self.has_started();
        if self.subscriptions.expire(self.cx.now.monotonic, renewal, is_served, dormant) {
            gossiping!(self).subscribe();
        }
        if dormant {
            return;
        }
        let leads_solo = self.proposer.ballots().any(|ballot| !ballot.is_joint());
        if gossiping!(self).with_gossip(|gossip, around| gossip.on_timer(around, leads_solo)) {
            let (facts, busy) =
                (facts!(self), expects_block || !self.mempool.is_empty() || self.reader.is_recent(self.cx));
            let peers = gossip::peers_to_probe(facts, |l| busy || facts.awaits_progress(self.app, self.mempool, l));
            self.detector.probe(self.cx, self.outbox, peers);
        }
    }

    pub fn end_leases(&mut self) {
        self.followers.on_timer(self.cx, self.detector.slowed(RENEWAL_INTERVAL) - RENEWAL_INTERVAL);
    }

    fn has_started(&self) -> bool {
        self.cx.ledgers().iter().all(|&ledger| rejoin::has_started(facts!(self), self.reader, ledger))
    }

    /// Whether a follower is owed a block, or a word from a leader.
    fn awaits_news(&self) -> bool {
        let (cx, detector) = (self.cx, &*self.detector);
        let is_in_touch = |&ledger: &_| {
            let leader = self.pacemaker.leader(cx, ledger);
            facts!(self).has_caught_up(ledger)
                && (detector.has_dormant_leader(cx, &leader)
                    || self.subscriptions.has_had_heartbeat(cx.now.monotonic, detector.slowed(IDLE_HEARTBEAT_PROMISED)))
        };
        cx.mine().is_empty()
            && (!self.mempool.is_empty()
                || self.reader.needs_news(cx, self.chain)
                || !self.pacemaker.is_joint()
                || !cx.ledgers().iter().all(is_in_touch))
    }

    pub fn on_follow(&mut self, from: Identity, proposals: bool, dormant: bool) {
        if let Some(submitter) = self.followers.submitter_of(self.cx, self.app, &from) {
            self.followers.subscribe(self.cx, from, submitter, proposals, dormant);
        }
        self.overlay.release(self.outbox, &from);
        if !dormant {
            self.proposer.on_inquiry(from);
        }
        gossiping!(self).send_status([from], false);
    }

    /// A key that isn't accepted is kept only once another has been, so it begins with an accepted one.
    pub fn on_introduction(&mut self, from: Identity, keys: &[(Identity, Signature)]) {
        let keys = &keys[..keys.len().min(KEYS_PER_FOLLOWER_MAX)];
        let (before, rest) =
            keys.split_at(keys.iter().position(|(key, _)| self.app.party_of(key).is_some()).unwrap_or(0));
        for (key, signature) in rest.iter().chain(before) {
            let heard_at = |peer: &Identity| self.detector.heard_at(peer);
            let evicted = self.followers.on_introduction(self.cx, self.app, (from, *key, signature), heard_at);
            evicted.iter().for_each(|peer| self.forget_unless_known(peer));
            // A message costs at most one check in vain.
            if !self.followers.keys_of(&from).contains(key) {
                break;
            }
        }
    }

    pub fn on_permit(&mut self, from: Identity, permit: &Permit) {
        let (heard_at, was_archive) =
            (|peer: &Identity| self.detector.heard_at(peer), self.followers.is_archive(self.app, &from));
        let evicted = self.followers.on_permit(self.cx, self.app, (from, permit), heard_at);
        evicted.iter().for_each(|peer| self.forget_unless_known(peer));
        if !was_archive && self.followers.is_archive(self.app, &from) {
            self.outbox.note(Note::FeedsArchive(from));
        }
    }

    pub fn on_broken(&mut self, peer: Identity) {
        // A follower may come back with fewer keys.
        self.followers.dismiss(&peer);
        self.extracts.drop_waiting_for(&peer);
        if !self.followers.knows(self.cx, self.app, &peer) {
            return self.forget_unless_known(&peer);
        }
        self.credentials.show_again(&peer);
        self.subscriptions.note_lost(&peer);
        if self.detector.on_broken(self.cx, peer) {
            self.followers.unsubscribe(&peer);
            self.fetcher.give_up_on(&peer);
            gossiping!(self).subscribe();
            self.schedule.step_at(self.cx.now.monotonic);
        }
    }

    pub fn forget_unless_known(&mut self, peer: &Identity) {
        if !self.followers.knows(self.cx, self.app, peer) {
            self.credentials.show_again(peer);
            self.detector.forget(peer);
            self.fetcher.forget(peer);
            self.gossip.forget(peer);
            self.penalties.forget(peer);
            self.reader.forget(peer);
        }
    }

    /// A validator has sent a bad extract. It may also just have missed one of this follower's credentials.
    pub fn turn_from(&mut self, validator: Identity, problem: String) {
        self.outbox.note(Note::BadExtract(validator, problem));
        self.extracts.distrust(validator, self.cx.now.monotonic);
        self.credentials.show_again(&validator);
        self.fetcher.pass_over(validator);
        gossiping!(self).subscribe();
    }
}
