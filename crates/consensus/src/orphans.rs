//! Blocks that have arrived and can't be executed yet.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use chimera_types::{BLOCK_BYTES_MAX, Block, Draft, Entry, Hash, Height, Identity, Rules};

use crate::WINDOW;
use crate::context::Context;
use crate::safety::tree::Tree;

/// A whole window of the largest blocks, since only its last may have a quorum, and room to spare.
const BYTES_MAX: usize = (WINDOW as usize + 16) * BLOCK_BYTES_MAX;
const COUNT_MAX: usize = 4_096;

/// A block whose entries match its header and the size limit, or an extract, which is checked only when it is applied.
#[derive(Clone)]
pub(crate) struct Whole {
    pub hash: Hash,
    pub block: Arc<Block>,
    pub entry_hashes: Vec<Hash>,
    pub bytes: usize,
    pub sender: Option<Identity>,
    /// It came in a proposal, and so wasn't fetched.
    pub is_proposed: bool,
}

impl Whole {
    pub fn check(cx: &Context, block: Arc<Block>, sender: Option<Identity>) -> Option<Whole> {
        // Only entries count toward the limit on memory, so a header must be small.
        if !block.header.is_small() {
            return None;
        }
        let (bytes, entries) = (block.size(), &block.entries[..]);
        let entry_hashes: Vec<Hash> = entries.iter().filter(|_| !cx.mirrors).map(Entry::hash).collect();
        let whole = match cx.mirrors {
            true => matches!(entries, [Entry::Extract(_)]),
            false => bytes <= BLOCK_BYTES_MAX && Rules::of(&block.header.draft, &entry_hashes).is_some(),
        };
        // However long an extract is, it must be able to wait beside its ancestors.
        let bytes = bytes.min(BYTES_MAX / 4);
        whole.then(|| Whole { hash: block.header.hash(), block, entry_hashes, bytes, sender, is_proposed: false })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Lineage {
    /// The block and all of its unexecuted ancestors, parents first.
    Complete(Vec<Hash>),
    Missing(Hash),
    /// It doesn't descend from the root.
    Dead,
}

impl Lineage {
    pub fn missing(self) -> Option<Hash> {
        if let Lineage::Missing(hash) = self { Some(hash) } else { None }
    }
}

/// A link from some block to its parent.
#[derive(Clone, Copy)]
struct Edge {
    child_height: Height,
    parent: Hash,
}

impl Edge {
    fn to(parent: Hash) -> Edge {
        Edge { child_height: Height::MAX, parent }
    }
}

struct Orphan {
    whole: Whole,
    /// To an ancestor that was found missing.
    shortcut: Cell<Option<Edge>>,
}

impl Orphan {
    fn edges(&self) -> impl DoubleEndedIterator<Item = Edge> {
        let draft = &self.whole.block.header.draft;
        draft.links.iter().map(|link| Edge { child_height: draft.height, parent: link.parent })
    }
}

#[derive(Default)]
pub(crate) struct Orphans {
    blocks: BTreeMap<Hash, Orphan>,
    arrivals: VecDeque<Hash>,
    bytes: usize,
}

impl Orphans {
    pub fn insert(&mut self, whole: Whole) {
        if self.blocks.contains_key(&whole.hash) {
            return;
        }
        self.bytes += whole.bytes;
        self.arrivals.push_back(whole.hash);
        self.blocks.insert(whole.hash, Orphan { whole, shortcut: Cell::default() });
        while (self.bytes > BYTES_MAX || self.arrivals.len() > COUNT_MAX)
            && let Some(oldest) = self.arrivals.pop_front()
        {
            self.take(&oldest);
        }
    }

    pub fn draft(&self, hash: &Hash) -> Option<&Draft> {
        self.blocks.get(hash).map(|orphan| &orphan.whole.block.header.draft)
    }

    pub fn take(&mut self, hash: &Hash) -> Option<Whole> {
        self.blocks.remove(hash).map(|orphan| orphan.whole).inspect(|whole| self.bytes -= whole.bytes)
    }

    pub fn drop_up_to(&mut self, height: Height) {
        self.blocks.retain(|_, orphan| orphan.whole.block.header.draft.height > height);
        self.arrivals.retain(|hash| self.blocks.contains_key(hash));
        self.bytes = self.blocks.values().map(|orphan| orphan.whole.bytes).sum();
    }

    /// If a block's ancestors fill half the room and still lack a parent: that parent's child, and all of them.
    pub fn overlong_line(&self, block: Hash, tree: &Tree) -> Option<(&Whole, Vec<&Draft>)> {
        let (mut found, mut frontier, mut last) = (BTreeMap::new(), vec![&self.blocks.get(&block)?.whole], None);
        while let Some(whole) = frontier.pop() {
            let parents = whole.block.header.draft.links.iter().filter(|link| !tree.contains(&link.parent));
            for link in parents.filter(|_| !found.contains_key(&whole.hash)) {
                match self.blocks.get(&link.parent) {
                    Some(parent) => frontier.push(&parent.whole),
                    None => last = Some(whole),
                }
            }
            found.insert(whole.hash, whole);
        }
        let bytes: usize = found.values().map(|whole| whole.bytes).sum();
        let overlong = found.len() > COUNT_MAX / 2 || bytes > BYTES_MAX / 2;
        let line = found.into_values().map(|whole| &whole.block.header.draft);
        last.filter(|_| overlong).map(|last| (last, line.collect()))
    }

    /// What it takes to execute a block. This is asked in every turn, for every wanted block, so a line that lacks an
    /// ancestor is walked only once. If several ancestors are missing, it may name any.
    pub fn lineage(&self, block: Hash, tree: &Tree) -> Lineage {
        let (passed, lack) = self.descend(block, tree);
        let Some(lack) = lack else { return self.walk(block, tree) };
        passed.into_iter().for_each(|orphan| orphan.shortcut.set(Some(lack)));
        Lineage::Missing(lack.parent)
    }

    /// Follows shortcuts, or else one parent, until a block is missing or all parents are in the tree.
    fn descend(&self, block: Hash, tree: &Tree) -> (Vec<&Orphan>, Option<Edge>) {
        let is_open = |edge: &Edge| edge.child_height > tree.root().height() && !tree.contains(&edge.parent);
        let (mut passed, mut edge) = (Vec::new(), Some(Edge::to(block)).filter(is_open));
        while let Some(orphan) = edge.and_then(|edge| self.blocks.get(&edge.parent)) {
            passed.push(orphan);
            edge = orphan.shortcut.get().into_iter().chain(orphan.edges().rev()).find(is_open);
        }
        (passed, edge)
    }

    /// Like [`Orphans::lineage`], but it visits every block. So it names a missing one whose child is here.
    pub fn walk(&self, block: Hash, tree: &Tree) -> Lineage {
        let (mut found, mut frontier) = (BTreeSet::new(), vec![Edge::to(block)]);
        while let Some(edge) = frontier.pop() {
            if tree.contains(&edge.parent) {
                continue;
            }
            let Some(orphan) = self.blocks.get(&edge.parent) else {
                self.blocks.get(&block).into_iter().for_each(|first| first.shortcut.set(Some(edge)));
                return Lineage::Missing(edge.parent);
            };
            let height = orphan.whole.block.header.draft.height;
            if height <= tree.root().height() {
                return Lineage::Dead;
            }
            if found.insert((height, edge.parent)) {
                frontier.extend(orphan.edges());
            }
        }
        Lineage::Complete(found.into_iter().map(|(_, hash)| hash).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, Forest, context};

    fn add(orphans: &mut Orphans, forest: &Forest, block: Hash) {
        orphans.insert(Whole::check(&context(0), forest.node(block).block.clone(), None).unwrap());
    }

    fn line(forest: &mut Forest, length: usize) -> Vec<Hash> {
        let first = forest.joint(forest.root(), 0);
        std::iter::successors(Some(first), |&parent| Some(forest.joint(parent, 0))).take(length).collect()
    }

    #[test]
    fn a_line_that_lacks_a_block_costs_a_few_steps_for_each_block_in_either_order_and_for_each_fork() {
        let (mut forest, tree) = (Forest::new(), Forest::new().tree);
        let line = line(&mut forest, 500);
        let forks: Vec<_> = (1..=200).map(|time_ms| forest.joint(line[499], time_ms)).collect();
        let upward = line[1..].iter().chain(&forks).map(|&block| (block, block));
        let downward = line[1..].iter().rev().map(|&block| (block, line[499]));
        for arrivals in [Vec::from_iter(upward), Vec::from_iter(downward)] {
            let mut orphans = Orphans::default();
            for (block, wanted) in arrivals {
                add(&mut orphans, &forest, block);
                assert!(orphans.descend(wanted, &tree).0.len() <= 2);
                assert_eq!(orphans.lineage(wanted, &tree), orphans.walk(wanted, &tree));
            }
            add(&mut orphans, &forest, line[0]);
            assert_eq!(orphans.lineage(line[499], &tree), Lineage::Complete(line.clone()));
        }
    }

    #[test]
    fn a_merge_needs_both_of_its_lines() {
        let (mut forest, tree, mut orphans) = (Forest::new(), Forest::new().tree, Orphans::default());
        let sides = [A, B].map(|ledger| forest.solo(ledger, forest.root(), 0));
        let merge = forest.merge(sides, 0);
        for (block, missing) in [(merge, sides[1]), (sides[1], sides[0])] {
            add(&mut orphans, &forest, block);
            assert_eq!(orphans.lineage(merge, &tree), Lineage::Missing(missing));
            assert_eq!(orphans.descend(merge, &tree).0.len(), 1);
        }
        add(&mut orphans, &forest, sides[0]);
        assert!(matches!(orphans.lineage(merge, &tree), Lineage::Complete(line) if line.len() == 3));
    }

    #[test]
    fn a_block_that_a_snapshot_stands_in_for_is_no_longer_missing() {
        let (mut forest, mut orphans) = (Forest::new(), Orphans::default());
        let line = line(&mut forest, 4);
        line[1..].iter().for_each(|&block| add(&mut orphans, &forest, block));
        assert_eq!(orphans.lineage(line[3], &Forest::new().tree), Lineage::Missing(line[0]));
        let restored = Tree::rooted_at(line[1], forest.node(line[1]).block.header.clone());
        assert_eq!(orphans.lineage(line[3], &restored), Lineage::Complete(line[2..].into()));
    }
}
