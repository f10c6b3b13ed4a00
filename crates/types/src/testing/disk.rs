use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;

use crate::{Damage, Disk, Hash, Position};

#[derive(Default, Clone)]
struct Stored {
    records: Vec<Bytes>,
    first: Position,
    pieces: BTreeMap<Hash, Bytes>,
    unreadable: BTreeSet<Position>,
    unreported: Damage,
}

/// A disk whose writes are durable at once. Its clones are the same disk, so a test can keep one while a replica has another.
#[derive(Default, Clone)]
pub struct MemoryDisk(Rc<RefCell<Stored>>);

impl MemoryDisk {
    pub fn copy(&self) -> MemoryDisk {
        MemoryDisk(Rc::new(self.0.borrow().clone().into()))
    }

    pub fn roll_back_to(&self, copy: &MemoryDisk) {
        self.0.borrow_mut().clone_from(&copy.0.borrow());
    }

    pub fn lose_piece(&self, hash: &Hash) {
        self.0.borrow_mut().pieces.remove(hash);
    }

    /// The damage is reported once, as by a scrub.
    pub fn lose_record(&self, position: Position) {
        let mut stored = self.0.borrow_mut();
        stored.unreported.gaps.push(position..position + 1);
        stored.unreadable.insert(position);
    }

    /// The size of the log.
    pub fn bytes(&self) -> usize {
        let stored = self.0.borrow();
        stored.records[stored.first as usize..].iter().map(Bytes::len).sum()
    }
}

impl Disk for MemoryDisk {
    fn recovered(&mut self) -> Vec<Position> {
        (self.0.borrow().first..self.0.borrow().records.len() as Position).collect()
    }

    fn take_damage(&mut self) -> Damage {
        std::mem::take(&mut self.0.borrow_mut().unreported)
    }

    fn append(&mut self, record: Bytes) -> Position {
        self.0.borrow_mut().records.push(record);
        self.0.borrow().records.len() as Position - 1
    }

    fn read(&mut self, position: Position) -> Option<Bytes> {
        let Stored { records, first, unreadable, .. } = &*self.0.borrow();
        records.get(position as usize).filter(|_| position >= *first && !unreadable.contains(&position)).cloned()
    }

    fn drop_before(&mut self, position: Position) {
        self.0.borrow_mut().first = position;
    }

    fn put_piece(&mut self, hash: Hash, piece: Bytes) {
        self.0.borrow_mut().pieces.insert(hash, piece);
    }

    fn has_piece(&mut self, hash: &Hash) -> bool {
        self.0.borrow().pieces.contains_key(hash)
    }

    fn piece(&mut self, hash: &Hash) -> Option<Bytes> {
        self.0.borrow().pieces.get(hash).cloned()
    }

    fn keep_pieces(&mut self, keep: BTreeSet<Hash>) {
        self.0.borrow_mut().pieces.retain(|hash, _| keep.contains(hash));
    }
}
