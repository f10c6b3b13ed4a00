//! An append-only sequence of byte strings, in chunks that don't change once they are full.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use chimera_types::{Hash, Piece};

use super::{Address, Blob, BlobReader, ColdReader, ColdStorage, PREFIX_BYTES};

pub const CHUNK_ITEMS: u64 = 8_192;
/// The time and the number of items.
const HEAD_BYTES: usize = 12;
pub const END_BYTES: usize = 4;

/// A time, a count, the end of each item as a `u32`, and the items. A snapshot holds these same bytes.
#[derive(Clone)]
pub struct Chunk(Blob);

impl From<Blob> for Chunk {
    fn from(blob: Blob) -> Chunk {
        Chunk(blob)
    }
}

impl Chunk {
    pub(super) fn new(time_ms: u64, ends: &[u32], data: &[u8]) -> Chunk {
        Chunk(Blob::build(HEAD_BYTES + END_BYTES * ends.len() + data.len(), |bytes| {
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

    pub(super) fn blob(&self) -> &Blob {
        &self.0
    }

    /// Where an item starts among the items.
    pub(super) fn start_of(&self, slot: usize) -> usize {
        slot.checked_sub(1).and_then(|before| self.word(HEAD_BYTES + END_BYTES * before)).unwrap_or(0)
    }

    /// Where the ends of `slots`, and then a span of the items, are in the whole blob of a chunk of `count` items.
    pub(super) fn spans(count: usize, slots: Range<usize>, items: Range<usize>) -> [Range<usize>; 2] {
        let end_of = |slot: usize| PREFIX_BYTES + HEAD_BYTES + END_BYTES * slot;
        [end_of(slots.start)..end_of(slots.end), end_of(count) + items.start..end_of(count) + items.end]
    }

    /// An item that was pruned is empty.
    pub fn get(&self, slot: usize) -> &[u8] {
        let count = self.count();
        let [_, item] = Chunk::spans(count, 0..0, self.start_of(slot)..self.start_of(slot + 1));
        self.0.whole().get(item).filter(|_| slot < count).unwrap_or_default()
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

/// A chunk that is no longer appended to.
#[derive(Clone)]
pub struct Full {
    /// When it became full.
    pub time_ms: u64,
    pub count: usize,
    place: Place,
}

#[derive(Clone)]
enum Place {
    /// The thread that writes the chunk's first snapshot fills in the address.
    Hot(Chunk, Arc<OnceLock<Arc<Address>>>),
    Cold(Arc<Address>),
}

impl From<Chunk> for Full {
    fn from(chunk: Chunk) -> Full {
        Full { time_ms: chunk.time_ms(), count: chunk.count(), place: Place::Hot(chunk, Arc::default()) }
    }
}

impl Full {
    fn address(&self) -> &Address {
        match &self.place {
            Place::Hot(chunk, address) => address.get_or_init(|| Arc::new(Address::of(chunk))),
            Place::Cold(address) => address,
        }
    }

    fn pieces(self) -> Vec<Piece> {
        let mut bytes = if let Place::Hot(chunk, _) = &self.place { Some(chunk.0.clone().pieces()) } else { None };
        self.address()
            .pieces
            .iter()
            .map(|&hash| Piece { hash, bytes: bytes.as_mut().and_then(Iterator::next) })
            .collect()
    }

    /// Drops the bytes if all their pieces are stored. Empty chunks can be alike, so a piece needn't be their own.
    fn chill(&mut self, is_stored: impl Fn(&Hash) -> bool) {
        if let Place::Hot(_, address) = &self.place
            && let Some(address) =
                address.get().filter(|address| self.count > 0 && address.pieces.iter().all(is_stored))
        {
            self.place = Place::Cold(address.clone());
        }
    }
}

#[derive(Default)]
pub struct Chunks {
    full: Vec<Full>,
    ends: Vec<u32>,
    data: Vec<u8>,
    /// Without one, every chunk stays in memory.
    cold: Option<ColdReader>,
}

impl Chunks {
    pub fn new(cold: Option<ColdStorage>) -> Chunks {
        Chunks { cold: cold.map(ColdReader::new), ..Chunks::default() }
    }

    pub fn len(&self) -> u64 {
        self.full.len() as u64 * CHUNK_ITEMS + self.ends.len() as u64
    }

    #[inline]
    pub fn get(&self, ordinal: u64) -> Cow<'_, [u8]> {
        let slot = (ordinal % CHUNK_ITEMS) as usize;
        Cow::Borrowed(match self.full.get((ordinal / CHUNK_ITEMS) as usize).map(|full| &full.place) {
            Some(Place::Hot(chunk, _)) => chunk.get(slot),
            Some(Place::Cold(address)) => return Cow::Owned(self.reader().item(address, slot)),
            None if ordinal >= self.len() => &[],
            None => {
                &self.data[slot.checked_sub(1).map_or(0, |before| self.ends[before]) as usize..self.ends[slot] as usize]
            }
        })
    }

    fn reader(&self) -> &ColdReader {
        self.cold.as_ref().expect("a chunk becomes cold only if there is a reader")
    }

    /// A full chunk, in memory.
    pub fn load(&self, number: usize) -> Chunk {
        match &self.full[number].place {
            Place::Hot(chunk, _) => chunk.clone(),
            Place::Cold(address) => self.reader().chunk(address),
        }
    }

    pub fn push(&mut self, time_ms: u64, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.data);
        self.ends.push(self.data.len() as u32);
        if self.ends.len() as u64 == CHUNK_ITEMS {
            self.full.push(Chunk::new(time_ms, &self.ends, &self.data).into());
            self.ends.clear();
            self.data.clear();
        }
    }

    pub fn pop(&mut self) -> Vec<u8> {
        if self.ends.is_empty()
            && let Some(last) = self.full.len().checked_sub(1)
        {
            self.reopen(&self.load(last));
            self.full.pop();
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

    pub fn full(&self) -> &[Full] {
        &self.full
    }

    pub fn replace(&mut self, number: usize, chunk: Chunk) {
        self.full[number] = chunk.into();
    }

    /// Drops from memory the old chunks that the newest snapshot on disk has.
    ///
    /// Every later snapshot has such a chunk too, until it is replaced here, so its pieces are kept for that long.
    pub fn chill(&mut self, stored: &BTreeSet<Hash>) {
        let Some(cold) = &self.cold else { return };
        let old = self.full.len().saturating_sub(cold.storage.hot_chunks);
        self.full[..old].iter_mut().for_each(|full| full.chill(|piece| stored.contains(piece)));
    }

    pub fn freeze(&self) -> impl Iterator<Item = Piece> + Send + use<> {
        let chunks = self.full.iter().cloned().chain([Chunk::new(0, &self.ends, &self.data).into()]);
        let count = Blob::of(&(self.full.len() as u64)).pieces().map(Piece::from);
        count.chain(chunks.collect::<Vec<_>>().into_iter().flat_map(Full::pieces))
    }

    /// Fills chunks that are still empty. `visit` sees each, with its first ordinal.
    pub fn restore(&mut self, reader: &mut BlobReader, mut visit: impl FnMut(&Chunk, u64)) -> Result<(), String> {
        let count: u64 = reader.value()?;
        for number in 0..count {
            let chunk = Chunk(reader.blob()?);
            visit(&chunk, self.len());
            let mut full = Full::from(chunk);
            // A piece that was just downloaded may still wait to be written.
            if let Some(ColdReader { storage, .. }) = &self.cold
                && count - number > storage.hot_chunks as u64
            {
                full.address();
                full.chill(|piece| storage.shelf.has(piece));
            }
            self.full.push(full);
        }
        let open = Chunk(reader.blob()?);
        visit(&open, self.len());
        self.reopen(&open);
        Ok(())
    }
}
