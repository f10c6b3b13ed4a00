//! Acts on what the disk has lost: writes again what memory has, and fetches the rest from peers.

use std::ops::Range;
use std::sync::Arc;

use chimera_types::{Application, Block, Damage, Disk, Hash, Height, Identity, Kind, Position, Quorum};

use super::Replica;
use super::leading::distinct;
use crate::orphans::Whole;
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

impl<A: Application, D: Disk> Replica<A, D> {
    pub fn repairs(&self) -> Repairs {
        let gaps = self.wal.open_gaps();
        let holes = if gaps > 0 { self.stranded.holes().count() } else { 0 };
        let (blocks, diverged) = (holes + self.archive.lost_blocks(), self.snapshots.has_diverged());
        Repairs { gaps, blocks, pieces: self.wanted_pieces.own(), diverged }
    }

    /// Logs all that outlives blocks again, and returns where that begins.
    pub(super) fn restate(&mut self) -> Position {
        let first = self.log_votes();
        let certified = self.snapshots.certified().cloned();
        let snapshot = certified.map(|own| [Record::Snapshot(own.manifest), Record::Quorum(own.quorum)]);
        let mut records: Vec<_> = snapshot.into_iter().flatten().collect();
        records.extend(self.cx.sets().history().into_iter().map(Record::Handover));
        records.extend(self.cx.members.rivals().cloned().map(Record::Rival));
        let quorums = distinct(self.highest_quorums());
        records.extend(quorums.into_iter().map(Record::Quorum).chain(self.wal.repairs()));
        records.into_iter().for_each(|record| _ = self.log(record));
        first
    }

    pub(super) fn repair(&mut self) {
        let (damage, now) = (self.disk.take_damage(), self.cx.now.monotonic);
        self.on_damage(damage, 0);
        if self.wanted_pieces.own() > 0 {
            self.review_pieces();
        }
        self.fetch_pieces();
        if self.archive.is_repair_due(now) {
            let peer = self.next_peer();
            self.ask_for_lost_blocks(peer);
        }
        let Repairs { gaps, blocks, pieces, .. } = self.repairs();
        if self.wal.is_repairing() && blocks + pieces == 0 && !self.stranded.has_due() {
            self.wal.end_repair();
            self.wal.repairs().filter(|_| gaps > 0).into_iter().for_each(|record| _ = self.log(record));
            self.outbox.note(Note::Repaired);
            self.outbox.emit(Output::Changed);
        }
        if self.wal.wants_votes(now) {
            self.log_votes();
        }
    }

    /// So many pieces are `absent` besides, or among those that were found damaged.
    pub(super) fn on_damage(&mut self, Damage { gaps, pieces }: Damage, absent: usize) {
        self.drop_damaged_pieces(&pieces);
        gaps.iter().for_each(|gap| self.replace_records(gap));
        let (gaps, pieces) = (self.wal.note_gaps(gaps).len(), pieces.len().max(absent));
        if gaps + pieces == 0 {
            return;
        }
        if gaps > 0 {
            self.restate();
        }
        self.review_pieces();
        self.wal.begin_repair();
        self.outbox.note(Note::Damaged { gaps, pieces });
        self.outbox.emit(Output::Changed);
    }

    /// The blocks above the root are in memory. Those below must come from a peer.
    fn replace_records(&mut self, gap: &Range<Position>) {
        self.stranded.lose(gap);
        self.archive.lose(gap, self.snapshots.certified_height());
        let root = self.chain.tree().root().hash;
        let hit =
            self.chain.tree().nodes().filter(|node| node.hash != root && node.positions().any(|at| gap.contains(&at)));
        let mut hit: Vec<_> = hit.map(|node| (node.height(), node.hash)).collect();
        hit.sort_unstable();
        for (_, hash) in hit {
            let Some(node) = self.chain.tree().get(&hash) else { continue };
            let decisions = node.decisions.iter().map(|decision| Record::Quorum(decision.quorum.clone()));
            let records = [Record::Block(node.block.clone())].into_iter().chain(decisions);
            let positions: Vec<_> = records.map(|record| self.wal.append(&record, &mut self.disk)).collect();
            self.chain.relocate(&hash, &positions);
        }
    }

    pub(super) fn find_holes(&mut self, top: (Height, Hash)) {
        let bottom = self.snapshots.certified().map_or(Hash::ZERO, |own| own.manifest.header.hash());
        self.archive.find_holes(top, bottom, &mut self.disk);
    }

    fn ask_for_lost_blocks(&mut self, peer: Identity) {
        if let Some(question) = self.archive.ask(peer, self.cx.now.monotonic) {
            self.outbox.send([peer], question);
        }
    }

    /// Takes from an answer the blocks that the archive has lost, and a decision for them.
    pub(super) fn take_lost_blocks(&mut self, from: Identity, blocks: &[Arc<Block>], quorums: &[Quorum]) {
        if !self.archive.take_answer(&from) {
            return;
        }
        let lost = blocks.iter().filter(|block| self.archive.has_lost(&block.header.hash()));
        let found: Vec<_> = lost.cloned().filter_map(|block| Whole::check(&self.cx, block, Some(from))).collect();
        let found: Vec<_> = found.into_iter().filter_map(|whole| self.rechecked(whole)).collect();
        for Whole { hash, block, .. } in &found {
            let position = self.log(Record::Block(block.clone()));
            self.archive.add_block(block.header.draft.height, *hash, position);
        }
        found.iter().for_each(|whole| self.find_holes((whole.block.header.draft.height, whole.hash)));
        let decides = |Quorum { statement, enclosed, .. }: &&Quorum| {
            let is_it =
                |whole: &Whole| (whole.hash, whole.block.header.draft.height) == (statement.block, statement.height);
            statement.kind == Kind::TwoA && enclosed.is_empty() && found.iter().any(is_it)
        };
        if let Some(decision) = quorums.iter().rfind(decides)
            && self.check_signatures(from, |replica| replica.cx.sets().verify(decision).ok()).is_some()
        {
            let position = self.log(Record::Quorum(decision.clone()));
            self.archive.add_decision(decision.statement.height, position);
        }
        match found.is_empty() {
            true => self.fetching.pass_over(from),
            false => self.ask_for_lost_blocks(from),
        }
    }
}
