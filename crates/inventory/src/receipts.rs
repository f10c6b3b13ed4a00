//! The leaves of one block.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Author, Leaf, Notes, OpKind, Reason, Receipt, Scope, Verdict};
use chimera_types::merkle::{self, Tree};
use chimera_types::{Hash, Header, Height, LedgerId, PartitionId, Results, Rules};

use crate::records::{Answer, Found, Records};

const UNHASHED_MAX: usize = chimera_types::SIDE_BY_SIDE;

/// Where an entry's leaves are among its block's.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Placed {
    pub entry: Hash,
    pub work: Var,
    first: Var,
    count: Var,
    /// The commands whose leaves are no outcomes.
    put_off: Vec<(Var, Reason)>,
}

/// Some of a block's leaves, in order, and what leads from them to its root.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Proven {
    bytes: Vec<u8>,
    lengths: Vec<Var>,
    siblings: Vec<Hash>,
}

/// The outcomes of an executed block. They can be read on any thread.
///
/// A validator has those of every entry, in the block's order. A mirror has those of its own parties' batches.
pub struct Receipts {
    partition: PartitionId,
    block: Hash,
    tree: Tree,
    /// Each with the place of its first leaf among those here.
    entries: Vec<(Placed, usize)>,
    bytes: Vec<u8>,
    leaf_ends: Vec<usize>,
}

impl Placed {
    fn positions(&self) -> Range<u64> {
        self.first.0..self.first.0.saturating_add(self.count.0)
    }
}

impl Receipts {
    pub(crate) fn new(partition: PartitionId, block: Hash, tree: Tree, leaves: Leaves) -> Receipts {
        let Leaves { bytes, leaf_ends, entries, .. } = leaves;
        let entries =
            entries.into_iter().map(|placed| (placed.first.0 as usize, placed)).map(|(at, placed)| (placed, at));
        Receipts { partition, block, tree, entries: entries.collect(), bytes, leaf_ends }
    }

    /// The leaves of these batches, for a follower.
    pub(crate) fn prove<'a>(&self, batches: impl Iterator<Item = &'a Placed>) -> Proven {
        let mut positions: Vec<u32> = batches.flat_map(Placed::positions).map(|position| position as u32).collect();
        positions.sort();
        let leaves = positions.iter().filter_map(|&position| self.leaf(position as usize));
        let lengths: Vec<_> = leaves.clone().map(|leaf| Var(leaf.len() as u64)).collect();
        let mut bytes = Vec::with_capacity(lengths.iter().map(|length| length.0 as usize).sum());
        leaves.for_each(|leaf| bytes.extend_from_slice(leaf));
        Proven { bytes, lengths, siblings: self.tree.siblings(&positions) }
    }

    /// Fails unless the leaves, if they have come, are exactly the batches' in this block.
    pub(crate) fn mirrored(
        partition: PartitionId,
        header: &Header,
        mut batches: Vec<Placed>,
        proven: Option<Proven>,
    ) -> Option<Receipts> {
        batches.sort_by_key(|placed| placed.first);
        let (mut tree, mut bytes, mut leaf_ends) = (Tree::new(Vec::new()), Vec::new(), Vec::new());
        if let Some(proven) = proven {
            let (mut lengths, mut rest, mut leaves) = (proven.lengths.iter(), &proven.bytes[..], Vec::new());
            for _position in batches.iter().flat_map(Placed::positions) {
                leaves.push(rest.split_off(..lengths.next()?.0.try_into().ok()?)?);
                leaf_ends.push(proven.bytes.len() - rest.len());
            }
            let mut hashes = Vec::with_capacity(leaves.len());
            merkle::leaves(leaves, &mut hashes);
            let placed = batches.iter().flat_map(Placed::positions).zip(hashes);
            let hashes: Vec<_> = placed.map(|(at, hash)| Some((at.try_into().ok()?, hash))).collect::<Option<_>>()?;
            if !hashes.is_empty() {
                let Results { outcomes, outcome_count, .. } = header.results;
                tree =
                    Tree::partial(outcome_count, &hashes, &proven.siblings).filter(|tree| tree.root() == outcomes)?;
            }
            bytes = proven.bytes;
        }
        let place = |next: &mut usize, placed: Placed| {
            let first = std::mem::replace(next, next.saturating_add(placed.count.0 as usize));
            Some((placed, first))
        };
        let entries = batches.into_iter().scan(0, place).collect();
        Some(Receipts { partition, block: header.hash(), tree, entries, bytes, leaf_ends })
    }

    /// About what it takes in memory.
    pub(crate) fn size(&self) -> usize {
        let per_leaf = size_of::<usize>() + 2 * size_of::<Hash>();
        self.bytes.capacity() + self.leaf_ends.len() * per_leaf + self.entries.len() * size_of::<Placed>()
    }

    /// The hashes of the entries. The other methods take a position among these.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = Hash> {
        self.entries.iter().map(|(placed, _)| placed.entry)
    }

    /// Whether a batch was executed. If not, it was unauthorized or for another era, or named a pool by a number that
    /// this chain doesn't have.
    pub fn had_effect(&self, entry: usize) -> bool {
        self.entries.get(entry).is_some_and(|(placed, _)| placed.count.0 > 0)
    }

    /// Whether there are receipts for it. A mirror that was far behind is told only that it was executed.
    pub fn has_outcomes(&self, entry: usize) -> bool {
        self.had_effect(entry) && !self.leaf_ends.is_empty()
    }

    pub fn puts_some_off(&self, entry: usize) -> bool {
        self.entries.get(entry).is_some_and(|(placed, _)| !placed.put_off.is_empty())
    }

    /// Why the command changed nothing and must be sent again, if so.
    pub fn put_off(&self, entry: usize, command: usize) -> Option<Reason> {
        let put_off = &self.entries.get(entry)?.0.put_off;
        put_off.binary_search_by_key(&Var(command as u64), |&(command, _)| command).ok().map(|at| put_off[at].1)
    }

    fn leaf(&self, index: usize) -> Option<&[u8]> {
        let end = *self.leaf_ends.get(index)?;
        Some(&self.bytes[index.checked_sub(1).map_or(0, |before| self.leaf_ends[before])..end])
    }

    /// The receipt for one command of a batch.
    pub fn receipt(&self, entry: usize, command: usize) -> Option<Receipt> {
        let (placed, first) = self.entries.get(entry)?;
        let position = placed.positions().nth(command)? as u32;
        let leaf = Leaf::read(self.leaf(first.checked_add(command)?)?)?;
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
    entries: Vec<Placed>,
    /// The position of the first leaf of the entry in hand, and those of its commands that were put off.
    first: u64,
    put_off: Vec<(Var, Reason)>,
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
            entries: Vec::with_capacity(entries),
            first: 0,
            put_off: Vec::new(),
        }
    }

    pub fn next_index(&self) -> Var {
        Var(self.leaf_ends.len() as u64)
    }

    pub fn end_entry(&mut self, entry: Hash, work: u64) -> Placed {
        let first = std::mem::replace(&mut self.first, self.leaf_ends.len() as u64);
        let (count, put_off) = (Var(self.first - first), std::mem::take(&mut self.put_off));
        let placed = Placed { entry, work: Var(work), first: Var(first), count, put_off };
        self.entries.push(placed.clone());
        placed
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
        self.put_off.push((Var(self.leaf_ends.len() as u64 - self.first), reason));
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
        let scope = if author.operator().is_some() || op == OpKind::Pull { Scope::Own } else { Scope::All };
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
