//! Idempotency keys on the wire.

use std::fmt;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::codec::malformed;
use crate::limits::*;

/// An idempotency key as it is encoded: 0 and 16 bytes for a lower-case UUID, else a length and the text.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Key([u8; 1 + KEY_BYTES_MAX]);

const UUID_BYTES: usize = 16;

/// Only the one spelling that is written back.
fn parse_uuid(text: &str) -> Option<[u8; UUID_BYTES]> {
    let uuid = (text.len() == Hyphenated::LENGTH).then(|| Uuid::try_parse(text).ok())??;
    (uuid.hyphenated().encode_lower(&mut Uuid::encode_buffer()) == text).then(|| uuid.into_bytes())
}

impl Key {
    /// Fails if the text is empty or too long.
    pub fn new(text: &str) -> Option<Key> {
        if let Some(uuid) = parse_uuid(text) {
            return Some(Key::of_uuid(uuid));
        }
        let mut bytes = [0; 1 + KEY_BYTES_MAX];
        bytes[0] = u8::try_from(text.len()).ok().filter(|&length| length > 0)?;
        bytes.get_mut(1..=text.len())?.copy_from_slice(text.as_bytes());
        Some(Key(bytes))
    }

    pub(crate) fn of_uuid(uuid: [u8; UUID_BYTES]) -> Key {
        let mut bytes = [0; 1 + KEY_BYTES_MAX];
        bytes[1..=UUID_BYTES].copy_from_slice(&uuid);
        Key(bytes)
    }

    #[inline]
    pub fn encoded(&self) -> &[u8] {
        &self.0[..=Key::payload_length(self.0[0])]
    }

    /// How many bytes follow a key's first byte.
    #[inline]
    pub fn payload_length(first: u8) -> usize {
        if first == 0 { UUID_BYTES } else { first.into() }
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let payload = &self.encoded()[1..];
        match Uuid::from_slice(payload).ok().filter(|_| self.0[0] == 0) {
            Some(uuid) => f.write_str(uuid.hyphenated().encode_lower(&mut Uuid::encode_buffer())),
            None => f.write_str(&String::from_utf8_lossy(payload)),
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.to_string(), f)
    }
}

impl BorshSerialize for Key {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        // A copy of fixed length needs no call.
        if self.0[0] == 0 { writer.write_all(&self.0[..=UUID_BYTES]) } else { writer.write_all(self.encoded()) }
    }
}

impl BorshDeserialize for Key {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Key> {
        let mut bytes = [0; 1 + KEY_BYTES_MAX];
        reader.read_exact(&mut bytes[..1])?;
        match usize::from(bytes[0]) {
            0 => reader.read_exact(&mut bytes[1..=UUID_BYTES])?,
            length => reader.read_exact(bytes.get_mut(1..=length).ok_or_else(|| malformed("a key is too long"))?)?,
        }
        Ok(Key(bytes))
    }
}
