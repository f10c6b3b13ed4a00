//! A partition's id describes the partition, so every process understands it without asking anybody.
//!
//! A *listed* partition is in the genesis or came with an addition, and its id is its number there. The base chain of a ledger
//! with a charter is listed too, as 65,280 plus the ledger's number. An *opened* one is
//! named by its ledgers and a serial, which tells it from earlier partitions of the same ledgers. No table holds those ids,
//! so an invented one costs nothing, and it says nothing about whether any ledger has opened that partition.
//!
//! | | borsh | Text and JSON |
//! |---|---|---|
//! | Listed | the number as `u16` | `2` |
//! | Opened | `0xFFFF`, the count of ledgers as `u8`, the ledgers, the serial as `u64` | `"3+7@0"` |
//! | An [`Alias`] | like an opened one of a single ledger, with its number as the serial | none |

use std::cmp::Ordering;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A ledger's position in the genesis and its additions, or the number that its charter names.
pub type LedgerId = u8;

pub const LEDGERS_MAX: usize = 255;
pub const LEDGERS_PER_PARTITION_MAX: usize = 8;
/// Any time in milliseconds can be a serial.
pub const SERIAL_MAX: u64 = (1 << 56) - 1;
/// Listed partitions have lower numbers. In their place, this one says that an opened partition follows.
pub const LISTED_MAX: u16 = u16::MAX;
/// The numbers from here on are those of chartered ledgers' base chains.
pub const CHARTERED_FROM: u16 = LISTED_MAX - LEDGERS_MAX as u16;

/// A partition's ledgers, ascending. It is used like a `&[LedgerId]`, but borrows nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(C)]
pub struct Members {
    count: u8,
    ledgers: [LedgerId; LEDGERS_PER_PARTITION_MAX],
}

/// Listed partitions sort first, by number. The serials of the same ledgers are neighbours.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct PartitionId {
    /// Empty for a listed partition.
    members: Members,
    /// The number or the serial, in big-endian order.
    ordinal: [u8; 7],
}

/// What a ledger calls one of its partitions before those who may not know the other members. A listed one's is its id.
///
/// An opened one's is the ledger and a number. No network [knows](crate::Network::knows) such an id, and none can be decoded
/// but as an alias.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Alias(pub PartitionId);

/// Consecutive listed partitions, and then chartered ledgers' base chains.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listed {
    pub start: PartitionId,
    pub end: PartitionId,
    /// Ascending.
    pub(crate) chartered: Arc<[LedgerId]>,
    /// The places in that of those which are left.
    pub(crate) rest: Range<usize>,
}

impl Members {
    const NONE: Members = Members { count: 0, ledgers: [0; LEDGERS_PER_PARTITION_MAX] };

    /// `None` unless these are 1 to 8 ledgers in ascending order.
    pub fn new(ledgers: &[LedgerId]) -> Option<Members> {
        let mut members = Members { count: ledgers.len() as u8, ..Members::NONE };
        members.ledgers.get_mut(..ledgers.len())?.copy_from_slice(ledgers);
        (ledgers.is_sorted_by(|a, b| a < b) && usize::from(*ledgers.last()?) < LEDGERS_MAX).then_some(members)
    }

    /// Unlike a slice's, this iterator may outlive the list.
    pub fn iter(self) -> <Members as IntoIterator>::IntoIter {
        self.into_iter()
    }
}

impl std::ops::Deref for Members {
    type Target = [LedgerId];

    fn deref(&self) -> &[LedgerId] {
        &self.ledgers[..usize::from(self.count)]
    }
}

impl IntoIterator for Members {
    type Item = &'static LedgerId;
    type IntoIter = std::iter::Take<std::array::IntoIter<Self::Item, LEDGERS_PER_PARTITION_MAX>>;

    fn into_iter(self) -> Self::IntoIter {
        static ALL: [LedgerId; 256] = {
            let (mut all, mut id) = ([0; 256], 0);
            while id < all.len() {
                all[id] = id as LedgerId;
                id += 1;
            }
            all
        };
        self.ledgers.map(|ledger| &ALL[usize::from(ledger)]).into_iter().take(self.count.into())
    }
}

impl fmt::Debug for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(f)
    }
}

impl PartitionId {
    /// The bounds for ranges of ids.
    pub const MIN: PartitionId = PartitionId::listed(0);
    pub const MAX: PartitionId =
        PartitionId::new(Members { count: 8, ledgers: [247, 248, 249, 250, 251, 252, 253, 254] }, SERIAL_MAX);

    const fn new(members: Members, ordinal: u64) -> PartitionId {
        let [_, ordinal @ ..] = ordinal.to_be_bytes();
        PartitionId { members, ordinal }
    }

    pub const fn listed(number: u16) -> PartitionId {
        PartitionId::new(Members::NONE, number as u64)
    }

    /// The base chain of a ledger that has a charter.
    pub const fn chartered(ledger: LedgerId) -> PartitionId {
        PartitionId::listed(CHARTERED_FROM + ledger as u16)
    }

    /// The ledger, if this is such a base chain.
    pub fn chartered_ledger(self) -> Option<LedgerId> {
        self.number()?.checked_sub(CHARTERED_FROM)?.try_into().ok()
    }

    /// `None` unless these are 2 to 8 ledgers in ascending order. Their first partition has serial 0.
    pub fn opened(ledgers: &[LedgerId], serial: u64) -> Option<PartitionId> {
        let members = Members::new(ledgers).filter(|members| members.len() > 1 && serial <= SERIAL_MAX)?;
        Some(PartitionId::new(members, serial))
    }

    pub const fn is_opened(self) -> bool {
        self.members.count > 0
    }

    /// Whether it is an opened partition's [`Alias`].
    pub const fn is_alias(self) -> bool {
        self.members.count == 1
    }

    /// A listed partition's number.
    pub const fn number(self) -> Option<u16> {
        if self.is_opened() { None } else { Some(self.ordinal() as u16) }
    }

    /// The place of a partition of the genesis or an addition in a table of those. Panics on an opened one.
    pub const fn index(self) -> usize {
        self.number().expect("only listed partitions have numbers") as usize
    }

    /// An opened partition's ledgers.
    pub fn members(self) -> Option<Members> {
        self.is_opened().then_some(self.members)
    }

    /// A listed partition is the only one of its ledgers, and has serial 0.
    pub fn serial(self) -> u64 {
        if self.is_opened() { self.ordinal() } else { 0 }
    }

    /// The partition of the same ledgers with another serial, of at most [`SERIAL_MAX`]. A listed one stays as it is.
    pub fn with_serial(self, serial: u64) -> PartitionId {
        if self.is_opened() { PartitionId::new(self.members, serial.min(SERIAL_MAX)) } else { self }
    }

    /// A number that differs between most partitions, to spread their turns and duties. A listed one's is its own.
    pub fn spread(self) -> u64 {
        let mix = |sum: u32, &ledger: &LedgerId| (sum ^ u32::from(ledger)).wrapping_mul(0x9E37_79B1).rotate_left(15);
        self.number().map_or_else(|| self.members.iter().fold(1, mix).into(), u64::from)
    }

    const fn ordinal(self) -> u64 {
        let [a, b, c, d, e, f, g] = self.ordinal;
        u64::from_be_bytes([0, a, b, c, d, e, f, g])
    }
}

/// The order of its fields, in one comparison. A derived one calls `memcmp`, and most tables of a process have this key.
impl Ord for PartitionId {
    #[inline]
    fn cmp(&self, other: &PartitionId) -> Ordering {
        let rank = |PartitionId { members, ordinal }: &PartitionId| {
            let mut bytes = [members.count; 16];
            bytes[1..9].copy_from_slice(&members.ledgers);
            bytes[9..].copy_from_slice(ordinal);
            u128::from_be_bytes(bytes)
        };
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for PartitionId {
    #[inline]
    fn partial_cmp(&self, other: &PartitionId) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Default for PartitionId {
    fn default() -> PartitionId {
        PartitionId::MIN
    }
}

impl BorshSerialize for PartitionId {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.number().unwrap_or(LISTED_MAX).to_le_bytes())?;
        if self.is_opened() {
            writer.write_all(&[self.members.count])?;
            writer.write_all(&self.members)?;
            writer.write_all(&self.ordinal().to_le_bytes())?;
        }
        Ok(())
    }
}

fn invalid() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "no partition has this id")
}

impl BorshDeserialize for PartitionId {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<PartitionId> {
        Some(Alias::or_id(reader)?).filter(|id| !id.is_alias()).ok_or_else(invalid)
    }
}

impl BorshDeserialize for Alias {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Alias> {
        Alias::or_id(reader).map(Alias)
    }
}

impl Alias {
    /// A base chain numbers its sides from 1, in the order of their openings.
    pub fn numbered(ledger: LedgerId, number: u64) -> Alias {
        let mut members = Members { count: 1, ..Members::NONE };
        members.ledgers[0] = ledger;
        Alias(PartitionId::new(members, number))
    }

    /// Decodes a field that may hold either.
    pub fn or_id<R: Read>(reader: &mut R) -> io::Result<PartitionId> {
        let number = u16::deserialize_reader(reader)?;
        if number != LISTED_MAX {
            return Ok(PartitionId::listed(number));
        }
        let mut ledgers = [0; LEDGERS_PER_PARTITION_MAX];
        let ledgers = ledgers.get_mut(..u8::deserialize_reader(reader)?.into()).ok_or_else(invalid)?;
        reader.read_exact(ledgers)?;
        let serial = u64::deserialize_reader(reader)?;
        let members = Members::new(ledgers).filter(|members| serial <= SERIAL_MAX && (serial > 0 || members.len() > 1));
        Ok(PartitionId::new(members.ok_or_else(invalid)?, serial))
    }
}

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((first, others)) = self.members.split_first() else { return self.ordinal().fmt(f) };
        write!(f, "{first}")?;
        others.iter().try_for_each(|ledger| write!(f, "+{ledger}"))?;
        write!(f, "@{}", self.ordinal())
    }
}

impl fmt::Debug for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for PartitionId {
    type Err = String;

    fn from_str(text: &str) -> Result<PartitionId, String> {
        let parse = || match text.split_once(['@']) {
            None => text.parse().ok().filter(|&number| number < LISTED_MAX).map(PartitionId::listed),
            Some((ledgers, serial)) => {
                let (mut all, mut count) = ([0; LEDGERS_PER_PARTITION_MAX], 0);
                for ledger in ledgers.split(['+']) {
                    *all.get_mut(count)? = ledger.parse().ok()?;
                    count += 1;
                }
                PartitionId::opened(&all[..count], serial.parse().ok()?)
            }
        };
        parse().ok_or_else(|| format!("{text:?} is no partition's id"))
    }
}

impl Serialize for PartitionId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.number() {
            Some(number) => serializer.serialize_u16(number),
            None => serializer.collect_str(self),
        }
    }
}

impl<'de> Deserialize<'de> for PartitionId {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<PartitionId, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "expected a partition's id")]
        enum Form {
            Number(u16),
            Text(String),
        }
        let text = match Form::deserialize(deserializer)? {
            Form::Number(number) => number.to_string(),
            Form::Text(text) => text,
        };
        text.parse().map_err(serde::de::Error::custom)
    }
}

impl Listed {
    pub fn contains(&self, partition: &PartitionId) -> bool {
        match partition.chartered_ledger() {
            Some(ledger) => self.chartered[self.rest.clone()].contains(&ledger),
            None => (self.start..self.end).contains(partition),
        }
    }
}

impl Iterator for Listed {
    type Item = PartitionId;

    fn next(&mut self) -> Option<PartitionId> {
        if self.start >= self.end {
            return self.rest.next().map(|at| PartitionId::chartered(self.chartered[at]));
        }
        let next = PartitionId::listed(self.start.number()? + 1);
        Some(std::mem::replace(&mut self.start, next))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.start.index()..self.end.index()).chain(self.rest.clone()).size_hint()
    }
}

impl DoubleEndedIterator for Listed {
    fn next_back(&mut self) -> Option<PartitionId> {
        if let Some(at) = self.rest.next_back() {
            return Some(PartitionId::chartered(self.chartered[at]));
        }
        self.end = PartitionId::listed(self.end.number().filter(|_| self.start < self.end)? - 1);
        Some(self.end)
    }
}

impl ExactSizeIterator for Listed {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_keep_their_bytes_and_text() {
        let opened = PartitionId::opened(&[3, 7], 258).unwrap();
        let forms: [(_, &[u8], _); 2] = [
            (PartitionId::listed(258), &[2, 1], "258"),
            (opened, &[255, 255, 2, 3, 7, 2, 1, 0, 0, 0, 0, 0, 0], "3+7@258"),
        ];
        for (id, bytes, text) in forms {
            assert_eq!((&borsh::to_vec(&id).unwrap()[..], &*id.to_string()), (bytes, text));
            assert_eq!((borsh::from_slice(bytes).ok(), text.parse().ok()), (Some(id), Some(id)));
        }
        assert!([PartitionId::MIN, forms[0].0, opened.with_serial(255), opened, PartitionId::MAX].is_sorted());
    }

    #[test]
    fn ids_are_in_the_order_of_their_fields() {
        let texts = ["0", "255", "256", "65534", "0+1@0", "0+1@256", "0+2@1", "1+2@0", "0+1+2@0", "0+1+2+3+4+5+6+9@0"];
        let ids = Vec::from_iter(texts.iter().map(|text| text.parse().unwrap()).chain([PartitionId::MAX]));
        assert!(ids.is_sorted_by(|a, b| a < b && (a.members, a.ordinal) < (b.members, b.ordinal)));
    }

    #[test]
    fn an_alias_does_not_pass_for_an_id() {
        let bytes = borsh::to_vec(&Alias::numbered(3, 2)).unwrap();
        assert_eq!(bytes, [255, 255, 1, 3, 2, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(borsh::from_slice(&bytes).ok(), Some(Alias::numbered(3, 2)));
        assert!(borsh::from_slice::<PartitionId>(&bytes).is_err());
    }

    #[test]
    fn an_id_has_one_form() {
        let too_many = [0, 1, 2, 3, 4, 5, 6, 7, 8];
        for ledgers in [&[][..], &[3], &[7, 3], &[3, 3], &[3, 255], &too_many] {
            let bytes = [&[255, 255, ledgers.len() as u8], ledgers, &[0; 8]].concat();
            assert!(borsh::from_slice::<PartitionId>(&bytes).is_err(), "{ledgers:?}");
        }
        assert_eq!(PartitionId::opened(&[3, 7], SERIAL_MAX + 1), None);
        assert!(["65535", "3@0", "7+3@0", "3+7", "@"].iter().all(|text| text.parse::<PartitionId>().is_err()));
    }
}
