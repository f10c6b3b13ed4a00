//! What a validator sends a follower in place of blocks and snapshots, if the application has [`Views`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::{Block, Disk, EXTRACT_BYTES_MAX, Entry, Hash, Height, Identity, Quorum, Views};

use crate::context::Context;
use crate::durations::{EXTRACT_DISTRUST, EXTRACT_WAIT_MAX};
use crate::safety::tree::Tree;
use crate::sync::{Assembly, FETCH_BYTES_MAX, LongExtracts, Outlines, Snapshots, Taker};
use crate::{LongBlocks, Manifest, Message, Proposal};

const WAITING_MAX: usize = 1_024;

/// Followers that have shown the same keys, and so are sent the same.
pub(crate) type Audience = (Vec<Identity>, Vec<Identity>);

/// What a validator makes extracts from.
pub(crate) struct Sources<'a, D> {
    pub cx: &'a Context,
    pub views: &'a mut dyn Views,
    pub tree: &'a Tree,
    pub snapshots: &'a Snapshots,
    pub outlines: &'a mut Outlines,
    pub disk: &'a mut D,
}

#[derive(Default)]
pub(crate) struct Extracts {
    /// At a validator: proposals that wait for their execution, each with its block's hash and its end of waiting.
    waiting: VecDeque<(Audience, Arc<Proposal>, Hash, Duration)>,
    pub long: LongExtracts,
    pub assembly: Assembly,
    /// At a follower: until when each is distrusted.
    distrusted: BTreeMap<Identity, Duration>,
}

/// Whether a message has contents of blocks or of the state, which no follower is sent and none passes on.
pub(crate) fn has_contents(message: &Message) -> bool {
    matches!(message, Message::Proposal(_) | Message::Blocks { .. } | Message::Snapshot { .. } | Message::Piece(_))
        || matches!(message, Message::Outline(outline) if !outline.has_guide)
}

/// A block as a follower has it.
fn with_extract(block: &Block, extract: Bytes) -> Arc<Block> {
    Arc::new(Block { header: block.header.clone(), entries: vec![Entry::Extract(extract)] })
}

/// The end of an answer whose blocks stop at `height`.
fn cut_at(height: Height, quorums: &[Quorum], settled_to: Height) -> (Vec<Quorum>, Height) {
    let is_kept = |quorum: &&Quorum| settled_to == 0 || quorum.statement.height <= height;
    (quorums.iter().filter(is_kept).cloned().collect(), settled_to.min(height))
}

fn guide_for(views: &mut dyn Views, disk: &mut impl Disk, keys: &[Identity]) -> impl FnMut(&Manifest) -> Option<Bytes> {
    |manifest| views.guide(&manifest.pieces, keys, &mut |hash| disk.piece(hash))
}

impl<D: Disk> Sources<'_, D> {
    fn export(&mut self, keys: &[Identity]) -> Option<Message> {
        let guide = &mut guide_for(self.views, self.disk, keys);
        self.outlines.offer(self.cx, self.snapshots.certified()?, &mut Taker::Follower(keys, guide))
    }

    fn part_of_outline(&mut self, part: &Hash, keys: &[Identity]) -> Option<Bytes> {
        let guide = &mut guide_for(self.views, self.disk, keys);
        let taker = &mut Taker::Follower(keys, guide);
        self.snapshots.on_offer().find_map(|manifest| self.outlines.part(self.cx, manifest, taker, part))
    }

    /// Answers a follower's question for a piece, or else offers the newest snapshot.
    pub fn piece(&mut self, piece: &Hash, keys: &[Identity]) -> Option<Message> {
        let (views, disk) = (&mut *self.views, &mut |hash: &Hash| self.disk.piece(hash));
        let found =
            self.snapshots.on_offer().find_map(|manifest| views.exported_piece(&manifest.pieces, piece, keys, disk));
        found.or_else(|| self.part_of_outline(piece, keys)).map(Message::ExportedPiece).or_else(|| self.export(keys))
    }
}

impl Extracts {
    /// What some followers get for a message that [`has_contents`], unless that is nothing or must wait.
    pub fn convert<D: Disk>(
        &mut self,
        sources: &mut Sources<D>,
        audience: &Audience,
        message: &Message,
        now: Duration,
    ) -> Option<Message> {
        match message {
            Message::Proposal(proposal) => {
                self.waiting.truncate(WAITING_MAX);
                self.waiting.push_back((
                    audience.clone(),
                    proposal.clone(),
                    proposal.block.header.hash(),
                    now + EXTRACT_WAIT_MAX,
                ));
                None
            }
            Message::Snapshot { .. } | Message::Outline(_) => sources.export(&audience.0),
            _ => self.blocks(sources, message, &audience.0, now),
        }
    }

    /// As many of the first heights as fit in one answer, each with all its blocks. The very first is announced if it
    /// doesn't fit, and if it has no extracts a snapshot must do.
    fn blocks<D: Disk>(
        &mut self,
        sources: &mut Sources<D>,
        message: &Message,
        keys: &[Identity],
        now: Duration,
    ) -> Option<Message> {
        let Message::Blocks { blocks: whole, quorums, settled_to } = message else { return None };
        let (mut blocks, mut bytes, mut last) = (Vec::new(), 0, Height::MAX);
        for level in whole.chunk_by(|one, other| one.header.draft.height == other.header.draft.height) {
            let extract = |block: &Arc<Block>| self.long.get(sources.views, (&block.header.hash(), keys), false, now);
            let extracts: Option<Vec<_>> =
                (bytes < FETCH_BYTES_MAX).then(|| level.iter().map(extract).collect()).flatten();
            let size: usize = extracts.iter().flatten().map(Bytes::len).sum();
            let height = level[0].header.draft.height;
            match extracts {
                Some(extracts) if bytes + size <= EXTRACT_BYTES_MAX => {
                    blocks.extend(level.iter().zip(extracts).map(|(block, extract)| with_extract(block, extract)));
                    bytes += size;
                }
                _ if !blocks.is_empty() => {
                    last = height - 1;
                    break;
                }
                Some(extracts) => {
                    let lengths = extracts.iter().map(|extract| extract.len() as u64);
                    let blocks = level.iter().map(|block| block.header.clone()).zip(lengths).collect();
                    let (quorums, settled_to) = cut_at(height, quorums, *settled_to);
                    return Some(Message::LongBlocks(LongBlocks { blocks, quorums, settled_to }));
                }
                _ => return sources.export(keys),
            }
        }
        let (quorums, settled_to) = cut_at(last, quorums, *settled_to);
        Some(Message::Blocks { blocks, quorums, settled_to })
    }

    pub fn drop_waiting_for(&mut self, follower: &Identity) {
        self.waiting.retain_mut(|((_, to), ..)| {
            to.retain(|peer| peer != follower);
            !to.is_empty()
        });
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The waiting proposals that have been executed, each with its recipients.
    pub fn take_executed<D: Disk>(&mut self, sources: &Sources<D>, now: Duration) -> Vec<(Vec<Identity>, Message)> {
        let mut ready = Vec::new();
        self.waiting.retain(|((keys, to), proposal, hash, until)| {
            let extract = sources.tree.contains(hash).then(|| self.long.get(sources.views, (hash, keys), false, now));
            let waits = extract.is_none() && now < *until;
            // A longer one is fetched, once its follower hears of a quorum or a child.
            let extract = extract.flatten().filter(|extract| extract.len() <= EXTRACT_BYTES_MAX);
            let block = extract.map(|extract| with_extract(&proposal.block, extract));
            let proposal = block.map(|block| Proposal { block, ..Proposal::clone(proposal) });
            ready.extend(proposal.map(|proposal| (to.clone(), Message::Proposal(Arc::new(proposal)))));
            waits
        });
        ready
    }

    pub fn distrust(&mut self, validator: Identity, now: Duration) {
        self.distrusted.retain(|_, until| now < *until);
        self.distrusted.insert(validator, now + EXTRACT_DISTRUST);
    }

    pub fn distrusts(&self, validator: &Identity, now: Duration) -> bool {
        self.distrusted.get(validator).is_some_and(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use chimera_types::Signature;

    use crate::Route;
    use crate::testing::{Forest, Modules, Withholder, joint_ballot, peer};

    #[test]
    fn a_proposal_is_never_passed_on_whole_and_waits_for_its_execution_only_so_long() {
        let ((mut modules, []), mut elsewhere) = (Modules::with_blocks(0), Forest::new());
        let block = elsewhere.joint(elsewhere.root(), 1);
        let (ballot, block, route) = (joint_ballot(0), elsewhere.node(block).block.clone(), Route::default());
        let proposal =
            Proposal { ballot, block, route, more: false, signature: Signature([0; 64]), quorums: Vec::new() };
        let (mut extracts, mut views) = (Extracts::default(), Withholder(Hash::ZERO));
        let mut sources = modules.storage.sources(&modules.cx, &mut views, modules.chain.tree());
        let (audience, message) = ((vec![peer(12)], vec![peer(9)]), Message::Proposal(proposal.into()));
        assert_eq!(extracts.convert(&mut sources, &audience, &message, Duration::ZERO), None);
        for (now, waits) in [(EXTRACT_WAIT_MAX / 2, true), (EXTRACT_WAIT_MAX, false)] {
            assert_eq!(extracts.take_executed(&sources, now), []);
            assert_eq!(extracts.has_waiting(), waits);
        }
    }
}
