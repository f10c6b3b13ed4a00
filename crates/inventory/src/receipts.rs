//! The leaves of one block.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Author, Held, Leaf, Reason, Receipt, Verdict};
use chimera_types::merkle::{self, Tree};
use chimera_types::{Hash, LedgerId, PartitionId};

use crate::records::{Answer, Found, Records};

/// The outcomes of an executed block. They can be read on any thread.
pub struct Receipts {
    partition: PartitionId,
    block: Hash,
    tree: Tree,
    leaves: Leaves,
}

impl Receipts {
    pub(crate) fn new(partition: PartitionId, block: Hash, tree: Tree, leaves: Leaves) -> Receipts {
        Receipts { partition, block, tree, leaves }
    }

    /// Whether the batch at this position in the block was executed. If not, it was unauthorized or for another era,
    /// or named a pool by a number that this chain doesn't have.
    pub fn had_effect(&self, entry: usize) -> bool {
        self.position(entry, 0).is_some()
    }

    fn position(&self, entry: usize, command: usize) -> Option<usize> {
        let ends = &self.leaves.entry_ends;
        let start = entry.checked_sub(1).map_or(Some(&0), |before| ends.get(before))?;
        Some(start + command).filter(|position| ends.get(entry).is_some_and(|end| position < end))
    }

    /// The receipt for one command of the batch at position `entry` in the block.
    pub fn receipt(&self, entry: usize, command: usize) -> Option<Receipt> {
        let (position, Leaves { bytes, leaf_ends, .. }) = (self.position(entry, command)?, &self.leaves);
        let start = position.checked_sub(1).map_or(0, |before| leaf_ends[before]);
        let leaf = Leaf::read(&bytes[start..leaf_ends[position]])?;
        let position = position as u32;
        Some(Receipt { partition: self.partition, block: self.block, leaf, position, path: self.tree.path(position) })
    }
}

/// Collects a block's leaves: their hashes, and their bytes if those are to be kept.
#[derive(Default)]
pub(crate) struct Leaves {
    keep: bool,
    pub hashes: Vec<Hash>,
    bytes: Vec<u8>,
    leaf_ends: Vec<usize>,
    entry_ends: Vec<usize>,
    /// The last leaf, whose allocations the next one reuses.
    leaf: Option<Leaf>,
}

impl Leaves {
    pub fn new(keep: bool) -> Leaves {
        Leaves { keep, ..Leaves::default() }
    }

    pub fn next_index(&self) -> Var {
        Var(self.hashes.len() as u64)
    }

    pub fn begin_batch(&mut self, author: &Author, any_key: &Key) {
        let (height, index, verdict, holds) = Default::default();
        let (author, key) = (author.clone(), any_key.clone());
        self.leaf = Some(Leaf { author, key, operation: Hash::ZERO, height, index, verdict, holds });
    }

    pub fn end_entry(&mut self) {
        self.entry_ends.push(self.hashes.len());
    }

    /// Adds the leaf of a command that was first answered at `height`.
    pub fn push(
        &mut self,
        (key, operation): (&Key, Hash),
        height: Var,
        answer: &mut Answer,
        digest: impl Fn(LedgerId, u32) -> PoolDigest,
    ) {
        let Some(leaf) = &mut self.leaf else { return };
        (leaf.key, leaf.operation, leaf.height, leaf.index) = (key.clone(), operation, height, answer.index);
        leaf.verdict = std::mem::take(&mut answer.verdict);
        leaf.holds.clear();
        for Held { leg, ledger, pool, units } in answer.holds.drain(..) {
            leaf.holds.push(Held { leg, ledger, pool: digest(ledger, pool.0 as u32), units });
        }
        let start = self.bytes.len();
        leaf.write(&mut self.bytes);
        self.hashes.push(merkle::leaf(&self.bytes[start..]));
        if self.keep { self.leaf_ends.push(self.bytes.len()) } else { self.bytes.clear() }
    }
}

pub(crate) fn abridged(operation: &Hash) -> [u8; 16] {
    std::array::from_fn(|index| operation.0[index])
}

/// The height and the answer that a repeated key gets.
pub(crate) fn repeated(records: &Records, found: &Found, operation: &Hash) -> Option<(Var, Answer)> {
    let (ordinal, head) = found.first.as_ref()?;
    let first = records.answer(*ordinal)?;
    if first.operation == abridged(operation) {
        return Some((head.height, first));
    }
    Some((
        head.height,
        Answer { index: first.index, verdict: Verdict::refused(Reason::KeyReused), ..Answer::default() },
    ))
}
