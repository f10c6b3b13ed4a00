//! One copy of some state, which can be moved to any block in a tree of executed blocks.

use std::collections::{BTreeMap, BTreeSet};

use chimera_types::{Hash, Height};

/// State that can take back its latest block, and apply it again without executing it.
pub trait Rewind {
    /// Says where the state is: its small parts whole, and the lengths of its logs.
    type Mark;
    /// What one block added to the logs.
    type Stash;

    fn mark(&self) -> Self::Mark;
    fn rewind(&mut self, to: &Self::Mark) -> Self::Stash;
    fn replay(&mut self, stash: Self::Stash, to: &Self::Mark);
    /// The state will never be rewound beyond `root`.
    fn forget(&mut self, root: &Self::Mark);
}

struct Node<S: Rewind> {
    parent: Hash,
    height: Height,
    mark: S::Mark,
    /// Present unless the block is applied, which means that it is `at` or an ancestor.
    stash: Option<S::Stash>,
}

/// Between calls from consensus the decided block is always applied, so reads need only skip what came after it.
pub struct Track<S: Rewind> {
    pub state: S,
    /// Boxed, since a mark is large and the map shifts its values at every block.
    nodes: BTreeMap<Hash, Box<Node<S>>>,
    at: Hash,
    decided: Hash,
}

impl<S: Rewind> Track<S> {
    pub fn new(state: S, root: Hash, height: Height) -> Track<S> {
        let node = Node { parent: Hash::ZERO, height, mark: state.mark(), stash: None };
        Track { state, nodes: BTreeMap::from([(root, Box::new(node))]), at: root, decided: root }
    }

    pub fn mark(&self, block: &Hash) -> Option<&S::Mark> {
        self.nodes.get(block).map(|node| &node.mark)
    }

    /// The mark of the last seek.
    pub fn start(&self) -> &S::Mark {
        &self.nodes[&self.at].mark
    }

    pub fn height(&self, block: &Hash) -> Option<Height> {
        self.nodes.get(block).map(|node| node.height)
    }

    pub fn is_applied(&self, block: &Hash) -> bool {
        self.nodes.get(block).is_some_and(|node| node.stash.is_none())
    }

    pub fn decided(&self) -> &S::Mark {
        &self.nodes[&self.decided].mark
    }

    pub fn decided_block(&self) -> Hash {
        self.decided
    }

    pub fn decided_height(&self) -> Height {
        self.nodes[&self.decided].height
    }

    /// The height and mark of the decided block, and then of its ancestors down to the root.
    pub fn decided_line(&self) -> impl Iterator<Item = (Height, &S::Mark)> {
        let line = std::iter::successors(self.nodes.get(&self.decided), |node| self.nodes.get(&node.parent));
        line.map(|node| (node.height, &node.mark))
    }

    /// What a block added, unless it is applied.
    pub fn stash(&self, block: &Hash) -> Option<&S::Stash> {
        self.nodes.get(block)?.stash.as_ref()
    }

    /// All blocks, if some of them aren't applied.
    pub fn blocks_if_forked(&self) -> impl Iterator<Item = &Hash> {
        let is_forked = self.nodes.values().any(|node| node.stash.is_some());
        self.nodes.keys().take_while(move |_| is_forked)
    }

    /// The stashes of `block` and its ancestors that aren't applied, and the mark of the first that is.
    pub fn branch(&self, mut block: Hash) -> Option<(Vec<&S::Stash>, &S::Mark)> {
        let mut stashes = Vec::new();
        loop {
            let node = self.nodes.get(&block)?;
            let Some(stash) = &node.stash else { return Some((stashes, &node.mark)) };
            stashes.push(stash);
            block = node.parent;
        }
    }

    /// A block and those that it descends from.
    pub fn ancestors(&self, block: Hash) -> BTreeSet<Hash> {
        std::iter::successors(Some(block), |block| self.nodes.get(block).map(|node| node.parent)).collect()
    }

    pub fn common_ancestor(&self, mut one: Hash, mut other: Hash) -> Option<Hash> {
        while one != other {
            let higher = if self.height(&one)? > self.height(&other)? { &mut one } else { &mut other };
            *higher = self.nodes[higher].parent;
        }
        self.nodes.contains_key(&one).then_some(one)
    }

    /// Moves the state to just after `target`, and says whether that block is known.
    pub fn seek(&mut self, target: Hash) -> bool {
        let Some(fork) = self.common_ancestor(self.at, target) else { return false };
        while self.at != fork {
            let parent = self.nodes[&self.at].parent;
            let stash = self.state.rewind(&self.nodes[&parent].mark);
            self.nodes.entry(self.at).and_modify(|node| node.stash = Some(stash));
            self.at = parent;
        }
        let ancestors = std::iter::successors(Some(target), |block| self.nodes.get(block).map(|node| node.parent));
        let path: Vec<Hash> = ancestors.take_while(|&block| block != fork).collect();
        for block in path.iter().rev() {
            if let Some(node) = self.nodes.get_mut(block)
                && let Some(stash) = node.stash.take()
            {
                self.state.replay(stash, &node.mark);
            }
        }
        self.at = target;
        true
    }

    /// Keeps the changes since the last seek as `block`.
    pub fn commit(&mut self, block: Hash, height: Height) {
        if self.nodes.contains_key(&block) {
            self.abandon();
            self.seek(block);
        } else {
            self.nodes.insert(block, Box::new(Node { parent: self.at, height, mark: self.state.mark(), stash: None }));
            self.at = block;
        }
    }

    /// Drops the changes since the last seek.
    pub fn abandon(&mut self) {
        self.state.rewind(&self.nodes[&self.at].mark);
    }

    /// Leaves a branch that lacks the decided block.
    pub fn rest(&mut self) {
        if self.nodes[&self.decided].stash.is_some() {
            self.seek(self.decided);
        }
    }

    pub fn decide(&mut self, block: Hash) {
        if self.nodes.contains_key(&block) {
            self.decided = block;
            self.rest();
        }
    }

    pub fn discard(&mut self, block: &Hash) {
        let Some(node) = self.nodes.get(block).filter(|_| *block != self.decided) else { return };
        if node.stash.is_none() {
            self.seek(node.parent);
        }
        self.nodes.remove(block);
    }

    /// Forgets all but `root`, which is decided, and its descendants.
    pub fn prune(&mut self, root: Hash) {
        if self.height(&root) > Some(self.decided_height()) {
            self.decide(root);
        }
        let Some(node) = self.nodes.get(&root).filter(|node| node.stash.is_none()) else { return };
        self.state.forget(&node.mark);
        let mut blocks: Vec<_> = self.nodes.iter().map(|(&block, node)| (node.height, block, node.parent)).collect();
        blocks.sort_unstable_by_key(|&(height, ..)| height);
        for (_, block, parent) in blocks {
            if block != root && !self.nodes.contains_key(&parent) {
                self.nodes.remove(&block);
            }
        }
    }
}
