//! What a datagram holds. Integers are little-endian.
//!
//! ```text
//! link id: [u8; 8] | packet number: u64 | chunks, encrypted | AES-GCM tag: [u8; 16]
//! ```
//!
//! Each [`Chunk`] is encoded with borsh. A shard's bytes follow its chunk.

use borsh::{BorshDeserialize, BorshSerialize};

/// With its IP and UDP headers this fits an MTU of 1,420, which common tunnels have.
pub const PACKET_BYTES: usize = 1_372;
/// For the shards of long parts, on a path that has shown that it carries these. They fit an MTU of 8,500, which clouds
/// offer between their regions.
pub const JUMBO_PACKET_BYTES: usize = 8_400;
pub const HEADER_BYTES: usize = 16;
pub const TAG_BYTES: usize = 16;
/// What a packet has for its chunks.
pub(super) const ROOM: usize = PACKET_BYTES - HEADER_BYTES - TAG_BYTES;
pub(super) const SHARD_CHUNK_BYTES: usize = 15;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Chunk {
    /// The rest of the packet means nothing.
    Padding,
    /// Asks for an acknowledgement at once.
    Ping,
    Ack(Ack),
    Shard(Shard),
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Shard {
    pub part: u64,
    pub more: bool,
    pub jumbo: bool,
    pub part_bytes: u16,
    pub spares: u8,
    pub index: u8,
}

/// Every packet from `floor` up to `next_packet` has arrived, apart from the `gaps`.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Ack {
    pub floor: u64,
    pub next_packet: u64,
    pub gaps: Vec<std::ops::Range<u64>>,
    /// Since the last of them reached the machine.
    pub delay_us: u32,
    /// Every earlier part has been delivered.
    pub next_part: u64,
    pub losses: Losses,
    /// What the receiving socket can hold.
    pub buffer_bytes: u32,
}

/// Totals that wrap around. The receiver counts them, since only it can tell a lost packet from a late one.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Losses {
    pub packets: u32,
    /// Runs of lost packets.
    pub bursts: u32,
}

/// Packets that are ready to be encrypted, back to back, with blanks for their link ids and tags.
#[derive(Default)]
pub struct Packets {
    pub bytes: Vec<u8>,
    pub lengths: Vec<usize>,
    start: usize,
}

impl Packets {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.lengths.clear();
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        let mut rest = &mut self.bytes[..];
        self.lengths.iter().filter_map(move |&length| rest.split_off_mut(..length))
    }

    pub(super) fn begin(&mut self, number: u64) {
        self.start = self.bytes.len();
        self.bytes.extend([[0; 8], number.to_le_bytes()].as_flattened());
    }

    pub(super) fn room(&self) -> usize {
        HEADER_BYTES + ROOM - (self.bytes.len() - self.start)
    }

    pub(super) fn put(&mut self, chunk: &Chunk) {
        chunk.serialize(&mut self.bytes).expect("a vector takes anything");
    }

    pub(super) fn pad(&mut self, bytes: usize) {
        self.bytes.resize(self.bytes.len() + bytes, 0);
    }

    /// Returns the packet's length.
    pub(super) fn end(&mut self) -> usize {
        self.pad(TAG_BYTES);
        self.lengths.push(self.bytes.len() - self.start);
        self.bytes.len() - self.start
    }
}

pub fn number_of(packet: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*packet.get(8..)?.first_chunk()?))
}
