//! The little that the store needs of a file system.

use std::io;

use bytes::Bytes;
use rustix::io::Errno;

/// The unit of direct IO.
pub(crate) const PAGE_BYTES: usize = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// An existing file.
    Read,
    /// Creates the file if need be, and keeps what it holds.
    Write,
    /// Like `Write`, for whole pages from page-aligned memory that are synced at once.
    Direct,
}

/// A flat directory. Changes to its names survive a power loss only after [`Directory::sync`].
pub trait Directory: Send + Sync {
    /// What to call the directory in an error.
    fn name(&self) -> String;

    fn list(&self) -> io::Result<Vec<String>>;

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>>;

    /// Whether a file may stay open until its next use.
    fn may_keep_open(&self) -> bool {
        true
    }

    /// Makes a new file with these bytes, and syncs it.
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.open(name, Access::Write)?;
        file.write_at(0, bytes)?;
        file.sync()
    }

    /// All of a file that won't be read again soon.
    fn read(&self, name: &str) -> io::Result<Bytes> {
        read_whole(&*self.open(name, Access::Read)?).map(Bytes::from)
    }

    /// Atomically, in place of any file called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;

    /// A number that nobody outside this machine can guess.
    fn salt(&self) -> u32;
}

/// Until [`File::sync`], a power loss may keep any of the sectors that were written and lose the others.
pub trait File: Send {
    fn size(&self) -> io::Result<u64>;

    /// Exactly `length` bytes.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// A hint that these bytes will soon be read.
    fn read_ahead(&self, _offset: u64, _length: usize) {}

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Sets disk space aside for the first `length` bytes, where the file system can. The file may grow to that length.
    fn reserve(&mut self, length: u64) -> io::Result<()>;

    fn sync(&mut self) -> io::Result<()>;
}

/// The whole pages that hold `length` bytes, aligned for direct IO. New ones are zero.
pub(crate) fn pages_in(memory: &mut Vec<u8>, length: usize) -> &mut [u8] {
    let length = length.next_multiple_of(PAGE_BYTES);
    memory.resize(length + PAGE_BYTES, 0);
    let skip = memory.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    &mut memory[skip..][..length]
}

/// Whether a failed read shows that the bytes are gone. Any other failure, such as a want of descriptors or of
/// permission, says nothing about them.
pub fn is_damage(cause: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match Errno::from_io_error(cause) {
        Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ) => true,
        // A bad medium, a corrupt file system, and a wrong checksum in ZFS.
        #[cfg(target_os = "linux")]
        Some(Errno::NODATA | Errno::UCLEAN | Errno::BADE) => true,
        _ => matches!(cause.kind(), NotFound | UnexpectedEof | InvalidData),
    }
}

pub(crate) fn lacks_descriptors(cause: &io::Error) -> bool {
    matches!(Errno::from_io_error(cause), Some(Errno::MFILE | Errno::NFILE))
}

pub(crate) fn read_whole(file: &dyn File) -> io::Result<Vec<u8>> {
    file.read_at(0, usize::try_from(file.size()?).map_err(io::Error::other)?)
}
