//! The shared fakes, and ways to look into a disk.

use chimera_consensus::Record;
pub use chimera_consensus::fakes::*;
pub use chimera_types::testing::MemoryDisk;
use chimera_types::{Disk, Position};

pub trait Records {
    fn find(&mut self, is_it: impl Fn(&Record) -> bool) -> Vec<Position>;

    fn lose_records(&mut self, is_it: impl Fn(&Record) -> bool);
}

impl Records for MemoryDisk {
    fn find(&mut self, is_it: impl Fn(&Record) -> bool) -> Vec<Position> {
        self.recovered().into_iter().filter(|&at| Record::read(self, at).is_some_and(|record| is_it(&record))).collect()
    }

    fn lose_records(&mut self, is_it: impl Fn(&Record) -> bool) {
        let hit = self.find(is_it);
        assert!(!hit.is_empty());
        hit.into_iter().for_each(|position| self.lose_record(position));
    }
}
