//! Reading back the chunks that were dropped from memory because a snapshot on disk has them.
//!
//! Every read is checked. Execution has no correct way to go on from one that fails, so it is left by unwinding to
//! [`ColdStorage::guard`]. A client's question has one, and is asked within [`ColdStorage::attempt`].

use std::cell::Cell;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use chimera_types::{Hash, PIECE_BYTES_MAX, PieceStore};
use crc32c::crc32c;

use super::{Blob, Chunk, GROUP_ITEMS, MemoryBudget, item_in};

/// Where old records are read from once a snapshot has them.
#[derive(Clone)]
pub struct ColdStorage {
    pub piece_store: Arc<dyn PieceStore>,
    /// The newest chunks, of 8,192 records each, stay in memory as far as the budget allows.
    pub hot_chunks: usize,
    pub budget: MemoryBudget,
}

thread_local! {
    /// Within an attempt: whether a read has failed.
    static HAS_FAILED: Cell<Option<bool>> = const { Cell::new(None) };
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

struct Unreadable(String);

impl ColdStorage {
    /// Cuts `work` short if it needs records that the disk doesn't give, and says why. It is then as if its process had
    /// crashed there: the state that it was changing must be dropped, and read from the disk again.
    pub fn guard<T>(work: impl FnOnce() -> T) -> Result<T, String> {
        let outer = IS_GUARDED.replace(true);
        let result = catch_unwind(AssertUnwindSafe(work));
        IS_GUARDED.set(outer);
        result.map_err(|cause| cause.downcast::<Unreadable>().unwrap_or_else(|panic| resume_unwind(panic)).0)
    }

    /// Runs a read that changes nothing, and gives `None` if it needed records that the disk didn't give. Those seem pruned
    /// to it, and their piece is reported for repair.
    pub fn attempt<T>(read: impl FnOnce() -> T) -> Option<T> {
        let outer = HAS_FAILED.replace(Some(false));
        let (result, has_failed) = (read(), ColdStorage::attempt_has_failed());
        HAS_FAILED.set(outer);
        (!has_failed).then_some(result)
    }

    /// If so, nothing that was read may be kept for later.
    pub(crate) fn attempt_has_failed() -> bool {
        HAS_FAILED.get() == Some(true)
    }
}

/// What it takes to find and check a chunk's items in its pieces.
pub struct Address {
    pub pieces: Vec<Hash>,
    pub(super) length: usize,
    count: usize,
    groups: Box<[Group]>,
}

/// A group ends where the next starts, and the last with the blob.
#[derive(Clone, Copy)]
struct Group {
    start: u32,
    checksum: u32,
}

impl Address {
    pub fn of(chunk: &Chunk) -> Address {
        let group = |number| Group { start: chunk.span_of(number).start as u32, checksum: crc32c(chunk.group(number)) };
        Address {
            pieces: chunk.0.clone().pieces().map(|piece| Hash::of_bulk(&piece)).collect(),
            length: chunk.0.whole().len(),
            count: chunk.count(),
            groups: (0..chunk.count().div_ceil(GROUP_ITEMS)).map(group).collect(),
        }
    }

    pub(super) fn span_of(&self, group: usize) -> Range<usize> {
        self.groups[group].start as usize..self.groups.get(group + 1).map_or(self.length, |next| next.start as usize)
    }

    /// The piece, the offset and the length of each part of a span of the blob.
    fn parts(&self, mut span: Range<usize>) -> impl Iterator<Item = (&Hash, usize, usize)> {
        std::iter::from_fn(move || {
            let (piece, offset) = (span.start / PIECE_BYTES_MAX, span.start % PIECE_BYTES_MAX);
            let length = span.len().min(PIECE_BYTES_MAX - offset);
            span.start += length;
            (length > 0).then(|| (&self.pieces[piece], offset, length))
        })
    }
}

struct ReadGroup {
    address: Arc<Address>,
    number: usize,
    bytes: Vec<u8>,
}

pub struct ColdReader {
    pub storage: ColdStorage,
    /// A record is often read twice in a row.
    last: Mutex<Option<ReadGroup>>,
    /// Counts the groups that were read.
    pub reads: AtomicUsize,
}

impl ColdReader {
    pub fn new(storage: ColdStorage) -> ColdReader {
        ColdReader { storage, last: Mutex::default(), reads: AtomicUsize::new(0) }
    }

    pub fn item(&self, address: &Arc<Address>, slot: usize) -> Vec<u8> {
        if slot >= address.count {
            return Vec::new();
        }
        let (mut last, number) = (self.last.lock().unwrap_or_else(PoisonError::into_inner), slot / GROUP_ITEMS);
        last.take_if(|last| last.number != number || !Arc::ptr_eq(&last.address, address));
        *last = last.take().or_else(|| self.group(address, number));
        last.as_ref().map_or_else(Vec::new, |group| item_in(&group.bytes, slot).to_vec())
    }

    /// Starts fetching an item.
    pub fn read_ahead(&self, address: &Address, slot: usize) {
        let span = if slot < address.count { address.span_of(slot / GROUP_ITEMS) } else { 0..0 };
        let parts = address.parts(span);
        parts.for_each(|(piece, offset, length)| self.storage.piece_store.read_ahead(piece, offset, length));
    }

    fn group(&self, address: &Arc<Address>, number: usize) -> Option<ReadGroup> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        let is_right = |bytes: &[u8]| crc32c(bytes) == address.groups[number].checksum;
        Some(ReadGroup {
            address: address.clone(),
            number,
            bytes: self.read(address, address.span_of(number), is_right)?,
        })
    }

    pub fn chunk(&self, address: &Address) -> Chunk {
        let is_right =
            |bytes: &[u8]| bytes.chunks(PIECE_BYTES_MAX).map(Hash::of_bulk).eq(address.pieces.iter().copied());
        let bytes = self.read(address, 0..address.length, is_right);
        bytes.map_or_else(|| Chunk::new(0, 0, |_| &[]), |bytes| Chunk(Blob::from_whole(bytes.into())))
    }

    /// `None` only within an attempt, which has then failed.
    fn read(&self, address: &Address, span: Range<usize>, is_right: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        if ColdStorage::attempt_has_failed() {
            return None;
        }
        let (store, mut bytes) = (&self.storage.piece_store, Vec::new());
        let read = address.parts(span).try_for_each(|(piece, offset, length)| {
            let part = store.read(piece, offset, length);
            part.map(|part| if bytes.is_empty() { bytes = part } else { bytes.extend(part) })
        });
        let problem = match read {
            Ok(()) if is_right(&bytes) => return Some(bytes),
            Ok(()) => "it is damaged".into(),
            Err(error) => error.to_string(),
        };
        address.pieces.iter().for_each(|piece| store.suspect(piece));
        if HAS_FAILED.get().is_none() {
            let piece = address.pieces[0];
            let problem = format!("cannot read old records from the snapshot, at piece {piece}: {problem}");
            assert!(IS_GUARDED.get(), "{problem}. Check the disk");
            resume_unwind(Box::new(Unreadable(problem)));
        }
        HAS_FAILED.set(Some(true));
        None
    }
}
