//! Has snapshots written, compares them with what a quorum signs, and prunes the log behind them.

use std::sync::Arc;

use chimera_types::{Disk, Hash, Header, Height, Position, Quorum, Statement};

use super::{Storage, Surroundings};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::safety::chain::Chain;
use crate::sync::Certified;
use crate::{Manifest, Note, Output, Record, SnapshotJob};

impl<D: Disk> Storage<D> {
    pub(super) fn queue_snapshot(&mut self, outbox: &mut Outbox, chain: &mut Chain, block: Hash) {
        let is_new = |header: &Header| header.draft.height > self.snapshots.written_height();
        if let Some(header) = chain.tree().get(&block).map(|node| node.block.header.clone()).filter(is_new)
            && let Some(frozen) = chain.take_frozen(&block)
        {
            self.snapshots.queue(SnapshotJob { header, frozen });
        }
        self.start_snapshot(outbox);
    }

    pub fn start_snapshot(&mut self, outbox: &mut Outbox) {
        if !self.is_replaying()
            && let Some(job) = self.snapshots.next_job()
        {
            outbox.emit(Output::Snapshot(job));
        }
    }

    /// Takes the result of a [`SnapshotJob`]. Returns what this validator should sign for it, if anything.
    pub fn on_snapshot_written(&mut self, around: &mut Surroundings, manifest: Arc<Manifest>) -> Option<Statement> {
        let (cx, statement, is_newest) = (around.cx, manifest.statement(), self.snapshots.finish_job(&manifest));
        if is_newest {
            around.app.snapshot_stored(&manifest.pieces);
            Record::of_snapshot(&cx.config.timing, &manifest).for_each(|record| _ = self.log(record));
            if cx.mirrors {
                self.certify(around, Certified::by_follower(manifest));
            }
        }
        self.review_pieces();
        let votes = || cx.sets().voters(&statement.ballot).is_ok_and(|voters| voters.index_of(&cx.me).is_some());
        (is_newest && votes()).then_some(statement)
    }

    /// Returns whether it is news.
    pub fn on_snapshot_quorum(&mut self, cx: &Context, quorum: &Quorum) -> bool {
        let is_news = !cx.mirrors && quorum.statement.ballot.is_joint() && self.snapshots.is_news(&quorum.statement);
        if is_news {
            self.snapshots.note_quorum(quorum.clone());
        }
        is_news
    }

    /// Compares the newest snapshot with what a quorum has signed for its height. Returns that height if they differ.
    pub fn compare_snapshot(&mut self, around: &mut Surroundings) -> Option<Height> {
        let snapshot = self.snapshots.to_compare()?;
        if snapshot.manifest.statement() == snapshot.quorum.statement {
            self.certify(around, snapshot);
            return None;
        }
        // With this in the log, no restart builds on the wrong snapshot.
        self.log(Record::Quorum(snapshot.quorum.clone()));
        Some(snapshot.height())
    }

    /// The state was found wrong at `height`, and a snapshot from `least` up must replace it. Returns whether that is news.
    pub fn diverge(&mut self, outbox: &mut Outbox, height: Height, least: Height) -> bool {
        let is_news = !self.snapshots.has_diverged();
        if is_news {
            self.snapshots.diverge(least);
            outbox.note(Note::Diverged(height));
            if self.snapshots.awaits_new_one() {
                outbox.note(Note::DivergedWithoutSnapshot(height));
            }
        }
        is_news
    }

    /// Once a snapshot has its quorum, the log is needed only from the certified one before it.
    pub(super) fn certify(&mut self, around: &mut Surroundings, snapshot: Certified) {
        self.index.on_certified(snapshot.height());
        self.snapshots.set_certified(snapshot);
        self.review_pieces();
        let restated = self.restate(around);
        // The log may be all that can still replace a piece.
        if self.wanted_pieces.own() == 0 {
            self.index.drop_up_to(self.snapshots.previous_height());
            around.app.views().into_iter().for_each(|views| views.forget_extracts(self.index.floor()));
            let (tree, root) = (around.chain.tree(), around.chain.tree().root().hash);
            let unsettled = tree.nodes().filter(|node| node.hash != root).map(|node| node.position);
            let needed = unsettled.chain(self.index.positions_above(0)).chain(self.stranded.first_position());
            let first = needed.fold(restated, Position::min);
            self.leftovers.drop_before(first);
            self.wal.drop_before(first, &mut self.disk);
        }
        self.drop_unused_pieces(around);
    }

    pub fn drop_unused_pieces(&mut self, around: &mut Surroundings) {
        if around.has_started {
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
        self.wanted_pieces.want_first(self.listing.iter().flat_map(|listing| listing.missing()).collect());
        let given_up = self.wanted_pieces.want_only(own, downloaded.copied().filter(|hash| !self.disk.has_piece(hash)));
        self.drop_damaged_pieces(&given_up);
    }

    /// Otherwise those that aren't repaired would be reported again after each start.
    pub(super) fn drop_damaged_pieces(&mut self, pieces: &[Hash]) {
        for piece in pieces.iter().filter(|piece| !self.snapshots.relies_on(piece)) {
            self.disk.drop_damaged_piece(piece);
        }
    }
}
