//! The record of keys: what each was answered, and what became of each booking.
//!
//! Records are only appended. A booking changes state through a later record under the same key, so an older state
//! is read by ignoring later records, and a block is undone by dropping them.

pub mod amended;
pub mod by_pool;
pub mod changed;
pub mod format;
mod found;
pub mod intent;
pub mod kept;
pub mod live;
pub mod receipts;
pub mod scratch;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::{Var, append};
use chimera_ops::wire::Key;
use chimera_types::{Hash, Piece};
use smallvec::SmallVec;

use crate::config::{Config, HOT_CHUNKS_DEFAULT};
use crate::records::amended::Amended;
use crate::records::format::{Answer, Head, Name, Ordinal, Revocation, Role, UNDECODABLE, head_of};
pub use crate::records::found::Found;
use crate::storage::{
    Activity, BlobReader, CHUNK_BYTES_FULL, CHUNK_ITEMS, Chunk, Chunks, Digester, Entries, Full, GROUP_ITEMS, Index,
    POSITION_BITS, Probe,
};

/// An operation's size pays for reading a record of this size from memory, or a group of 16 of them from the disk.
const ORDINARY_BYTES: usize = 256;
const DECODED_BYTES_PER_WORK: usize = 8;
/// An ordinary group thus counts about 11 µs, which is what the disk takes for each when many reads overlap.
const READ_BYTES_PER_WORK: usize = 32;
/// So many keys' cache misses in the index can overlap.
pub const KEYS_PREFETCHED: usize = 32;

#[derive(Clone, Copy)]
pub struct RecordsMark {
    pub end: Ordinal,
    swaps: u64,
}

/// The pruning of a full chunk, with the version of it that is not in use.
struct Swap {
    number: usize,
    other: Chunk,
    /// Where the two may differ, in order.
    slots: Vec<usize>,
}

impl Swap {
    fn ordinal(&self, slot: usize) -> Ordinal {
        self.number as u64 * CHUNK_ITEMS + slot as u64
    }
}

pub struct RecordsStash {
    /// Oldest first.
    pub appended: Vec<Vec<u8>>,
    swaps: Vec<Swap>,
    /// When each chunk that those filled became full.
    filled_ms: Vec<u64>,
}

pub struct Records {
    chunks: Chunks,
    index: Index,
    /// Chunks as they were before recent blocks pruned them.
    swaps: Vec<Swap>,
    swaps_forgotten: u64,
    work: AtomicU64,
    /// The bookings that may have been amended. It only spares the passes a lookup of all others.
    amended: BTreeSet<Ordinal>,
}

impl Records {
    pub fn new(config: &Config) -> Records {
        let (chunks, index) = (Chunks::new(config.cold.clone(), by_pool::postings_of), Index::new(&config.seed));
        Records {
            chunks,
            index,
            swaps: Vec::new(),
            swaps_forgotten: 0,
            work: AtomicU64::new(0),
            amended: BTreeSet::new(),
        }
    }

    pub fn mark(&self) -> RecordsMark {
        RecordsMark { end: self.len(), swaps: self.swaps_forgotten + self.swaps.len() as u64 }
    }

    pub fn len(&self) -> Ordinal {
        self.chunks.len()
    }

    pub fn bytes(&self) -> usize {
        self.chunks.bytes()
    }

    pub fn probe(&self, account: Var, key: &Key) -> Probe {
        probe(&self.index, account, key)
    }

    fn probe_of(&self, head: &Head) -> Probe {
        self.probe(head.name.account, &head.name.key)
    }

    pub fn prefetch(&self, probes: &[Probe]) {
        probes.iter().for_each(|&probe| self.index.prefetch(probe));
    }

    /// Starts loading the records of some names whose probes have been prefetched.
    pub fn prefetch_named(&self, probes: &[Probe]) {
        for probes in probes.chunks(KEYS_PREFETCHED) {
            let ordinals = probes.iter().flat_map(|&probe| self.candidates(probe, Ordinal::MAX).take(2));
            self.prefetch_at(&SmallVec::<[_; KEYS_PREFETCHED]>::from_iter(ordinals));
        }
    }

    /// Starts loading those of these records that are in memory. Finding one takes two cache misses, which overlap here.
    pub fn prefetch_at(&self, ordinals: &[Ordinal]) {
        ordinals.iter().for_each(|&ordinal| self.chunks.prefetch(ordinal));
    }

    /// The bytes of a record. One that was pruned has none.
    #[inline]
    pub fn raw(&self, ordinal: Ordinal) -> Cow<'_, [u8]> {
        self.chunks.get(ordinal)
    }

    /// Shows `visit` the bytes of some records.
    #[inline]
    pub fn for_each_raw(&self, ordinals: Range<Ordinal>, visit: impl FnMut(Ordinal, &[u8])) {
        self.chunks.for_each(ordinals, visit);
    }

    /// Nothing for a record that was pruned.
    pub fn head(&self, ordinal: Ordinal) -> Option<Head> {
        head_of(&self.chunks.get(ordinal))
    }

    pub fn answer(&self, ordinal: Ordinal) -> Option<Box<Answer>> {
        let record = self.chunks.get(ordinal);
        self.work.store(self.work() + self.read_work(ordinal, || record.len()), Relaxed);
        let mut rest = Some(&*record).filter(|record| !record.is_empty())?;
        let has_answer = Head::deserialize(&mut rest).expect(UNDECODABLE).role.has_answer();
        has_answer.then(|| Answer::read(rest).expect(UNDECODABLE))
    }

    pub fn amended(&self, ordinal: Ordinal) -> Option<Amended<Var>> {
        let record = self.chunks.get(ordinal);
        self.work.store(self.work() + 1 + self.read_work(ordinal, || record.len()), Relaxed);
        Amended::read(&record)
    }

    /// Grows by the work of reading answers that are large or old. It is no part of the state, but it grows by the same
    /// amount on every replica.
    #[inline]
    pub fn work(&self) -> u64 {
        self.work.load(Relaxed)
    }

    /// A record counts as on the disk if it is old enough to be, wherever this replica has it.
    fn read_work(&self, ordinal: Ordinal, length: impl FnOnce() -> usize) -> u64 {
        let work = if ordinal / CHUNK_ITEMS + (HOT_CHUNKS_DEFAULT as u64) < self.len() / CHUNK_ITEMS {
            let group = self.chunks.group_bytes(ordinal);
            group / READ_BYTES_PER_WORK + group.saturating_sub(GROUP_ITEMS * ORDINARY_BYTES) / DECODED_BYTES_PER_WORK
        } else {
            length().saturating_sub(ORDINARY_BYTES) / DECODED_BYTES_PER_WORK
        };
        work as u64
    }

    /// When the chunk that has this record became full, if it has.
    pub fn filled_ms(&self, ordinal: Ordinal) -> Option<u64> {
        self.chunks.full().get((ordinal / CHUNK_ITEMS) as usize).map(|full| full.time_ms)
    }

    /// What follows the head of a record that has no answer: its time, which is 0 if 0.1.0 made it, and any revocation.
    pub fn note(&self, ordinal: Ordinal) -> (u64, Option<Revocation>) {
        let mut rest = &*self.chunks.get(ordinal);
        let time_ms = <(Head, Var)>::deserialize(&mut rest).map_or(0, |(_, time_ms)| time_ms.0);
        (time_ms, borsh::from_slice(rest).ok())
    }

    /// Shows `visit` the bookings that were taken, as they are amended, from the start of `range` to the end of that chunk at
    /// most, for as long as it asks for more. Returns where it stopped.
    pub fn visit_bookings(
        &self,
        range: Range<Ordinal>,
        mut visit: impl FnMut(Ordinal, &Head, &Answer) -> bool,
    ) -> Ordinal {
        let number = range.start / CHUNK_ITEMS;
        let end = range.end.min(self.len()).min(number.saturating_add(1).saturating_mul(CHUNK_ITEMS));
        // Much of a chunk that is on the disk is read at once.
        let is_much = end.saturating_sub(range.start) >= CHUNK_ITEMS / 4;
        let full = (is_much && number < self.full_chunks().len() as u64).then(|| self.chunks.load(number as usize));
        for ordinal in range.start..end {
            let slot = (ordinal % CHUNK_ITEMS) as usize;
            let record = full.as_ref().map_or_else(|| self.chunks.get(ordinal), |chunk| chunk.get(slot).into());
            let Some(mut rest) = Some(&*record).filter(|record| !record.is_empty()) else { continue };
            let head = Head::deserialize(&mut rest).expect(UNDECODABLE);
            let mut answer = (head.role == Role::Booking).then(|| Answer::read(rest).expect(UNDECODABLE));
            if let Some(answer) = answer.as_mut().filter(|_| self.amended.contains(&ordinal)) {
                let found = self.find(&head.name, Ordinal::MAX);
                found.amendments(self, ordinal).for_each(|(_, amended)| amended.apply_to(answer));
            }
            if answer.is_some_and(|answer| !answer.holds.is_empty() && !visit(ordinal, &head, &answer)) {
                return ordinal + 1;
            }
        }
        end
    }

    /// Looks a name up in the records before `end`.
    pub fn find(&self, name: &Name, end: Ordinal) -> Found {
        self.find_at(self.probe(name.account, &name.key), name, end)
    }

    fn candidates(&self, probe: Probe, end: Ordinal) -> impl Iterator<Item = Ordinal> {
        // The index keeps only the low bits of an ordinal.
        let ordinals = move |position| (position..end.min(self.len())).step_by(1 << POSITION_BITS);
        self.index.candidates(probe).flat_map(ordinals)
    }

    /// Starts fetching those of a name's records that are on the disk, and returns the work of reading them all.
    pub fn read_ahead(&self, probe: Probe) -> u64 {
        if self.is_surely_new(probe) {
            return 0;
        }
        let work = |ordinal| {
            self.chunks.read_ahead(ordinal);
            self.read_work(ordinal, || self.chunks.likely_length(ordinal))
        };
        self.candidates(probe, Ordinal::MAX).map(work).sum()
    }

    /// About how many bytes a name's records have beyond the ordinary size. It doesn't read the disk.
    pub fn excess_bytes(&self, probe: Probe) -> usize {
        let length = |ordinal| self.chunks.likely_length(ordinal).saturating_sub(ORDINARY_BYTES);
        self.candidates(probe, Ordinal::MAX).map(length).sum()
    }

    /// How often the disk was read since the last call.
    pub fn take_reads(&mut self) -> usize {
        self.chunks.take_reads()
    }

    /// If so, nothing can be found under the probe's name.
    #[inline]
    pub fn is_surely_new(&self, probe: Probe) -> bool {
        self.index.lacks(probe)
    }

    /// If not, the probe's name has one record at most.
    pub fn may_have_several(&self, probe: Probe) -> bool {
        self.candidates(probe, Ordinal::MAX).nth(1).is_some()
    }

    /// Returns the size of the record.
    pub fn append(&mut self, probe: Probe, head: &Head, answer: Option<&Answer>, time_ms: u64) -> usize {
        self.index.insert(probe, self.len());
        self.chunks.push(time_ms, |bytes| {
            head.write(bytes);
            answer.into_iter().for_each(|answer| answer.write(bytes));
        })
    }

    /// Appends a record that has no answer, with its time and any `note`.
    pub fn append_dated_note(
        &mut self,
        probe: Probe,
        head: &Head,
        time_ms: u64,
        note: Option<&impl BorshSerialize>,
    ) -> usize {
        self.index.insert(probe, self.len());
        self.chunks.push(time_ms, |bytes| {
            head.write(bytes);
            Var(time_ms).push(bytes);
            note.into_iter().for_each(|note| append(bytes, note));
        })
    }

    /// Appends the record of an amendment to the booking at this ordinal.
    pub fn append_amended(
        &mut self,
        probe: Probe,
        (head, booking): (&Head, Ordinal),
        change: &Amended<Var>,
        time_ms: u64,
    ) -> usize {
        self.amended.insert(booking);
        self.index.insert(probe, self.len());
        self.chunks.push(time_ms, |bytes| {
            head.write(bytes);
            append(bytes, change);
        })
    }

    /// Takes over records from a validator's, in order of ordinal, and shows each new one to `visit`. All others up to
    /// `end` stay empty, and an empty one prunes. If it fails they were malformed, and it must be rewound.
    pub fn mirror(
        &mut self,
        records: &[(Ordinal, Cow<[u8]>)],
        end: Ordinal,
        time_ms: u64,
        mut visit: impl FnMut(Ordinal, &Head),
    ) -> Option<()> {
        let (old, new) = records.split_at(records.partition_point(|(ordinal, _)| *ordinal < self.len()));
        for pruned in old.chunk_by(|one, other| one.0 / CHUNK_ITEMS == other.0 / CHUNK_ITEMS) {
            let number =
                Some((pruned[0].0 / CHUNK_ITEMS) as usize).filter(|&number| number < self.chunks.full().len())?;
            self.prune(number, pruned.iter().map(|(ordinal, _)| *ordinal));
        }
        // Nearly every key is a cache miss in the index, so those of several records overlap.
        let (mut probes, mut answer) = (Vec::with_capacity(KEYS_PREFETCHED), Answer::default());
        for group in new.chunks(KEYS_PREFETCHED) {
            for (ordinal, record) in group {
                let mut rest = &record[..];
                let head = Head::deserialize(&mut rest).ok().filter(|_| *ordinal < end)?;
                if head.role.has_answer() {
                    answer.read_over(rest).ok()?;
                }
                (self.len()..*ordinal).for_each(|_| _ = self.chunks.push(time_ms, |_| {}));
                visit(*ordinal, &head);
                if let Role::Amended(booking) = head.role {
                    self.amended.insert(booking.0);
                }
                let probe = self.probe_of(&head);
                self.index.prefetch(probe);
                probes.push((probe, *ordinal));
                self.chunks.push(time_ms, |bytes| bytes.extend_from_slice(record));
            }
            probes.drain(..).for_each(|(probe, ordinal)| self.index.insert(probe, ordinal));
        }
        (self.len()..end).for_each(|_| _ = self.chunks.push(time_ms, |_| {}));
        Some(())
    }

    fn swaps_since(&self, mark: RecordsMark) -> &[Swap] {
        &self.swaps[(mark.swaps - self.swaps_forgotten) as usize..]
    }

    /// The chunks whose pruning can still be undone, by number and as they were before.
    pub fn chunks_replaced(&self) -> impl DoubleEndedIterator<Item = (u64, &Chunk)> {
        self.chunks_replaced_since(RecordsMark { end: 0, swaps: self.swaps_forgotten })
    }

    /// The chunks that were pruned since `mark`, by number and as they were before.
    pub fn chunks_replaced_since(&self, mark: RecordsMark) -> impl DoubleEndedIterator<Item = (u64, &Chunk)> {
        self.swaps_since(mark).iter().map(|swap| (swap.number as u64, &swap.other))
    }

    /// The records that those have lost.
    pub fn lost_since(&self, mark: RecordsMark) -> impl Iterator<Item = (Ordinal, &[u8])> {
        let swaps = self.swaps_since(mark).iter();
        swaps.flat_map(|swap| swap.slots.iter().map(|&slot| (swap.ordinal(slot), swap.other.get(slot))))
    }

    /// The same, each with its account.
    pub fn pruned_since(&self, mark: RecordsMark) -> Vec<(Ordinal, Var)> {
        self.lost_since(mark).filter_map(|(ordinal, record)| Some((ordinal, head_of(record)?.name.account))).collect()
    }

    /// Fills the open chunk up with empty records if it has become large.
    pub fn close_large_chunk(&mut self, time_ms: u64) {
        while self.chunks.open_bytes() >= CHUNK_BYTES_FULL {
            self.chunks.push(time_ms, |_| {});
        }
    }

    /// Fills the open chunk up with empty records, unless it has none. It then counts as full since `time_ms`.
    pub fn close_chunk(&mut self, time_ms: u64) {
        while !self.len().is_multiple_of(CHUNK_ITEMS) {
            self.chunks.push(time_ms, |_| {});
        }
    }

    pub fn rewind(&mut self, to: RecordsMark) -> RecordsStash {
        let mut swaps = self.swaps.split_off((to.swaps - self.swaps_forgotten) as usize);
        swaps.iter_mut().rev().for_each(|swap| self.swap(self.chunks.load(swap.number), swap));
        let filled_ms = self.full_chunks()[(to.end / CHUNK_ITEMS) as usize..].iter().map(|full| full.time_ms).collect();
        let mut appended = Vec::new();
        while self.len() > to.end {
            self.unindex(self.len() - 1);
            appended.push(self.chunks.pop());
        }
        appended.reverse();
        RecordsStash { appended, swaps, filled_ms }
    }

    pub fn replay(&mut self, stash: RecordsStash) {
        let first = self.full_chunks().len();
        for record in stash.appended {
            let time_ms = stash.filled_ms.get(self.full_chunks().len() - first).copied().unwrap_or(0);
            self.chunks.push(time_ms, |bytes| bytes.extend(record));
            self.reindex(self.len() - 1);
        }
        for mut swap in stash.swaps {
            self.swap(self.chunks.load(swap.number), &mut swap);
            self.swaps.push(swap);
        }
    }

    /// They will never be rewound beyond `root`.
    pub fn forget(&mut self, root: RecordsMark) {
        self.swaps.drain(..(root.swaps - self.swaps_forgotten) as usize);
        self.swaps_forgotten = root.swaps;
    }

    fn unindex(&mut self, ordinal: Ordinal) {
        if let Some(head) = self.head(ordinal) {
            self.index.remove(self.probe_of(&head), ordinal);
        }
    }

    fn reindex(&mut self, ordinal: Ordinal) {
        if let Some(head) = self.head(ordinal) {
            self.index.insert(self.probe_of(&head), ordinal);
        }
    }

    pub fn full_chunks(&self) -> &[Full] {
        self.chunks.full()
    }

    /// Takes some records out of one full chunk.
    pub fn prune(&mut self, number: usize, ordinals: impl Iterator<Item = Ordinal>) {
        let mut slots: Vec<_> = ordinals.map(|ordinal| (ordinal % CHUNK_ITEMS) as usize).collect();
        slots.sort_unstable();
        slots.dedup();
        let own = self.chunks.load(number);
        let mut swap = Swap { number, other: own.without(&slots), slots };
        self.swap(own, &mut swap);
        self.swaps.push(swap);
    }

    /// Exchanges a full chunk for the swap's. Doing it again undoes it.
    fn swap(&mut self, own: Chunk, swap: &mut Swap) {
        for &slot in &swap.slots {
            match (head_of(own.get(slot)), head_of(swap.other.get(slot))) {
                (Some(head), None) => self.index.remove(self.probe_of(&head), swap.ordinal(slot)),
                (None, Some(head)) => self.index.insert(self.probe_of(&head), swap.ordinal(slot)),
                _ => {}
            }
        }
        self.chunks.replace(swap.number, std::mem::replace(&mut swap.other, own));
    }

    pub fn chill(&mut self, stored: &BTreeSet<Hash>) {
        self.chunks.chill(stored);
    }

    pub fn fit_budget(&mut self, activity: Activity) {
        self.chunks.fit_budget(activity);
    }

    pub fn freeze(&self) -> impl Iterator<Item = Piece> + Send + use<> {
        self.chunks.freeze()
    }

    /// Like [`Records::freeze`], and also returns the chunks, which have their digests once the pieces have been taken.
    pub fn freeze_with(&self, digests: Digester) -> (impl Iterator<Item = Piece> + Send + use<>, Vec<Full>) {
        self.chunks.freeze_with(Some(digests))
    }

    /// Fills records that are still empty, and shows `visit` those that start, link or end a hold.
    pub fn restore(
        &mut self,
        reader: &mut BlobReader,
        digests: Option<&Digester>,
        mut visit: impl FnMut(Ordinal, &Head),
    ) -> Result<(), String> {
        let study = |chunk: &Chunk, first| {
            let (mut probes, mut holds) = (Vec::with_capacity(chunk.count()), Vec::new());
            for (slot, ordinal) in (0..chunk.count()).zip(first..) {
                let Some(mut record) = Some(chunk.get(slot)).filter(|record| !record.is_empty()) else { continue };
                let head = Head::deserialize(&mut record).map_err(|_| format!("{UNDECODABLE} (number {ordinal})"))?;
                probes.push((probe(&self.index, head.name.account, &head.name.key), ordinal));
                if head.hold_until.0 != 0 || matches!(head.role, Role::Link(_) | Role::Amended(_)) {
                    holds.push((ordinal, head));
                }
            }
            Ok((probes, holds))
        };
        let mut entries = Entries::default();
        self.chunks.restore(reader, digests, study, |(probes, holds)| {
            probes.into_iter().for_each(|(probe, ordinal)| entries.push(probe, ordinal));
            for (ordinal, head) in &holds {
                match head.role {
                    Role::Amended(booking) => _ = self.amended.insert(booking.0),
                    _ => visit(*ordinal, head),
                }
            }
        })?;
        self.index.load(entries, reader.workers);
        Ok(())
    }
}

fn probe(index: &Index, account: Var, key: &Key) -> Probe {
    let (mut name, key) = ([0; 4 + size_of::<Key>()], key.encoded());
    name[..4].copy_from_slice(&(account.0 as u32).to_le_bytes());
    name[4..4 + key.len()].copy_from_slice(key);
    index.probe(&name[..4 + key.len()])
}
