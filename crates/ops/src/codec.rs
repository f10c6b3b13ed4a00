//! Compact encodings that plug into borsh, whose own integers and lengths have a fixed width.

use std::ops::{Deref, DerefMut};

use borsh::io::{Error, ErrorKind, Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

#[cold]
pub(crate) fn malformed(problem: &'static str) -> Error {
    Error::new(ErrorKind::InvalidData, problem)
}

/// Appends the encoding of `value`.
#[inline]
pub fn append(bytes: &mut Vec<u8>, value: &(impl BorshSerialize + ?Sized)) {
    value.serialize(bytes).expect("writing to memory cannot fail");
}

/// An unsigned integer in LEB128: seven bits a byte, lowest first, with the top bit set on all but the last.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Var(pub u64);

impl Var {
    #[inline(always)]
    pub fn read<T: TryFrom<u64>>(reader: &mut impl Read) -> Result<T> {
        T::try_from(Var::deserialize_reader(reader)?.0).map_err(|_| malformed("a number is out of range"))
    }

    /// Like [`append`], but quicker. See [`Word`].
    #[inline(always)]
    pub fn push(self, bytes: &mut Vec<u8>) {
        let value = self.0;
        if value >> 56 != 0 {
            return append(bytes, &self);
        }
        let halves = value & 0x0fff_ffff | value >> 28 << 32;
        let quarters = halves + 3 * (halves & 0x0fff_c000_0fff_c000);
        let groups = quarters + (quarters & 0x3f80_3f80_3f80_3f80);
        Word::of_groups(groups, (groups | 1).ilog2() / 8).push(bytes);
    }

    /// Like [`BorshDeserialize::deserialize`], but quicker for the usual lengths.
    #[inline(always)]
    pub fn take(bytes: &mut &[u8]) -> Option<u64> {
        let low = |byte: u8| u64::from(byte & 0x7f);
        let value;
        (value, *bytes) = match **bytes {
            [one @ ..0x80, ref rest @ ..] => (low(one), rest),
            [one, two @ ..0x80, ref rest @ ..] => (low(one) | low(two) << 7, rest),
            [one, two, three @ ..0x80, ref rest @ ..] => (low(one) | low(two) << 7 | low(three) << 14, rest),
            _ => Var::take_long(bytes)?,
        };
        Some(value)
    }

    #[inline(never)]
    fn take_long(mut bytes: &[u8]) -> Option<(u64, &[u8])> {
        Some((Var::deserialize(&mut bytes).ok()?.0, bytes))
    }

    /// What follows the first `COUNT` numbers, with no branch on their lengths.
    #[inline(always)]
    pub fn skip<const COUNT: usize>(bytes: &[u8]) -> Option<&[u8]> {
        let ends = bytes.first_chunk().map_or(0, |word| !u64::from_le_bytes(*word) & TOP_BITS);
        match (1..COUNT).fold(ends, |ends, _| ends & ends.wrapping_sub(1)) {
            0 => Var::skip_many(bytes, COUNT),
            ends => bytes.get(ends.trailing_zeros() as usize / 8 + 1..),
        }
    }

    #[inline(never)]
    pub fn skip_many(bytes: &[u8], count: usize) -> Option<&[u8]> {
        (0..count).try_fold(bytes, |bytes, _| bytes.get(bytes.iter().position(|&byte| byte < 0x80)? + 1..))
    }
}

const TOP_BITS: u64 = 0x8080_8080_8080_8080;

/// Up to eight bytes of an encoding, which are put together in a register and appended at once.
///
/// Every validator encodes each booking several times. Byte by byte that takes twice as long, since the branch on each
/// number's length is often mispredicted.
#[derive(Clone, Copy)]
pub struct Word {
    bytes: u64,
    bits: u32,
}

impl Word {
    #[inline(always)]
    pub fn byte(byte: u8) -> Word {
        Word { bytes: byte.into(), bits: 8 }
    }

    /// A [`Var`] of three bytes at most.
    #[inline(always)]
    pub fn short(value: u16) -> Word {
        Word::groups_of(value.into())
    }

    /// A [`Var`], if it has four bytes at most.
    #[inline(always)]
    pub fn small(value: u64) -> Option<Word> {
        (value >> 28 == 0).then(|| Word::groups_of(value))
    }

    /// It compares, since finding the highest bit is slow on some processors.
    #[inline(always)]
    fn groups_of(value: u64) -> Word {
        let halves = value + 3 * (value & 0x0fff_c000);
        let last = u32::from(value >= 1 << 7) + u32::from(value >= 1 << 14) + u32::from(value >= 1 << 21);
        Word::of_groups(halves + (halves & 0x3f80_3f80), last)
    }

    /// Each byte of `groups`, up to the `last`, has seven bits of a number.
    #[inline(always)]
    fn of_groups(groups: u64, last: u32) -> Word {
        const CONTINUED: [u64; 8] = {
            let (mut masks, mut last) = ([0; 8], 1);
            while last < masks.len() {
                (masks[last], last) = (TOP_BITS >> (64 - 8 * last), last + 1);
            }
            masks
        };
        Word { bytes: groups | CONTINUED[last as usize], bits: 8 * last + 8 }
    }

    /// The two must have eight bytes at most.
    #[inline(always)]
    pub fn then(self, next: Word) -> Word {
        debug_assert!(self.bits + next.bits <= u64::BITS);
        Word { bytes: self.bytes | next.bytes << self.bits, bits: self.bits + next.bits }
    }

    #[inline(always)]
    pub fn push(self, bytes: &mut Vec<u8>) {
        let end = bytes.len() + self.bits as usize / 8;
        bytes.extend_from_slice(&self.bytes.to_le_bytes());
        bytes.truncate(end);
    }
}

/// Appends two numbers.
#[inline(always)]
pub fn push_pair(bytes: &mut Vec<u8>, one: u64, other: u64) {
    match Word::small(one).zip(Word::small(other)) {
        Some((one, other)) => one.then(other).push(bytes),
        None => [one, other].into_iter().for_each(|value| Var(value).push(bytes)),
    }
}

impl BorshSerialize for Var {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let mut rest = self.0;
        while rest >= 0x80 {
            writer.write_all(&[rest as u8 | 0x80])?;
            rest >>= 7;
        }
        writer.write_all(&[rest as u8])
    }
}

impl BorshDeserialize for Var {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Var> {
        let (mut value, mut byte) = (0, [0]);
        for shift in (0..u64::BITS).step_by(7) {
            reader.read_exact(&mut byte)?;
            value |= u64::from(byte[0] & 0x7f) << shift;
            if byte[0] < 0x80 {
                return Ok(Var(value));
            }
        }
        Err(malformed("a number is too long"))
    }
}

/// A [`Var`] count and that many items, of which the first `INLINE` need no allocation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct List<T, const INLINE: usize = 0>(pub SmallVec<[T; INLINE]>);

/// No list in a command, a leaf or a record is longer.
const LIST_ITEMS_MAX: usize = 1 << 16;

impl<T, const INLINE: usize> Default for List<T, INLINE> {
    fn default() -> Self {
        List(SmallVec::new())
    }
}

impl<T, const INLINE: usize> Deref for List<T, INLINE> {
    type Target = SmallVec<[T; INLINE]>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T, const INLINE: usize> DerefMut for List<T, INLINE> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<T, const INLINE: usize> FromIterator<T> for List<T, INLINE> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        List(items.into_iter().collect())
    }
}

impl<T: BorshSerialize, const INLINE: usize> BorshSerialize for List<T, INLINE> {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        Var(self.len() as u64).serialize(writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: BorshDeserialize, const INLINE: usize> List<T, INLINE> {
    /// Decodes in place, since a list with many inline items is dear to move.
    #[inline(always)]
    pub fn read_over(&mut self, reader: &mut impl Read) -> Result<()> {
        self.read_items_over(Var::read(reader)?, reader)
    }

    /// The same, once their count has been read.
    #[inline(always)]
    pub(crate) fn read_items_over(&mut self, count: usize, reader: &mut impl Read) -> Result<()> {
        if count > LIST_ITEMS_MAX {
            return Err(malformed("a list is too long"));
        }
        self.clear();
        for _ in 0..count {
            self.push(T::deserialize_reader(reader)?);
        }
        Ok(())
    }
}

impl<T: BorshDeserialize, const INLINE: usize> BorshDeserialize for List<T, INLINE> {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let mut list = List::default();
        list.read_over(reader).map(|()| list)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quick_ways_to_write_read_and_skip_a_number_agree_with_its_encoding() {
        for value in (0..u64::BITS).flat_map(|bits| [(1 << bits) - 1, 1 << bits, 0xd3b5_96e7_a1c4_8f29 >> bits]) {
            for rest in [&[][..], &[0x80; 3], &[1; 9]] {
                let (mut quick, mut plain) = (vec![9], vec![9]);
                Var(value).push(&mut quick);
                push_pair(&mut quick, value, 300);
                Word::short(value as u16).push(&mut quick);
                append(&mut plain, &[value, value, 300, value & 0xffff].map(Var));
                assert_eq!(quick, plain);
                assert_eq!(Var::skip::<5>(&plain[..plain.len() - 1]), None);
                assert_eq!(Var::skip::<5>(&[&plain, rest].concat()), Some(rest));
                let mut bytes = &plain[1..];
                let taken: Vec<_> = std::iter::from_fn(|| Var::take(&mut bytes)).collect();
                assert_eq!(taken, [value, value, 300, value & 0xffff]);
            }
        }
    }
}
