//! An append-only list of names. Neighbors are mostly alike, so most are kept as their difference from an earlier one.

use std::ops::Range;

use chimera_ops::limits::POOL_NAME_BYTES_MAX;
use chimera_types::Piece;
use memchr::memmem::Finder;
use smallvec::SmallVec;

use super::{BlobReader, CHUNK_ITEMS, Chunk, Chunks, FULL_CHUNK_OVERHEAD_BYTES, PAGE_ITEMS};

/// The first of this many names is kept whole, and is the model for the others.
const FAMILY_NAMES: u32 = 16;
const CHUNK_PAGES: u32 = CHUNK_ITEMS as u32 / PAGE_ITEMS as u32;

pub type NameBytes = SmallVec<[u8; POOL_NAME_BYTES_MAX]>;

/// An item says how many bytes the name shares with its model's start and with its end, and has the bytes between.
#[derive(Default)]
pub struct Names {
    items: Chunks,
    item_bytes: usize,
}

fn shared<'a>(one: impl Iterator<Item = &'a u8>, other: impl Iterator<Item = &'a u8>) -> u8 {
    one.zip(other).take(u8::MAX.into()).take_while(|(one, other)| one == other).count() as u8
}

fn family_of(number: u32) -> u32 {
    number - number % FAMILY_NAMES
}

/// The start, the middle and the end of a name.
#[inline]
fn parts<'a>(item: &'a [u8], model: &'a [u8]) -> [&'a [u8]; 3] {
    let (Some((&[start, end], middle)), Some(model)) = (item.split_first_chunk(), model.get(2..)) else {
        return [&[]; 3];
    };
    [&model[..model.len().min(start.into())], middle, &model[model.len().saturating_sub(end.into())..]]
}

impl Names {
    pub fn len(&self) -> u32 {
        self.items.len() as u32
    }

    /// What they take if `blank` pages of them are gone, not counting the bytes of any that have yet to be removed.
    pub fn bytes(&self, blank: u32) -> usize {
        let in_full_chunks = self.items.full().len() * CHUNK_ITEMS as usize - blank as usize * PAGE_ITEMS;
        self.item_bytes + in_full_chunks * FULL_CHUNK_OVERHEAD_BYTES / CHUNK_ITEMS as usize
    }

    pub fn bytes_of(&self, numbers: Range<u32>) -> usize {
        numbers.map(|number| self.items.get(number.into()).len()).sum()
    }

    /// How many pages of names are in full chunks, and so can be removed.
    pub fn full_pages(&self) -> u32 {
        self.items.full().len() as u32 * CHUNK_PAGES
    }

    /// The names of these pages are empty from now on.
    pub fn remove(&mut self, pages: &[u32]) {
        for pages in pages.chunk_by(|one, other| one / CHUNK_PAGES == other / CHUNK_PAGES) {
            let number = (pages[0] / CHUNK_PAGES) as usize;
            let slots = |page| (0..PAGE_ITEMS).map(move |at| (page % CHUNK_PAGES) as usize * PAGE_ITEMS + at);
            let (chunk, mut gone): (_, Vec<_>) = (self.items.load(number), pages.iter().flat_map(slots).collect());
            gone.sort_unstable();
            self.item_bytes -= gone.iter().map(|&slot| chunk.get(slot).len()).sum::<usize>();
            self.items.replace(number, chunk.without(&gone));
        }
    }

    /// The first of these numbers whose name has the text. That is several times faster than getting each name.
    pub fn find(&self, numbers: Range<u32>, text: &Finder) -> Option<u32> {
        let (mut model, mut name) = (self.items.get(family_of(numbers.start).into()), Vec::new());
        numbers.into_iter().find(|&number| {
            let item = self.items.get(number.into());
            if number == family_of(number) {
                model = item.clone();
            }
            name.clear();
            parts(&item, &model).into_iter().for_each(|part| name.extend_from_slice(part));
            text.find(&name).is_some()
        })
    }

    pub fn get(&self, number: u32) -> NameBytes {
        self.with_parts(number, |parts| {
            let (mut name, mut length) = ([0; POOL_NAME_BYTES_MAX], 0);
            for part in parts {
                let Some(room) = name.get_mut(length..length + part.len()) else { return parts.concat().into() };
                room.copy_from_slice(part);
                length += part.len();
            }
            NameBytes::from_buf_and_len(name, length)
        })
    }

    #[inline]
    pub fn with_parts<R>(&self, number: u32, look: impl FnOnce([&[u8]; 3]) -> R) -> R {
        look(parts(&self.items.get(number.into()), &self.items.get(family_of(number).into())))
    }

    pub fn push(&mut self, name: &[u8]) {
        // Beyond the end is the empty name, which is the model of a model.
        let model = self.get(family_of(self.len()));
        let start = shared(name.iter(), model.iter());
        let rest = &name[start.into()..];
        let end = shared(rest.iter().rev(), model.iter().rev());
        self.item_bytes += self.items.push(0, |bytes| {
            bytes.extend([start, end]);
            bytes.extend_from_slice(&rest[..rest.len() - usize::from(end)]);
        });
    }

    pub fn pop(&mut self) -> Vec<u8> {
        let name = self.get(self.len().saturating_sub(1));
        self.item_bytes -= self.items.pop().len();
        name.to_vec()
    }

    /// It leaves out these pages too.
    pub fn freeze(&self, pages: &[u32]) -> impl Iterator<Item = Piece> + Send + use<> {
        let mut copy = Names { items: self.items.copy(), item_bytes: self.item_bytes };
        copy.remove(pages);
        copy.items.freeze()
    }

    pub fn restore(&mut self, reader: &mut BlobReader) -> Result<(), String> {
        let bytes = |chunk: &Chunk, _| Ok((0..chunk.count()).map(|slot| chunk.get(slot).len()).sum::<usize>());
        self.items.restore(reader, None, bytes, |bytes| self.item_bytes += bytes)
    }
}
