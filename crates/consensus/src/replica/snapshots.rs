//! Makes snapshots, has them certified, prunes the log behind them, and downloads one when blocks are gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::{Application, Disk, Hash, Height, Identity, Quorum, Statement};

use super::Replica;
use super::leading::distinct;
use crate::tree::Tree;
use crate::{Manifest, Message, Note, Now, Output, Record, SnapshotJob};

const PIECES_IN_FLIGHT_MAX: usize = 8;
const PIECE_TIMEOUT: Duration = Duration::from_secs(1);
/// With no piece for this long, peers have probably moved on to a newer snapshot.
const DOWNLOAD_STALL: Duration = Duration::from_secs(4);

struct Download {
    manifest: Arc<Manifest>,
    quorum: Quorum,
    missing: BTreeSet<Hash>,
    asked: BTreeMap<Hash, (Identity, Duration)>,
    progressed_at: Duration,
}

#[derive(Default)]
pub(super) struct Snapshots {
    due: Option<SnapshotJob>,
    writing: bool,
    /// The newest snapshot on this disk.
    pub written: Option<Arc<Manifest>>,
    /// The newest snapshot on this disk that has a quorum, and the one before, which peers may still be fetching.
    certified: Option<(Arc<Manifest>, Quorum)>,
    previous: Option<Arc<Manifest>>,
    /// The newest quorum, whether or not this disk has its snapshot.
    quorum: Option<Quorum>,
    download: Option<Download>,
}

impl Snapshots {
    pub fn is_news(&self, statement: &Statement) -> bool {
        self.quorum.as_ref().is_none_or(|known| known.statement.height < statement.height)
    }

    pub fn newest_quorum(&self) -> Option<&Quorum> {
        self.quorum.as_ref()
    }

    pub fn is_downloading(&self) -> bool {
        self.download.is_some()
    }

    pub fn offer(&self) -> Option<Message> {
        self.certified.clone().map(|(manifest, quorum)| Message::Snapshot { manifest, quorum })
    }

    pub fn certified_manifest(&self) -> Option<Arc<Manifest>> {
        self.certified.as_ref().map(|(manifest, _)| manifest.clone())
    }

    pub fn certified_height(&self) -> Height {
        self.certified.as_ref().map_or(0, |(manifest, _)| manifest.header.draft.height)
    }

    /// The newest snapshot on this disk, if it still lacks its quorum.
    pub fn uncertified(&self) -> Option<&Arc<Manifest>> {
        self.written.as_ref().filter(|written| written.header.draft.height > self.certified_height())
    }

    pub fn set_certified(&mut self, manifest: Arc<Manifest>, quorum: Quorum) {
        self.previous = self.certified.replace((manifest, quorum)).map(|(previous, _)| previous);
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn queue_snapshot(&mut self, block: Hash) {
        let written = self.snapshots.written.as_ref().map_or(0, |manifest| manifest.header.draft.height);
        if let Some(node) = self.tree.get_mut(&block).filter(|node| node.height() > written) {
            self.snapshots.due =
                node.frozen.take().map(|frozen| SnapshotJob { header: node.block.header.clone(), frozen });
        }
        self.start_snapshot();
    }

    pub(super) fn start_snapshot(&mut self) {
        if let Some(job) = self.snapshots.due.take_if(|_| !self.snapshots.writing && self.replaying.is_none()) {
            self.snapshots.writing = true;
            self.outbox.emit(Output::Snapshot(job));
        }
    }

    /// Takes the result of a [`SnapshotJob`], whose pieces are all durable.
    pub fn snapshot_written(&mut self, manifest: Arc<Manifest>, now: Now) {
        self.cx.now = now;
        self.snapshots.writing = false;
        let statement = manifest.statement();
        if self.snapshots.written.as_ref().is_none_or(|old| old.header.draft.height < statement.height) {
            self.log(Record::Snapshot(manifest.clone()));
            self.app.snapshot_stored(&manifest.pieces);
            self.snapshots.written = Some(manifest);
            if self.cx.sets().voters(&statement.ballot).is_ok_and(|voters| voters.index_of(&self.cx.me).is_some()) {
                self.send_vote(statement);
            }
            self.certify_snapshot();
        }
        self.drop_unused_pieces();
        self.start_snapshot();
    }

    pub(super) fn on_snapshot_quorum(&mut self, quorum: Quorum) {
        if !quorum.statement.ballot.is_joint() || !self.snapshots.is_news(&quorum.statement) {
            return;
        }
        let mut to = self.cx.members.everyone().audience(&self.sides[&self.cx.ledgers()[0]].hubs, &self.cx.me);
        to.extend(self.gossip.subscribers(false));
        self.outbox.send(to, Message::Quorum(quorum.clone()));
        self.snapshots.quorum = Some(quorum);
        if self.replaying.is_none() {
            self.certify_snapshot();
        }
    }

    /// Once the snapshot on disk has its quorum, the log is needed only from the certified one before it.
    fn certify_snapshot(&mut self) {
        let Some((manifest, quorum)) = self.snapshots.written.clone().zip(self.snapshots.quorum.clone()) else {
            return;
        };
        if manifest.statement() != quorum.statement
            || self.snapshots.certified.as_ref().is_some_and(|(old, _)| *old == manifest)
        {
            return;
        }
        self.snapshots.set_certified(manifest.clone(), quorum.clone());
        self.archive.drop_up_to(self.snapshots.previous.as_ref().map_or(0, |previous| previous.header.draft.height));

        // All that outlives blocks is written again, behind the records that may go.
        let restated = self.log(Record::Snapshot(manifest));
        let tickets = distinct(self.sides.values().flat_map(|side| [&side.ticket, &side.best]).flatten());
        let rivals: Vec<_> = self.cx.members.rivals().cloned().map(Record::Rival).collect();
        let handovers = self.cx.sets().history().into_iter().map(Record::Handover).chain(rivals);
        let votes = [Record::Votes(self.acceptor.clone()), Record::Lost(self.lost_ledgers()), Record::Quorum(quorum)];
        for record in handovers.chain(tickets.into_iter().map(Record::Quorum)).chain(votes) {
            self.log(record);
        }
        let root = self.tree.root().hash;
        let unsettled = self.tree.nodes().filter(|node| node.hash != root).map(|node| node.position);
        self.disk.drop_before(unsettled.chain(self.archive.first_position()).fold(restated, u64::min));
        self.drop_unused_pieces();
    }

    fn drop_unused_pieces(&mut self) {
        let Snapshots { written, certified, previous, download, writing: false, .. } = &self.snapshots else { return };
        let manifests = [
            written.as_ref(),
            previous.as_ref(),
            certified.as_ref().map(|(m, _)| m),
            download.as_ref().map(|d| &d.manifest),
        ];
        self.disk.keep_pieces(manifests.into_iter().flatten().flat_map(|manifest| &manifest.pieces).copied().collect());
    }

    pub(super) fn on_fetch_piece(&mut self, from: Identity, hash: Hash) {
        // The asker's snapshot may be too old.
        if let Some(message) = self.disk.piece(&hash).map(Message::Piece).or_else(|| self.snapshots.offer()) {
            self.outbox.send([from], message);
        }
    }

    pub(super) fn on_snapshot(&mut self, from: Identity, manifest: Arc<Manifest>, mut quorum: Quorum) {
        let wanted = self.snapshots.download.as_ref().map_or(self.fetching.was_asked(&from), |download| {
            download.asked.values().any(|(peer, _)| *peer == from)
                && download.quorum.statement.height < quorum.statement.height
        });
        let height = manifest.header.draft.height;
        if !wanted || height <= self.tree.root().height() || manifest.statement() != quorum.statement {
            return;
        }
        if self.tree.contains(&manifest.header.hash()) {
            return self.fetching.skip_to(from, height, self.cx.now.monotonic);
        }
        if self.cx.members.unwrap_enclosed(&mut quorum)
            && self.is_of_every_ledger(&quorum)
            && self.cx.sets().verify(&quorum).is_ok()
        {
            // A piece that can be read may be about to be dropped, and one that is there may be damaged.
            let lacks = |hash: &Hash| !self.disk.has_piece(hash) || self.disk.piece(hash).is_none();
            let missing = manifest.pieces.iter().copied().filter(lacks).collect();
            let progressed_at = self.cx.now.monotonic;
            self.snapshots.download =
                Some(Download { manifest, quorum, missing, asked: BTreeMap::new(), progressed_at });
            self.download_pieces();
        }
    }

    pub(super) fn on_piece(&mut self, from: Identity, piece: Bytes) {
        let Some(download) = &mut self.snapshots.download else { return };
        let hash = Hash::of_bulk(&piece);
        if download.missing.remove(&hash) {
            download.asked.remove(&hash);
            download.progressed_at = self.cx.now.monotonic;
            self.disk.put_piece(hash, piece);
            self.ask_for_piece(Some(from));
            self.download_pieces();
        }
    }

    /// Asks for one more piece, of a peer that has just delivered or else of the next in turn.
    fn ask_for_piece(&mut self, peer: Option<Identity>) -> Option<()> {
        let download =
            self.snapshots.download.as_ref().filter(|download| download.asked.len() < PIECES_IN_FLIGHT_MAX)?;
        let hash = *download.missing.iter().find(|hash| !download.asked.contains_key(hash))?;
        let peer = peer.unwrap_or_else(|| self.next_peer());
        self.snapshots.download.as_mut()?.asked.insert(hash, (peer, self.cx.now.monotonic));
        self.outbox.send([peer], Message::FetchPiece(hash));
        Some(())
    }

    pub(super) fn download_pieces(&mut self) {
        let now = self.cx.now.monotonic;
        let Some(download) = &mut self.snapshots.download else { return };
        for (_, (peer, _)) in download.asked.extract_if(.., |_, (_, at)| now >= *at + PIECE_TIMEOUT) {
            self.fetching.pass_over(peer);
        }
        if !download.missing.is_empty() && now < download.progressed_at + DOWNLOAD_STALL {
            while self.ask_for_piece(None).is_some() {}
            return;
        }
        let Some(Download { manifest, quorum, missing, .. }) = self.snapshots.download.take() else { return };
        // Restoring must take no decision back. A chain that has passed the snapshot by is a forked ledger's.
        let ahead =
            manifest.header.draft.height > self.tree.root().height() && !self.tree.contains(&manifest.header.hash());
        if missing.is_empty() && ahead && self.restore(&manifest) {
            self.outbox.emit(Output::Restored);
            self.snapshots.quorum = Some(quorum);
            self.certify_snapshot();
            self.fetching.finish();
            let ledgers = self.cx.ledgers().to_vec();
            self.reoffer_pending(&ledgers);
        }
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
        self.tree = Tree::rooted_at(root, manifest.header.clone());
        self.archive.drop_up_to(height);
        self.orphans.drop_up_to(height);
        self.learning.restart_at(height, root);
        self.sides.values_mut().for_each(|side| (side.decided, side.latest) = ((height, root), root));
        (self.snapshots.written, self.snapshots.due) = (Some(manifest.clone()), None);
        true
    }
}
