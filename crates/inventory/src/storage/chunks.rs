//! An append-only sequence of byte strings, in chunks that don't change once they are full.

use super::{Blob, BlobReader};

pub const CHUNK_ITEMS: u64 = 8_192;
/// The time and the number of items.
const HEAD_BYTES: usize = 12;

/// A time, a count, the end of each item as a `u32`, and the items. A snapshot holds these same bytes.
#[derive(Clone)]
pub struct Chunk(Blob);

impl Chunk {
    fn new(time_ms: u64, ends: &[u32], data: &[u8]) -> Chunk {
        Chunk(Blob::build(HEAD_BYTES + 4 * ends.len() + data.len(), |bytes| {
            bytes.extend(time_ms.to_le_bytes());
            bytes.extend((ends.len() as u32).to_le_bytes());
            bytes.extend(ends.iter().flat_map(|end| end.to_le_bytes()));
            bytes.extend_from_slice(data);
        }))
    }

    /// When the chunk became full.
    pub fn time_ms(&self) -> u64 {
        self.0.contents().first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes))
    }

    fn word(&self, offset: usize) -> Option<usize> {
        Some(u32::from_le_bytes(*self.0.contents().get(offset..)?.first_chunk()?) as usize)
    }

    pub fn count(&self) -> usize {
        self.word(8).unwrap_or(0)
    }

    /// An item that was pruned is empty.
    pub fn get(&self, slot: usize) -> &[u8] {
        let item = || {
            let count = Some(self.count()).filter(|&count| slot < count)?;
            let start = if slot == 0 { 0 } else { self.word(HEAD_BYTES + 4 * (slot - 1))? };
            self.0.contents().get(HEAD_BYTES + 4 * count..)?.get(start..self.word(HEAD_BYTES + 4 * slot)?)
        };
        item().unwrap_or_default()
    }

    /// A copy in which only the items at `kept` slots are left.
    pub fn retaining(&self, kept: &[bool]) -> Chunk {
        let (mut ends, mut data) = (Vec::new(), Vec::new());
        let count = kept.iter().rposition(|&keep| keep).map_or(0, |last| last + 1);
        for (slot, &keep) in kept[..count].iter().enumerate() {
            data.extend_from_slice(if keep { self.get(slot) } else { &[] });
            ends.push(data.len() as u32);
        }
        Chunk::new(self.time_ms(), &ends, &data)
    }
}

#[derive(Default)]
pub struct Chunks {
    full: Vec<Chunk>,
    ends: Vec<u32>,
    data: Vec<u8>,
}

impl Chunks {
    pub fn len(&self) -> u64 {
        self.full.len() as u64 * CHUNK_ITEMS + self.ends.len() as u64
    }

    pub fn get(&self, ordinal: u64) -> &[u8] {
        let slot = (ordinal % CHUNK_ITEMS) as usize;
        match self.full.get((ordinal / CHUNK_ITEMS) as usize) {
            Some(chunk) => chunk.get(slot),
            None if ordinal >= self.len() => &[],
            None => {
                &self.data[slot.checked_sub(1).map_or(0, |before| self.ends[before]) as usize..self.ends[slot] as usize]
            }
        }
    }

    pub fn push(&mut self, time_ms: u64, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.data);
        self.ends.push(self.data.len() as u32);
        if self.ends.len() as u64 == CHUNK_ITEMS {
            self.full.push(Chunk::new(time_ms, &self.ends, &self.data));
            self.ends.clear();
            self.data.clear();
        }
    }

    pub fn pop(&mut self) -> Vec<u8> {
        if self.ends.is_empty()
            && let Some(chunk) = self.full.pop()
        {
            self.reopen(&chunk);
        }
        self.ends.pop();
        self.data.split_off(self.ends.last().map_or(0, |&end| end as usize))
    }

    fn reopen(&mut self, chunk: &Chunk) {
        for slot in 0..chunk.count().min(CHUNK_ITEMS as usize) {
            self.data.extend_from_slice(chunk.get(slot));
            self.ends.push(self.data.len() as u32);
        }
    }

    pub fn full(&self) -> &[Chunk] {
        &self.full
    }

    pub fn swap(&mut self, number: usize, other: &mut Chunk) {
        std::mem::swap(&mut self.full[number], other);
    }

    pub fn freeze(&self) -> Vec<Blob> {
        let chunks = self.full.iter().cloned().chain([Chunk::new(0, &self.ends, &self.data)]);
        [Blob::of(&(self.full.len() as u64))].into_iter().chain(chunks.map(|chunk| chunk.0)).collect()
    }

    pub fn restore(reader: &mut BlobReader) -> Result<Chunks, String> {
        let full = (0..reader.value::<u64>()?).map(|_| reader.blob().map(Chunk)).collect::<Result<_, _>>()?;
        let mut chunks = Chunks { full, ..Chunks::default() };
        chunks.reopen(&Chunk(reader.blob()?));
        Ok(chunks)
    }
}
