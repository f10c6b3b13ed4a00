//! Blocks that are in the log and can't be executed, because damage has taken an ancestor.
//!
//! Only valid blocks are logged, so each vouches for its parents. A peer need supply just those, and the rest follow
//! from this log. That way validators with different holes can repair each other.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use chimera_types::{Hash, Height, LedgerId, Position, Quorum, Statement};

use crate::acceptor::Mark;

struct Logged {
    height: Height,
    position: Position,
    /// The quorums and payers that were logged for it.
    sequels: Vec<Position>,
}

#[derive(Default)]
pub(crate) struct Stranded {
    blocks: BTreeMap<Hash, Logged>,
    /// For each block that is awaited: the most that its height can be, and where its children are.
    parents: BTreeMap<Hash, (Height, Vec<Position>)>,
    /// The awaited blocks that aren't in the log.
    holes: BTreeMap<Hash, Height>,
    /// The records to replay next.
    due: VecDeque<Position>,
    /// Logged votes for blocks that aren't executed.
    votes: Vec<(LedgerId, Mark)>,
    /// Logged polkas that a lock rests on, and that don't count yet: damage has taken their blocks or their sets.
    polkas: Vec<Quorum>,
    /// A backup's decisions of blocks that it lacks. They are told to nobody.
    hearsay: Vec<Statement>,
    /// Where the backup ends that the log was restored from, or 0.
    pub backup_end: Position,
}

impl Stranded {
    /// Notes where a block is, and which of its parents aren't executed.
    pub fn insert(&mut self, hash: Hash, height: Height, position: Position, lacks: impl Iterator<Item = Hash>) {
        self.blocks.entry(hash).or_insert(Logged { height, position, sequels: Vec::new() }).position = position;
        self.holes.remove(&hash);
        for parent in lacks {
            let below = height.saturating_sub(1);
            let (_, children) = self.parents.entry(parent).or_insert((below, Vec::new()));
            children.extend((!children.contains(&position)).then_some(position));
            self.holes.extend((!self.blocks.contains_key(&parent)).then_some((parent, below)));
        }
    }

    /// A stranded block's height, and where it is.
    pub fn find(&self, block: &Hash) -> Option<(Height, Position)> {
        self.blocks.get(block).map(|logged| (logged.height, logged.position))
    }

    pub fn highest(&self) -> Option<Height> {
        self.blocks.values().map(|logged| logged.height).max()
    }

    /// Keeps a record for when its block has been executed. Returns whether the block is stranded.
    pub fn attach(&mut self, block: &Hash, position: Position) -> bool {
        self.blocks.get_mut(block).map(|logged| logged.sequels.push(position)).is_some()
    }

    /// Where the records are that wait for stranded blocks, those of the highest block first.
    pub fn sequels(&self) -> Vec<Position> {
        let mut blocks = Vec::from_iter(self.blocks.values());
        blocks.sort_by_key(|logged| logged.height);
        blocks.iter().rev().flat_map(|logged| &logged.sequels).copied().collect()
    }

    /// A block has been executed or restored, so what waited for it is due. Returns where it is, if it was stranded.
    pub fn release(&mut self, block: &Hash) -> Option<Position> {
        self.holes.remove(block);
        let logged = self.blocks.remove(block);
        self.due.extend(logged.iter().flat_map(|logged| &logged.sequels));
        self.due.extend(self.parents.remove(block).into_iter().flat_map(|(_, children)| children));
        logged.map(|logged| logged.position)
    }

    /// Stops waiting for a block that is invalid, or doesn't descend from the root.
    pub fn abandon(&mut self, block: &Hash) {
        self.holes.remove(block);
        self.blocks.remove(block);
    }

    pub fn replay_later(&mut self, positions: impl IntoIterator<Item = Position>) {
        self.due.extend(positions);
    }

    pub fn keep_votes(&mut self, votes: impl Iterator<Item = (LedgerId, Mark)>) {
        self.votes.extend(votes);
    }

    /// The votes whose blocks have been executed.
    pub fn take_votes(&mut self, is_executed: impl Fn(&Hash) -> bool) -> Vec<(LedgerId, Mark)> {
        self.votes.extract_if(.., |(_, vote)| is_executed(&vote.block)).collect()
    }

    pub fn keep_polkas(&mut self, polkas: Vec<Quorum>) {
        self.polkas = polkas;
    }

    pub fn polkas(&self) -> &[Quorum] {
        &self.polkas
    }

    pub fn keep_hearsay(&mut self, decision: Statement) {
        self.hearsay.push(decision);
    }

    pub fn hearsay(&self) -> &[Statement] {
        &self.hearsay
    }

    pub fn add_hole(&mut self, height: Height, block: Hash) {
        self.holes.insert(block, height);
    }

    pub fn next_due(&mut self) -> Option<Position> {
        self.due.pop_front()
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// The blocks to fetch, each with the most that its height can be.
    pub fn holes(&self) -> impl Iterator<Item = (Height, Hash)> {
        self.holes.iter().map(|(&hash, &height)| (height, hash))
    }

    /// Forgets the blocks in a gap, which become holes if others wait for them.
    pub fn lose(&mut self, gap: &Range<Position>) {
        let lost = self.blocks.extract_if(.., |_, logged| gap.contains(&logged.position));
        let awaited = lost.filter(|(hash, _)| self.parents.contains_key(hash));
        self.holes.extend(awaited.map(|(hash, logged)| (hash, logged.height)));
    }

    pub fn drop_up_to(&mut self, root: Height) {
        self.blocks.retain(|_, logged| logged.height > root);
        self.parents.retain(|_, (height, _)| *height > root);
        self.holes.retain(|_, height| *height > root);
        self.votes.retain(|(_, vote)| vote.height > root);
        self.hearsay.retain(|decision| decision.height > root);
    }

    /// The log must be kept from here on.
    pub fn first_position(&self) -> Option<Position> {
        self.blocks.values().map(|logged| logged.position).chain(self.due.iter().copied()).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(height: Height) -> Hash {
        Hash::of("block", &height)
    }

    /// Blocks at ten times their height.
    fn stranded(heights: &[Height]) -> Stranded {
        let mut stranded = Stranded::default();
        heights.iter().for_each(|&at| stranded.insert(hash(at), at, 10 * at, [hash(at - 1)].into_iter()));
        stranded
    }

    fn holes(stranded: &Stranded) -> Vec<Height> {
        let mut heights: Vec<_> = stranded.holes().map(|(height, _)| height).collect();
        heights.sort_unstable();
        heights
    }

    #[test]
    fn only_the_holes_are_fetched_and_the_rest_follows_from_the_log() {
        let mut stranded = stranded(&[6, 7, 9]);
        assert!(stranded.attach(&hash(6), 65) && !stranded.attach(&hash(5), 55));
        assert_eq!((holes(&stranded), stranded.first_position()), (vec![5, 8], Some(60)));
        assert_eq!((stranded.release(&hash(5)), stranded.next_due()), (None, Some(60)));
        assert_eq!(stranded.release(&hash(6)), Some(60));
        assert_eq!([(); 3].map(|()| stranded.next_due()), [Some(65), Some(70), None]);
        assert_eq!(holes(&stranded), [8]);
    }

    #[test]
    fn more_damage_makes_a_hole_and_the_root_ends_it() {
        let mut stranded = stranded(&[6, 7, 8]);
        stranded.lose(&(70..75));
        assert_eq!(holes(&stranded), [5, 7]);
        stranded.drop_up_to(7);
        assert_eq!((holes(&stranded), stranded.first_position()), (vec![], Some(80)));
    }
}
