//! The blocks that a start found in the log below a snapshot. They aren't replayed, so the index doesn't know them.
//!
//! A peer that can trust no snapshot needs them to fill a hole in its log. That is rare, so they are read only then.

use std::collections::{BTreeMap, VecDeque};

use chimera_types::{Disk, Hash, Height, Position};

use super::FETCH_BYTES_MAX;
use crate::Record;
use crate::wal::Survey;

/// How much one question has read. The next goes on from there.
const READ_BYTES_MAX: usize = 16 * FETCH_BYTES_MAX;

pub(crate) struct Leftovers {
    unread: VecDeque<Position>,
    read: BTreeMap<Hash, (Height, Position)>,
}

impl Leftovers {
    pub fn of(survey: &Survey) -> Leftovers {
        let top = survey.highest_snapshot();
        let below = survey.chain.iter().filter(|&&(_, height)| height <= top);
        Leftovers { unread: below.map(|&(position, _)| position).collect(), read: BTreeMap::new() }
    }

    pub fn read_on(&mut self, disk: &mut impl Disk) {
        let mut bytes = 0;
        while let Some(position) = self.unread.pop_front_if(|_| bytes < READ_BYTES_MAX) {
            if let Some(Record::Block(block)) = Record::read(disk, position) {
                bytes += block.size();
                self.read.insert(block.header.hash(), (block.header.draft.height, position));
            }
        }
    }

    pub fn find(&self, block: &Hash) -> Option<(Height, Position)> {
        self.read.get(block).copied()
    }

    pub fn drop_before(&mut self, first: Position) {
        self.unread.retain(|&position| position >= first);
        self.read.retain(|_, (_, position)| *position >= first);
    }
}
