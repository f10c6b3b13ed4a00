//! The bytes of one chunk of items, which are the same in memory and in a snapshot.
//!
//! A chunk is a time, a count, and a table of groups. A group is a table of items, so that one small read from the disk
//! gets all that it takes to find an item. A table of n entries starts with n + 1 offsets from its own start.

use std::ops::Range;

use super::{Blob, PREFIX_BYTES};

pub const CHUNK_ITEMS: u64 = 8_192;
pub const GROUP_ITEMS: usize = 16;
/// Where the table of groups starts in the whole blob.
pub(super) const GROUPS_AT: usize = PREFIX_BYTES + size_of::<u64>() + WORD_BYTES;
pub(super) const WORD_BYTES: usize = size_of::<u32>();
/// What a chunk with all its items takes besides those.
pub(super) const FULL_CHUNK_OVERHEAD_BYTES: usize =
    GROUPS_AT + WORD_BYTES * (CHUNK_ITEMS as usize + 2 * CHUNK_ITEMS as usize / GROUP_ITEMS + 1);

#[derive(Clone)]
pub struct Chunk(pub(super) Blob);

#[inline]
pub(super) fn word(bytes: &[u8], at: usize) -> usize {
    bytes.get(at..).and_then(<[u8]>::first_chunk).map_or(0, |word| u32::from_le_bytes(*word) as usize)
}

fn span_in(table: &[u8], entry: usize) -> Range<usize> {
    word(table, WORD_BYTES * entry)..word(table, WORD_BYTES * (entry + 1))
}

/// The item at a chunk's `slot`, given the group that has it.
pub(super) fn item_in(group: &[u8], slot: usize) -> &[u8] {
    group.get(span_in(group, slot % GROUP_ITEMS)).unwrap_or_default()
}

fn write_table(bytes: &mut Vec<u8>, entries: usize, mut write: impl FnMut(&mut Vec<u8>, usize)) {
    let start = bytes.len();
    bytes.resize(start + WORD_BYTES * (entries + 1), 0);
    for entry in 0..=entries {
        let offset = (bytes.len() - start) as u32;
        bytes[start + WORD_BYTES * entry..][..WORD_BYTES].copy_from_slice(&offset.to_le_bytes());
        if entry < entries {
            write(bytes, entry);
        }
    }
}

impl From<Blob> for Chunk {
    fn from(blob: Blob) -> Chunk {
        Chunk(blob)
    }
}

impl Chunk {
    pub(super) fn new<'a>(time_ms: u64, count: usize, item: impl Fn(usize) -> &'a [u8]) -> Chunk {
        let (groups, items) = (count.div_ceil(GROUP_ITEMS), (0..count).map(|slot| item(slot).len()));
        let size = GROUPS_AT + WORD_BYTES * (count + 2 * groups + 1) + items.sum::<usize>();
        Chunk(Blob::build(size, |bytes| {
            bytes.extend(time_ms.to_le_bytes());
            bytes.extend((count as u32).to_le_bytes());
            write_table(bytes, groups, |bytes, group| {
                let first = group * GROUP_ITEMS;
                write_table(bytes, GROUP_ITEMS.min(count - first), |bytes, at| bytes.extend(item(first + at)));
            });
        }))
    }

    /// When the chunk became full.
    pub fn time_ms(&self) -> u64 {
        self.0.contents().first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes))
    }

    pub fn count(&self) -> usize {
        word(self.0.whole(), GROUPS_AT - WORD_BYTES).min(CHUNK_ITEMS as usize)
    }

    /// Where a group is in the whole blob.
    pub(super) fn span_of(&self, group: usize) -> Range<usize> {
        let span = span_in(self.0.whole().get(GROUPS_AT..).unwrap_or_default(), group);
        GROUPS_AT + span.start..GROUPS_AT + span.end
    }

    pub(super) fn group(&self, group: usize) -> &[u8] {
        self.0.whole().get(self.span_of(group)).unwrap_or_default()
    }

    /// An item that was pruned is empty.
    pub fn get(&self, slot: usize) -> &[u8] {
        if slot < self.count() { item_in(self.group(slot / GROUP_ITEMS), slot) } else { &[] }
    }

    /// A copy in which only the items at `kept` slots are left.
    pub fn retaining(&self, kept: &[bool]) -> Chunk {
        let count = kept.iter().rposition(|&keep| keep).map_or(0, |last| last + 1);
        Chunk::new(self.time_ms(), count, |slot| if kept[slot] { self.get(slot) } else { &[] })
    }
}
