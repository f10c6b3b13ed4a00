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

    /// Like [`append`], without a branch on its length, which a processor would often mispredict.
    #[inline(always)]
    pub fn push(self, bytes: &mut Vec<u8>) {
        let value = self.0;
        if value >> 28 != 0 {
            return append(bytes, &self);
        }
        let spread = value & 0x7f | value << 1 & 0x7f00 | value << 2 & 0x7f_0000 | value << 3 & 0x7f00_0000;
        let last = (spread | 1).ilog2() / 8;
        let end = bytes.len() + 1 + last as usize;
        bytes.extend_from_slice(&(spread as u32 | 0x80_8080 & !(u32::MAX << (8 * last))).to_le_bytes());
        bytes.truncate(end);
    }

    /// What follows the first `count` numbers. It has no branch on their lengths either.
    #[inline(always)]
    pub fn skip(mut bytes: &[u8], count: usize) -> Option<&[u8]> {
        for _ in 0..count {
            let ends = bytes.first_chunk().map_or(0, |word| !u64::from_le_bytes(*word) & 0x8080_8080_8080_8080);
            let last = match ends {
                0 => bytes.iter().position(|&byte| byte < 0x80)?,
                _ => ends.trailing_zeros() as usize / 8,
            };
            bytes = bytes.get(last + 1..)?;
        }
        Some(bytes)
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
        let count: usize = Var::read(reader)?;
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
    fn the_quick_ways_to_write_and_skip_a_number_agree_with_its_encoding() {
        for value in (0..u64::BITS).flat_map(|bits| [(1 << bits) - 1, 1 << bits, u64::MAX >> bits]) {
            for rest in [&[][..], &[0x80; 3], &[1; 9]] {
                let (mut quick, mut plain) = (vec![9], vec![9]);
                Var(value).push(&mut quick);
                append(&mut plain, &Var(value));
                assert_eq!(quick, plain);
                assert_eq!(Var::skip(&plain[..plain.len() - 1], 2), None);
                assert_eq!(Var::skip(&[&plain, rest].concat(), 2), Some(rest));
            }
        }
    }
}
