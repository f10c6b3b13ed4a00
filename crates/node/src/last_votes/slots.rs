//! The file in which each shared partition has a *slot* for its last votes, which it overwrites in place.
//!
//! ```text
//! file    pages of 2,048 bytes
//! slot    head | the replica's bytes | anything, to the end of its pages
//! head    pages u16 | PartitionId | 8 bytes of the hash of those and of the first page's number
//! ```
//!
//! A partition takes a slot at the file's end with its first vote, and another if it outgrows that. Its last one counts. A
//! page that begins no slot is passed over, so a power cut or damage takes nothing from the other partitions. The votes are
//! signed, and need no checksum.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use borsh::BorshDeserialize;
use chimera_types::{Hash, PartitionId, encode};
use parking_lot::Mutex;

use super::file::VoteFile;

/// No partition's name has a dot.
pub(super) const NAME: &str = "shared.slots";
/// It holds a 1b and a 2a with the longest paths.
pub(super) const PAGE_BYTES: usize = 2_048;
const HEAD_BYTES_MAX: usize = 64;
pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Slot {
    first_page: u64,
    pages: u16,
    head: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Index {
    slots: BTreeMap<PartitionId, Slot>,
    next_page: u64,
}

pub(super) struct SharedFile {
    file: VoteFile,
    index: Mutex<Index>,
    /// The slots that begin before this page were there at the start, and have been synced.
    durable_pages: u64,
}

/// One partition's use of the file.
pub(crate) struct Tenant {
    shared: Arc<SharedFile>,
    partition: PartitionId,
    slot: Option<Slot>,
}

impl Slot {
    fn new(first_page: u64, pages: u16, partition: PartitionId) -> Slot {
        let check = Hash::of("chimera/6/slot", &(first_page, pages, partition));
        Slot { first_page, pages, head: [&encode(&(pages, partition)), &check.0[..8]].concat() }
    }

    fn starting_at(first_page: u64, bytes: &[u8]) -> Option<(PartitionId, Slot)> {
        let (pages, partition) = BorshDeserialize::deserialize(&mut &*bytes).ok()?;
        let slot = Slot::new(first_page, pages, partition);
        (pages > 0 && bytes.starts_with(&slot.head)).then_some((partition, slot))
    }

    fn offset(&self) -> u64 {
        self.first_page * PAGE_BYTES as u64 + self.head.len() as u64
    }

    fn room(&self) -> usize {
        usize::from(self.pages) * PAGE_BYTES - self.head.len()
    }

    pub fn read(&self, file: &VoteFile) -> Result<Vec<u8>> {
        file.read_at(self.offset(), self.room())
    }

    fn write(&self, file: &VoteFile, bytes: &[u8]) -> Result<()> {
        file.write_at(&[&self.head, bytes].concat(), self.first_page * PAGE_BYTES as u64)
    }
}

impl Index {
    pub fn of(file: &VoteFile) -> Result<Index> {
        let (mut index, size) = (Index::default(), file.size()?);
        while index.next_page * (PAGE_BYTES as u64) < size {
            let bytes = file.read_at(index.next_page * PAGE_BYTES as u64, HEAD_BYTES_MAX)?;
            let found = Slot::starting_at(index.next_page, &bytes);
            index.next_page += found.as_ref().map_or(1, |(_, slot)| slot.pages.into());
            index.slots.extend(found);
        }
        Ok(index)
    }

    pub fn get(&self, partition: PartitionId) -> Option<&Slot> {
        self.slots.get(&partition)
    }

    fn reserve(&mut self, partition: PartitionId, bytes: usize) -> Slot {
        let pages = (HEAD_BYTES_MAX + bytes).div_ceil(PAGE_BYTES).try_into().expect("a replica keeps only a few votes");
        let slot = Slot::new(self.next_page, pages, partition);
        self.next_page += u64::from(pages);
        slot
    }
}

impl SharedFile {
    pub fn open(folder: &Path) -> Result<SharedFile> {
        let file = VoteFile::create(&folder.join(NAME), LOOK_INTERVAL)?;
        file.sync().and_then(|()| file.sync_name())?;
        let index = Index::of(&file)?;
        Ok(SharedFile { file, durable_pages: index.next_page, index: index.into() })
    }
}

impl Tenant {
    pub(super) fn of(shared: Arc<SharedFile>, partition: PartitionId) -> Tenant {
        let slot = shared.index.lock().get(partition).cloned();
        Tenant { shared, partition, slot }
    }

    /// `None` if it has no slot.
    pub(super) fn read(&self) -> Result<Option<Vec<u8>>> {
        self.slot.as_ref().map(|slot| slot.read(&self.shared.file)).transpose()
    }

    pub(super) fn has_durable_slot(&self) -> bool {
        self.slot.as_ref().is_some_and(|slot| slot.first_page < self.shared.durable_pages)
    }

    pub(super) fn write(&mut self, bytes: &[u8]) -> Result<&VoteFile> {
        let SharedFile { file, index, .. } = &*self.shared;
        if let Some(slot) = self.slot.as_ref().filter(|slot| bytes.len() <= slot.room()) {
            return slot.write(file, bytes).map(|()| file);
        }
        let slot = index.lock().reserve(self.partition, bytes.len());
        slot.write(file, bytes)?;
        index.lock().slots.insert(self.partition, slot.clone());
        self.slot = Some(slot);
        Ok(file)
    }
}
