//! The stream's format, version 3. Integers are little-endian.
//!
//! ```text
//! in the clear, from the dialer   preamble: "CHIMERA" | version: u8 | network: [u8; 32] | trunk: [u8; 17]
//! for an opened partition's own   pass: the dialer's key | MAC: u128
//! TLS 1.3 handshake               raw Ed25519 keys both ways; the ALPN name is the preamble, which binds it
//! records, both ways              length: u32 | stamp: u64 | kind: u8 | part's number: u64 | payload
//! ```
//!
//! The kinds are those of [`Record`]: 0 a bulk frame, 1 a frame's last part, 2 an earlier part, 3 a ping and 4 a pong.
//! Each side's first record is its [`Greeting`], as a bulk frame.
//! The stamp is the sender's monotonic clock in nanoseconds while delay
//! is injected, and zero otherwise. TLS's `close_notify` ends an idle connection; any other end is a break.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::Hash;

use crate::link::Record;
use crate::trunk::TRUNK_BYTES;
use crate::{FRAME_BYTES_MAX, Trunk, UNKNOWN_PEER_BYTES_MAX};

const MAGIC: &[u8; 7] = b"CHIMERA";
/// Programs that differ in this don't speak to each other.
/// 0.1.0 has 1, 0.2.0 and 0.3.0 have 2, 0.4.0 has 3, 0.5.0 has 4, and 0.6.0 has 5.
pub(crate) const PROTOCOL: u8 = 5;
pub(crate) const PREAMBLE_BYTES: usize = 40 + TRUNK_BYTES;
const HEADER_BYTES: usize = 21;
const VERSION_BYTES_MAX: usize = 32;

pub(crate) type Preamble = [u8; PREAMBLE_BYTES];

pub(crate) fn preamble(network: &Hash, trunk: Trunk) -> Preamble {
    let mut bytes = [0; PREAMBLE_BYTES];
    bytes[..7].copy_from_slice(MAGIC);
    bytes[7] = PROTOCOL;
    bytes[8..40].copy_from_slice(&network.0);
    bytes[40..].copy_from_slice(&trunk.encode());
    bytes
}

/// The trunk that a preamble asks for, if it is of this version and network.
pub(crate) fn trunk_in(bytes: &Preamble, network: &Hash) -> Option<Trunk> {
    Trunk::decode(&bytes[40..]).filter(|&trunk| *bytes == preamble(network, trunk))
}

/// The version of the protocol that a preamble has, if it is of this network.
pub(crate) fn protocol_in(bytes: &Preamble, network: &Hash) -> Option<u8> {
    (bytes.starts_with(MAGIC) && bytes[8..40] == network.0).then_some(bytes[7])
}

/// On the wire it is the incarnation and then the version's text.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Greeting {
    /// It differs after a restart.
    pub incarnation: [u8; 8],
    /// The program's, such as `0.2.0`.
    pub version: String,
}

impl Greeting {
    pub fn encode(&self) -> Vec<u8> {
        [&self.incarnation, self.version.as_bytes()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Greeting> {
        let (&incarnation, version) = bytes.split_first_chunk()?;
        // The version ends up in logs and in metrics' labels.
        let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b".+-".contains(byte);
        ((1..=VERSION_BYTES_MAX).contains(&version.len()) && version.iter().all(is_plain))
            .then(|| Greeting { incarnation, version: String::from_utf8_lossy(version).into() })
    }
}

/// Returns the payload, which must follow.
pub(crate) fn put_header(out: &mut Vec<u8>, record: Record, stamp: Duration) -> Bytes {
    let (kind, number, payload) = match record {
        Record::Bulk(frame) => (0, 0, frame),
        Record::Part { number, bytes, more } => (1 + u8::from(more), number, bytes),
        Record::Ping => (3, 0, Bytes::new()),
        Record::Pong => (4, 0, Bytes::new()),
    };
    out.extend_from_slice(&(payload.len() as u32).to_le_bytes());
    out.extend_from_slice(&(stamp.as_nanos() as u64).to_le_bytes());
    out.push(kind);
    out.extend_from_slice(&number.to_le_bytes());
    payload
}

/// A record and its stamp.
pub(crate) type Stamped = (Record, Duration);

fn record_of(header: &[u8; HEADER_BYTES], payload: Bytes) -> io::Result<Stamped> {
    let word = |start: usize| u64::from_le_bytes(std::array::from_fn(|i| header[start + i]));
    let record = match header[12] {
        0 => Record::Bulk(payload),
        kind @ (1 | 2) => Record::Part { number: word(13), bytes: payload, more: kind == 2 },
        3 => Record::Ping,
        4 => Record::Pong,
        kind => return Err(io::Error::other(format!("a record has the unknown kind {kind}"))),
    };
    Ok((record, Duration::from_nanos(word(4))))
}

/// Cuts a stream into records. Between records it holds no memory.
#[derive(Default)]
pub(crate) struct Decoder {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    payload: Vec<u8>,
}

impl Decoder {
    /// The length of the record that is under way.
    pub fn expected(&self) -> Option<usize> {
        let length = u32::from_le_bytes(std::array::from_fn(|i| self.header[i]));
        (self.header_filled == HEADER_BYTES).then_some(length as usize)
    }

    pub fn feed(&mut self, mut input: &[u8], records: &mut Vec<Stamped>) -> io::Result<()> {
        while !input.is_empty() {
            let (part, rest) = input.split_at(input.len().min(HEADER_BYTES - self.header_filled));
            self.header[self.header_filled..][..part.len()].copy_from_slice(part);
            self.header_filled += part.len();
            let Some(length) = self.expected() else { break };
            if length > FRAME_BYTES_MAX {
                return Err(io::Error::other(format!("a frame of {length} bytes is too large")));
            }
            let (part, rest) = rest.split_at(rest.len().min(length - self.payload.len()));
            // A claimed length alone earns no more memory than an unknown peer may have.
            let room =
                if self.payload.len() + part.len() > UNKNOWN_PEER_BYTES_MAX { length } else { UNKNOWN_PEER_BYTES_MAX };
            self.payload.reserve_exact(room.min(length) - self.payload.len());
            self.payload.extend_from_slice(part);
            if self.payload.len() == length {
                records.push(record_of(&self.header, std::mem::take(&mut self.payload).into())?);
                self.header_filled = 0;
            }
            input = rest;
        }
        Ok(())
    }
}
