//! The leaves of one block.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Author, Leaf, Notes, OpKind, Reason, Receipt, Scope, Verdict};
use chimera_types::merkle::{self, Tree};
use chimera_types::{Hash, Height, LedgerId, PartitionId, Rules};

use crate::records::{Answer, Found, Records};

const UNHASHED_MAX: usize = chimera_types::SIDE_BY_SIDE;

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

    /// Why the command changed nothing and must be sent again, if so.
    pub fn put_off(&self, entry: usize, command: usize) -> Option<Reason> {
        let (position, put_off) = (self.position(entry, command)?, &self.leaves.put_off);
        put_off.binary_search_by_key(&position, |&(position, _)| position).ok().map(|at| put_off[at].1)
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

/// The command that a leaf answers.
pub(crate) struct Subject<'a> {
    pub author: &'a Author,
    pub key: &'a Key,
    pub operation: Hash,
    pub kind: OpKind,
}

/// Collects a block's leaves: their hashes, and their bytes if those are to be kept.
pub(crate) struct Leaves {
    keep: bool,
    has_notes: bool,
    pub hashes: Vec<Hash>,
    bytes: Vec<u8>,
    hashed_bytes: usize,
    leaf_ends: Vec<usize>,
    entry_ends: Vec<usize>,
    /// The positions of the leaves that are no outcomes.
    put_off: Vec<(usize, Reason)>,
}

impl Leaves {
    /// Has room for a block with this many entries and bytes, if it is an ordinary one.
    pub fn new(rules: Rules, keep: bool, entries: usize, block_bytes: usize) -> Leaves {
        const COMMAND_BYTES: usize = 48;
        const LEAF_BYTES: usize = 256;
        let leaves = block_bytes / COMMAND_BYTES;
        Leaves {
            keep,
            has_notes: rules.dates_outcomes(),
            hashes: Vec::with_capacity(leaves),
            bytes: Vec::with_capacity(LEAF_BYTES * if keep { leaves } else { leaves.min(UNHASHED_MAX) }),
            hashed_bytes: 0,
            leaf_ends: Vec::with_capacity(leaves),
            entry_ends: Vec::with_capacity(entries),
            put_off: Vec::new(),
        }
    }

    pub fn next_index(&self) -> Var {
        Var(self.leaf_ends.len() as u64)
    }

    pub fn end_entry(&mut self) {
        self.entry_ends.push(self.leaf_ends.len());
    }

    /// Adds the leaf of a command that was first answered at `height`.
    #[inline]
    pub fn push(
        &mut self,
        subject: &Subject,
        height: Var,
        answer: &Answer,
        digest: impl Fn(LedgerId, u32) -> PoolDigest,
    ) {
        self.write(subject, height, answer, digest, false);
    }

    /// Adds the leaf of a command that changed nothing, and left its key unused.
    pub fn put_off(&mut self, subject: &Subject, height: Height, reason: Reason) {
        self.put_off.push((self.leaf_ends.len(), reason));
        let answer = Answer { index: self.next_index(), verdict: Verdict::refused(reason), ..Answer::default() };
        self.write(subject, Var(height), &answer, |_, _| PoolDigest([0; 16]), true);
    }

    fn write(
        &mut self,
        &Subject { author, key, ref operation, kind: op }: &Subject,
        height: Var,
        answer: &Answer,
        digest: impl Fn(LedgerId, u32) -> PoolDigest,
        put_off: bool,
    ) {
        let scope = if author.operator().is_some() { Scope::Own } else { Scope::All };
        let notes = Notes { scope, op, time_ms: answer.time_ms, remarks: answer.trailer.remarks, put_off };
        let holds = answer.holds.iter().map(|held| (held, digest(held.ledger, held.pool.0 as u32)));
        let (command, notes) = ((author, key, operation), self.has_notes.then_some(&notes));
        Leaf::write_parts(&mut self.bytes, command, (height, answer.index), &answer.verdict, holds, notes);
        self.leaf_ends.push(self.bytes.len());
        if self.leaf_ends.len() - self.hashes.len() >= UNHASHED_MAX {
            self.hash();
        }
    }

    /// Hashes the leaves that were added since the last call.
    pub fn hash(&mut self) {
        let mut start = self.hashed_bytes;
        let leaves =
            self.leaf_ends[self.hashes.len()..].iter().map(|&end| &self.bytes[std::mem::replace(&mut start, end)..end]);
        merkle::leaves(leaves, &mut self.hashes);
        if self.keep { self.hashed_bytes = start } else { self.bytes.clear() }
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
