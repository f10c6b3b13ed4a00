//! A file of last votes that stays open.
//!
//! Writes to an open file succeed even after somebody has removed it, and would then show no later start anything. So it
//! looks whether its path still leads to it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chimera_store::StoreError;
use parking_lot::Mutex;

use crate::files::{self, PRIVATE};

#[derive(Debug, thiserror::Error)]
#[error("cannot write {}, where a validator must keep its last votes", .0.display())]
pub(crate) struct Unwritable(PathBuf);

pub(crate) struct VoteFile {
    path: PathBuf,
    file: File,
    /// Its device and inode.
    id: (u64, u64),
    look_interval: Duration,
    next_look: Mutex<Instant>,
}

impl VoteFile {
    /// Opens it for writing, and makes it and its folder if need be.
    pub fn create(path: &Path, look_interval: Duration) -> Result<VoteFile> {
        let open = || File::options().read(true).write(true).create(true).truncate(false).mode(PRIVATE).open(path);
        chimera_store::create_durably(path.parent().expect("the path has a folder"))
            .and_then(|()| chimera_store::await_descriptor(open))
            .and_then(|file| VoteFile::of(path, file, look_interval))
            .with_context(|| Unwritable(path.into()))
    }

    pub fn read_only(path: &Path) -> Result<Option<VoteFile>> {
        match File::open(path).and_then(|file| VoteFile::of(path, file, Duration::ZERO)) {
            Err(cause) if chimera_store::is_damage(&cause) => Ok(None),
            opened => opened.map(Some).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    fn of(path: &Path, file: File, look_interval: Duration) -> io::Result<VoteFile> {
        let id = file.metadata().map(|opened| (opened.dev(), opened.ino()))?;
        Ok(VoteFile { path: path.into(), file, id, look_interval, next_look: Instant::now().into() })
    }

    pub fn size(&self) -> Result<u64> {
        Ok(self.file.metadata().with_context(|| format!("cannot read {}", self.path.display()))?.len())
    }

    /// Returns less where the file ends or is damaged.
    pub fn read_at(&self, offset: u64, count: usize) -> Result<Vec<u8>> {
        let (mut bytes, mut filled) = (vec![0; count], 0);
        while filled < count {
            match self.file.read_at(&mut bytes[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) if chimera_store::is_damage(&cause) => break,
                Err(cause) => return Err(cause).with_context(|| format!("cannot read {}", self.path.display())),
            }
        }
        bytes.truncate(filled);
        Ok(bytes)
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.look().with_context(|| Unwritable(self.path.clone()))?;
        self.judge(self.file.write_all_at(bytes, offset))
    }

    pub fn sync(&self) -> Result<()> {
        self.judge(self.file.sync_data())
    }

    pub fn sync_name(&self) -> Result<()> {
        self.judge(files::sync_name(&self.path))
    }

    fn look(&self) -> io::Result<()> {
        let now = Instant::now();
        if now >= *self.next_look.lock() {
            if self.path.metadata().map(|named| (named.dev(), named.ino()))? != self.id {
                return Err(io::Error::new(ErrorKind::NotFound, "another file has taken its place"));
            }
            *self.next_look.lock() = now + self.look_interval;
        }
        Ok(())
    }

    /// A disk that fails here ends the process as one does that fails in a log.
    pub(super) fn judge(&self, written: io::Result<()>) -> Result<()> {
        let of_disk = |cause| StoreError::io(self.path.display().to_string(), "write", cause);
        written.map_err(of_disk).with_context(|| Unwritable(self.path.clone()))
    }
}
