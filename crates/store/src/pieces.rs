//! Snapshot pieces, one file each, named by their hash.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use chimera_types::{Hash, PieceStore, Workers};

use crate::directory::is_damage;
use crate::{Access, Directory, File, StoreError, Ticket, lock};

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
pub(crate) const PIECE_SUFFIX: &str = ".piece";
const WORKERS_MAX: usize = 8;

/// A handle on a store's pieces, for the thread that writes snapshots and for the application.
#[derive(Clone)]
pub struct Pieces(Arc<Shared>);

struct Shared {
    directory: Arc<dyn Directory>,
    files: Mutex<BTreeMap<Hash, Status>>,
    /// Those that were found damaged or missing, until the replica asks.
    lost: Mutex<Vec<Hash>>,
    temporaries: AtomicU64,
    last_read: Mutex<Option<(Hash, Box<dyn File>)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// The file is synced, and its name isn't yet.
    Named,
    Stored,
    /// It counts as absent. What can be read of it stays until it is replaced or unwanted.
    Damaged,
    /// To be removed once the log is synced this far, unless it is put again.
    Unwanted(Ticket),
    /// The same for one that is damaged.
    Discarded(Ticket),
}

impl Status {
    fn may_go(self, synced: Ticket) -> bool {
        matches!(self, Status::Unwanted(after) | Status::Discarded(after) if after <= synced)
    }
}

fn file_name(hash: &Hash) -> String {
    format!("{hash}{PIECE_SUFFIX}")
}

impl Pieces {
    pub(crate) fn open(directory: Arc<dyn Directory>, names: &[String]) -> Pieces {
        let hashes = names.iter().filter_map(|name| name.strip_suffix(PIECE_SUFFIX)?.parse().ok());
        let files = Mutex::new(hashes.map(|hash| (hash, Status::Stored)).collect());
        Pieces(Arc::new(Shared {
            directory,
            files,
            lost: Mutex::default(),
            temporaries: AtomicU64::new(0),
            last_read: Mutex::default(),
        }))
    }

    /// Writes a piece under its [`Hash::of_bulk`], unless a whole copy is there already, and reads it back. It counts as
    /// stored after [`Self::sync`]. If that copy differs, it is the piece that is wrong: [`StoreError::WrongMemory`].
    pub fn put(&self, hash: Hash, piece: &[u8]) -> Result<(), StoreError> {
        // Its records may be dropped from memory next, so a damaged file must not stand in for it.
        let whole = self.read_if(&hash, |stored| stored == piece || Hash::of_bulk(stored) == hash)?;
        if whole.as_ref().is_some_and(|stored| stored != piece) {
            return Err(StoreError::WrongMemory { directory: self.0.directory.name() });
        }
        if let Some(status) = lock(&self.0.files).get_mut(&hash).filter(|_| whole.is_some()) {
            if *status != Status::Named {
                *status = Status::Stored;
            }
            return Ok(());
        }
        let temporary = self.temporary_name();
        let write = || {
            self.0.directory.create(&temporary, piece)?;
            if self.0.directory.read(&temporary)? != piece {
                return Err(io::Error::other("it reads back differently"));
            }
            let mut files = lock(&self.0.files);
            self.0.directory.rename(&temporary, &file_name(&hash))?;
            files.insert(hash, Status::Named);
            // An open descriptor would go on reading the damaged file that this has replaced.
            lock(&self.0.last_read).take_if(|(open, _)| *open == hash);
            Ok(())
        };
        write().map_err(|cause| self.failed("write a snapshot piece", cause))
    }

    /// Makes every piece that was put durable.
    pub fn sync(&self) -> Result<(), StoreError> {
        let named = self.select(|status| status == Status::Named);
        if !named.is_empty() {
            self.0.directory.sync().map_err(|cause| self.failed("sync snapshot pieces", cause))?;
        }
        let mut files = lock(&self.0.files);
        for hash in named {
            files.entry(hash).and_modify(|status| *status = Status::Stored);
        }
        Ok(())
    }

    /// A damaged piece counts as absent from then on, and putting it again repairs it.
    pub(crate) fn get(&self, hash: &Hash) -> Result<Option<Bytes>, StoreError> {
        self.read_if(hash, |piece| Hash::of_bulk(piece) == *hash)
    }

    fn read_if(&self, hash: &Hash, is_right: impl Fn(&[u8]) -> bool) -> Result<Option<Bytes>, StoreError> {
        if matches!(lock(&self.0.files).get(hash), None | Some(Status::Damaged | Status::Discarded(_))) {
            return Ok(None);
        }
        match self.0.directory.read(&file_name(hash)) {
            Ok(piece) if is_right(&piece) => return Ok(Some(piece)),
            Err(cause) if !is_damage(&cause) => {
                return Err(StoreError::of_read(self.0.directory.name(), "read a snapshot piece", cause));
            }
            _ => {}
        }
        // One that is gone from the list was removed on purpose meanwhile.
        if let Some(status) = lock(&self.0.files).get_mut(hash) {
            *status = Status::Damaged;
            lock(&self.0.lost).push(*hash);
        }
        Ok(None)
    }

    pub(crate) fn close_file(&self) {
        *lock(&self.0.last_read) = None;
    }

    pub(crate) fn take_lost(&self) -> Vec<Hash> {
        std::mem::take(&mut lock(&self.0.lost))
    }

    /// The first stored piece with a higher hash.
    pub(crate) fn next_after(&self, hash: Option<Hash>) -> Option<Hash> {
        let (files, after) = (lock(&self.0.files), hash.map_or(Bound::Unbounded, Bound::Excluded));
        files.range((after, Bound::Unbounded)).find(|(_, status)| **status == Status::Stored).map(|(hash, _)| *hash)
    }

    pub(crate) fn keep(&self, keep: &BTreeSet<Hash>, after: Ticket) {
        for (hash, status) in lock(&self.0.files).iter_mut() {
            match (keep.contains(hash), *status) {
                (false, Status::Stored) => *status = Status::Unwanted(after),
                (false, Status::Damaged) => *status = Status::Discarded(after),
                (true, Status::Unwanted(_)) => *status = Status::Stored,
                _ => {}
            }
        }
    }

    pub(crate) fn drop_damaged(&self, hash: &Hash, after: Ticket) {
        if let Some(status @ Status::Damaged) = lock(&self.0.files).get_mut(hash) {
            *status = Status::Discarded(after);
        }
    }

    /// The pieces that may go now that the log is synced this far.
    pub(crate) fn unwanted(&self, synced: Ticket) -> Vec<Hash> {
        self.select(|status| status.may_go(synced))
    }

    /// Removes a piece unless it is wanted again. The slow part, freeing its space, is done without the lock.
    pub(crate) fn remove_unwanted(&self, hash: &Hash, synced: Ticket) -> io::Result<()> {
        let (mut files, temporary) = (lock(&self.0.files), self.temporary_name());
        if !files.get(hash).is_some_and(|status| status.may_go(synced)) {
            return Ok(());
        }
        files.remove(hash);
        let renamed = self.0.directory.rename(&file_name(hash), &temporary);
        drop(files);
        match renamed {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
            renamed => renamed.and_then(|()| self.0.directory.remove(&temporary)),
        }
    }

    fn temporary_name(&self) -> String {
        format!("{}{TEMPORARY_SUFFIX}", self.0.temporaries.fetch_add(1, Ordering::Relaxed))
    }

    fn select(&self, wanted: impl Fn(Status) -> bool) -> Vec<Hash> {
        lock(&self.0.files).iter().filter(|(_, status)| wanted(**status)).map(|(hash, _)| *hash).collect()
    }

    fn failed(&self, action: &'static str, cause: io::Error) -> StoreError {
        StoreError::io(self.0.directory.name(), action, cause)
    }
}

impl PieceStore for Pieces {
    fn has(&self, piece: &Hash) -> bool {
        lock(&self.0.files).get(piece) == Some(&Status::Stored)
    }

    fn read(&self, piece: &Hash, offset: usize, length: usize) -> io::Result<Vec<u8>> {
        let mut last = lock(&self.0.last_read);
        let file = match last.take().filter(|(open, _)| open == piece) {
            Some((_, file)) => file,
            None => self.0.directory.open(&file_name(piece), Access::Read)?,
        };
        let bytes = file.read_at(offset as u64, length);
        *last = self.0.directory.may_keep_open().then_some((*piece, file));
        bytes
    }

    fn suspect(&self, piece: &Hash) {
        // If this read can't be made either, the next one that fails will try again.
        let _ = self.get(piece);
        lock(&self.0.last_read).take_if(|(open, _)| open == piece);
    }

    fn read_ahead(&self, piece: &Hash, offset: usize, length: usize) {
        // The read itself will report a failure.
        if let Ok(file) = self.0.directory.open(&file_name(piece), Access::Read) {
            file.read_ahead(offset as u64, length);
        }
    }

    fn workers(&self) -> Workers {
        Workers(|work| {
            let threads = std::thread::available_parallelism().map_or(1, usize::from).min(WORKERS_MAX);
            std::thread::scope(|scope| {
                // If a thread can't be started, the others do its share.
                (1..threads).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, work)));
                work();
            })
        })
    }
}
