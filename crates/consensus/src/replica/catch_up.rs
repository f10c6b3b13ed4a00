//! Fetches the blocks that this replica lacks, and serves those that others lack.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{Application, Block, Disk, Hash, Height, Identity, Kind, LedgerId, Quorum};

use super::Replica;
use crate::Message;
use crate::acceptor::Chains;
use crate::orphans::{Lineage, Whole};
use crate::safety::tree::Node;
use crate::sync::{Aim, Answer, FETCH_BLOCKS_MAX, FETCH_BYTES_MAX, Question};

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn is_behind(&self) -> bool {
        self.fetching.is_fetching()
    }

    /// Whether the highest decision known for a ledger has been executed.
    pub(super) fn has_caught_up(&self, ledger: LedgerId) -> bool {
        let handed_over = self.cx.sets().handovers(ledger).last().map(|handover| handover.header.draft.height);
        self.chain
            .decision(ledger)
            .map(|decision| decision.statement.height)
            .max(handed_over)
            .is_none_or(|height| height <= self.chain.decided(ledger).0)
    }

    pub(super) fn fetch_wanted(&mut self) {
        let wanted = self.wanted();
        if wanted.is_empty() {
            return self.fetching.finish();
        }
        if !self.fetching.is_due(&self.cx, &self.detector, &wanted) || self.snapshots.holds_up_blocks() {
            return;
        }
        let decisions: Vec<_> = self.sides.keys().map(|&l| Some(self.chain.decision(l)?.statement.block)).collect();
        let Aim { block, by_waypoints } = self.fetching.aim(&wanted, &decisions);
        let target = self.shorten_the_way(if by_waypoints { self.waypoint_before(block) } else { block });
        let missing = match self.orphans.lineage(target, self.chain.tree(), &mut BTreeMap::new()) {
            Lineage::Missing(hash) => Some(hash),
            Lineage::Complete(_) | Lineage::Dead => None,
        };
        let executed =
            self.sides.values().filter_map(|side| self.chain.tree().get(&side.latest)).map(Node::height).min();
        let (executed, root) = (executed.filter(|&height| height < wanted[0].0), self.chain.tree().root().height());
        let (ballot, question) = (self.ballot_of(self.cx.ledgers()[0]), Question { target, missing, executed, root });
        let is_absent = |peer: &Identity| self.overlay.calls_absent(&self.cx, &ballot, peer);
        self.fetching.ask(&self.cx, &mut self.outbox, &mut self.detector, question, is_absent);
    }

    pub(super) fn next_peer(&mut self) -> Identity {
        self.fetching.next_peer(&self.cx, &self.detector)
    }

    pub(super) fn on_fetch(&mut self, from: Identity, above: Height, block: Option<Hash>) {
        // Damage may have kept this replica from restoring its snapshot, most of which it can still serve.
        let unrestored =
            Some(self.snapshots.certified_height()).filter(|&height| height > self.chain.tree().root().height());
        let message = if above < unrestored.unwrap_or(self.archive.floor()) {
            self.snapshots.offer()
        } else if above < self.chain.tree().root().height() {
            Some(self.archive.read_above(above, &mut self.disk))
        } else {
            let (mut blocks, mut quorums, mut bytes) = (Vec::new(), Vec::new(), 0);
            let nodes = block.map_or_else(Vec::new, |block| self.chain.tree().ancestry([block], above));
            for node in nodes.into_iter().take(FETCH_BLOCKS_MAX) {
                blocks.push(node.block.clone());
                // The asker will serve a long solo chain from its log one day, and needs decisions along it for that.
                let solo = node.draft().links.len() < self.cx.ledgers().len() && quorums.is_empty();
                quorums.extend(node.decisions.first().filter(|_| solo).map(|decision| decision.quorum.clone()));
                bytes += borsh::object_length(&node.block).unwrap_or(FETCH_BYTES_MAX);
                if bytes >= FETCH_BYTES_MAX {
                    break;
                }
            }
            Some(Message::Blocks { blocks, quorums, settled_to: 0 })
        };
        self.outbox.send(
            [from],
            message.unwrap_or(Message::Blocks { blocks: Vec::new(), quorums: Vec::new(), settled_to: 0 }),
        );
    }

    pub(super) fn on_blocks(
        &mut self,
        from: Identity,
        blocks: Vec<Arc<Block>>,
        quorums: Vec<Quorum>,
        settled_to: Height,
    ) {
        if blocks.len() > 2 * FETCH_BLOCKS_MAX {
            return;
        }
        self.take_lost_blocks(from, &blocks, &quorums);
        if !self.fetching.was_asked(&from) {
            return;
        }
        let progress = |replica: &Self| {
            let mut incomplete = BTreeMap::new();
            let missing = replica.wanted().into_iter().map(|(_, hash)| {
                match replica.orphans.lineage(hash, replica.chain.tree(), &mut incomplete) {
                    Lineage::Missing(hash) => Some(hash),
                    Lineage::Complete(_) | Lineage::Dead => None,
                }
            });
            (replica.chain.decided_heights().map(|(_, height)| height).sum::<Height>(), missing.collect::<Vec<_>>())
        };
        let before = progress(self);
        let highest = blocks.iter().map(|block| &block.header).max_by_key(|header| header.draft.height);
        let (height, tip) =
            highest.map_or((0, self.chain.tree().root().hash), |header| (header.draft.height, header.hash()));
        let wholes = blocks.into_iter().filter_map(|block| Whole::check(&self.cx, block, Some(from)));
        for whole in wholes.filter(|whole| !self.chain.tree().contains(&whole.hash)) {
            self.orphans.insert(whole);
        }
        let grounded =
            matches!(self.orphans.lineage(tip, self.chain.tree(), &mut BTreeMap::new()), Lineage::Complete(_));
        // The last decision of each ledger decides all before it.
        let mut covered = Vec::new();
        for quorum in
            quorums.into_iter().rev().take(FETCH_BLOCKS_MAX).filter(|quorum| quorum.statement.kind == Kind::TwoA)
        {
            let ledgers = self.cx.sets().weigh(&quorum).unwrap_or_default();
            if !covered.contains(&ledgers) {
                covered.push(ledgers);
                self.on_quorum(from, quorum);
            }
        }
        self.execute_wanted();
        let decided = self.chain.decided_heights().map(|(_, height)| height).max().unwrap_or(0);
        let (grounded, progressed) = (grounded.then_some(settled_to.min(height)), progress(self) != before);
        self.fetching.on_answer(from, Answer { grounded, progressed, decided }, self.cx.now.monotonic);
    }
}
