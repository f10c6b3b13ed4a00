//! The leaves of one block.

use std::ops::Range;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::{Var, append};
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Author, Cuts, Leaf, Notes, OpKind, Reason, Receipt, Scope, Verdict};
use chimera_types::merkle::{self, Tree};
use chimera_types::{Hash, Header, Height, LedgerId, PartitionId, Results, Rules};

use crate::records::format::Answer;
use crate::records::{Found, Records};

const HASHED_TOGETHER: usize = chimera_types::SIDE_BY_SIDE;
const USUAL_LEAF_BYTES: usize = 256;
const PAGE_BYTES: usize = 16 << 10;

/// The bytes of some leaves. Pages of one size reuse each other's memory, where a buffer for each block would keep
/// asking the allocator for sizes that it hasn't had, and those for fresh memory.
#[derive(Default)]
struct Pages {
    pages: Vec<Vec<u8>>,
    /// Each leaf's page, and where it ends there.
    ends: Vec<(u32, u32)>,
    /// How many leaves there may be in all.
    expected: usize,
}

impl Pages {
    fn expecting(leaves: usize) -> Pages {
        Pages { pages: Vec::new(), ends: Vec::with_capacity(leaves), expected: leaves }
    }

    fn len(&self) -> usize {
        self.ends.len()
    }

    #[inline]
    fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        if self.pages.last().is_none_or(|page| page.capacity() - page.len() < 2 * USUAL_LEAF_BYTES) {
            let leaves = self.expected.saturating_sub(self.len()).max(4);
            self.pages.push(Vec::with_capacity(PAGE_BYTES.min(USUAL_LEAF_BYTES * leaves.next_power_of_two())));
        }
        let number = self.pages.len() - 1;
        write(&mut self.pages[number]);
        self.ends.push((number as u32, self.pages[number].len() as u32));
    }

    #[inline]
    fn get(&self, index: usize) -> Option<&[u8]> {
        let &(page, end) = self.ends.get(index)?;
        let start = self.ends[..index].last().filter(|before| before.0 == page).map_or(0, |before| before.1);
        self.pages.get(page as usize)?.get(start as usize..end as usize)
    }

    /// Room is made by a block's size, and most of a small block is imports and signatures. An idle partition keeps these.
    fn trim(&mut self) {
        if let [only] = &mut self.pages[..]
            && only.len() < only.capacity() / 2
        {
            // The allocator would shrink it in place.
            (*only, self.ends) = (only.clone(), self.ends.clone());
        }
    }

    /// Appends the hashes that are lacking.
    fn hash(&self, hashes: &mut Vec<Hash>) {
        merkle::leaves((hashes.len()..self.len()).map_while(|index| self.get(index)), hashes);
    }
}

/// Where an entry's leaves are among its block's.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Placed {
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
    /// A validator that feeds no gateway hashes the leaves again if it is ever asked.
    tree: OnceLock<Tree>,
    /// Each with the place of its first leaf among those here.
    entries: Vec<(Placed, usize)>,
    leaves: Pages,
}

impl Placed {
    fn positions(&self) -> Range<u64> {
        self.first.0..self.first.0.saturating_add(self.count.0)
    }
}

impl Receipts {
    pub(crate) fn new(partition: PartitionId, block: Hash, tree: Option<Tree>, leaves: Leaves) -> Receipts {
        let Leaves { mut leaves, entries, .. } = leaves;
        leaves.trim();
        let entries =
            entries.into_iter().map(|placed| (placed.first.0 as usize, placed)).map(|(at, placed)| (placed, at));
        let tree = tree.map_or_else(OnceLock::new, OnceLock::from);
        Receipts { partition, block, tree, entries: entries.collect(), leaves }
    }

    fn tree(&self) -> &Tree {
        self.tree.get_or_init(|| {
            let mut hashes = Vec::with_capacity(self.leaves.len());
            self.leaves.hash(&mut hashes);
            Tree::new(hashes)
        })
    }

    /// The leaves of these batches, for a follower.
    pub(crate) fn prove<'a>(&self, batches: impl Iterator<Item = &'a Placed>) -> Proven {
        let mut positions: Vec<u32> = batches.flat_map(Placed::positions).map(|position| position as u32).collect();
        positions.sort();
        let leaves = positions.iter().filter_map(|&position| self.leaves.get(position as usize));
        let lengths: Vec<_> = leaves.clone().map(|leaf| Var(leaf.len() as u64)).collect();
        let mut bytes = Vec::with_capacity(lengths.iter().map(|length| length.0 as usize).sum());
        leaves.for_each(|leaf| bytes.extend_from_slice(leaf));
        Proven { bytes, lengths, siblings: self.tree().siblings(&positions) }
    }

    /// Fails unless the leaves, if they have come, are exactly the batches' in this block.
    pub(crate) fn mirrored(
        partition: PartitionId,
        header: &Header,
        mut batches: Vec<Placed>,
        proven: Option<Proven>,
    ) -> Option<Receipts> {
        batches.sort_by_key(|placed| placed.first);
        let (mut tree, mut leaves) = (Tree::new(Vec::new()), Pages::default());
        if let Some(proven) = proven {
            let (mut lengths, mut rest) = (proven.lengths.iter(), &proven.bytes[..]);
            leaves = Pages::expecting(lengths.len());
            for _position in batches.iter().flat_map(Placed::positions) {
                let leaf = rest.split_off(..lengths.next()?.0.try_into().ok()?)?;
                leaves.push(|bytes| bytes.extend_from_slice(leaf));
            }
            let mut hashes = Vec::with_capacity(leaves.len());
            leaves.hash(&mut hashes);
            let placed = batches.iter().flat_map(Placed::positions).zip(hashes);
            let hashes: Vec<_> = placed.map(|(at, hash)| Some((at.try_into().ok()?, hash))).collect::<Option<_>>()?;
            if !hashes.is_empty() {
                let Results { outcomes, outcome_count, .. } = header.results;
                tree =
                    Tree::partial(outcome_count, &hashes, &proven.siblings).filter(|tree| tree.root() == outcomes)?;
            }
        }
        let place = |next: &mut usize, placed: Placed| {
            let first = std::mem::replace(next, next.saturating_add(placed.count.0 as usize));
            Some((placed, first))
        };
        let entries = batches.into_iter().scan(0, place).collect();
        Some(Receipts { partition, block: header.hash(), tree: tree.into(), entries, leaves })
    }

    /// About what it takes in memory.
    pub(crate) fn size(&self) -> usize {
        let per_leaf = size_of::<usize>() + 2 * size_of::<Hash>();
        let bytes: usize = self.leaves.pages.iter().map(Vec::capacity).sum();
        bytes + self.leaves.len() * per_leaf + self.entries.len() * size_of::<Placed>()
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
        self.had_effect(entry) && self.leaves.len() > 0
    }

    /// Those of every batch here. There are none if a mirror wasn't sent them.
    pub fn leaves(&self) -> Option<impl Iterator<Item = Leaf>> {
        let is_whole = (0..self.entries.len()).all(|entry| self.has_outcomes(entry) || !self.had_effect(entry));
        is_whole.then(|| (0..self.leaves.len()).filter_map(|at| Leaf::read(self.leaves.get(at)?)))
    }

    pub fn puts_some_off(&self, entry: usize) -> bool {
        self.entries.get(entry).is_some_and(|(placed, _)| !placed.put_off.is_empty())
    }

    /// Why the command changed nothing and must be sent again, if so.
    pub fn put_off(&self, entry: usize, command: usize) -> Option<Reason> {
        let put_off = &self.entries.get(entry)?.0.put_off;
        put_off.binary_search_by_key(&Var(command as u64), |&(command, _)| command).ok().map(|at| put_off[at].1)
    }

    /// The receipt for one command of a batch.
    pub fn receipt(&self, entry: usize, command: usize) -> Option<Receipt> {
        let (placed, first) = self.entries.get(entry)?;
        let position = placed.positions().nth(command)? as u32;
        let leaf = Leaf::read(self.leaves.get(first.checked_add(command)?)?)?;
        Some(Receipt { partition: self.partition, block: self.block, leaf, position, path: self.tree().path(position) })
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
    /// The [`Notes::cuts`] of the batch in hand.
    pub cuts: Option<Cuts>,
    pub hashes: Vec<Hash>,
    leaves: Pages,
    entries: Vec<Placed>,
    /// The position of the first leaf of the entry in hand, and those of its commands that were put off.
    first: u64,
    put_off: Vec<(Var, Reason)>,
}

impl Leaves {
    /// Has room for a block with this many entries and bytes, if it is an ordinary one.
    pub fn new(rules: Rules, keep: bool, entries: usize, block_bytes: usize) -> Leaves {
        const COMMAND_BYTES: usize = 48;
        let leaves = block_bytes / COMMAND_BYTES;
        Leaves {
            keep,
            has_notes: rules.dates_outcomes(),
            cuts: None,
            hashes: Vec::with_capacity(leaves),
            leaves: Pages::expecting(leaves),
            entries: Vec::with_capacity(entries),
            first: 0,
            put_off: Vec::new(),
        }
    }

    pub fn next_index(&self) -> Var {
        Var(self.leaves.len() as u64)
    }

    pub fn end_entry(&mut self, entry: Hash, work: u64) -> Placed {
        let first = std::mem::replace(&mut self.first, self.leaves.len() as u64);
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
        self.put_off_with(subject, height, reason, Answer::default(), |_, _| PoolDigest([0; 16]));
    }

    /// The same, with the holds of `answer`.
    pub fn put_off_with(
        &mut self,
        subject: &Subject,
        height: Height,
        reason: Reason,
        answer: Answer,
        digest: impl Fn(LedgerId, u32) -> PoolDigest,
    ) {
        self.put_off.push((Var(self.leaves.len() as u64 - self.first), reason));
        let answer = Answer { index: self.next_index(), verdict: Verdict::refused(reason), ..answer };
        self.write(subject, Var(height), &answer, digest, true);
    }

    fn write(
        &mut self,
        &Subject { author, key, ref operation, kind: op }: &Subject,
        height: Var,
        answer: &Answer,
        digest: impl Fn(LedgerId, u32) -> PoolDigest,
        put_off: bool,
    ) {
        let scope = if op.is_joint() { Scope::All } else { Scope::Own };
        let notes =
            Notes { scope, op, time_ms: answer.time_ms, remarks: answer.trailer.remarks, put_off, cuts: self.cuts };
        let holds = answer.holds.iter().map(|held| (held, digest(held.ledger, held.pool.0 as u32)));
        let (command, notes) = ((author, key, operation), self.has_notes.then_some(&notes));
        let place = (height, answer.index);
        self.leaves.push(|bytes| {
            Leaf::write_parts(bytes, command, place, &answer.verdict, holds, notes);
            answer.trailer.stated.iter().for_each(|stated| append(bytes, stated));
        });
        if self.leaves.len().is_multiple_of(HASHED_TOGETHER) {
            self.hash();
        }
    }

    /// Hashes the leaves that were added since the last call.
    pub fn hash(&mut self) {
        self.leaves.hash(&mut self.hashes);
        if !self.keep {
            self.leaves
                .pages
                .iter_mut()
                .rev()
                .take_while(|page| page.capacity() > 0)
                .for_each(|page| *page = Vec::new());
        }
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
        return Some((head.height, *first));
    }
    Some((
        head.height,
        Answer { index: first.index, verdict: Verdict::refused(Reason::KeyReused), ..Answer::default() },
    ))
}
