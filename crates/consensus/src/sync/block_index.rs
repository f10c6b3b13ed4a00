//! Where the log holds the blocks and decisions up to the root, for peers that are behind.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use chimera_types::{Disk, Hash, Header, Height, Identity, LedgerId, Position};

use super::Inquiry;
use super::ancestry::HEADERS_PER_MESSAGE_MAX;
use crate::durations::REPAIR_TIMEOUT;
use crate::peers::FailureDetector;
use crate::safety::tree::Tree;
use crate::wal::Stranded;
use crate::{Message, Record};

/// Bounds on one answer to a fetch. The last height is always sent whole.
pub(crate) const FETCH_BYTES_MAX: usize = 2 << 20;
pub(crate) const FETCH_BLOCKS_MAX: usize = 256;

struct Indexed {
    height: Height,
    position: Position,
    /// `None` for a decision.
    block: Option<Hash>,
}

#[derive(Default)]
pub(crate) struct BlockIndex {
    /// Every block above this height, up to the root, is here or is lost.
    floor: Height,
    /// Ascending by height.
    records: VecDeque<Indexed>,
    /// The blocks that damage has taken.
    lost: BTreeMap<Hash, Height>,
    /// Who was last asked for those, and when to ask again.
    asked: Option<Identity>,
    ask_at: Duration,
    inquiry: Inquiry,
    /// Up to this block, the log's blocks were taken unexecuted. Nobody has noticed their holes, and some may be of forks.
    patchy_to: Option<(Height, Hash)>,
}

impl BlockIndex {
    pub fn above(floor: Height) -> BlockIndex {
        BlockIndex { floor, ..BlockIndex::default() }
    }

    pub fn patchy(floor: Height, top: (Height, Hash)) -> BlockIndex {
        BlockIndex { patchy_to: Some(top), ..BlockIndex::above(floor) }
    }

    pub fn patchy_to(&self) -> Option<(Height, Hash)> {
        self.patchy_to
    }

    /// Follows a patchy index down from `top` to the snapshot's block, `bottom`, and notes the first blocks that it lacks.
    pub fn find_holes(&mut self, top: (Height, Hash), bottom: Hash, disk: &mut impl Disk) {
        let held = self.records.iter().filter(|_| self.patchy_to.is_some());
        let held: BTreeMap<_, _> = held.filter_map(|record| Some((record.block?, record.position))).collect();
        let mut frontier = BTreeSet::from_iter(self.patchy_to.and(Some(top)));
        while let Some((height, hash)) = frontier.pop_last().filter(|&(height, _)| height > self.floor) {
            match held.get(&hash).and_then(|&position| Record::read(disk, position)) {
                Some(Record::Block(block)) => {
                    let draft = &block.header.draft;
                    frontier.extend(draft.links.iter().map(|link| (draft.height - 1, link.parent)));
                }
                _ => self.lost.extend((hash != bottom).then_some((hash, height))),
            }
        }
    }

    pub fn knows(&self, block: &Hash) -> bool {
        self.has_lost(block) || self.records.iter().any(|record| record.block == Some(*block))
    }

    /// The height of a block that is no higher than `most`, and where it is.
    pub fn find(&self, block: &Hash, most: Height) -> Option<(Height, Position)> {
        let found = self.records.range(..self.first_above(most)).rfind(|record| record.block == Some(*block));
        found.map(|record| (record.height, record.position))
    }

    pub fn floor(&self) -> Height {
        self.floor
    }

    pub fn add_block(&mut self, height: Height, hash: Hash, position: Position) {
        self.lost.remove(&hash);
        self.add(Indexed { height, position, block: Some(hash) });
    }

    pub fn add_decision(&mut self, height: Height, position: Position) {
        self.add(Indexed { height, position, block: None });
    }

    fn add(&mut self, record: Indexed) {
        self.records.insert(self.first_above(record.height), record);
    }

    fn first_above(&self, height: Height) -> usize {
        self.records.partition_point(|record| record.height <= height)
    }

    pub fn drop_up_to(&mut self, height: Height) {
        self.floor = self.floor.max(height);
        self.records.drain(..self.first_above(height));
        self.lost.retain(|_, at| *at > height);
    }

    pub fn positions_above(&self, height: Height) -> impl Iterator<Item = Position> {
        self.records.range(self.first_above(height)..).map(|record| record.position)
    }

    pub fn read_above(&self, height: Height, disk: &mut impl Disk) -> Message {
        let (mut blocks, mut quorums, mut bytes, mut last) = (Vec::new(), Vec::new(), 0, height);
        let hole = self.lost.values().copied().filter(|&at| at > height).min().unwrap_or(Height::MAX);
        for record in self.records.range(self.first_above(height)..).take_while(|record| record.height < hole) {
            if record.height > last && (bytes >= FETCH_BYTES_MAX || blocks.len() >= FETCH_BLOCKS_MAX) {
                break;
            }
            last = record.height;
            match Record::read(disk, record.position) {
                Some(Record::Block(block)) => {
                    bytes += borsh::object_length(&block).unwrap_or(FETCH_BYTES_MAX);
                    blocks.push(block);
                }
                Some(Record::Quorum(quorum)) => quorums.push(quorum),
                _ if record.block.is_none() => {}
                _ => break,
            }
        }
        Message::Blocks { blocks, quorums, settled_to: last }
    }

    /// The headers of a block that is no higher than `height` and of those before it on one ledger's chain, highest first.
    pub fn headers_below(
        &self,
        (tree, stranded): (&Tree, &Stranded),
        disk: &mut impl Disk,
        ledger: LedgerId,
        (mut block, height): (Hash, Height),
    ) -> Vec<Header> {
        let (mut headers, mut bytes) = (Vec::new(), 0);
        let mut records = self.records.range(..self.first_above(height)).rev();
        while headers.len() < HEADERS_PER_MESSAGE_MAX && bytes < 4 * FETCH_BYTES_MAX {
            let recent = tree.get(&block).filter(|node| node.height() > 0).map(|node| node.block.clone());
            let mut settled = || records.find(|record| record.block == Some(block)).map(|record| record.position);
            let logged = || match Record::read(disk, stranded.find(&block).map(|(_, at)| at).or_else(&mut settled)?)? {
                Record::Block(read) => Some(read).inspect(|read| bytes += read.size()),
                _ => None,
            };
            let Some(found) = recent.or_else(logged) else { break };
            let Some(link) = found.header.draft.link(ledger) else { break };
            block = link.parent;
            headers.push(found.header.clone());
        }
        headers
    }

    /// Forgets the records in a gap. Blocks up to `certified` aren't worth fetching: peers can have the snapshot.
    ///
    /// Nobody may have a fork's blocks, so what a patchy stretch lacks is left to [`BlockIndex::find_holes`].
    pub fn lose(&mut self, gap: &Range<Position>, certified: Height) {
        let taken = self.records.iter().filter(|record| gap.contains(&record.position));
        self.lost.extend(taken.filter_map(|record| Some((record.block?, record.height))));
        self.records.retain(|record| !gap.contains(&record.position));
        self.on_certified(certified);
        self.lost.retain(|_, height| self.patchy_to.is_none_or(|(top, _)| *height > top));
    }

    pub fn on_certified(&mut self, certified: Height) {
        if self.lost.values().any(|&height| height <= certified) {
            self.drop_up_to(certified);
        }
    }

    pub fn lost_blocks(&self) -> usize {
        self.lost.len()
    }

    pub fn has_lost(&self, block: &Hash) -> bool {
        self.lost.contains_key(block)
    }

    pub fn prolong_repair(&mut self, detector: &FailureDetector, now: Duration) {
        self.inquiry.prolong(detector, now, &mut self.ask_at);
    }

    pub fn is_repair_due(&self, now: Duration) -> bool {
        !self.lost.is_empty() && now >= self.ask_at
    }

    /// The question that brings the lowest lost block, and those that follow it.
    pub fn ask(&mut self, detector: &FailureDetector, peer: Identity, now: Duration) -> Option<Message> {
        let (&block, &lowest) = self.lost.iter().min_by_key(|&(_, height)| height)?;
        (self.asked, self.ask_at) = (Some(peer), self.inquiry.ask(detector, peer, now, REPAIR_TIMEOUT));
        // A peer that has lost the block's decision holds it above its root, and finds it only by its hash.
        Some(Message::Fetch { above: lowest - 1, block: Some(block) })
    }

    /// The peer that was asked last, if it hasn't answered.
    pub fn take_unanswered(&mut self) -> Option<Identity> {
        self.asked.take()
    }

    /// Whether a peer that sends blocks has been asked, now or earlier. Each question counts once.
    pub fn take_blocks(&mut self, from: &Identity, now: Duration) -> bool {
        self.asked.take_if(|asked| asked == from);
        self.inquiry.on_answer(from, now, Some(&mut self.ask_at))
    }

    /// The same for any other answer.
    pub fn take_answer(&mut self, from: &Identity) -> bool {
        self.asked.take_if(|asked| asked == from);
        self.inquiry.close(from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blocks at ten times their height, each followed by a decision.
    fn index() -> BlockIndex {
        let mut index = BlockIndex::default();
        for height in 1..=9 {
            index.add_block(height, Hash::of("block", &height), 10 * height);
            index.add_decision(height, 10 * height + 5);
        }
        index
    }

    #[test]
    fn a_lost_block_is_asked_for_and_takes_its_old_place() {
        let (mut index, peer) = (index(), Identity([1; 32]));
        index.lose(&(65..75), 3);
        let block = Some(Hash::of("block", &7u64));
        assert_eq!(index.ask(&Default::default(), peer, Duration::ZERO), Some(Message::Fetch { above: 6, block }));
        assert!(!index.is_repair_due(Duration::ZERO) && index.take_answer(&peer) && !index.take_answer(&peer));
        index.add_block(7, Hash::of("block", &7u64), 100);
        assert_eq!((index.lost_blocks(), index.floor()), (0, 0));
        assert!(index.positions_above(5).eq([60, 75, 100, 80, 85, 90, 95]));
    }

    #[test]
    fn only_a_peer_that_was_asked_and_kept_silent_counts_as_unanswered() {
        let (mut index, peer) = (index(), Identity([1; 32]));
        assert_eq!((index.ask(&Default::default(), peer, Duration::ZERO), index.take_unanswered()), (None, None));
        index.lose(&(65..75), 3);
        index.ask(&Default::default(), peer, Duration::ZERO);
        assert_eq!(index.take_unanswered(), Some(peer));
        index.ask(&Default::default(), peer, REPAIR_TIMEOUT);
        assert!(index.take_answer(&peer) && index.take_unanswered().is_none());
    }

    #[test]
    fn a_snapshot_stands_in_for_lost_blocks_below_it() {
        let mut index = index();
        index.lose(&(20..25), 3);
        assert_eq!((index.lost_blocks(), index.floor()), (0, 3));
    }
}
