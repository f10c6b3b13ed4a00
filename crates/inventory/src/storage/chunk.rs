//! The bytes of one chunk of items, which are the same in memory and in a snapshot.
//!
//! A chunk is a time, a count, and a table of groups. A group is a table of items, so that one small read from the disk
//! gets all that it takes to find an item. A table of n entries starts with n + 1 offsets from its own start.

use std::ops::Range;

use super::{Blob, PREFIX_BYTES};

pub const CHUNK_ITEMS: u64 = 8_192;
/// A chunk ends early at this size, so that filling, copying or pruning one is quick whatever its records are like.
pub const CHUNK_BYTES_FULL: usize = 4 << 20;
pub const GROUP_ITEMS: usize = 16;
/// Where the table of groups starts in the whole blob.
pub(super) const GROUPS_AT: usize = PREFIX_BYTES + size_of::<u64>() + WORD_BYTES;
pub(super) const WORD_BYTES: usize = size_of::<u32>();
pub(super) const FULL_CHUNK_OVERHEAD_BYTES: usize = overhead_bytes(CHUNK_ITEMS as usize);

/// What a chunk takes besides its items.
const fn overhead_bytes(count: usize) -> usize {
    GROUPS_AT + WORD_BYTES * (count + 2 * count.div_ceil(GROUP_ITEMS) + 1)
}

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

fn write_group<'a>(bytes: &mut Vec<u8>, slots: Range<usize>, item: impl Fn(usize) -> &'a [u8]) {
    write_table(bytes, slots.len(), |bytes, at| bytes.extend(item(slots.start + at)));
}

impl From<Blob> for Chunk {
    fn from(blob: Blob) -> Chunk {
        Chunk(blob)
    }
}

impl Chunk {
    pub(super) fn new<'a>(time_ms: u64, count: usize, item: impl Fn(usize) -> &'a [u8]) -> Chunk {
        let item_bytes = (0..count).map(|slot| item(slot).len()).sum();
        Chunk::build(time_ms, count, item_bytes, |bytes, slots| write_group(bytes, slots, &item))
    }

    fn build(time_ms: u64, count: usize, item_bytes: usize, write: impl Fn(&mut Vec<u8>, Range<usize>)) -> Chunk {
        Chunk(Blob::build(overhead_bytes(count) - PREFIX_BYTES + item_bytes, |bytes| {
            bytes.extend(time_ms.to_le_bytes());
            bytes.extend((count as u32).to_le_bytes());
            write_table(bytes, count.div_ceil(GROUP_ITEMS), |bytes, group| {
                write(bytes, group * GROUP_ITEMS..count.min((group + 1) * GROUP_ITEMS));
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

    /// A copy that lacks the items at these slots, which are in order, and ends with the last item that it has.
    pub fn without(&self, gone: &[usize]) -> Chunk {
        let item = |slot| if gone.binary_search(&slot).is_ok() { &[] } else { self.get(slot) };
        let count = (0..self.count()).rfind(|&slot| !item(slot).is_empty()).map_or(0, |last| last + 1);
        let lost = overhead_bytes(self.count()) + gone.iter().map(|&slot| self.get(slot).len()).sum::<usize>();
        Chunk::build(self.time_ms(), count, self.0.whole().len().saturating_sub(lost), |bytes, slots| {
            let next_gone = gone.get(gone.partition_point(|&slot| slot < slots.start));
            if slots.len() == GROUP_ITEMS && next_gone.is_none_or(|slot| !slots.contains(slot)) {
                bytes.extend_from_slice(self.group(slots.start / GROUP_ITEMS));
            } else {
                write_group(bytes, slots, item);
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn taking_items_out_gives_the_bytes_of_a_chunk_that_never_had_them() {
        let mut items: Vec<_> = (0..100).map(|slot| vec![slot as u8; slot % 7]).collect();
        let mut chunk = Chunk::new(5, items.len(), |slot| &items[slot]);
        for gone in [0..0, 15..17, 99..120, 40..64, 65..97, 97..98, 64..65, 0..100] {
            chunk = chunk.without(&Vec::from_iter(gone.clone()));
            items.iter_mut().take(gone.end).skip(gone.start).for_each(Vec::clear);
            while items.pop_if(|item| item.is_empty()).is_some() {}
            assert!(chunk.0.whole() == Chunk::new(5, items.len(), |slot| &items[slot]).0.whole(), "{gone:?}");
        }
    }
}
