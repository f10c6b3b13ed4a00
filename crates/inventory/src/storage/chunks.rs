//! An append-only sequence of byte strings, in chunks that don't change once they are full.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};

use chimera_types::{Hash, Piece, Rules};
use prefetch_index::prefetch_index;

use super::{
    Activity, Address, Blob, BlobReader, CHUNK_BYTES_FULL, CHUNK_ITEMS, Chunk, Claim, ColdReader, ColdStorage,
    GROUP_ITEMS, OpenChunk, Postings,
};

const NO_READER: &str = "a chunk becomes cold only if there is a reader";

/// Stands for every chunk that has lost all its items, which then takes no room in a snapshot.
static EMPTY: LazyLock<Full> = LazyLock::new(|| Chunk::new(0, 0, |_| &[]).into());

/// The hashes of what each of some readers is shown of a chunk.
pub type Digests = Vec<(u64, Vec<Hash>)>;
/// Works them out for a chunk, given its first ordinal.
pub type Digester = Arc<dyn Fn(&Chunk, u64) -> Digests + Send + Sync>;

/// Works out which of a chunk's items have which keys.
pub type Poster = fn(&Chunk) -> Postings;

/// A chunk that is no longer appended to.
#[derive(Clone)]
pub struct Full {
    /// When it became full.
    pub time_ms: u64,
    pub count: usize,
    place: Place,
    /// Whether the newest snapshot on disk is known to have it.
    is_stored: bool,
    /// Filled in before the address, and so while the chunk is still in memory.
    digests: Arc<OnceLock<Digests>>,
    /// Filled in likewise, unless they are needed sooner.
    postings: Arc<OnceLock<Postings>>,
}

#[derive(Clone)]
enum Place {
    /// The thread that writes the chunk's first snapshot fills in the address.
    Hot(Chunk, Arc<OnceLock<Arc<Address>>>),
    Cold(Arc<Address>),
}

impl From<Chunk> for Full {
    fn from(chunk: Chunk) -> Full {
        Full {
            time_ms: chunk.time_ms(),
            count: chunk.count(),
            place: Place::Hot(chunk, Arc::default()),
            is_stored: false,
            digests: Arc::default(),
            postings: Arc::default(),
        }
    }
}

impl Full {
    pub fn digests(&self) -> &[(u64, Vec<Hash>)] {
        self.digests.get().map_or(&[], Vec::as_slice)
    }

    pub fn piece_hashes(&self) -> &[Hash] {
        &self.address().pieces
    }

    fn digest(&self, number: u64, digester: Option<&Digester>) {
        if let (Place::Hot(chunk, _), Some(digester)) = (&self.place, digester) {
            self.digests.get_or_init(|| digester(chunk, number * CHUNK_ITEMS));
        }
    }

    pub fn has_postings(&self) -> bool {
        self.count == 0 || self.postings.get().is_some()
    }

    fn post(&self, poster: Option<Poster>) {
        if let (Place::Hot(chunk, _), Some(poster)) = (&self.place, poster) {
            self.postings.get_or_init(|| poster(chunk));
        }
    }

    fn address(&self) -> &Address {
        match &self.place {
            Place::Hot(chunk, address) => address.get_or_init(|| Arc::new(Address::of(chunk))),
            Place::Cold(address) => address,
        }
    }

    pub(super) fn item(&self, slot: usize, cold: Option<&ColdReader>) -> Cow<'_, [u8]> {
        match &self.place {
            Place::Hot(chunk, _) => chunk.get(slot).into(),
            Place::Cold(address) => cold.expect(NO_READER).item(address, slot).into(),
        }
    }

    pub(super) fn load(&self, cold: Option<&ColdReader>) -> Chunk {
        match &self.place {
            Place::Hot(chunk, _) => chunk.clone(),
            Place::Cold(address) => cold.expect(NO_READER).chunk(address),
        }
    }

    /// A piece that was just downloaded may still wait to be written.
    pub(super) fn chill_if_shelved(&mut self, cold: &ColdReader) {
        self.address();
        self.chill(|piece| cold.storage.piece_store.has(piece));
    }

    pub(super) fn pieces(self) -> Vec<Piece> {
        let mut bytes = if let Place::Hot(chunk, _) = &self.place { Some(chunk.0.clone().pieces()) } else { None };
        self.address()
            .pieces
            .iter()
            .map(|&hash| Piece { hash, bytes: bytes.as_mut().and_then(Iterator::next) })
            .collect()
    }

    /// Drops the bytes if all their pieces are stored.
    pub(super) fn chill(&mut self, is_stored: impl Fn(&Hash) -> bool) {
        self.note_stored(is_stored);
        self.drop_if_stored();
    }

    /// Empty chunks can be alike, so a piece needn't be their own.
    fn note_stored(&mut self, is_stored: impl Fn(&Hash) -> bool) {
        if let Place::Hot(_, address) = &self.place {
            self.is_stored =
                address.get().is_some_and(|address| self.count > 0 && address.pieces.iter().all(is_stored));
        }
    }

    fn drop_if_stored(&mut self) {
        if let Place::Hot(_, address) = &self.place
            && let Some(address) = address.get().filter(|_| self.is_stored)
        {
            self.place = Place::Cold(address.clone());
        }
    }

    fn bytes_in_memory(&self) -> usize {
        if let Place::Hot(chunk, _) = &self.place { chunk.0.whole().len() } else { 0 }
    }
}

#[derive(Default)]
pub struct Chunks {
    full: Vec<Full>,
    open: OpenChunk,
    /// Without one, every chunk stays in memory.
    cold: Option<ColdReader>,
    poster: Option<Poster>,
    /// For the chunks that are in memory although a snapshot has them.
    claim: Claim,
    /// Whether a snapshot has been stored since it was made. Until then those are the ones that were restored, which can't be dropped yet.
    has_stored: bool,
}

impl Chunks {
    pub fn new(cold: Option<ColdStorage>, poster: Poster) -> Chunks {
        let claim = cold.as_ref().map(|cold| cold.budget.claim()).unwrap_or_default();
        Chunks { cold: cold.map(ColdReader::new), poster: Some(poster), claim, ..Chunks::default() }
    }

    pub fn len(&self) -> u64 {
        self.full.len() as u64 * CHUNK_ITEMS + self.open.count() as u64
    }

    /// In memory and on disk together.
    pub fn bytes(&self) -> usize {
        let length = |full: &Full| match &full.place {
            Place::Hot(chunk, _) => chunk.0.whole().len(),
            Place::Cold(address) => address.length,
        };
        self.full.iter().map(length).sum::<usize>() + self.open.item_bytes()
    }

    #[inline]
    pub fn get(&self, ordinal: u64) -> Cow<'_, [u8]> {
        let slot = (ordinal % CHUNK_ITEMS) as usize;
        Cow::Borrowed(match self.full.get((ordinal / CHUNK_ITEMS) as usize).map(|full| &full.place) {
            Some(Place::Hot(chunk, _)) => chunk.get(slot),
            Some(Place::Cold(address)) => return Cow::Owned(self.reader().item(address, slot)),
            None if ordinal >= self.len() => &[],
            None => self.open.get(slot),
        })
    }

    /// Starts loading an item, if it is in a full chunk in memory.
    #[inline]
    pub fn prefetch(&self, ordinal: u64) {
        if let Some(Place::Hot(chunk, _)) = self.full.get((ordinal / CHUNK_ITEMS) as usize).map(|full| &full.place) {
            let item = chunk.get((ordinal % CHUNK_ITEMS) as usize);
            [0, item.len() / 2, item.len()].into_iter().for_each(|at| prefetch_index(item, at));
        }
    }

    /// Shows `visit` some items, which must exist.
    #[inline]
    pub fn for_each(&self, ordinals: Range<u64>, mut visit: impl FnMut(u64, &[u8])) {
        let open = self.full.len() as u64 * CHUNK_ITEMS;
        (ordinals.start..ordinals.end.min(open)).for_each(|ordinal| visit(ordinal, &self.get(ordinal)));
        for ordinal in ordinals.start.max(open)..ordinals.end {
            visit(ordinal, self.open.get((ordinal - open) as usize));
        }
    }

    /// The bytes that a read of an item from the disk would take, wherever it is now. It must be in a full chunk.
    pub fn group_bytes(&self, ordinal: u64) -> usize {
        let (full, slot) = (&self.full[(ordinal / CHUNK_ITEMS) as usize], (ordinal % CHUNK_ITEMS) as usize);
        match &full.place {
            _ if slot >= full.count => 0,
            Place::Hot(chunk, _) => chunk.span_of(slot / GROUP_ITEMS).len(),
            Place::Cold(address) => address.span_of(slot / GROUP_ITEMS).len(),
        }
    }

    pub fn open_bytes(&self) -> usize {
        self.open.item_bytes()
    }

    fn cold_address(&self, ordinal: u64) -> Option<&Address> {
        let Place::Cold(address) = &self.full.get((ordinal / CHUNK_ITEMS) as usize)?.place else { return None };
        Some(address)
    }

    /// If an item is on the disk, starts fetching it.
    pub fn read_ahead(&self, ordinal: u64) {
        if let Some(address) = self.cold_address(ordinal) {
            self.reader().read_ahead(address, (ordinal % CHUNK_ITEMS) as usize);
        }
    }

    /// An item's length, or if it is on the disk the mean of its group.
    pub fn likely_length(&self, ordinal: u64) -> usize {
        self.cold_address(ordinal).map_or_else(|| self.get(ordinal).len(), |_| self.group_bytes(ordinal) / GROUP_ITEMS)
    }

    /// How often the disk was read since the last call.
    pub fn take_reads(&mut self) -> usize {
        self.cold.as_mut().map_or(0, |cold| std::mem::take(cold.reads.get_mut()))
    }

    fn open_chunk(&self, time_ms: u64) -> Full {
        Chunk::new(time_ms, self.open.count(), |slot| self.open.get(slot)).into()
    }

    fn reader(&self) -> &ColdReader {
        self.cold.as_ref().expect(NO_READER)
    }

    /// A full chunk, in memory.
    pub fn load(&self, number: usize) -> Chunk {
        self.full[number].load(self.cold.as_ref())
    }

    /// Those of a full chunk.
    pub fn postings(&self, number: usize) -> &Postings {
        let make = || self.poster.map(|poster| poster(&self.load(number))).unwrap_or_default();
        self.full[number].postings.get_or_init(make)
    }

    /// Returns the size of the item.
    pub fn push(&mut self, time_ms: u64, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let size = self.open.push(write);
        if self.open.count() as u64 == CHUNK_ITEMS {
            self.full.push(self.open.close(time_ms).into());
        }
        size
    }

    pub fn pop(&mut self) -> Vec<u8> {
        if self.open.count() == 0
            && let Some(last) = self.full.len().checked_sub(1)
        {
            self.reopen(&self.load(last));
            self.full.pop();
        }
        self.open.pop()
    }

    fn reopen(&mut self, chunk: &Chunk) {
        for slot in 0..chunk.count() {
            self.open.push(|bytes| bytes.extend_from_slice(chunk.get(slot)));
        }
    }

    pub fn full(&self) -> &[Full] {
        &self.full
    }

    pub fn replace(&mut self, number: usize, chunk: Chunk) {
        self.full[number] = chunk.into();
    }

    /// A copy that shares the full chunks.
    pub fn copy(&self) -> Chunks {
        let mut copy = Chunks { full: self.full.clone(), ..Chunks::default() };
        copy.reopen(&self.open_chunk(0).load(None));
        copy
    }

    /// Drops from memory the old chunks that the newest snapshot on disk has.
    ///
    /// Every later snapshot has such a chunk too, until it is replaced here, so its pieces are kept for that long.
    pub fn chill(&mut self, stored: &BTreeSet<Hash>) {
        let Some(cold) = &self.cold else { return };
        self.full.iter_mut().for_each(|full| full.note_stored(|piece| stored.contains(piece)));
        let old = self.full.len().saturating_sub(cold.storage.hot_chunks);
        self.full[..old].iter_mut().for_each(Full::drop_if_stored);
        self.has_stored = true;
        self.fit_budget(Activity::Working);
    }

    /// Drops the oldest of the other such chunks, until the rest fit.
    pub fn fit_budget(&mut self, activity: Activity) {
        let Some(cold) = self.cold.as_ref().filter(|_| self.has_stored) else { return };
        let (room, mut held, mut wanted) = (self.claim.room(activity), 0, 0);
        for full in self.full.iter_mut().rev().take(cold.storage.hot_chunks).filter(|full| full.is_stored) {
            wanted += full.bytes_in_memory();
            if wanted > room {
                full.drop_if_stored();
            }
            held += full.bytes_in_memory();
        }
        self.claim.hold(held);
    }

    pub fn freeze(&self) -> impl Iterator<Item = Piece> + Send + use<> {
        self.freeze_with(None).0
    }

    /// Also returns the chunks, the open one last.
    pub fn freeze_with(&self, digester: Option<Digester>) -> (impl Iterator<Item = Piece> + Send + use<>, Vec<Full>) {
        let chunks: Vec<_> = self.full.iter().cloned().chain([self.open_chunk(0)]).collect();
        let (count, has_items) = (self.full.len() as u64, |(_, full): &(u64, &Full)| full.count > 0);
        let mut runs: Vec<Range<u64>> = (0..).zip(&self.full).filter(has_items).map(|(at, _)| at..at + 1).collect();
        runs.dedup_by(|next, run| (run.end == next.start).then(|| run.end = next.end).is_some());
        let written = (0..).zip(chunks.clone()).filter(move |(number, full)| full.count > 0 || *number == count);
        let (open, poster) = (count, self.poster);
        let count = Blob::of(&(count, runs)).pieces().map(Piece::from);
        let pieces = written.flat_map(move |(number, full)| {
            full.digest(number, digester.as_ref());
            full.post(poster.filter(|_| number < open));
            full.pieces()
        });
        (count.chain(pieces), chunks)
    }

    /// Fills chunks that are still empty. `study` sees each with its first ordinal, on any thread, and `learn` gets
    /// its findings in order.
    pub fn restore<R: Send>(
        &mut self,
        reader: &mut BlobReader,
        digester: Option<&Digester>,
        study: impl Fn(&Chunk, u64) -> Result<R, String> + Sync,
        mut learn: impl FnMut(R),
    ) -> Result<(), String> {
        let (count, runs): (u64, Vec<Range<u64>>) = match reader.rules {
            Rules::V1 => reader.value().map(|count| (count, std::iter::once(0..count).collect()))?,
            _ => reader.value()?,
        };
        let hot_chunks = self.cold.as_ref().map_or(0, |cold| cold.storage.hot_chunks);
        let hot_chunks = hot_chunks.min(self.claim.room(Activity::Resting) / CHUNK_BYTES_FULL).min(count as usize);
        // Other partitions are being restored at the same time.
        self.claim.hold(hot_chunks * CHUNK_BYTES_FULL);
        for run in runs.into_iter().chain(std::iter::once(count..count)) {
            if run.start < self.full.len() as u64 || run.end > count {
                return Err("the snapshot's chunks are out of order".into());
            }
            self.full.resize(run.start as usize, EMPTY.clone());
            let open = |position: u64, blob| {
                let (number, chunk) = (run.start + position, Chunk(blob));
                let (findings, mut full) = (study(&chunk, number * CHUNK_ITEMS)?, Full::from(chunk));
                full.post(self.poster);
                if let Some(cold) = self.cold.as_ref().filter(|_| count - number > hot_chunks as u64) {
                    full.digest(number, digester);
                    full.chill_if_shelved(cold);
                }
                Ok((full, findings))
            };
            reader.blobs(run.end.saturating_sub(run.start), open, |(full, findings)| {
                self.full.push(full);
                learn(findings);
            })?;
        }
        self.claim.hold(self.full.iter().rev().take(hot_chunks).map(Full::bytes_in_memory).sum());
        let open = Chunk(reader.blob()?);
        learn(study(&open, self.len())?);
        self.reopen(&open);
        Ok(())
    }
}
