//! Where the log holds the blocks and decisions up to the root, for peers that are behind.

use std::collections::VecDeque;

use chimera_types::{Disk, Height, Position};

use crate::{Message, Record};

/// Bounds on one answer to a fetch. The last height is always sent whole.
pub(crate) const FETCH_BYTES_MAX: usize = 2 << 20;
pub(crate) const FETCH_BLOCKS_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Archive {
    /// Every block above this height, up to the root, is here.
    floor: Height,
    /// Ascending by height.
    records: VecDeque<(Height, Position)>,
}

impl Archive {
    pub fn floor(&self) -> Height {
        self.floor
    }

    pub fn push(&mut self, height: Height, position: Position) {
        self.records.push_back((height, position));
    }

    pub fn drop_up_to(&mut self, height: Height) {
        self.floor = self.floor.max(height);
        self.records.drain(..self.records.partition_point(|&(at, _)| at <= height));
    }

    pub fn first_position(&self) -> Option<Position> {
        self.records.iter().map(|&(_, position)| position).min()
    }

    pub fn read_above(&self, height: Height, disk: &mut impl Disk) -> Message {
        let (mut blocks, mut quorums, mut bytes, mut last) = (Vec::new(), Vec::new(), 0, height);
        for &(at, position) in self.records.range(self.records.partition_point(|&(at, _)| at <= height)..) {
            if at > last && (bytes >= FETCH_BYTES_MAX || blocks.len() >= FETCH_BLOCKS_MAX) {
                break;
            }
            last = at;
            match Record::read(disk, position) {
                Some(Record::Block(block)) => {
                    bytes += borsh::object_length(&block).unwrap_or(FETCH_BYTES_MAX);
                    blocks.push(block);
                }
                Some(Record::Quorum(quorum)) => quorums.push(quorum),
                _ => break,
            }
        }
        Message::Blocks { blocks, quorums, settled_to: last }
    }
}
