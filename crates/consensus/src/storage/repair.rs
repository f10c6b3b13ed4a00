//! Acts on what the disk has lost: writes again what memory has, and fetches the rest from peers.

use std::ops::Range;
use std::sync::Arc;

use chimera_types::{Block, Damage, Disk, Entry, Hash, Height, Identity, Kind, Position, Quorum};

use super::{Storage, Surroundings};
use crate::orphans::Whole;
use crate::safety::chain::Chain;
use crate::sync::Inquiry;
use crate::{Note, Output, Record};

/// What a replica has yet to put right. It is all zero while its disk and its state are whole.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Repairs {
    /// Stretches of the log that can't be read.
    pub gaps: usize,
    /// Blocks that those are known to have held.
    pub blocks: usize,
    pub pieces: usize,
    /// The state differs from the certified one.
    pub diverged: bool,
}

impl<D: Disk> Storage<D> {
    pub fn repairs(&self) -> Repairs {
        let gaps = self.wal.open_gaps();
        let holes = if gaps > 0 { self.stranded.holes().count() } else { 0 };
        let (blocks, diverged) = (holes + self.index.lost_blocks(), self.snapshots.has_diverged());
        Repairs { gaps, blocks, pieces: self.wanted_pieces.own(), diverged }
    }

    /// Whether something is under way that needs a timer.
    pub fn has_chores(&self, has_left: bool) -> bool {
        let fetches = self.wal.is_repairing() || self.listing.is_some() || self.snapshots.downloading().is_some();
        self.wal.are_votes_buried() || (fetches && !has_left)
    }

    pub fn last_gap(&self) -> Option<Position> {
        self.wal.last_gap(&self.disk)
    }

    /// The height of the newest snapshot that the log or a quorum has named.
    pub fn highest_snapshot(&self) -> Height {
        let quorums = self.snapshots.newest_quorum().into_iter().chain(&self.vouchers.once_held);
        quorums.map(|quorum| quorum.statement.height).fold(self.snapshots.inherited(), Height::max)
    }

    pub fn await_block(&mut self, height: Height, block: Hash) {
        self.stranded.add_hole(height, block);
    }

    /// Takes what the disk has found since the last look.
    pub fn look_for_damage(&mut self, around: &mut Surroundings) {
        let damage = self.disk.take_damage();
        self.on_damage(around, damage, 0);
        if self.wanted_pieces.own() > 0 {
            self.review_pieces();
        }
    }

    /// The same at a start, when the log had these gaps.
    pub fn look_for_damage_at_start(&mut self, around: &mut Surroundings, gaps: Vec<Range<Position>>) {
        self.resume_own_download(around);
        let mut damage = self.disk.take_damage();
        damage.gaps.extend(gaps);
        self.on_damage(around, damage, self.wanted_pieces.own());
    }

    /// Asks for lost blocks, and reports when nothing is missing any more.
    pub fn advance_repair(&mut self, around: &mut Surroundings) {
        let now = around.cx.now.monotonic;
        self.index.prolong_repair(around.detector, now);
        if self.index.is_repair_due(now) {
            // Otherwise one that never answers would be the last worth asking, and so the only one.
            self.index.take_unanswered().into_iter().for_each(|peer| around.fetcher.pass_over(peer));
            let peer = around.fetcher.next_peer(around.cx, around.detector);
            self.ask_for_lost_blocks(around, peer);
        }
        let Repairs { gaps, blocks, pieces, .. } = self.repairs();
        if self.wal.is_repairing() && blocks + pieces == 0 && !self.stranded.has_due() {
            self.wal.end_repair();
            self.wal.repairs().filter(|_| gaps > 0).into_iter().for_each(|record| _ = self.log(record));
            around.outbox.note(Note::Repaired);
            around.outbox.emit(Output::Changed);
        }
    }

    /// Makes the votes the last record of a log that has gone quiet. For a captain's voter that costs less than a timer would.
    pub fn repeat_votes(&mut self, around: &mut Surroundings) {
        let (cx, ballot) = (around.cx, around.pacemaker.ballot(around.cx, around.cx.ledgers()[0]));
        let is_at_once = !cx.mine().is_empty() && cx.members.is_lent(&ballot);
        if self.wal.wants_votes(cx.now.monotonic) || (is_at_once && self.wal.are_votes_buried()) {
            self.log_votes(around.cx, around.chain, around.voter, around.rejoin);
        }
    }

    /// So many pieces are `absent` besides, or among those that were found damaged.
    fn on_damage(&mut self, around: &mut Surroundings, Damage { gaps, pieces }: Damage, absent: usize) {
        self.drop_damaged_pieces(&pieces);
        gaps.iter().for_each(|gap| self.replace_records(around.chain, gap));
        let (gaps, pieces) = (self.wal.note_gaps(gaps).len(), pieces.len().max(absent));
        if gaps + pieces == 0 {
            return;
        }
        if gaps > 0 {
            self.restate(around);
        }
        self.review_pieces();
        self.wal.begin_repair();
        around.outbox.note(match around.cx.members.has_left() {
            true => Note::DamagedAfterLeaving { gaps, pieces },
            false => Note::Damaged { gaps, pieces },
        });
        around.outbox.emit(Output::Changed);
    }

    /// The blocks above the root are in memory. Those below must come from a peer.
    fn replace_records(&mut self, chain: &mut Chain, gap: &Range<Position>) {
        self.stranded.lose(gap);
        self.index.lose(gap, self.snapshots.certified_height());
        self.index.patchy_to().into_iter().for_each(|top| self.find_holes(top));
        let root = chain.tree().root().hash;
        let hit = chain.tree().nodes().filter(|node| node.hash != root && node.positions().any(|at| gap.contains(&at)));
        let mut hit: Vec<_> = hit.map(|node| (node.height(), node.hash)).collect();
        hit.sort_unstable();
        for (_, hash) in hit {
            let Some(node) = chain.tree().get(&hash) else { continue };
            let decisions = node.decisions.iter().map(|decision| Record::Quorum(decision.quorum.clone()));
            let records = [Record::Block(node.block.clone())].into_iter().chain(decisions);
            let positions: Vec<_> = records.map(|record| self.wal.append(&record, &mut self.disk)).collect();
            chain.relocate(&hash, &positions);
        }
    }

    pub(super) fn find_holes(&mut self, top: (Height, Hash)) {
        let bottom = self.snapshots.certified().map_or(Hash::ZERO, |own| own.manifest.header.hash());
        self.index.find_holes(top, bottom, &mut self.disk);
    }

    fn ask_for_lost_blocks(&mut self, around: &mut Surroundings, peer: Identity) {
        if let Some(question) = self.index.ask(around.detector, peer, around.cx.now.monotonic) {
            around.outbox.send([peer], Inquiry::probe(around.cx.now.monotonic));
            around.outbox.send([peer], question);
        }
    }

    /// Takes from an answer the blocks that the index has lost, and a decision for them.
    pub fn take_lost_blocks(
        &mut self,
        around: &mut Surroundings,
        from: Identity,
        blocks: &[Arc<Block>],
        quorums: &[Quorum],
    ) {
        if !self.index.take_blocks(&from, around.cx.now.monotonic) {
            return;
        }
        let (cx, lost) = (around.cx, blocks.iter().filter(|block| self.index.has_lost(&block.header.hash())));
        let found: Vec<_> = lost.cloned().filter_map(|block| Whole::check(cx, block, Some(from))).collect();
        let found: Vec<_> = found.into_iter().filter_map(|whole| rechecked(around, whole)).collect();
        for Whole { hash, block, .. } in &found {
            let position = self.log(Record::Block(block.clone()));
            self.index.add_block(block.header.draft.height, *hash, position);
        }
        found.iter().for_each(|whole| self.find_holes((whole.block.header.draft.height, whole.hash)));
        let decides = |Quorum { statement, enclosed, .. }: &&Quorum| {
            let is_it =
                |whole: &Whole| (whole.hash, whole.block.header.draft.height) == (statement.block, statement.height);
            statement.kind == Kind::TwoA && enclosed.is_empty() && found.iter().any(is_it)
        };
        if let Some(decision) = quorums.iter().rfind(decides)
            && around.penalties.check(cx, from, || cx.sets().verify(decision).ok()).is_some()
        {
            let position = self.log(Record::Quorum(decision.clone()));
            self.index.add_decision(decision.statement.height, position);
        }
        match found.is_empty() {
            true => around.fetcher.pass_over(from),
            false => self.ask_for_lost_blocks(around, from),
        }
    }
}

/// A block that is fetched again only for the log's sake, once its extract is checked, if it is one.
fn rechecked(around: &mut Surroundings, whole: Whole) -> Option<Whole> {
    let ([Entry::Extract(extract)], true) = (&whole.block.entries[..], around.cx.mirrors) else { return Some(whole) };
    let entries = vec![Entry::Extract(around.app.views()?.recheck(&whole.hash, extract)?)];
    Some(Whole { block: Arc::new(Block { header: whole.block.header.clone(), entries }), ..whole })
}
