//! Which links carry which partition's frames. Two processes agree on that without asking each other.
//!
//! A *trunk* is a set of links, one to each peer. A base chain has its own, and all other partitions share the *common*
//! one. A frame there begins with a *tag*, which is that id without its zeros:
//!
//! ```text
//! tag   the number's length in bytes u4, the count of ledgers u4 | ledgers | the number or serial, little-endian
//! ```
//!
//! A tag with nothing after it is a *reset*. It tells that one partition what a broken link would tell all: that frames may
//! have been lost.

use bytes::Bytes;
use chimera_types::{Network, PartitionId};

const TAG_BYTES_MAX: usize = 16;
pub(crate) const TRUNK_BYTES: usize = 1 + TAG_BYTES_MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trunk {
    /// A base chain's, or a busy partition's between two processes that both find it busy. Frames have no tag.
    Own(PartitionId),
    Common,
    /// For what concerns no one partition.
    Process,
    /// For the questions of linearizable reads, each of which names many partitions.
    Reads,
}

impl Trunk {
    /// The one on which every process that runs a partition takes its frames.
    pub fn of(network: &Network, partition: PartitionId) -> Trunk {
        match !partition.is_opened() && network.knows(partition) && network.ledgers_of(partition).len() == 1 {
            true => Trunk::Own(partition),
            false => Trunk::Common,
        }
    }

    pub(crate) fn encode(self) -> [u8; TRUNK_BYTES] {
        let start = match self {
            Trunk::Own(partition) => [&[0], &tag(partition, &[])[..]].concat(),
            Trunk::Common => vec![1],
            Trunk::Process => vec![2],
            Trunk::Reads => vec![3],
        };
        std::array::from_fn(|i| start.get(i).copied().unwrap_or(0))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Trunk> {
        match *bytes {
            [0, ..] => Some(Trunk::Own(read_tag(&bytes[1..])?.0)),
            [1, ..] => Some(Trunk::Common),
            [2, ..] => Some(Trunk::Process),
            [3, ..] => Some(Trunk::Reads),
            _ => None,
        }
    }
}

/// A partition's frame as a common trunk carries it.
pub fn tag(partition: PartitionId, frame: &[u8]) -> Bytes {
    let (members, number) = (partition.members(), partition.number().map_or(partition.serial(), u64::from));
    let (ledgers, length) = (members.as_deref().unwrap_or_default(), 8 - number.leading_zeros() as usize / 8);
    [&[(length << 4 | ledgers.len()) as u8], ledgers, &number.to_le_bytes()[..length], frame].concat().into()
}

pub fn untag(frame: &Bytes) -> Option<(PartitionId, Bytes)> {
    read_tag(frame).map(|(partition, length)| (partition, frame.slice(length..)))
}

/// Also returns the tag's length.
pub(crate) fn read_tag(frame: &[u8]) -> Option<(PartitionId, usize)> {
    let (&lengths, rest) = frame.split_first()?;
    let (ledgers, rest) = rest.split_at_checked((lengths & 15).into())?;
    let digits = rest.get(..(lengths >> 4).into()).filter(|digits| digits.len() < 8)?;
    let number = digits.iter().rev().fold(0, |number, &digit| number << 8 | u64::from(digit));
    let partition = match ledgers {
        [] => PartitionId::listed(number.try_into().ok().filter(|&number| number < u16::MAX)?),
        _ => PartitionId::opened(ledgers, number)?,
    };
    Some((partition, 1 + ledgers.len() + digits.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_is_short_and_names_any_partition() {
        let opened = |serial| PartitionId::opened(&[3, 7], serial).unwrap();
        let largest = [&[0x78][..], &[247, 248, 249, 250, 251, 252, 253, 254], &[255; 7]].concat();
        for (partition, bytes) in [
            (PartitionId::listed(0), &[0][..]),
            (PartitionId::listed(258), &[0x20, 2, 1]),
            (opened(0), &[2, 3, 7]),
            (opened(5), &[0x12, 3, 7, 5]),
            (PartitionId::MAX, &largest),
        ] {
            assert_eq!(tag(partition, b""), bytes);
            assert_eq!(untag(&tag(partition, b"vote")), Some((partition, "vote".into())));
            assert_eq!(Trunk::decode(&Trunk::Own(partition).encode()), Some(Trunk::Own(partition)));
        }
        for bytes in [&[][..], &[1, 3], &[2, 7, 3], &[0x30, 0, 0, 1], &[0x12, 3, 7], &[0xf0; 20]] {
            assert_eq!(read_tag(bytes), None);
        }
    }
}
