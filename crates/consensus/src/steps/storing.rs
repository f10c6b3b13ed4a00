//! Moves the root up, and writes, compares, fetches and installs snapshots.

use std::sync::Arc;

use chimera_types::{Disk, Height, Identity, Quorum};

use super::contacts::contacts;
use super::gathering::gathering;
use super::gossiping::gossiping;
use super::rejoining::rejoining;
use super::submitting::submitting;
use super::voting::voting;
use crate::facts::facts;
use crate::rejoin;
use crate::safety::voter::Cast;
use crate::storage::{self, Offer, Storage};
use crate::sync::Certified;
use crate::{Manifest, Outline};

steps! {
    Storing<D>, built by storing!;
    reads: cx, pacemaker;
    changes: outbox, app, aggregator, ancestry, chain, credentials, detector, executor, extracts, fetcher, followers,
        gossip, mempool, offers, overlay, penalties, proposer, quota, reader, rejoin, schedule, storage, subscriptions,
        voter;
}

impl<D: Disk> Storing<'_, D> {
    pub fn with_storage<T>(&mut self, step: impl FnOnce(&mut Storage<D>, &mut storage::Surroundings) -> T) -> T {
        let has_started =
            self.cx.ledgers().iter().all(|&ledger| rejoin::has_started(facts!(self), self.reader, ledger));
        let Self { storage, cx, voter, rejoin, pacemaker, detector, outbox, chain, fetcher, .. } = self;
        let (app, ancestry, penalties) = (&mut *self.app, &mut *self.ancestry, &mut *self.penalties);
        #[rustfmt::skip]
        let around = &mut storage::Surroundings {
            cx, voter, rejoin, pacemaker, detector, has_started, outbox, app, chain, fetcher, ancestry, penalties,
        };
        step(storage, around)
    }

    pub fn on_timer(&mut self) {
        self.with_storage(Storage::look_for_damage);
        // Peers don't serve a validator that has left. What it lacks stays noted, in case it joins again.
        if !self.cx.members.has_left() {
            self.fetch_pieces();
            self.with_storage(Storage::advance_repair);
        }
        self.with_storage(Storage::repeat_votes);
        let unheard = self.storage.vouchers().take_unheard();
        if !unheard.is_empty() {
            gossiping!(self).send_status(unheard, true);
        }
    }

    /// Moves the root up, and what lies below it into the index.
    pub fn prune(&mut self) {
        let Some((height, root)) = self.chain.due_root() else { return };
        self.storage.on_settled(self.outbox, self.chain, (height, root));
        self.quota.on_pruned(&self.chain.prune());
        self.app.prune(&root);
        self.voter.forget_below(height);
        self.executor.on_new_root(self.chain);
    }

    pub fn review_quota(&mut self) {
        if self.quota.on_certified(self.storage.snapshots().certified_height()) {
            self.chain.forget_dead();
        }
        self.quota.review(self.cx, self.outbox, self.chain.tree(), self.chain.blocks_with_quorums());
        if let Some(written) = self.storage.snapshots().uncertified().filter(|_| !self.cx.mine().is_empty())
            && self.quota.take_snapshot_vote(self.cx.now.monotonic)
        {
            let statement = written.statement();
            voting!(self).send(Cast::of_snapshot(statement));
        }
    }

    pub fn on_snapshot_written(&mut self, manifest: Arc<Manifest>) {
        if let Some(statement) = self.with_storage(|storage, around| storage.on_snapshot_written(around, manifest)) {
            voting!(self).send(Cast::of_snapshot(statement));
        }
        self.compare_snapshot();
        self.with_storage(Storage::drop_unused_pieces);
        self.storage.start_snapshot(self.outbox);
    }

    pub fn on_snapshot_quorum(&mut self, quorum: &Quorum) {
        if self.storage.on_snapshot_quorum(self.cx, quorum) {
            gathering!(self).announce_snapshot(quorum);
            self.compare_snapshot();
        }
    }

    fn compare_snapshot(&mut self) {
        self.with_storage(Storage::compare_snapshot).into_iter().for_each(|height| self.diverge(height, height));
    }

    /// The state was found wrong at `height`. Nothing is voted on or answered until a snapshot from `least` up replaces it.
    pub fn diverge(&mut self, height: Height, least: Height) {
        if self.storage.diverge(self.outbox, height, least) {
            rejoining!(self).start_over();
        }
    }

    pub fn on_offer(&mut self, from: Identity, offer: Offer) {
        self.fetcher.take_question(&from);
        match self.with_storage(|storage, around| storage.on_offer(around, from, offer)) {
            Ok(false) => return,
            Ok(true) => {}
            Err(problem) => contacts!(self).turn_from(from, problem),
        }
        self.fetch_pieces();
    }

    pub fn on_outline(&mut self, from: Identity, outline: Outline) {
        self.fetcher.take_question(&from);
        if self.with_storage(|storage, around| storage.on_outline(around, from, outline)) {
            self.fetch_pieces();
        }
    }

    pub fn on_piece(&mut self, from: Identity, piece: bytes::Bytes) {
        if self.with_storage(|storage, around| storage.on_piece(around, from, piece)) {
            self.fetch_pieces();
        }
    }

    fn fetch_pieces(&mut self) {
        if let Err((from, problem)) = self.with_storage(Storage::end_listing) {
            contacts!(self).turn_from(from, problem);
        }
        if let Some(snapshot) = self.with_storage(Storage::end_download) {
            self.install(snapshot);
            self.with_storage(Storage::resume_own_download);
        }
        self.with_storage(Storage::ask_for_pieces);
    }

    fn install(&mut self, snapshot: Certified) {
        if facts!(self).keeps_dropped_blocks() {
            return;
        }
        let logged = self.storage.logged_above(self.chain.tree(), snapshot.height());
        let doubted = self.ancestry.doubted(self.cx, self.chain.tree(), &snapshot.manifest.header);
        if !self.restore(&snapshot.manifest) {
            return;
        }
        // For a ledger that hasn't vouched, this may be another past. It counts once it has led to that ledger's handover.
        if doubted.into_iter().any(|ledger| self.rejoin.is_ready(ledger)) {
            rejoining!(self).start_over();
        }
        self.with_storage(|storage, around| storage.on_installed(around, snapshot, logged));
        submitting!(self).on_new_leaders(self.cx.ledgers());
    }

    pub fn restore(&mut self, manifest: &Arc<Manifest>) -> bool {
        let is_restored = self.storage.restore(self.outbox, self.app, self.chain, manifest);
        if is_restored {
            self.executor.on_new_root(self.chain);
            self.quota.on_restored();
        }
        is_restored
    }
}
