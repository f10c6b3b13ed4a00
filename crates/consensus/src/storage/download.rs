//! Fetches a peer's snapshot and installs it, when blocks are gone or the state is wrong.

use std::sync::Arc;

use bytes::Bytes;
use chimera_types::{Application, Disk, Hash, Header, Height, Identity, Kind, Position, Quorum};

use super::{Storage, Surroundings};
use crate::outbox::Outbox;
use crate::safety::chain::Chain;
use crate::safety::tree::{Node, Tree};
use crate::sync::{BlockIndex, Certified, Inquiry, Vouchers};
use crate::{Manifest, Message, Note, Output, Record};

const FALSE_GUIDE: &str = "the guide is not that of the snapshot";

/// A peer's snapshot, whose quorum hasn't been checked.
pub(crate) struct Offer {
    pub manifest: Arc<Manifest>,
    pub quorum: Quorum,
    /// For a follower: what leads from the snapshot's pieces to those of its own share.
    pub guide: Option<Bytes>,
}

/// The questions that an offer answers.
#[derive(Clone, Copy)]
pub(super) struct Occasion {
    pub from: Identity,
    for_repair: bool,
    for_blocks: bool,
    /// For blocks, for a piece, or for the offer itself.
    for_state: bool,
}

/// What a peer's snapshot is good for.
#[derive(PartialEq)]
pub(super) enum Purpose {
    /// Peers may have dropped the blocks that the index has lost. Their snapshot then stands in for those. A follower
    /// has none of its pieces, and so waits for its own.
    StandIn,
    Install,
    /// See [`Record::Endorsement`].
    Endorse,
}

impl<D: Disk> Storage<D> {
    /// Returns whether a download has begun, or that the guide was false.
    pub fn on_offer(&mut self, around: &mut Surroundings, from: Identity, offer: Offer) -> Result<bool, String> {
        self.vouchers.note_offer(around.cx, from, &offer.quorum);
        let occasion = self.take_questions(around, from);
        self.take_offer(around, occasion, offer)
    }

    pub(super) fn take_questions(&mut self, around: &Surroundings, from: Identity) -> Occasion {
        let for_repair = self.index.take_answer(&from);
        let for_blocks = !self.snapshots.holds_up_blocks() && around.fetcher.was_asked(&from);
        let for_pieces = self.snapshots.downloading().is_some() && self.wanted_pieces.was_asked(&from);
        let for_state = self.snapshots.take_offer(&from) || for_blocks || for_pieces;
        self.wanted_pieces.on_refusal(&from, around.cx.now.monotonic);
        Occasion { from, for_repair, for_blocks, for_state }
    }

    pub(super) fn take_offer(
        &mut self,
        around: &mut Surroundings,
        occasion: Occasion,
        Offer { manifest, mut quorum, guide }: Offer,
    ) -> Result<bool, String> {
        let Some(purpose) = self.purpose_of(around, occasion, &manifest.header, &mut quorum) else { return Ok(false) };
        if manifest.statement() != quorum.statement || guide.is_some() != around.cx.mirrors {
            around.fetcher.pass_over(occasion.from);
            return Ok(false);
        } else if purpose == Purpose::StandIn {
            self.certify(around, Certified { manifest, quorum });
            return Ok(false);
        } else if let Some(guide) = guide.clone().filter(|_| purpose == Purpose::Endorse) {
            around.app.views().and_then(|views| views.open_guide(&manifest.pieces, &guide)).ok_or(FALSE_GUIDE)?;
            self.snapshots.note_endorsement();
            self.log(Record::Endorsement { manifest, quorum, guide });
            return Ok(false);
        }
        let share = guide.map(|guide| self.share_of(around.app, &manifest, &guide)).transpose()?;
        self.download(around, share.unwrap_or(Certified { manifest, quorum }));
        Ok(true)
    }

    /// Judges an offer by all but its lists. It has no purpose unless its quorum is true.
    pub(super) fn purpose_of(
        &mut self,
        around: &mut Surroundings,
        Occasion { from, for_repair, for_blocks, for_state }: Occasion,
        header: &Header,
        quorum: &mut Quorum,
    ) -> Option<Purpose> {
        let (cx, height) = (around.cx, header.draft.height);
        let fits = (quorum.statement.kind, quorum.statement.height) == (Kind::Snapshot, height);
        let is_signed =
            || quorum.enclosed.is_empty() && cx.members.is_of_every_ledger(quorum) && cx.sets().verify(quorum).is_ok();
        if fits && self.snapshots.lacks_endorsement(height) && !self.would_install(around.chain.tree(), header) {
            return is_signed().then_some(Purpose::Endorse);
        }
        if for_repair
            && !cx.mirrors
            && fits
            && height > self.snapshots.certified_height()
            && self.index.knows(&header.hash())
            && is_signed()
            && self.is_vouched_for(around, quorum)
        {
            return Some(Purpose::StandIn);
        } else if for_repair {
            around.fetcher.pass_over(from);
        }
        // Nobody may have what this disk's own snapshot lacks, if no peer has seen its quorum. An older one then serves too.
        let replaces = |old: &Certified| old.height() < height || (for_blocks && old.height() > height);
        if !(for_state && fits && self.snapshots.downloading().is_none_or(replaces)) {
            return None;
        }
        if !self.would_install(around.chain.tree(), header) {
            if for_blocks && height > around.chain.tree().root().height() {
                around.fetcher.skip_to(from, height, cx.now.monotonic);
            }
            return None;
        }
        let is_proven = around.ancestry.trusts_snapshot(cx, around.chain.tree(), header)
            && cx.members.unwrap_enclosed(quorum)
            && cx.members.is_of_every_ledger(quorum)
            && cx.members.can_afford(quorum)
            && cx.sets().verify(quorum).is_ok()
            && self.is_vouched_for(around, quorum);
        if for_blocks && !is_proven {
            around.fetcher.note_refused_offer();
        }
        is_proven.then_some(Purpose::Install)
    }

    /// Asks for more vouchers if need be. A recovery must do with the one copy that its operator has left.
    fn is_vouched_for(&mut self, around: &mut Surroundings, quorum: &Quorum) -> bool {
        let is_vouched_for = around.rejoin.stays_out || self.vouchers.vouch_for(around.cx, around.chain, quorum);
        if !is_vouched_for {
            self.vouchers.canvass(around.cx, around.chain, around.outbox, quorum);
        }
        is_vouched_for
    }

    pub fn vouchers(&mut self) -> &mut Vouchers {
        &mut self.vouchers
    }

    /// The follower's own share of a certified snapshot, if the guide leads to it.
    fn share_of(&mut self, app: &mut dyn Application, whole: &Manifest, guide: &[u8]) -> Result<Certified, String> {
        let opened = app.views().and_then(|views| views.open_guide(&whole.pieces, guide));
        let (first, rest) = opened.ok_or(FALSE_GUIDE)?;
        let store = |piece: Bytes| {
            let hash = Hash::of_bulk(&piece);
            self.disk.put_piece(hash, piece);
            hash
        };
        let pieces = first.into_iter().map(store).chain(rest).collect();
        Ok(Certified::by_follower(Arc::new(Manifest { header: whole.header.clone(), pieces })))
    }

    /// Restoring must take no decision back, unless the state is wrong. A chain that has passed the snapshot by is a
    /// forked ledger's.
    fn would_install(&self, tree: &Tree, header: &Header) -> bool {
        match self.snapshots.has_diverged() {
            true => self.snapshots.ends_divergence(header.draft.height),
            false => header.draft.height > tree.root().height() && !tree.contains(&header.hash()),
        }
    }

    fn download(&mut self, around: &Surroundings, snapshot: Certified) {
        self.download_steps += 1;
        // Reading finds the damaged ones, which then count as absent.
        let checked = std::mem::replace(&mut self.checked_pieces, snapshot.manifest.pieces.iter().copied().collect());
        self.checked_pieces.difference(&checked).for_each(|hash| drop(self.disk.piece(hash)));
        self.snapshots.begin_download(snapshot, around.cx.now.monotonic);
        self.review_pieces();
    }

    pub fn download_steps(&self) -> u64 {
        self.download_steps
    }

    /// Returns whether it was the last that was wanted, or the last part of an outline.
    pub fn on_piece(&mut self, around: &mut Surroundings, from: Identity, piece: Bytes) -> bool {
        if self.wanted_pieces.is_empty() {
            return false;
        }
        let hash = Hash::of_bulk(&piece);
        if !self.wanted_pieces.receive(&hash, &from, around.cx.now.monotonic) {
            return false;
        }
        self.download_steps += 1;
        self.snapshots.note_progress(around.cx.now.monotonic);
        match self.listing.as_mut().filter(|listing| listing.lacks(&hash)) {
            Some(listing) => listing.add(around.cx, hash, piece),
            None => self.disk.put_piece(hash, piece),
        }
        self.ask_for_piece(around, Some(from));
        self.wanted_pieces.is_empty() || self.listing.as_ref().is_some_and(|listing| listing.is_whole())
    }

    /// Asks for one more piece, of a peer that has just delivered or else of the next in turn.
    fn ask_for_piece(&mut self, around: &mut Surroundings, peer: Option<Identity>) -> Option<()> {
        // Waiting out each silent peer could take until the snapshot is replaced, again and again.
        let hash = self.wanted_pieces.next().or_else(|| self.wanted_pieces.straggler(&peer?))?;
        let peer = peer.unwrap_or_else(|| around.fetcher.next_peer(around.cx, around.detector));
        self.wanted_pieces.note_asked(hash, peer, around.cx.now.monotonic);
        around.outbox.send([peer], Inquiry::probe(around.cx.now.monotonic));
        around.outbox.send([peer], Message::FetchPiece(hash));
        Some(())
    }

    /// Ends a download that has stalled, is of no more use, or is whole. Returns it in the last case, to be installed.
    pub fn end_download(&mut self, around: &mut Surroundings) -> Option<Certified> {
        let now = around.cx.now.monotonic;
        if self.wanted_pieces.prolong(now, |peer| around.detector.is_arriving(peer)) {
            self.snapshots.note_progress(now);
        }
        let late = self.wanted_pieces.expire(now, |peer, at| around.detector.has_answered_probe(peer, at));
        late.into_iter().for_each(|peer| around.fetcher.pass_over(peer));
        let manifest = &self.snapshots.downloading()?.manifest;
        let whole = !manifest.pieces.iter().any(|piece| self.wanted_pieces.contains(piece));
        let useful = self.would_install(around.chain.tree(), &manifest.header);
        if whole && useful {
            return self.snapshots.end_download();
        } else if !useful || self.snapshots.has_stalled(now.saturating_sub(self.wanted_pieces.slack())) {
            self.snapshots.end_download();
            self.resume_own_download(around);
        }
        None
    }

    /// If damage kept the disk's own certified snapshot from being restored, that follows once it is repaired.
    pub fn resume_own_download(&mut self, around: &mut Surroundings) {
        self.review_pieces();
        let tree = around.chain.tree();
        let awaited = |own: &&Certified| self.wanted_pieces.own() > 0 && self.would_install(tree, &own.manifest.header);
        if let Some(own) = self.snapshots.certified().filter(awaited).cloned() {
            self.download(around, own);
        }
    }

    /// Keeps the questions for pieces going.
    pub fn ask_for_pieces(&mut self, around: &mut Surroundings) {
        let now = around.cx.now.monotonic;
        self.outlines.expire(now);
        if self.snapshots.needs_offer(now) {
            // No piece has this hash, so the peer answers with its snapshot.
            let peer = around.fetcher.next_peer(around.cx, around.detector);
            self.snapshots.note_offer_asked(peer, now);
            around.outbox.send([peer], Message::FetchPiece(Hash::ZERO));
        }
        if around.cx.mirrors
            && around.has_started
            && self.snapshots.downloading().is_none()
            && self.snapshots.take_plea(now)
        {
            around.outbox.send([around.fetcher.next_peer(around.cx, around.detector)], Message::FetchPiece(Hash::ZERO));
        }
        while self.ask_for_piece(around, None).is_some() {}
    }

    /// The records to replay once a snapshot at `height` is installed. After a divergence the blocks above it are in the
    /// tree already, and are executed again.
    pub fn logged_above(&self, tree: &Tree, height: Height) -> Vec<Position> {
        let mut nodes: Vec<_> = tree.nodes().filter(|node| node.hash != tree.root().hash).collect();
        nodes.retain(|node| self.snapshots.has_diverged() && node.height() > height);
        nodes.sort_by_key(|node| node.height());
        self.index.positions_above(height).chain(nodes.into_iter().flat_map(Node::positions)).collect()
    }

    pub fn on_installed(&mut self, around: &mut Surroundings, snapshot: Certified, logged: Vec<Position>) {
        self.stranded.replay_later(logged);
        around.outbox.emit(Output::Restored);
        self.certify(around, snapshot);
        around.fetcher.finish();
    }

    pub fn has_pieces(&mut self, manifest: &Manifest) -> bool {
        manifest.pieces.iter().all(|hash| self.disk.has_piece(hash))
    }

    /// Replaces the state and the tree with a snapshot whose pieces are on disk.
    pub fn restore(
        &mut self,
        outbox: &mut Outbox,
        app: &mut dyn Application,
        chain: &mut Chain,
        manifest: &Arc<Manifest>,
    ) -> bool {
        self.checked_pieces.clear();
        let mut read = 0;
        let mut pieces = self.disk.pieces_in_order(&manifest.pieces).inspect(|_| read += 1);
        let restored = app.restore(&manifest.header, &mut pieces);
        drop(pieces);
        if let Err(problem) = restored {
            outbox.note(Note::BadSnapshot(format!("after {read} of {} pieces: {problem}", manifest.pieces.len())));
            return false;
        }
        let height = manifest.header.draft.height;
        chain.restart_at(manifest.header.clone());
        self.index = BlockIndex::above(height);
        self.stranded.release(&manifest.header.hash());
        self.stranded.drop_up_to(height);
        self.snapshots.on_restored(manifest);
        true
    }
}
