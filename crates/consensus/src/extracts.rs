//! What a validator sends a follower in place of blocks and snapshots, if the application has [`Views`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Block, Disk, EXTRACT_BYTES_MAX, Entry, Hash, Identity, Views};

use crate::durations::{EXTRACT_DISTRUST, EXTRACT_WAIT_MAX};
use crate::safety::tree::Tree;
use crate::sync::{FETCH_BYTES_MAX, Snapshots};
use crate::{Message, Proposal};

const WAITING_MAX: usize = 1_024;

/// Followers that have shown the same keys, and so are sent the same.
pub(crate) type Audience = (Vec<Identity>, Vec<Identity>);

/// What a validator makes extracts from.
pub(crate) struct Sources<'a, D> {
    pub views: &'a mut dyn Views,
    pub tree: &'a Tree,
    pub snapshots: &'a Snapshots,
    pub disk: &'a mut D,
}

#[derive(Default)]
pub(crate) struct Extracts {
    /// At a validator: proposals that wait for their execution, each with its block's hash and its end of waiting.
    waiting: VecDeque<(Audience, Arc<Proposal>, Hash, Duration)>,
    /// At a follower: until when each is distrusted.
    distrusted: BTreeMap<Identity, Duration>,
}

/// Whether a message has contents of blocks or of the state, which no follower is sent and none passes on.
pub(crate) fn has_contents(message: &Message) -> bool {
    matches!(message, Message::Proposal(_) | Message::Blocks { .. } | Message::Snapshot { .. } | Message::Piece(_))
}

impl<D: Disk> Sources<'_, D> {
    fn block(&self, block: &Block, hash: &Hash, keys: &[Identity]) -> Option<Arc<Block>> {
        let entries = vec![Entry::Extract(self.views.extract(hash, keys)?)];
        Some(Arc::new(Block { header: block.header.clone(), entries }))
    }

    fn export(&mut self, keys: &[Identity]) -> Option<Message> {
        let Message::Snapshot { manifest, quorum } = self.snapshots.offer()? else { return None };
        let guide = self.views.guide(&manifest.pieces, keys, &mut |hash| self.disk.piece(hash))?;
        Some(Message::Export { manifest, quorum, guide })
    }

    /// Answers a follower's question for a piece, or else offers the newest snapshot.
    pub fn piece(&mut self, piece: &Hash, keys: &[Identity]) -> Option<Message> {
        let (views, disk) = (&mut *self.views, &mut |hash: &Hash| self.disk.piece(hash));
        let found =
            self.snapshots.on_offer().find_map(|manifest| views.exported_piece(&manifest.pieces, piece, keys, disk));
        found.map(Message::ExportedPiece).or_else(|| self.export(keys))
    }

    /// As many of the first blocks as fit in one answer. If the very first has no extract, a snapshot must do.
    fn blocks(&mut self, message: &Message, keys: &[Identity]) -> Option<Message> {
        let Message::Blocks { blocks: whole, quorums, settled_to } = message else { return None };
        let (mut blocks, mut bytes, mut quorums, mut settled_to) = (Vec::new(), 0, quorums.clone(), *settled_to);
        for block in whole {
            let extract = (bytes < FETCH_BYTES_MAX).then(|| self.block(block, &block.header.hash(), keys)).flatten();
            let Some(extract) = extract.filter(|extract| bytes == 0 || bytes + extract.size() <= EXTRACT_BYTES_MAX)
            else {
                if blocks.is_empty() {
                    return self.export(keys);
                }
                if settled_to > 0 {
                    settled_to = block.header.draft.height - 1;
                    quorums.retain(|quorum| quorum.statement.height <= settled_to);
                }
                break;
            };
            bytes += extract.size();
            blocks.push(extract);
        }
        Some(Message::Blocks { blocks, quorums, settled_to })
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
            Message::Snapshot { .. } => sources.export(&audience.0),
            _ => sources.blocks(message, &audience.0),
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The waiting proposals that have been executed, each with its recipients.
    pub fn take_executed<D: Disk>(&mut self, sources: &Sources<D>, now: Duration) -> Vec<(Vec<Identity>, Message)> {
        let mut ready = Vec::new();
        self.waiting.retain(|((keys, to), proposal, hash, until)| {
            let block = sources.tree.contains(hash).then(|| sources.block(&proposal.block, hash, keys));
            let waits = block.is_none() && now < *until;
            let proposal = block.flatten().map(|block| Proposal { block, ..Proposal::clone(proposal) });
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
        let mut sources = modules.storage.sources(&mut views, modules.chain.tree());
        let (audience, message) = ((vec![peer(12)], vec![peer(9)]), Message::Proposal(proposal.into()));
        assert_eq!(extracts.convert(&mut sources, &audience, &message, Duration::ZERO), None);
        for (now, waits) in [(EXTRACT_WAIT_MAX / 2, true), (EXTRACT_WAIT_MAX, false)] {
            assert_eq!(extracts.take_executed(&sources, now), []);
            assert_eq!(extracts.has_waiting(), waits);
        }
    }
}
