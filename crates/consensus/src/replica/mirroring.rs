//! Followers that are shown extracts: what validators let out to them, and how they take it in.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use chimera_types::{Aggregate, Application, Applied, Block, Disk, Entry, Hash, Identity, Quorum, Signers};

use super::Replica;
use crate::extracts::{Sources, has_contents};
use crate::orphans::Whole;
use crate::sync::Certified;
use crate::{Manifest, Message, Note, Output};

/// Validators keep a block's outcomes for at least this long, at any rate that they sustain.
const OUTCOMES_KEPT_MS: u64 = 1_500;
const WITHHELD: &str = "the outcomes are withheld";

/// A follower's snapshot is only its own share of the state, so no quorum is ever on it. It vouches for it itself.
pub(super) fn self_certified(manifest: Arc<Manifest>) -> Certified {
    Certified { quorum: Quorum::new(manifest.statement(), Signers::default(), Aggregate([0; 48])), manifest }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether damage has taken a piece of a follower's own snapshot. No peer has that, so it must start from an empty disk.
    pub fn has_lost_its_share(&self) -> bool {
        self.cx.mirrors && self.wanted_pieces.own() > 0
    }

    fn is_shown_extracts(&mut self, peer: &Identity) -> bool {
        self.cx.members.everyone().committee.index_of(peer).is_none() && self.app.views().is_some()
    }

    /// Takes the followers out of those whom a message is for, and returns what they get in its place.
    pub(super) fn outputs_for_followers(&mut self, to: &mut Vec<Identity>, message: &Message) -> Vec<Output> {
        if self.cx.mirrors && has_contents(message) {
            to.clear();
        }
        let mut audiences = BTreeMap::<_, Vec<_>>::new();
        for peer in to.extract_if(.., |peer| has_contents(message) && self.is_shown_extracts(peer)).collect::<Vec<_>>()
        {
            audiences.entry(self.followers.keys_of(&peer)).or_default().push(peer);
        }
        let Some(views) = self.app.views() else { return Vec::new() };
        let mut sources = Sources { views, tree: self.chain.tree(), snapshots: &self.snapshots, disk: &mut self.disk };
        let convert = |audience: (_, Vec<_>)| {
            let message = self.extracts.convert(&mut sources, &audience, message, self.cx.now.monotonic)?;
            Some(Output::Send { to: audience.1, message, durable: false })
        };
        audiences.into_iter().filter_map(convert).collect()
    }

    /// The proposals that followers have been waiting for, as far as they are executed now.
    pub(super) fn executed_for_followers(&mut self) -> Vec<Output> {
        let Some(views) = self.app.views().filter(|_| self.extracts.has_waiting()) else { return Vec::new() };
        let sources = Sources { views, tree: self.chain.tree(), snapshots: &self.snapshots, disk: &mut self.disk };
        let ready = self.extracts.take_executed(&sources, self.cx.now.monotonic);
        ready.into_iter().map(|(to, message)| Output::Send { to, message, durable: false }).collect()
    }

    /// Returns whether the asker is a follower that is shown extracts.
    pub(super) fn export_piece(&mut self, from: Identity, piece: &Hash) -> bool {
        let follows = !self.cx.mirrors && self.is_shown_extracts(&from) && self.account_of(&from).is_some();
        let Some(views) = self.app.views().filter(|_| follows) else { return false };
        let mut sources = Sources { views, tree: self.chain.tree(), snapshots: &self.snapshots, disk: &mut self.disk };
        if let Some(answer) = sources.piece(piece, &self.followers.keys_of(&from)) {
            self.outbox.send([from], answer);
        }
        true
    }

    /// Applies an extract whose parents are in the tree, and returns whether it was true and complete.
    pub(super) fn apply_extract(&mut self, whole: Whole, extract: &[u8]) -> bool {
        let header = &whole.block.header;
        let applied = self.chain.tree().check_shape(&header.draft, &[]).and_then(|()| {
            let applied = self.app.views().ok_or("the application takes no extracts")?.apply(header, extract)?;
            let is_recent = self.cx.now.wall_ms < header.draft.time_ms.saturating_add(OUTCOMES_KEPT_MS);
            if !applied.has_outcomes && is_recent && applied.entries.iter().any(|entry| self.mempool.contains(entry)) {
                self.app.discard(&whole.hash);
                return Err(WITHHELD.into());
            }
            Ok(applied)
        });
        match applied {
            Ok(Applied { execution, entries, .. }) => self.adopt_block(whole.hash, whole.block, entries, execution),
            // A correct validator may have dropped them by now. A follower that refused its proposals for that would have to
            // fetch the next blocks too, as late, and never see an outcome again.
            Err(problem) if problem == WITHHELD && !whole.is_proposed => {
                whole.sender.into_iter().for_each(|sender| self.fetching.pass_over(sender));
                return false;
            }
            Err(problem) => {
                whole.sender.into_iter().for_each(|sender| self.turn_from(sender, problem.clone()));
                return false;
            }
        }
        true
    }

    /// A block that is fetched again only for the log's sake, once its extract is checked, if it is one.
    pub(super) fn rechecked(&mut self, whole: Whole) -> Option<Whole> {
        let ([Entry::Extract(extract)], true) = (&whole.block.entries[..], self.cx.mirrors) else { return Some(whole) };
        let entries = vec![Entry::Extract(self.app.views()?.recheck(&whole.hash, extract)?)];
        Some(Whole { block: Arc::new(Block { header: whole.block.header.clone(), entries }), ..whole })
    }

    /// It may also just have missed one of this follower's credentials.
    fn turn_from(&mut self, validator: Identity, problem: String) {
        self.outbox.note(Note::BadExtract(validator, problem));
        self.extracts.distrust(validator, self.cx.now.monotonic);
        self.peers.entry(validator).or_default().introduced = false;
        self.fetching.pass_over(validator);
        self.subscribe();
    }

    /// The follower's own share of a certified snapshot, if the guide leads to it.
    pub(super) fn share_of(&mut self, from: Identity, whole: &Manifest, guide: &[u8]) -> Option<Certified> {
        let Some((first, rest)) = self.app.views()?.open_guide(&whole.pieces, guide) else {
            self.turn_from(from, "the guide is not that of the snapshot".into());
            return None;
        };
        let store = |piece: Bytes| {
            let hash = Hash::of_bulk(&piece);
            self.disk.put_piece(hash, piece);
            hash
        };
        let pieces = first.into_iter().map(store).chain(rest).collect();
        Some(self_certified(Arc::new(Manifest { header: whole.header.clone(), pieces })))
    }
}
