//! Tells the fetcher which blocks are missing, and takes in those that come.

use std::sync::Arc;

use chimera_types::{Block, Disk, Hash, Height, Identity, Kind, Quorum, Sets};

use super::{Executor, Surroundings};
use crate::WINDOW;
use crate::orphans::{Lineage, Whole};
use crate::overlay::Overlay;
use crate::peers::FailureDetector;
use crate::safety::tree::Node;
use crate::sync::{Aim, Answer, FETCH_BLOCKS_MAX, Question};

/// How far a replica has got: the sum of its decided heights, and a missing ancestor of each wanted block.
type Progress = (Height, Vec<Hash>);

/// An answer whose blocks have been taken in, and not yet executed.
pub(crate) struct Arrival {
    before: Progress,
    /// If its blocks reach down to the tree: the height up to which they are settled.
    grounded: Option<Height>,
    /// The last decision of each ledger, which decides all before it.
    pub decisions: Vec<Quorum>,
}

impl Executor {
    pub fn fetch_wanted(
        &mut self,
        around: &mut Surroundings<impl Disk>,
        detector: &mut FailureDetector,
        overlay: &Overlay,
    ) {
        let (cx, mut wanted) = (around.cx, self.wanted(around));
        let is_here = |block: Hash| matches!(self.orphans.lineage(block, around.chain.tree()), Lineage::Complete(_));
        wanted.retain(|&(_, block)| self.premature.is_empty() || !is_here(block));
        if wanted.is_empty() {
            return around.fetcher.finish();
        }
        if !around.fetcher.is_due(cx, detector, &wanted) || around.storage.snapshots().holds_up_blocks() {
            return;
        }
        let decisions: Vec<_> = cx.ledgers().iter().map(|&l| Some(around.chain.decision(l)?.statement.block)).collect();
        let holes = around.storage.stranded().holes().map(|(_, hash)| hash).collect();
        let Aim { block, by_anchors } = around.fetcher.aim(cx, &wanted, &decisions, &holes);
        let target = if by_anchors { self.anchors.lowest_before(around, block) } else { block };
        let (target, tree) = (self.anchors.shorten_the_way(around, &self.orphans, target), around.chain.tree());
        let executed = self.sides.values().filter_map(|side| tree.get(&side.latest)).map(Node::height).min();
        let ballot = around.pacemaker.ballot(cx, cx.ledgers()[0]);
        let is_near = executed.is_some_and(|height| wanted[wanted.len() - 1].0 <= height + WINDOW);
        let highest_hole = around.storage.stranded().holes().map(|(height, _)| height).max();
        let question = Question {
            mends_log: highest_hole.is_some_and(|hole| wanted.iter().any(|&(at, hash)| hash == block && at <= hole)),
            feeders: if is_near { overlay.feeders(cx, &ballot) } else { Vec::new() },
            target,
            missing: self.orphans.walk(target, tree).missing(),
            executed: executed.filter(|&height| height < wanted[0].0),
            decided: around.chain.decided_heights().map(|(_, height)| height).min().unwrap_or(0),
            root: tree.root().height(),
        };
        around.fetcher.ask(cx, around.outbox, detector, question, |peer| overlay.calls_absent(cx, &ballot, peer));
    }

    fn progress(&self, around: &Surroundings<impl Disk>) -> Progress {
        let tree = around.chain.tree();
        let missing =
            self.wanted(around).into_iter().filter_map(|(_, hash)| self.orphans.lineage(hash, tree).missing());
        (decided_in_all(around), missing.collect())
    }

    pub fn on_blocks(
        &mut self,
        around: &Surroundings<impl Disk>,
        from: Identity,
        blocks: Vec<Arc<Block>>,
        quorums: Vec<Quorum>,
        settled_to: Height,
    ) -> Arrival {
        let (before, tree) = (self.progress(around), around.chain.tree());
        let highest = blocks.iter().map(|block| &block.header).max_by_key(|header| header.draft.height);
        let (height, tip) = highest.map_or((0, tree.root().hash), |header| (header.draft.height, header.hash()));
        let wholes = blocks.into_iter().filter_map(|block| Whole::check(around.cx, block, Some(from)));
        wholes.for_each(|whole| self.receive(tree, whole));
        let is_grounded = matches!(self.orphans.lineage(tip, tree), Lineage::Complete(_));
        let decisions = last_decisions(around.cx.sets(), quorums);
        Arrival { before, grounded: is_grounded.then_some(settled_to.min(height)), decisions }
    }

    /// Tells the fetcher what came of an answer.
    pub fn judge(&self, around: &mut Surroundings<impl Disk>, from: Identity, arrival: Arrival) {
        let decided = around.chain.decided_heights().map(|(_, height)| height).max().unwrap_or(0);
        let is_here = |block| around.chain.tree().contains(block) || self.orphans.draft(block).is_some();
        let progressed = decided_in_all(around) > arrival.before.0 || arrival.before.1.iter().any(is_here);
        let answer = Answer { grounded: arrival.grounded, progressed, decided };
        around.fetcher.on_answer(from, answer, around.cx.now.monotonic);
    }
}

fn decided_in_all(around: &Surroundings<impl Disk>) -> Height {
    around.chain.decided_heights().map(|(_, height)| height).sum()
}

fn last_decisions(sets: &Sets, quorums: Vec<Quorum>) -> Vec<Quorum> {
    let (mut covered, mut decisions) = (Vec::new(), Vec::new());
    for quorum in quorums.into_iter().rev().take(FETCH_BLOCKS_MAX).filter(|q| q.statement.kind == Kind::TwoA) {
        let ledgers = sets.weigh(&quorum).unwrap_or_default();
        if !covered.contains(&ledgers) {
            covered.push(ledgers);
            decisions.push(quorum);
        }
    }
    decisions
}
