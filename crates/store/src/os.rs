//! A real directory.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::{Access, Directory, File, StoreError};

pub struct OsDirectory {
    path: PathBuf,
    /// Locked for as long as the store is open.
    handle: fs::File,
}

impl OsDirectory {
    pub fn open(path: &Path) -> Result<OsDirectory, StoreError> {
        let directory = || path.display().to_string();
        let failed = |cause| StoreError::io(directory(), "open the log", cause);
        let path = std::path::absolute(path).map_err(failed)?;
        create_durably(&path).map_err(failed)?;
        let handle = fs::File::open(&path).map_err(failed)?;
        match handle.try_lock() {
            Ok(()) => Ok(OsDirectory { path, handle }),
            Err(TryLockError::WouldBlock) => Err(StoreError::InUse { directory: directory() }),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }
}

/// A new directory is durable only once its parent is synced.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

impl Directory for OsDirectory {
    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        let (path, writes) = (self.path.join(name), access != Access::Read);
        let mut options = OpenOptions::new();
        options.read(true).write(writes).create(writes).truncate(false).mode(0o600);
        #[cfg(target_os = "linux")]
        if access == Access::Direct {
            let flags = rustix::fs::OFlags::DIRECT | rustix::fs::OFlags::DSYNC;
            match options.clone().custom_flags(flags.bits() as i32).open(&path) {
                // This file system has no direct IO.
                Err(cause) if cause.kind() == io::ErrorKind::InvalidInput => {}
                opened => return Ok(Box::new(OsFile { file: opened?, syncs_itself: true })),
            }
        }
        Ok(Box::new(OsFile { file: options.open(path)?, syncs_itself: false }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn salt(&self) -> u32 {
        RandomState::new().hash_one(&self.path) as u32
    }
}

struct OsFile {
    file: fs::File,
    syncs_itself: bool,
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

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn reserve(&mut self, length: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, length) {
            Err(rustix::io::Errno::OPNOTSUPP | rustix::io::Errno::INTR) => Ok(()),
            reserved => Ok(reserved?),
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.syncs_itself { Ok(()) } else { self.file.sync_data() }
    }
}
