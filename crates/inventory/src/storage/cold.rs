//! Reading back the chunks that were dropped from memory because a snapshot on disk has them.
//!
//! Every read is checked. One that fails panics, which stops the node: execution has no other correct way to go on.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use chimera_types::{Hash, PIECE_BYTES_MAX, Shelf};
use crc32c::{crc32c, crc32c_append};

use super::{Blob, Chunk, END_BYTES};

/// Items are read and checked this many at a time, which is about a page of bookings.
const GROUP_ITEMS: usize = 32;

/// Where old records are read from once a snapshot has them.
#[derive(Clone)]
pub struct ColdStorage {
    pub shelf: Arc<dyn Shelf>,
    /// The newest chunks, of 8,192 records each, stay in memory.
    pub hot_chunks: usize,
}

/// What it takes to find and check a chunk's items in its pieces.
pub struct Address {
    pub pieces: Vec<Hash>,
    length: usize,
    count: usize,
    groups: Box<[Group]>,
}

#[derive(Clone, Copy)]
struct Group {
    /// The end of its last item.
    end: u32,
    /// Of its items' ends and then its items.
    checksum: u32,
}

impl Address {
    pub fn of(chunk: &Chunk) -> Address {
        let (bytes, count) = (chunk.blob().whole(), chunk.count());
        let group = |number: usize| {
            let slots = group_slots(number, count);
            let (start, end) = (chunk.start_of(slots.start), chunk.start_of(slots.end));
            let [ends, items] = Chunk::spans(count, slots, start..end).map(|span| bytes.get(span).unwrap_or_default());
            Group { end: end as u32, checksum: crc32c_append(crc32c(ends), items) }
        };
        Address {
            pieces: chunk.blob().clone().pieces().map(|piece| Hash::of_bulk(&piece)).collect(),
            length: bytes.len(),
            count,
            groups: (0..count.div_ceil(GROUP_ITEMS)).map(group).collect(),
        }
    }
}

fn group_slots(number: usize, count: usize) -> Range<usize> {
    number * GROUP_ITEMS..count.min((number + 1) * GROUP_ITEMS)
}

pub struct ColdReader {
    pub storage: ColdStorage,
    /// The group that was read last, by its chunk's pieces and its number. A record is often read twice in a row.
    last: RefCell<Option<(Vec<Hash>, usize, Chunk)>>,
}

impl ColdReader {
    pub fn new(storage: ColdStorage) -> ColdReader {
        ColdReader { storage, last: RefCell::default() }
    }

    pub fn item(&self, address: &Address, slot: usize) -> Vec<u8> {
        if slot >= address.count {
            return Vec::new();
        }
        let (mut last, number) = (self.last.borrow_mut(), slot / GROUP_ITEMS);
        last.take_if(|(pieces, group, _)| *group != number || *pieces != address.pieces);
        let (.., group) = last.get_or_insert_with(|| (address.pieces.clone(), number, self.group(address, number)));
        group.get(slot % GROUP_ITEMS).to_vec()
    }

    fn group(&self, address: &Address, number: usize) -> Chunk {
        let start = number.checked_sub(1).map_or(0, |before| address.groups[before].end);
        let Group { end, checksum } = address.groups[number];
        let spans = Chunk::spans(address.count, group_slots(number, address.count), start as usize..end as usize);
        let [ends, items] = spans.map(|span| self.read(address, span));
        if crc32c_append(crc32c(&ends), &items) != checksum {
            lost(address, "it is damaged");
        }
        let ends: Vec<u32> =
            ends.as_chunks::<END_BYTES>().0.iter().map(|&end| u32::from_le_bytes(end) - start).collect();
        Chunk::new(0, &ends, &items)
    }

    pub fn chunk(&self, address: &Address) -> Chunk {
        let bytes = self.read(address, 0..address.length);
        if !bytes.chunks(PIECE_BYTES_MAX).map(Hash::of_bulk).eq(address.pieces.iter().copied()) {
            lost(address, "it is damaged");
        }
        Chunk::from(Blob::from_whole(bytes.into()))
    }

    fn read(&self, address: &Address, mut span: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::new();
        while !span.is_empty() {
            let (piece, offset) = (&address.pieces[span.start / PIECE_BYTES_MAX], span.start % PIECE_BYTES_MAX);
            let length = span.len().min(PIECE_BYTES_MAX - offset);
            match self.storage.shelf.read(piece, offset, length) {
                Ok(part) if bytes.is_empty() => bytes = part,
                Ok(part) => bytes.extend(part),
                Err(error) => lost(address, &error.to_string()),
            }
            span.start += length;
        }
        bytes
    }
}

fn lost(address: &Address, problem: &str) -> ! {
    panic!("cannot read old records from the snapshot, at piece {}: {problem}. Check the disk", address.pieces[0])
}
