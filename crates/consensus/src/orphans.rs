//! Blocks that have arrived and can't be executed yet.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use chimera_types::{BLOCK_BYTES_MAX, Block, Draft, EXTRACT_BYTES_MAX, Entry, Hash, Height, Identity, Rules};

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
            true => matches!(entries, [Entry::Extract(extract)] if extract.len() <= EXTRACT_BYTES_MAX),
            false => bytes <= BLOCK_BYTES_MAX && Rules::of(&block.header.draft, &entry_hashes).is_some(),
        };
        whole.then(|| Whole { hash: block.header.hash(), block, entry_hashes, bytes, sender, is_proposed: false })
    }
}

pub(crate) enum Lineage {
    /// The block and all of its unexecuted ancestors, parents first.
    Complete(Vec<Hash>),
    Missing(Hash),
    /// It doesn't descend from the root.
    Dead,
}

#[derive(Default)]
pub(crate) struct Orphans {
    blocks: BTreeMap<Hash, Whole>,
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
        self.blocks.insert(whole.hash, whole);
        while (self.bytes > BYTES_MAX || self.arrivals.len() > COUNT_MAX)
            && let Some(oldest) = self.arrivals.pop_front()
        {
            self.take(&oldest);
        }
    }

    pub fn draft(&self, hash: &Hash) -> Option<&Draft> {
        self.blocks.get(hash).map(|whole| &whole.block.header.draft)
    }

    pub fn take(&mut self, hash: &Hash) -> Option<Whole> {
        self.blocks.remove(hash).inspect(|whole| self.bytes -= whole.bytes)
    }

    pub fn drop_up_to(&mut self, height: Height) {
        self.blocks.retain(|_, whole| whole.block.header.draft.height > height);
        self.arrivals.retain(|hash| self.blocks.contains_key(hash));
        self.bytes = self.blocks.values().map(|whole| whole.bytes).sum();
    }

    /// If a block's ancestors fill half the room and still lack a parent: that parent's child, and all of them.
    pub fn overlong_line(&self, block: Hash, tree: &Tree) -> Option<(&Whole, Vec<&Draft>)> {
        let (mut found, mut frontier, mut last) = (BTreeMap::new(), vec![self.blocks.get(&block)?], None);
        while let Some(whole) = frontier.pop() {
            let parents = whole.block.header.draft.links.iter().filter(|link| !tree.contains(&link.parent));
            for link in parents.filter(|_| !found.contains_key(&whole.hash)) {
                match self.blocks.get(&link.parent) {
                    Some(parent) => frontier.push(parent),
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

    /// `incomplete` remembers what earlier blocks lacked, so that going through a chain from below walks it only once.
    pub fn lineage(&self, block: Hash, tree: &Tree, incomplete: &mut BTreeMap<Hash, Hash>) -> Lineage {
        let (mut found, mut frontier) = (BTreeSet::new(), vec![block]);
        while let Some(hash) = frontier.pop() {
            if tree.contains(&hash) {
                continue;
            }
            let lacked = incomplete.get(&hash).copied();
            let Some(whole) = self.blocks.get(&hash).filter(|_| lacked.is_none()) else {
                return Lineage::Missing(*incomplete.entry(block).or_insert(lacked.unwrap_or(hash)));
            };
            let draft = &whole.block.header.draft;
            if draft.height <= tree.root().height() {
                return Lineage::Dead;
            }
            if found.insert((draft.height, hash)) {
                frontier.extend(draft.links.iter().map(|link| link.parent));
            }
        }
        Lineage::Complete(found.into_iter().map(|(_, hash)| hash).collect())
    }
}
