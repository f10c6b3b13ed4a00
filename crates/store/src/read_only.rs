//! Somebody else's directory, which is only looked at. It takes no lock, so its owner may be running.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::{Access, Directory, File};

pub(crate) struct ReadOnly(pub PathBuf);

struct Opened(std::fs::File);

fn refuse<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Directory for ReadOnly {
    fn name(&self) -> String {
        self.0.display().to_string()
    }

    /// Half-written pieces are for the owner to remove.
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = crate::os::names_in(&self.0)?;
        names.retain(|name| !name.ends_with(crate::pieces::TEMPORARY_SUFFIX));
        Ok(names)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        match access {
            Access::Read => Ok(Box::new(Opened(std::fs::File::open(self.0.join(name))?))),
            Access::Write | Access::Direct => refuse(),
        }
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn salt(&self) -> u32 {
        0
    }
}

impl File for Opened {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    fn write_at(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        refuse()
    }

    fn reserve(&mut self, _: u64) -> io::Result<()> {
        refuse()
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}
