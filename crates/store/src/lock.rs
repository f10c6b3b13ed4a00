//! Keeps other processes out of a folder.

use std::fs::{File, TryLockError};

/// Lasts until it is dropped or the process ends.
pub struct FolderLock(pub(crate) File);

impl FolderLock {
    pub fn take(folder: File) -> Result<FolderLock, TryLockError> {
        folder.try_lock().map(|()| FolderLock(folder))
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        // Closing isn't enough: a child that another thread is starting has a copy of the descriptor.
        self.0.unlock().ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_although_a_copy_of_its_descriptor_is_open() {
        let folder = tempfile::tempdir().unwrap();
        let take = || FolderLock::take(File::open(folder.path()).unwrap());
        let lock = take().unwrap();
        let _inherited = lock.0.try_clone().unwrap();
        assert!(take().is_err());
        drop(lock);
        assert!(take().is_ok());
    }
}
