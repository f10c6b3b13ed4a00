//! The log on disk. Numbers are little-endian and checksums are CRC-32C.
//!
//! ```text
//! NNNNNNNNNN.log              a segment: its header, then frames, then whatever the file held before it was recycled
//! NNNNNNNNNN-HEX-SIZE.header  a copy of that header: an empty file, whose name has the last 16 bytes and the segment's size
//! HASH.piece                  a snapshot piece, exactly
//! *.spare, *.tmp              hold nothing of value
//!
//! header   "CHIMELOG" | version u32 | number u32 | previous_end u64 | salt u32 | checksum u32
//! frame    checksum u32 | kind u8, length u24 | synced u32 | body checksum u32 | body, padded to 8 bytes
//! ```
//!
//! A position is a segment's number and a frame's offset, 32 bits each. A frame's checksum also covers its position and
//! the segment's salt, so neither an old frame nor a client's bytes can pass for a new one.
//!
//! `previous_end` and `synced` say how much of the log was on disk before the header or frame was written. That is what
//! tells damage from a torn tail.
//!
//! A header is copied once its segment is durable, and before the first frame. The copy stands in for a damaged header,
//! and shows that a missing segment existed. A segment has its full size by then, so one that is shorter was cut off.
//! Segments of 0.1.0 have no copy, and those of 0.2.0 have one without the size.

use chimera_types::Position;
use crc32c::{crc32c, crc32c_append};

pub const VERSION: u32 = 1;
/// The most bytes in one record.
pub const RECORD_BYTES_MAX: usize = (1 << 24) - 1;

pub const HEADER_BYTES: usize = 32;
pub const FRAME_BYTES: usize = 16;
pub const FRAME_ALIGNMENT: usize = 8;
pub const SPARE_SUFFIX: &str = ".spare";
const COPY_SUFFIX: &str = ".header";
const MAGIC: &[u8; 8] = b"CHIMELOG";

/// Segments are numbered from 1.
pub type SegmentNumber = u32;

pub fn position(segment: SegmentNumber, offset: usize) -> Position {
    u64::from(segment) << 32 | offset as u64
}

pub fn segment_of(position: Position) -> SegmentNumber {
    (position >> 32) as u32
}

pub fn offset_of(position: Position) -> usize {
    position as u32 as usize
}

pub fn segment_name(number: SegmentNumber) -> String {
    format!("{number:010}.log")
}

/// The name of the file that holds a record, and the offset of its frame.
pub fn place_of(position: Position) -> (String, u64) {
    (segment_name(segment_of(position)), offset_of(position) as u64)
}

pub fn segment_named(name: &str) -> Option<SegmentNumber> {
    name.strip_suffix(".log")?.parse().ok().filter(|&number| segment_name(number) == name)
}

/// The bytes that a body takes up in a segment.
pub fn framed_bytes(body_bytes: usize) -> usize {
    FRAME_BYTES + body_bytes.next_multiple_of(FRAME_ALIGNMENT)
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|i| bytes[at + i]))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub number: SegmentNumber,
    pub previous_end: Position,
    pub salt: u32,
}

pub enum BadHeader {
    Damaged,
    Version(u32),
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Header::first_half(self.number);
        bytes.extend(self.previous_end.to_le_bytes());
        bytes.extend(self.salt.to_le_bytes());
        bytes.extend(crc32c(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(number: SegmentNumber, bytes: &[u8]) -> Result<Header, BadHeader> {
        if bytes.len() < HEADER_BYTES || !bytes.starts_with(MAGIC) || crc32c(&bytes[..28]) != word(bytes, 28) {
            return Err(BadHeader::Damaged);
        }
        if word(bytes, 8) != VERSION {
            return Err(BadHeader::Version(word(bytes, 8)));
        }
        if word(bytes, 12) != number {
            return Err(BadHeader::Damaged);
        }
        Ok(Header { number, previous_end: position(word(bytes, 20), word(bytes, 16) as usize), salt: word(bytes, 24) })
    }

    /// The header of whichever segment.
    pub fn decode_any(bytes: &[u8]) -> Option<Header> {
        Header::decode(word(bytes.get(..HEADER_BYTES)?, 12), bytes).ok()
    }

    fn first_half(number: SegmentNumber) -> Vec<u8> {
        [&MAGIC[..], &VERSION.to_le_bytes(), &number.to_le_bytes()].concat()
    }

    /// A header with one wrong bit, which without a copy would take its whole segment with it.
    pub fn correct(number: SegmentNumber, bytes: &[u8]) -> Option<Header> {
        let damaged: [u8; HEADER_BYTES] = *bytes.first_chunk()?;
        (0..8 * HEADER_BYTES).find_map(|bit| {
            let mut bytes = damaged;
            bytes[bit / 8] ^= 1 << (bit % 8);
            Header::decode(number, &bytes).ok()
        })
    }
}

/// What the name of a header's copy says.
#[derive(Debug, Clone, Copy)]
pub struct HeaderCopy {
    pub header: Header,
    /// That of the segment's file, before its first frame.
    pub size: Option<u32>,
}

impl HeaderCopy {
    pub fn name(&self) -> String {
        let bytes = self.header.encode();
        let second_half = u128::from_be_bytes(std::array::from_fn(|i| bytes[HEADER_BYTES / 2 + i]));
        let size = self.size.map(|size| format!("-{size}")).unwrap_or_default();
        format!("{:010}-{second_half:032x}{size}{COPY_SUFFIX}", self.header.number)
    }

    pub fn named(name: &str) -> Option<HeaderCopy> {
        let mut parts = name.strip_suffix(COPY_SUFFIX)?.split('-');
        let (number, second_half) = (parts.next()?.parse().ok()?, u128::from_str_radix(parts.next()?, 16).ok()?);
        let bytes = [&Header::first_half(number)[..], &second_half.to_be_bytes()].concat();
        let (header, size) = (Header::decode(number, &bytes).ok()?, parts.next().and_then(|size| size.parse().ok()));
        Some(HeaderCopy { header, size }).filter(|copy| copy.name() == name)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Record = 1,
    /// Its body is the position before which the log is dropped.
    Floor = 2,
}

#[derive(Debug, Clone, Copy)]
pub struct Frame {
    pub kind: Kind,
    pub length: usize,
    /// The offset up to which this segment was synced before the frame was written.
    pub synced: usize,
    body_checksum: u32,
}

impl Frame {
    pub fn of(kind: Kind, body: &[u8], synced: usize) -> Frame {
        Frame { kind, length: body.len(), synced, body_checksum: crc32c(body) }
    }

    pub fn encode(&self, salt: u32, position: Position) -> [u8; FRAME_BYTES] {
        let mut bytes = [0; FRAME_BYTES];
        bytes[4..8].copy_from_slice(&((self.length as u32) << 8 | self.kind as u32).to_le_bytes());
        bytes[8..12].copy_from_slice(&(self.synced as u32).to_le_bytes());
        bytes[12..].copy_from_slice(&self.body_checksum.to_le_bytes());
        let checksum = Frame::checksum(salt, position, &bytes);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    pub fn decode(salt: u32, position: Position, bytes: &[u8]) -> Option<Frame> {
        let bytes = bytes.get(..FRAME_BYTES)?;
        let kind = [Kind::Record, Kind::Floor].into_iter().find(|&kind| kind as u8 == bytes[4])?;
        let (length, synced) = (word(bytes, 4) as usize >> 8, word(bytes, 8) as usize);
        (synced <= offset_of(position) && word(bytes, 0) == Frame::checksum(salt, position, bytes)).then(|| Frame {
            kind,
            length,
            synced,
            body_checksum: word(bytes, 12),
        })
    }

    pub fn holds(&self, body: &[u8]) -> bool {
        crc32c(body) == self.body_checksum
    }

    fn checksum(salt: u32, position: Position, bytes: &[u8]) -> u32 {
        crc32c_append(crc32c_append(salt, &position.to_le_bytes()), &bytes[4..])
    }
}
