//! Cuts a part into shards with Reed-Solomon parity, and puts it together from any that suffice.
//!
//! A part that fits one packet is one shard, and its spares are plain copies.

use std::sync::Once;

use bytes::Bytes;

use super::packet::{Chunk, JUMBO_PACKET_BYTES, PACKET_BYTES, Packets, ROOM, SHARD_CHUNK_BYTES, Shard};

const SHARD_BYTES_MAX: usize = (ROOM - SHARD_CHUNK_BYTES) & !1;
const JUMBO_SHARD_BYTES_MAX: usize = SHARD_BYTES_MAX + JUMBO_PACKET_BYTES - PACKET_BYTES;
const ORIGINALS_MAX: usize = 44;
pub(super) const PART_BYTES_MAX: usize = ORIGINALS_MAX * SHARD_BYTES_MAX;
/// A bit for each of a part's shards: the originals, and then the spares.
pub(super) type Mask = u128;

/// A part of one shard shares its packet with others, so only an ordinary packet's worth is left whole.
pub(super) fn originals(part_bytes: usize, jumbo: bool) -> usize {
    match part_bytes {
        ..=SHARD_BYTES_MAX => 1,
        _ => part_bytes.div_ceil(if jumbo { JUMBO_SHARD_BYTES_MAX } else { SHARD_BYTES_MAX }).max(2),
    }
}

/// Shards are equally long, so that the kernel can take them in one call. The code needs an even length.
fn shard_bytes(part_bytes: usize, originals: usize) -> usize {
    if originals == 1 { part_bytes } else { part_bytes.div_ceil(originals).next_multiple_of(2) }
}

impl Shard {
    fn originals(&self) -> usize {
        originals(self.part_bytes.into(), self.jumbo)
    }

    pub fn bytes(&self) -> usize {
        shard_bytes(self.part_bytes.into(), self.originals())
    }
}

/// The library spends 9 ms on its tables at first use, which mustn't be the first loss.
pub fn build_tables() {
    static BUILT: Once = Once::new();
    BUILT.call_once(|| {
        let spare = reed_solomon_simd::encode(2, 1, [[0; 64]; 2]).expect("a valid shape");
        reed_solomon_simd::decode(2, 1, [(0, [0; 64])], [(0, &spare[0])]).expect("enough shards");
    });
}

/// A part on its way out.
pub(super) struct Cut {
    pub bytes: Bytes,
    pub more: bool,
    jumbo: bool,
    pub originals: usize,
    spares: usize,
    parity: Vec<Vec<u8>>,
}

impl Cut {
    pub fn new(bytes: Bytes, more: bool, jumbo: bool, spares_for: impl FnOnce(usize) -> usize) -> Cut {
        let originals = originals(bytes.len(), jumbo);
        let (size, spares) = (shard_bytes(bytes.len(), originals), spares_for(originals));
        let mut parity = Vec::new();
        if originals > 1 && spares > 0 {
            let (whole, rest) = bytes.split_at((originals - 1) * size);
            let mut last = rest.to_vec();
            last.resize(size, 0);
            let shards = whole.chunks(size).chain([&last[..]]);
            parity = reed_solomon_simd::encode(originals, spares, shards).expect("a valid shape");
        }
        Cut { bytes, more, jumbo, originals, spares, parity }
    }

    pub fn all(&self) -> Mask {
        (1 << (self.originals + self.spares)) - 1
    }

    pub fn chunk_bytes(&self) -> usize {
        SHARD_CHUNK_BYTES + shard_bytes(self.bytes.len(), self.originals)
    }

    pub fn put(&self, part: u64, index: u8, out: &mut Packets) {
        let (length, size) = (self.bytes.len(), shard_bytes(self.bytes.len(), self.originals));
        let (more, jumbo, part_bytes, spares) = (self.more, self.jumbo, length as u16, self.spares as u8);
        out.put(&Chunk::Shard(Shard { part, more, jumbo, part_bytes, spares, index }));
        let shard = match usize::from(index) {
            _ if self.originals == 1 => &self.bytes[..],
            index if index < self.originals => &self.bytes[index * size..length.min((index + 1) * size)],
            index => &self.parity[index - self.originals],
        };
        out.bytes.extend_from_slice(shard);
        out.pad(size - shard.len());
    }
}

/// A part on its way in.
pub(super) struct Assembly {
    first: Shard,
    bytes: Vec<u8>,
    held: Mask,
    parity: Vec<(usize, Vec<u8>)>,
}

impl Assembly {
    pub fn new(first: Shard) -> Assembly {
        Assembly { first, bytes: vec![0; first.originals() * first.bytes()], held: 0, parity: Vec::new() }
    }

    pub fn part_bytes(&self) -> usize {
        self.first.part_bytes.into()
    }

    /// Returns `None` if the shard contradicts the others.
    pub fn add(&mut self, shard: Shard, data: &[u8]) -> Option<()> {
        let (count, index) = (self.first.originals(), usize::from(shard.index));
        let shape = |shard: Shard| (shard.more, shard.jumbo, shard.part_bytes, shard.spares);
        let bit = (1 as Mask).checked_shl(shard.index.into()).filter(|_| shape(shard) == shape(self.first))?;
        if self.held & bit == 0 && !self.suffices() {
            self.held |= bit;
            match index {
                _ if count == 1 => self.bytes.copy_from_slice(data),
                index if index < count => self.bytes[index * data.len()..][..data.len()].copy_from_slice(data),
                index => self.parity.push((index - count, data.to_vec())),
            }
        }
        Some(())
    }

    pub fn suffices(&self) -> bool {
        self.held.count_ones() as usize >= self.first.originals()
    }

    pub fn needs_parity(&self) -> bool {
        !self.parity.is_empty()
    }

    /// The part, and whether its frame has more. Returns `None` if the spares don't fit the part's shape.
    pub fn finish(mut self) -> Option<(Bytes, bool)> {
        let (count, size) = (self.first.originals(), self.first.bytes());
        if self.needs_parity() {
            let held = self.bytes.chunks(size).enumerate().filter(|(index, _)| self.held >> index & 1 == 1);
            let parity = std::mem::take(&mut self.parity);
            for (index, shard) in reed_solomon_simd::decode(count, self.first.spares.into(), held, parity).ok()? {
                self.bytes[index * size..][..size].copy_from_slice(&shard);
            }
        }
        self.bytes.truncate(self.part_bytes());
        Some((self.bytes.into(), self.first.more))
    }
}
