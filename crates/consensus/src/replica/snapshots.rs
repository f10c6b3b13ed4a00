//! Makes snapshots, has them certified, prunes the log behind them, and installs one when blocks are gone or the state
//! is wrong.

use std::sync::Arc;

use bytes::Bytes;
use chimera_types::{Application, Disk, Hash, Header, Height, Identity, Position, Quorum};

use super::Replica;
use super::mirroring::self_certified;
use crate::safety::tree::Node;
use crate::sync::{Archive, Certified};
use crate::{Manifest, Message, Note, Now, Output, Record, SnapshotJob, Standing};

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn queue_snapshot(&mut self, block: Hash) {
        let is_new = |header: &Header| header.draft.height > self.snapshots.written_height();
        if let Some(header) = self.block(&block).map(|block| block.header.clone()).filter(is_new)
            && let Some(frozen) = self.chain.take_frozen(&block)
        {
            self.snapshots.queue(SnapshotJob { header, frozen });
        }
        self.start_snapshot();
    }

    pub(super) fn start_snapshot(&mut self) {
        if self.replaying.is_none()
            && let Some(job) = self.snapshots.next_job()
        {
            self.outbox.emit(Output::Snapshot(job));
        }
    }

    /// Takes the result of a [`SnapshotJob`], whose pieces are all durable.
    pub fn snapshot_written(&mut self, manifest: Arc<Manifest>, now: Now) {
        self.cx.now = now;
        if self.snapshots.finish_job(&manifest) {
            let statement = manifest.statement();
            self.app.snapshot_stored(&manifest.pieces);
            self.log(Record::Snapshot(manifest.clone()));
            if self.cx.mirrors {
                self.certify(self_certified(manifest));
            }
            if self.cx.sets().voters(&statement.ballot).is_ok_and(|voters| voters.index_of(&self.cx.me).is_some()) {
                self.send_vote(statement);
            }
        }
        self.review_pieces();
        self.compare_snapshot();
        self.drop_unused_pieces();
        self.start_snapshot();
    }

    pub(super) fn on_snapshot_quorum(&mut self, quorum: Quorum) {
        if self.cx.mirrors || !quorum.statement.ballot.is_joint() || !self.snapshots.is_news(&quorum.statement) {
            return;
        }
        let mut to = self.overlay.route(self.cx.ledgers()[0]).audience(self.cx.members.everyone(), &self.cx.me);
        to.extend(self.followers.subscribers(false));
        self.outbox.send(to, Message::Quorum(quorum.clone()));
        self.snapshots.note_quorum(quorum);
        self.compare_snapshot();
    }

    /// Compares the newest snapshot with what a quorum has signed for that height.
    fn compare_snapshot(&mut self) {
        let Some(snapshot) = self.snapshots.to_compare() else { return };
        if snapshot.manifest.statement() == snapshot.quorum.statement {
            return self.certify(snapshot);
        }
        // With this in the log, no restart builds on the wrong snapshot.
        self.log(Record::Quorum(snapshot.quorum.clone()));
        self.diverge(snapshot.height(), snapshot.height());
    }

    /// The state was found wrong at `height`. Nothing is voted on or answered until a snapshot from `least` up replaces it.
    pub(super) fn diverge(&mut self, height: Height, least: Height) {
        if !self.snapshots.has_diverged() {
            self.snapshots.diverge(least);
            self.outbox.note(Note::Diverged(height));
            self.start_over();
        }
    }

    /// Once a snapshot has its quorum, the log is needed only from the certified one before it.
    fn certify(&mut self, snapshot: Certified) {
        self.archive.on_certified(snapshot.height());
        self.snapshots.set_certified(snapshot);
        self.review_pieces();
        let restated = self.restate();
        // The log may be all that can still replace a piece.
        if self.wanted_pieces.own() == 0 {
            self.archive.drop_up_to(self.snapshots.previous_height());
            self.app.views().into_iter().for_each(|views| views.forget_extracts(self.archive.floor()));
            let root = self.chain.tree().root().hash;
            let unsettled = self.chain.tree().nodes().filter(|node| node.hash != root).map(|node| node.position);
            let needed = unsettled.chain(self.archive.positions_above(0)).chain(self.stranded.first_position());
            self.wal.drop_before(needed.fold(restated, Position::min), &mut self.disk);
        }
        self.drop_unused_pieces();
    }

    fn drop_unused_pieces(&mut self) {
        if self.cx.ledgers().iter().all(|&ledger| self.has_started(ledger)) {
            self.snapshots.on_caught_up();
        }
        if let Some(keep) = self.snapshots.pieces_to_keep() {
            self.disk.keep_pieces(keep);
        }
    }

    /// Finds the pieces that this disk should have, or is downloading, and lacks.
    pub(super) fn review_pieces(&mut self) {
        let own = self.snapshots.own_pieces().copied().filter(|hash| !self.disk.has_piece(hash)).collect();
        let downloaded = self.snapshots.downloading().into_iter().flat_map(|snapshot| &snapshot.manifest.pieces);
        let given_up = self.wanted_pieces.want_only(own, downloaded.copied().filter(|hash| !self.disk.has_piece(hash)));
        self.drop_damaged_pieces(&given_up);
    }

    /// Otherwise those that aren't repaired would be reported again after each start.
    pub(super) fn drop_damaged_pieces(&mut self, pieces: &[Hash]) {
        for piece in pieces.iter().filter(|piece| !self.snapshots.relies_on(piece)) {
            self.disk.drop_damaged_piece(piece);
        }
    }

    pub(super) fn on_fetch_piece(&mut self, from: Identity, hash: Hash) {
        if self.export_piece(from, &hash) {
            return;
        }
        // The asker's snapshot may be too old.
        if let Some(message) = self.disk.piece(&hash).map(Message::Piece).or_else(|| self.snapshots.offer()) {
            self.outbox.send([from], message);
        }
    }

    pub(super) fn on_snapshot(
        &mut self,
        from: Identity,
        manifest: Arc<Manifest>,
        mut quorum: Quorum,
        guide: Option<Bytes>,
    ) {
        let height = manifest.header.draft.height;
        // Peers may have dropped the blocks that the archive has lost. Their snapshot then stands in for those.
        if self.archive.take_answer(&from)
            && height > self.snapshots.certified_height()
            && self.archive.knows(&manifest.header.hash())
            && manifest.statement() == quorum.statement
            && quorum.enclosed.is_empty()
            && self.is_of_every_ledger(&quorum)
            && self.cx.sets().verify(&quorum).is_ok()
        {
            return self.certify(Certified { manifest, quorum });
        }
        let for_blocks = !self.snapshots.holds_up_blocks() && self.fetching.was_asked(&from);
        let for_pieces = self.snapshots.downloading().is_some() && self.wanted_pieces.was_asked(&from);
        let asked = self.snapshots.take_offer(&from) || for_blocks || for_pieces;
        let newer = self.snapshots.downloading().is_none_or(|old| old.height() < height);
        self.wanted_pieces.on_refusal(&from, self.cx.now.monotonic);
        if !asked || !newer || guide.is_some() != self.cx.mirrors || manifest.statement() != quorum.statement {
            return;
        }
        if !self.would_install(&manifest) {
            if for_blocks && height > self.chain.tree().root().height() {
                self.fetching.skip_to(from, height, self.cx.now.monotonic);
            }
        } else if self.ancestry.trusts_snapshot(&self.cx, self.chain.tree(), &manifest.header)
            && self.cx.members.unwrap_enclosed(&mut quorum)
            && self.is_of_every_ledger(&quorum)
            && self.cx.members.can_afford(&quorum)
            && self.cx.sets().verify(&quorum).is_ok()
        {
            let share = guide.map(|guide| self.share_of(from, &manifest, &guide));
            share
                .unwrap_or(Some(Certified { manifest, quorum }))
                .into_iter()
                .for_each(|snapshot| self.download(snapshot));
            self.fetch_pieces();
        }
    }

    /// Restoring must take no decision back, unless the state is wrong. A chain that has passed the snapshot by is a
    /// forked ledger's.
    pub(super) fn would_install(&self, Manifest { header, .. }: &Manifest) -> bool {
        match self.snapshots.has_diverged() {
            true => self.snapshots.ends_divergence(header.draft.height),
            false => {
                header.draft.height > self.chain.tree().root().height() && !self.chain.tree().contains(&header.hash())
            }
        }
    }

    pub(super) fn download(&mut self, snapshot: Certified) {
        // Reading finds the damaged ones, which then count as absent.
        snapshot.manifest.pieces.iter().for_each(|hash| drop(self.disk.piece(hash)));
        self.snapshots.begin_download(snapshot, self.cx.now.monotonic);
        self.review_pieces();
    }

    pub(super) fn on_piece(&mut self, from: Identity, piece: Bytes) {
        if self.wanted_pieces.is_empty() {
            return;
        }
        let hash = Hash::of_bulk(&piece);
        if self.wanted_pieces.receive(&hash) {
            self.snapshots.note_progress(self.cx.now.monotonic);
            self.disk.put_piece(hash, piece);
            self.ask_for_piece(Some(from));
            if self.wanted_pieces.is_empty() {
                self.fetch_pieces();
            }
        }
    }

    /// Asks for one more piece, of a peer that has just delivered or else of the next in turn.
    fn ask_for_piece(&mut self, peer: Option<Identity>) -> Option<()> {
        let hash = self.wanted_pieces.next()?;
        let peer = peer.unwrap_or_else(|| self.next_peer());
        self.wanted_pieces.note_asked(hash, peer, self.cx.now.monotonic);
        self.outbox.send([peer], Message::FetchPiece(hash));
        Some(())
    }

    /// Keeps the questions for pieces going, and installs a download that has all of its own.
    pub(super) fn fetch_pieces(&mut self) {
        let now = self.cx.now.monotonic;
        self.wanted_pieces.expire(now).into_iter().for_each(|peer| self.fetching.pass_over(peer));
        let is_whole = |snapshot: &Certified| !snapshot.manifest.pieces.iter().any(|p| self.wanted_pieces.contains(p));
        let whole = self.snapshots.downloading().is_some_and(is_whole);
        let useful = self.snapshots.downloading().is_some_and(|snapshot| self.would_install(&snapshot.manifest));
        if (whole || !useful || self.snapshots.has_stalled(now))
            && let Some(snapshot) = self.snapshots.end_download()
        {
            if whole && useful {
                self.install(snapshot);
            }
            self.review_pieces();
            self.resume_own_download();
        }
        if self.snapshots.needs_offer(now) {
            // No piece has this hash, so the peer answers with its snapshot.
            let peer = self.next_peer();
            self.snapshots.note_offer_asked(peer, now);
            self.outbox.send([peer], Message::FetchPiece(Hash::ZERO));
        }
        while self.ask_for_piece(None).is_some() {}
    }

    /// If damage kept the disk's own certified snapshot from being restored, that follows once it is repaired.
    pub(super) fn resume_own_download(&mut self) {
        let awaited = |own: &&Certified| self.wanted_pieces.own() > 0 && self.would_install(&own.manifest);
        if let Some(own) = self.snapshots.certified().filter(awaited).cloned() {
            self.download(own);
        }
    }

    fn install(&mut self, snapshot: Certified) {
        // After a divergence the blocks above the snapshot are here already, and are executed again.
        let mut nodes: Vec<_> =
            self.chain.tree().nodes().filter(|node| node.hash != self.chain.tree().root().hash).collect();
        nodes.retain(|node| self.snapshots.has_diverged() && node.height() > snapshot.height());
        nodes.sort_by_key(|node| node.height());
        let logged: Vec<_> = self
            .archive
            .positions_above(snapshot.height())
            .chain(nodes.into_iter().flat_map(Node::positions))
            .collect();
        let (block, mut doubted) = (snapshot.manifest.header.hash(), snapshot.manifest.header.draft.sets());
        doubted.retain(|&set| {
            self.cx.mine().contains(&set.ledger) && !self.ancestry.trusts(&self.cx, self.chain.tree(), set, &block)
        });
        if !self.restore(&snapshot.manifest) {
            return;
        }
        // For a ledger that hasn't vouched, this may be another past. It counts once it has led to that ledger's handover.
        if doubted.iter().any(|set| self.sides[&set.ledger].standing == Standing::Ready) {
            self.start_over();
        }
        self.stranded.replay_later(logged);
        self.outbox.emit(Output::Restored);
        self.certify(snapshot);
        self.fetching.finish();
        let ledgers = self.cx.ledgers().to_vec();
        self.with_mempool(|mempool, around| mempool.on_new_leaders(around, &ledgers));
    }

    /// Replaces the state and the tree with a snapshot whose pieces are on disk.
    pub(super) fn restore(&mut self, manifest: &Arc<Manifest>) -> bool {
        let mut read = 0;
        let mut pieces = self.disk.pieces_in_order(&manifest.pieces).inspect(|_| read += 1);
        let restored = self.app.restore(&manifest.header, &mut pieces);
        drop(pieces);
        if let Err(problem) = restored {
            self.outbox.note(Note::BadSnapshot(format!("after {read} of {} pieces: {problem}", manifest.pieces.len())));
            return false;
        }
        let (height, root) = (manifest.header.draft.height, manifest.header.hash());
        self.chain.restart_at(manifest.header.clone());
        self.archive = Archive::above(height);
        self.orphans.drop_up_to(height);
        self.stranded.release(&root);
        self.stranded.drop_up_to(height);
        self.quota.on_restored();
        self.sides.values_mut().for_each(|side| side.latest = root);
        self.snapshots.on_restored(manifest);
        true
    }
}
