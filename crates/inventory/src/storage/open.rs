//! The chunk that is still being appended to. It is laid out as a full one, so that filling it up copies nothing.

use super::{Blob, CHUNK_ITEMS, Chunk, GROUP_ITEMS, GROUPS_AT, PREFIX_BYTES, WORD_BYTES, item_in, word};

const GROUPS: usize = CHUNK_ITEMS as usize / GROUP_ITEMS;
const FIRST_GROUP_AT: usize = GROUPS_AT + WORD_BYTES * (GROUPS + 1);
const TABLE_BYTES: usize = WORD_BYTES * (GROUP_ITEMS + 1);
/// Most chunks of an opened partition never hold more, and would otherwise double their table's room for the first item.
const FIRST_ITEMS_BYTES: usize = 384;

#[derive(Default)]
pub struct OpenChunk {
    bytes: Vec<u8>,
    count: usize,
    item_bytes: usize,
}

impl OpenChunk {
    pub fn count(&self) -> usize {
        self.count
    }

    /// Without the tables.
    pub fn item_bytes(&self) -> usize {
        self.item_bytes
    }

    pub fn get(&self, slot: usize) -> &[u8] {
        item_in(&self.bytes[self.group_at(slot)..], slot)
    }

    #[inline]
    fn group_at(&self, slot: usize) -> usize {
        GROUPS_AT + word(&self.bytes, GROUPS_AT + WORD_BYTES * (slot / GROUP_ITEMS))
    }

    /// Sets an entry of the table that starts at `table` to the present end of the bytes.
    #[inline]
    fn mark_end(&mut self, table: usize, entry: usize) {
        let offset = (self.bytes.len() - table) as u32;
        self.bytes[table + WORD_BYTES * entry..][..WORD_BYTES].copy_from_slice(&offset.to_le_bytes());
    }

    /// Returns the size of the item.
    #[inline]
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        if self.count.is_multiple_of(GROUP_ITEMS) {
            if self.bytes.is_empty() {
                self.bytes.reserve_exact(FIRST_GROUP_AT + TABLE_BYTES + FIRST_ITEMS_BYTES);
            }
            let group = self.bytes.len().max(FIRST_GROUP_AT);
            self.bytes.resize(group, 0);
            self.mark_end(GROUPS_AT, self.count / GROUP_ITEMS);
            self.bytes.resize(group + TABLE_BYTES, 0);
            self.mark_end(group, 0);
        }
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.mark_end(self.group_at(self.count), self.count % GROUP_ITEMS + 1);
        let size = self.bytes.len() - start;
        (self.count, self.item_bytes) = (self.count + 1, self.item_bytes + size);
        size
    }

    pub fn pop(&mut self) -> Vec<u8> {
        let Some(last) = self.count.checked_sub(1) else { return Vec::new() };
        let item = self.get(last).to_vec();
        let end = if last.is_multiple_of(GROUP_ITEMS) { self.group_at(last) } else { self.bytes.len() - item.len() };
        self.bytes.truncate(end);
        (self.count, self.item_bytes) = (last, self.item_bytes - item.len());
        item
    }

    /// Takes the chunk, which must have all its items, and makes room for one a little larger.
    pub fn close(&mut self, time_ms: u64) -> Chunk {
        self.mark_end(GROUPS_AT, GROUPS);
        let length = self.bytes.len();
        let next = OpenChunk { bytes: Vec::with_capacity(length + length / 16), ..OpenChunk::default() };
        let mut bytes = std::mem::replace(self, next).bytes;
        let head = [
            &(length as u64).to_le_bytes()[..PREFIX_BYTES],
            &time_ms.to_le_bytes(),
            &(CHUNK_ITEMS as u32).to_le_bytes(),
        ];
        bytes[..GROUPS_AT].copy_from_slice(&head.concat());
        // A full chunk may stay in memory for long.
        let spare = bytes.capacity() - length;
        Chunk(Blob::from_whole(if spare > length / 8 { bytes::Bytes::copy_from_slice(&bytes) } else { bytes.into() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_the_bytes_of_a_chunk_that_was_made_at_once() {
        let items: Vec<_> = (0..CHUNK_ITEMS as usize).map(|slot| vec![slot as u8; slot * 7 % 23]).collect();
        let mut open = OpenChunk::default();
        for round in 0..2 {
            for (slot, item) in items.iter().enumerate() {
                if slot % 5 == round {
                    open.push(|bytes| bytes.extend([9; 40]));
                    assert_eq!(open.pop(), [9; 40]);
                }
                assert_eq!(
                    (open.push(|bytes| bytes.extend(item)), open.get(slot / 2)),
                    (item.len(), &items[slot / 2][..])
                );
            }
            assert_eq!(open.item_bytes(), items.iter().map(Vec::len).sum::<usize>());
            assert!(open.close(77).0.whole() == Chunk::new(77, items.len(), |slot| &items[slot]).0.whole());
        }
    }
}
