//! A real directory.

use std::fs::{self, DirBuilder, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, getrlimit};

use crate::directory::{lacks_descriptors, pages_in};
use crate::lock::FolderLock;
use crate::{Access, Directory, File, StoreError};

/// A write of the log never waits behind more than this of one piece.
const BULK_WRITE_BYTES: usize = 128 << 10;
const ZEROS_AHEAD_BYTES: u64 = 256 << 10;
/// On Linux, rustix's own `DSYNC` is `O_SYNC`, which syncs the file's times as well.
const DATA_SYNC: OFlags = OFlags::from_bits_retain(libc::O_DSYNC.cast_unsigned());
const WRITING: OFlags = OFlags::RDWR.union(OFlags::CREATE);
/// Connections may take all descriptors for a moment. To a replica, the wait is like a slow disk.
const DESCRIPTOR_WAIT_MAX: Duration = Duration::from_secs(5);
const DESCRIPTOR_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The open files of all of the process's stores. Clients can wake thousands of those at once.
static OPEN_FILES: AtomicU64 = AtomicU64::new(0);
/// Beyond this, each is closed after its use. The other descriptors are for connections, and for the writes that are running.
static KEPT_FILES_MAX: LazyLock<u64> = LazyLock::new(|| getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8);

pub struct OsDirectory {
    path: PathBuf,
    /// Lasts as long as the store is open.
    lock: Option<FolderLock>,
    has_durable_name: AtomicBool,
    zeros_ahead: bool,
}

impl OsDirectory {
    pub fn open(path: &Path) -> Result<OsDirectory, StoreError> {
        let directory = || path.display().to_string();
        let failed = |cause| StoreError::io(directory(), "open the log", cause);
        let path = std::path::absolute(path).map_err(failed)?;
        create_durably(&path).map_err(failed)?;
        let handle = fs::File::open(&path).map_err(failed)?;
        match FolderLock::take(handle) {
            Ok(lock) => Ok(OsDirectory { path, lock: Some(lock), has_durable_name: true.into(), zeros_ahead: false }),
            Err(TryLockError::WouldBlock) => Err(StoreError::InUse { directory: directory() }),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }

    /// A folder in a directory that the caller has locked. It holds no descriptor, and making it waits for no sync.
    pub fn in_locked(path: &Path) -> Result<OsDirectory, StoreError> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path).and_then(|()| std::path::absolute(path));
        let path = made.map_err(|cause| StoreError::io(path.display().to_string(), "open the log", cause))?;
        Ok(OsDirectory { path, lock: None, has_durable_name: false.into(), zeros_ahead: false })
    }

    /// Fills a new log file with zeros a little ahead of its records. A page that was written before needs no entry in the
    /// file system's journal, so it syncs three times as fast. That doubles the bytes until files are recycled, so leave
    /// it off for partitions' logs on a disk that a whole network shares; see `journal/log.md`.
    pub fn with_zeros_ahead(self, zeros_ahead: bool) -> OsDirectory {
        OsDirectory { zeros_ahead, ..self }
    }

    fn open_with(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        let (path, flags) = (self.path.join(name), flags | OFlags::CLOEXEC);
        await_descriptor(|| Ok(rustix::fs::open(&path, flags, Mode::RUSR | Mode::WUSR)?.into()))
    }

    /// Opens a file with direct IO, if the file system has that.
    #[cfg(target_os = "linux")]
    fn open_direct(&self, name: &str, flags: OFlags) -> io::Result<Option<fs::File>> {
        match self.open_with(name, flags | OFlags::DIRECT) {
            Err(cause) if cause.kind() == io::ErrorKind::InvalidInput => Ok(None),
            opened => opened.map(Some),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn open_direct(&self, _name: &str, _flags: OFlags) -> io::Result<Option<fs::File>> {
        Ok(None)
    }
}

/// Opens a file, and tries again for some seconds while the process has no descriptor left.
pub fn await_descriptor(open: impl Fn() -> io::Result<fs::File>) -> io::Result<fs::File> {
    let start = Instant::now();
    loop {
        match open() {
            Err(cause) if lacks_descriptors(&cause) && start.elapsed() < DESCRIPTOR_WAIT_MAX => {
                std::thread::sleep(DESCRIPTOR_POLL_INTERVAL)
            }
            opened => return opened,
        }
    }
}

/// Makes a private directory and its parents. Each is durable only once its own parent is synced.
pub fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    fs::File::open(parent)?.sync_all()
}

pub(crate) fn names_in(path: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

impl Directory for OsDirectory {
    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        names_in(&self.path)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        let direct = if access == Access::Direct { self.open_direct(name, WRITING | DATA_SYNC)? } else { None };
        let syncs_itself = direct.is_some();
        let flags = if access == Access::Read { OFlags::RDONLY } else { WRITING };
        let file = direct.map_or_else(|| self.open_with(name, flags), Ok)?;
        Ok(Box::new(OsFile::new(file, syncs_itself, syncs_itself && self.zeros_ahead)))
    }

    fn may_keep_open(&self) -> bool {
        OPEN_FILES.load(Ordering::Relaxed) <= *KEPT_FILES_MAX
    }

    /// Goes around the page cache. Filling that costs more than the rest of a snapshot, and delays every process.
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let direct = self.open_direct(name, WRITING)?;
        let file = direct.map_or_else(|| self.open_with(name, WRITING), Ok)?;
        let (mut file, mut memory) = (OsFile::new(file, false, false), Vec::new());
        file.reserve(bytes.len().max(1) as u64)?;
        for (offset, part) in (0..).step_by(BULK_WRITE_BYTES).zip(bytes.chunks(BULK_WRITE_BYTES)) {
            let pages = pages_in(&mut memory, part.len());
            pages[..part.len()].copy_from_slice(part);
            file.write_at(offset, pages)?;
        }
        file.file.set_len(bytes.len() as u64)?;
        file.sync()
    }

    /// Goes around the page cache too. Filling that was a third of a large restart.
    fn read(&self, name: &str) -> io::Result<Bytes> {
        let direct = self.open_direct(name, OFlags::RDONLY)?;
        let file = direct.map_or_else(|| self.open_with(name, OFlags::RDONLY), Ok)?;
        let (length, mut memory) = (usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?, Vec::new());
        let (pages, mut filled) = (pages_in(&mut memory, length), 0);
        while filled < length {
            match rustix::io::retry_on_intr(|| rustix::io::pread(&file, &mut pages[filled..], filled as u64))? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                more => filled += more,
            }
        }
        let start = pages.as_ptr().addr() - memory.as_ptr().addr();
        Ok(Bytes::from(memory).slice(start..start + length))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        if !self.has_durable_name.load(Ordering::Acquire) {
            await_descriptor(|| fs::File::open(self.path.parent().unwrap_or(&self.path)))?.sync_all()?;
            self.has_durable_name.store(true, Ordering::Release);
        }
        match &self.lock {
            Some(lock) => lock.0.sync_all(),
            None => await_descriptor(|| fs::File::open(&self.path))?.sync_all(),
        }
    }

    fn salt(&self) -> u32 {
        RandomState::new().hash_one(&self.path) as u32
    }
}

struct OsFile {
    file: fs::File,
    syncs_itself: bool,
    zeros_ahead: bool,
    /// What is reserved and still to be filled with zeros. It lies beyond all that was written through this handle.
    blank: Range<u64>,
}

impl OsFile {
    fn new(file: fs::File, syncs_itself: bool, zeros_ahead: bool) -> OsFile {
        OPEN_FILES.fetch_add(1, Ordering::Relaxed);
        OsFile { file, syncs_itself, zeros_ahead, blank: 0..0 }
    }
}

impl Drop for OsFile {
    fn drop(&mut self) {
        OPEN_FILES.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Where a recycled file's written pages end. Without an answer, all of them are filled again.
fn first_hole(_file: &fs::File) -> u64 {
    #[cfg(target_os = "linux")]
    return rustix::fs::seek(_file, rustix::fs::SeekFrom::Hole(0)).unwrap_or(0);
    #[cfg(not(target_os = "linux"))]
    0
}

impl File for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    fn read_ahead(&self, offset: u64, length: usize) {
        let length = std::num::NonZero::new(length.max(1) as u64);
        let _ = rustix::fs::fadvise(&self.file, offset, length, rustix::fs::Advice::WillNeed);
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        if end <= self.blank.start || self.blank.is_empty() {
            return self.file.write_all_at(bytes, offset);
        }
        self.blank.start = (end + ZEROS_AHEAD_BYTES).min(self.blank.end).max(end);
        let mut memory = Vec::new();
        let pages = pages_in(&mut memory, (self.blank.start - offset) as usize);
        pages[..bytes.len()].copy_from_slice(bytes);
        self.file.write_all_at(pages, offset)
    }

    fn reserve(&mut self, length: u64) -> io::Result<()> {
        if self.zeros_ahead {
            self.blank = first_hole(&self.file)..length;
        }
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, length) {
            Err(rustix::io::Errno::OPNOTSUPP | rustix::io::Errno::INTR) => {
                self.file.set_len(self.size()?.max(length))?
            }
            reserved => reserved?,
        }
        // A write that syncs itself needn't sync a size that lies beyond it.
        if self.syncs_itself { self.file.sync_data() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.syncs_itself { Ok(()) } else { self.file.sync_data() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::PAGE_BYTES;

    #[test]
    fn zeros_run_ahead_of_the_records_and_stop_at_what_is_reserved() {
        let folder = tempfile::tempdir().unwrap();
        let (path, page) = (folder.path().join("log"), PAGE_BYTES as u64);
        let file = fs::File::options().read(true).write(true).create_new(true).open(&path).unwrap();
        let mut log = OsFile::new(file, false, true);
        let length = 2 * ZEROS_AHEAD_BYTES + 8 * page;
        log.reserve(length).unwrap();
        log.write_at(0, &[1; PAGE_BYTES]).unwrap();
        assert_eq!(log.blank, page + ZEROS_AHEAD_BYTES..length);

        // Each write repeats the last page, and the final ones go beyond the reservation.
        for number in 1..length / page + 2 {
            let pages = [[number as u8; PAGE_BYTES], [number as u8 + 1; PAGE_BYTES]];
            log.write_at((number - 1) * page, pages.as_flattened()).unwrap();
        }
        let written = fs::read(&path).unwrap();
        assert_eq!(written.len() as u64, length + 2 * page);
        assert!(written.chunks(PAGE_BYTES).zip(1..).all(|(page, number)| page == [number; PAGE_BYTES]));
    }
}
