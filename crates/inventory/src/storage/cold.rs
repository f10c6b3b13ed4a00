//! Reading back the chunks that were dropped from memory because a snapshot on disk has them.
//!
//! Every read is checked. One that fails panics, which stops the node: execution has no other correct way to go on.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use chimera_types::{Hash, PIECE_BYTES_MAX, PieceStore};
use crc32c::crc32c;

use super::{Blob, Chunk, GROUP_ITEMS, item_in};

/// Where old records are read from once a snapshot has them.
#[derive(Clone)]
pub struct ColdStorage {
    pub piece_store: Arc<dyn PieceStore>,
    /// The newest chunks, of 8,192 records each, stay in memory.
    pub hot_chunks: usize,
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
        item_in(&last.get_or_insert_with(|| self.group(address, number)).bytes, slot).to_vec()
    }

    /// Starts fetching an item, and returns the bytes of its group.
    pub fn read_ahead(&self, address: &Address, slot: usize) -> usize {
        let span = if slot < address.count { address.span_of(slot / GROUP_ITEMS) } else { 0..0 };
        let parts = address.parts(span.clone());
        parts.for_each(|(piece, offset, length)| self.storage.piece_store.read_ahead(piece, offset, length));
        span.len()
    }

    fn group(&self, address: &Arc<Address>, number: usize) -> ReadGroup {
        self.reads.fetch_add(1, Ordering::Relaxed);
        let bytes = self.read(address, address.span_of(number));
        if crc32c(&bytes) != address.groups[number].checksum {
            lost(address, "it is damaged");
        }
        ReadGroup { address: address.clone(), number, bytes }
    }

    pub fn chunk(&self, address: &Address) -> Chunk {
        let bytes = self.read(address, 0..address.length);
        if !bytes.chunks(PIECE_BYTES_MAX).map(Hash::of_bulk).eq(address.pieces.iter().copied()) {
            lost(address, "it is damaged");
        }
        Chunk(Blob::from_whole(bytes.into()))
    }

    fn read(&self, address: &Address, span: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (piece, offset, length) in address.parts(span) {
            match self.storage.piece_store.read(piece, offset, length) {
                Ok(part) if bytes.is_empty() => bytes = part,
                Ok(part) => bytes.extend(part),
                Err(error) => lost(address, &error.to_string()),
            }
        }
        bytes
    }
}

fn lost(address: &Address, problem: &str) -> ! {
    panic!("cannot read old records from the snapshot, at piece {}: {problem}. Check the disk", address.pieces[0])
}
