//! A directory in memory that fails as real disks do, for tests and simulations.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use crate::{Access, Directory, File, lock};

const SECTOR_BYTES: usize = 512;

/// Clones are handles on the same directory.
#[derive(Clone, Default)]
pub struct MemoryDirectory(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    /// A copy of the directory shares each until one of the two changes it.
    inodes: Vec<Arc<Inode>>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    unsynced_names: Vec<NameChange>,
    /// How many more changes and syncs succeed, and how the rest fail.
    failure: Option<(usize, io::ErrorKind)>,
    /// The same for reads, but only one fails.
    read_failure: Option<(usize, io::ErrorKind)>,
    salts: u32,
    /// The file that a sync last added to, and where the addition begins.
    last_addition: Option<(usize, usize)>,
}

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    synced_size: usize,
    /// An offset that can't be read.
    spoiled: Option<usize>,
    /// What each unsynced write replaced, and where.
    overwritten: Vec<(usize, Vec<u8>)>,
}

#[derive(Clone)]
struct NameChange {
    inode: usize,
    from: Option<String>,
    to: Option<String>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, usize>) {
        names.retain(|name, inode| *inode != self.inode && Some(name) != self.from.as_ref());
        names.extend(self.to.clone().map(|name| (name, self.inode)));
    }
}

impl State {
    fn spend(&mut self) -> io::Result<()> {
        match &mut self.failure {
            Some((0, kind)) => return Err((*kind).into()),
            Some((left, _)) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    fn inode(&self, name: &str) -> io::Result<usize> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn change(&mut self, inode: usize, from: Option<&str>, to: Option<&str>) -> io::Result<()> {
        self.spend()?;
        let change = NameChange { inode, from: from.map(String::from), to: to.map(String::from) };
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
        Ok(())
    }
}

impl MemoryDirectory {
    /// An independent copy, like a snapshot of the disk.
    pub fn copy(&self) -> MemoryDirectory {
        MemoryDirectory(Arc::new(Mutex::new(lock(&self.0).clone())))
    }

    /// Lets `count` more changes and syncs succeed, and fails all later ones.
    pub fn fail_after(&self, count: usize, kind: io::ErrorKind) {
        lock(&self.0).failure = Some((count, kind));
    }

    /// Lets `count` more reads succeed, and fails the next.
    pub fn fail_one_read_after(&self, count: usize, kind: io::ErrorKind) {
        lock(&self.0).read_failure = Some((count, kind));
    }

    /// Whether that read is still to come.
    pub fn will_fail_a_read(&self) -> bool {
        lock(&self.0).read_failure.is_some()
    }

    pub fn stop_failing(&self) {
        lock(&self.0).failure = None;
    }

    /// Cuts the power. `survives` is asked about each unsynced sector, size and change of name.
    pub fn lose_power(&self, mut survives: impl FnMut() -> bool) {
        let state = &mut *lock(&self.0);
        for inode in state.inodes.iter_mut().filter(|inode| !inode.overwritten.is_empty()).map(Arc::make_mut) {
            for (offset, old) in inode.overwritten.drain(..).rev() {
                let sectors = inode.bytes[offset..].chunks_mut(SECTOR_BYTES).zip(old.chunks(SECTOR_BYTES));
                sectors.filter(|_| !survives()).for_each(|(new, old)| new[..old.len()].copy_from_slice(old));
            }
            if inode.bytes.len() > inode.synced_size && !survives() {
                inode.bytes.truncate(inode.synced_size);
            }
            inode.synced_size = inode.bytes.len();
        }
        state.unsynced_names.drain(..).filter(|_| survives()).for_each(|change| change.apply(&mut state.synced_names));
        state.names = state.synced_names.clone();
    }

    /// Where the directory's last synced addition begins, if it was to this file. Nothing vouches for it yet.
    pub fn last_addition(&self, name: &str) -> Option<usize> {
        let state = lock(&self.0);
        state.last_addition.filter(|&(inode, _)| state.names.get(name) == Some(&inode)).map(|(_, offset)| offset)
    }

    /// Makes every read that covers this offset fail.
    pub fn spoil_sector(&self, name: &str, offset: usize) -> io::Result<()> {
        let mut state = lock(&self.0);
        let inode = state.inode(name)?;
        Arc::make_mut(&mut state.inodes[inode]).spoiled = Some(offset);
        Ok(())
    }

    /// Loses a file behind the store's back, for good.
    pub fn forget(&self, name: &str) -> io::Result<()> {
        let state = &mut *lock(&self.0);
        let inode = state.inode(name)?;
        [&mut state.names, &mut state.synced_names].into_iter().for_each(|names| names.retain(|_, own| *own != inode));
        state.unsynced_names.retain(|change| change.inode != inode);
        Ok(())
    }

    /// Changes a file's bytes behind the store's back.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut [u8])) -> io::Result<()> {
        let mut state = lock(&self.0);
        let inode = state.inode(name)?;
        change(&mut Arc::make_mut(&mut state.inodes[inode]).bytes);
        Ok(())
    }
}

impl Directory for MemoryDirectory {
    fn name(&self) -> String {
        "memory".into()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).names.keys().cloned().collect())
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        let mut state = lock(&self.0);
        if access != Access::Read && !state.names.contains_key(name) {
            let inode = state.inodes.len();
            state.change(inode, None, Some(name))?;
            state.inodes.push(Arc::default());
        }
        Ok(Box::new(MemoryFile { directory: self.clone(), inode: state.inode(name)? }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        let inode = state.inode(from)?;
        state.change(inode, Some(from), Some(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        let inode = state.inode(name)?;
        state.change(inode, Some(name), None)
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.spend()?;
        state.unsynced_names.clear();
        state.synced_names = state.names.clone();
        Ok(())
    }

    fn salt(&self) -> u32 {
        let mut state = lock(&self.0);
        state.salts += 1;
        state.salts
    }
}

fn first_difference(old: &[u8], new: &[u8]) -> Option<usize> {
    let (old_words, new_words) = (old.as_chunks::<32>().0, new.as_chunks::<32>().0);
    let alike = 32 * old_words.iter().zip(new_words).take_while(|(old, new)| old == new).count();
    Some(alike + old[alike..].iter().zip(&new[alike..]).position(|(old, new)| old != new)?)
}

struct MemoryFile {
    directory: MemoryDirectory,
    inode: usize,
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.directory.0).inodes[self.inode].bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (mut state, offset) = (lock(&self.directory.0), offset as usize);
        match state.read_failure.take() {
            Some((0, kind)) => return Err(kind.into()),
            failure => state.read_failure = failure.map(|(left, kind)| (left - 1, kind)),
        }
        if state.inodes[self.inode].spoiled.is_some_and(|spoiled| (offset..offset + length).contains(&spoiled)) {
            return Err(rustix::io::Errno::IO.into());
        }
        let bytes = state.inodes[self.inode].bytes.get(offset..offset + length);
        bytes.map(<[u8]>::to_vec).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = lock(&self.directory.0);
        state.spend()?;
        let inode = Arc::make_mut(&mut state.inodes[self.inode]);
        let range = offset as usize..offset as usize + bytes.len();
        if inode.bytes.len() < range.end {
            inode.bytes.resize(range.end, 0);
        }
        inode.overwritten.push((range.start, inode.bytes[range.clone()].to_vec()));
        inode.bytes[range].copy_from_slice(bytes);
        Ok(())
    }

    fn reserve(&mut self, _length: u64) -> io::Result<()> {
        lock(&self.directory.0).spend()
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = lock(&self.directory.0);
        state.spend()?;
        let inode = Arc::make_mut(&mut state.inodes[self.inode]);
        let first_change =
            |(offset, old): (usize, Vec<u8>)| Some(offset + first_difference(&old, &inode.bytes[offset..])?);
        let start = inode.overwritten.drain(..).filter_map(first_change).min().filter(|&start| start > 0);
        inode.synced_size = inode.bytes.len();
        state.last_addition = start.map(|start| (self.inode, start)).or(state.last_addition);
        Ok(())
    }
}
