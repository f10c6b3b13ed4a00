//! The common worker's journal, in `DATA_DIR/0.journal`. It makes the writes of many logs durable with one sync.
//!
//! It exists only while the process runs, and after it was killed. The empty file `0.journaling` says for that long that
//! logs rely on the journal, so that its loss can't pass for a clean stop.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use chimera_net::Waker;
use chimera_store::{Job, Journal, OsDirectory, Redo, Store};

use crate::arrears;
use crate::data_dir::names_in;
use crate::files::{self, Existing, PRIVATE};
use crate::mailbox::Bell;
use crate::shutdown::may_pass;
use crate::writes::Writes;

/// A process of format 5 or older that was killed has left so many.
const JOURNALS_MAX: u8 = 4;
const SUFFIX: &str = ".journal";
/// A journal leaves by this name, since half of one would look damaged.
const SPENT: &str = ".spent-journal";
/// Many partitions stand still while their worker waits for the disk.
const INLINE_WRITE_MAX: Duration = Duration::from_micros(500);
/// Beyond this, partitions wait for their own files.
const BUFFERED_BYTES_MAX: usize = 16 << 20;
/// A log that has written so often with no other in between has no sync to share, and would only write everything twice.
const LONE_WRITES_MAX: usize = 32;

pub(crate) struct SharedLog {
    journal: Journal,
    writes: Writes,
    worker: Waker,
    /// Those whose writes the next job completes.
    waiting: Vec<Bell>,
    /// The folder of the log that wrote last, and how often in a row.
    streak: (String, usize),
}

impl SharedLog {
    pub fn begin(data_dir: &Path, writes: Writes, worker: Waker) -> Result<SharedLog> {
        let folder = OsDirectory::in_locked(&path_of(data_dir, 0))?;
        let mut journal = Journal::open_in(Arc::new(folder.with_zeros_ahead(true)))?;
        journal.take_job().map(Job::run).transpose()?;
        files::write_file(&mark_of(data_dir, 0), b"", PRIVATE, Existing::Replace)?;
        Ok(SharedLog { journal, writes, worker, waiting: Vec::new(), streak: Default::default() })
    }

    /// Returns whether the journal takes on all that the store in this `folder` has buffered.
    pub fn cover(&mut self, folder: &str, store: &mut Store, bell: &Bell) -> bool {
        if self.streak.0 != folder {
            self.streak = (folder.into(), 0);
        }
        self.streak.1 += 1;
        let is_alone = self.streak.1 > LONE_WRITES_MAX && !store.is_writing();
        let is_covered =
            !is_alone && self.journal.buffered_bytes() < BUFFERED_BYTES_MAX && self.journal.cover(folder, store);
        self.waiting.extend(is_covered.then(|| bell.clone()));
        is_covered
    }

    /// Starts a write unless one is running. All that comes during one shares the next.
    pub fn write(&mut self) -> Result<()> {
        let Some(job) = self.journal.take_job() else { return Ok(()) };
        let (waiting, worker) = (std::mem::take(&mut self.waiting), self.worker.clone());
        let done = move || {
            waiting.iter().for_each(Bell::on_synced);
            worker.interrupt();
        };
        match self.writes.try_in_place(job, INLINE_WRITE_MAX)? {
            Some(job) => self.writes.start(job, done),
            None => done(),
        }
        Ok(())
    }

    pub fn trim(&mut self) {
        self.journal.trim();
    }
}

fn path_of(data_dir: &Path, number: u8) -> PathBuf {
    data_dir.join(format!("{number}{SUFFIX}"))
}

fn mark_of(data_dir: &Path, number: u8) -> PathBuf {
    data_dir.join(format!("{number}.journaling"))
}

pub(crate) fn journals_in(data_dir: &Path) -> Result<Vec<PathBuf>> {
    let names = names_in(data_dir)?.into_iter().filter(|name| name.as_encoded_bytes().ends_with(SUFFIX.as_bytes()));
    Ok(names.map(|name| data_dir.join(name)).collect())
}

/// Completes the logs of a process that was killed. Returns whether shared partitions may lack votes without showing it.
///
/// `check` must refuse a folder that is somebody else's, or the journal would be spent on that one. If a folder `may_wait`
/// and can't be used for now, the journal goes to its [`arrears`].
pub(crate) fn redo(data_dir: &Path, may_wait: bool, check: impl Fn(&str) -> Result<()>) -> Result<bool> {
    let (mut in_doubt, folders) = (false, names_in(data_dir)?);
    for number in 0..JOURNALS_MAX {
        let path = path_of(data_dir, number);
        let journal = files::exists(&path)?.then(|| Store::open_read_only(&path)).transpose()?;
        let Some(journal) = journal.filter(|journal| !journal.is_new()) else {
            in_doubt |= files::exists(&mark_of(data_dir, number))?;
            continue;
        };
        let redo = Redo::read(journal)?;
        let present = folders.iter().filter_map(|name| name.to_str()).filter(|name| redo.concerns(name));
        let stores = BTreeSet::from_iter(present.chain(redo.stores()));
        let put_off = |name: &str, cause| match may_wait && may_pass(&cause) {
            true => arrears::owe_journal(&data_dir.join(name), &path).context(cause),
            false => Err(cause),
        };
        let mut usable = Vec::new();
        for name in stores {
            check(name).map(|()| usable.push(name)).or_else(|cause| put_off(name, cause))?;
        }
        for name in usable {
            let apply = || redo.apply(name, Arc::new(OsDirectory::in_locked(&data_dir.join(name))?));
            apply().or_else(|cause| put_off(name, cause.into()))?;
        }
        in_doubt |= redo.may_lack_any;
    }
    Ok(in_doubt)
}

/// Reads a store in somebody else's data directory, with what only its journals have. That takes a copy in `scratch`.
pub(crate) fn read_store(store: &Path, scratch: &Path) -> Result<Store> {
    let (data_dir, name) = store.parent().zip(store.file_name()).context("it is in no data directory")?;
    let owed = arrears::journal_of(store);
    for path in journals_in(data_dir)?.into_iter().chain(files::exists(&owed)?.then_some(owed)) {
        let redo = Redo::read(Store::open_read_only(&path)?)?;
        if let Some(name) = name.to_str().filter(|name| redo.concerns(name)) {
            chimera_store::copy_in_use(store, scratch)?;
            redo.apply(name, Arc::new(OsDirectory::in_locked(scratch)?))?;
            return Ok(Store::open_read_only(scratch)?);
        }
    }
    Ok(Store::open_read_only(store)?)
}

/// For when the logs have all that the journals do.
pub(crate) fn remove(data_dir: &Path) -> Result<()> {
    (0..JOURNALS_MAX).try_for_each(|number| files::remove(&mark_of(data_dir, number)))?;
    journals_in(data_dir)?.iter().try_for_each(|path| files::remove_whole(path, &data_dir.join(SPENT)))
}
