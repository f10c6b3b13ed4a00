//! Values stored under names, so that one can be added without a new format.
//!
//! A value that has its default is left out, and a missing one reads as its default. So adding a name changes no bytes
//! until the value is used, and each whole has exactly one encoding. A name that the reader doesn't know is an error,
//! since going on without that value would give other results than the writer's.

use std::collections::BTreeMap;

use borsh::io::{Error, ErrorKind, Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::encode;

use crate::codec::malformed;

/// Each name with the encoding of its value, in order of name.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sections(BTreeMap<String, Vec<u8>>);

impl Sections {
    pub fn put<T: BorshSerialize + Default>(&mut self, name: &str, value: &T) {
        let bytes = encode(value);
        if bytes != encode(&T::default()) {
            assert!(self.0.insert(name.into(), bytes).is_none(), "two sections are named {name:?}");
        }
    }

    pub fn take<T: BorshSerialize + BorshDeserialize + Default>(&mut self, name: &str) -> Result<T> {
        let Some(bytes) = self.0.remove(name) else { return Ok(T::default()) };
        let value = borsh::from_slice(&bytes).ok().filter(|_| bytes != encode(&T::default()));
        value.ok_or_else(|| Error::new(ErrorKind::InvalidData, format!("its section {name:?} is malformed")))
    }

    /// Fails unless all have been taken.
    pub fn finish(self) -> Result<()> {
        let Some(name) = self.0.into_keys().next() else { return Ok(()) };
        let problem = format!("this program doesn't know its section {name:?}; was it written by a newer release?");
        Err(Error::new(ErrorKind::InvalidData, problem))
    }
}

/// Which fields of a `T` are stored under which names. [`crate::sections!`] declares one.
pub struct Layout<T> {
    pub save: fn(&T) -> Sections,
    /// Sets each of those fields.
    pub load: fn(&mut T, Sections) -> Result<()>,
}

/// A [`Layout`], from lines of `"name" => field,`.
#[macro_export]
macro_rules! sections {
    () => {
        $crate::sections::Layout { save: |_| Default::default(), load: |_, sections| sections.finish() }
    };
    ($($name:literal => $($field:ident).+,)+) => {
        $crate::sections::Layout {
            save: |whole| {
                let mut sections = $crate::sections::Sections::default();
                $(sections.put($name, &whole.$($field).+);)+
                sections
            },
            load: |whole, mut sections| {
                $(whole.$($field).+ = sections.take($name)?;)+
                sections.finish()
            },
        }
    };
}

/// A flag, whose byte has a second bit if sections follow. It stands where an older format has a `bool`, so that a value
/// without sections keeps its bytes.
#[derive(Debug, Clone, Default)]
pub struct Flagged(pub bool, pub Sections);

const HAS_SECTIONS: u8 = 2;

impl BorshSerialize for Flagged {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let Flagged(flag, sections) = self;
        match sections.0.is_empty() {
            true => flag.serialize(writer),
            false => (u8::from(*flag) | HAS_SECTIONS, sections).serialize(writer),
        }
    }
}

impl BorshDeserialize for Flagged {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Flagged> {
        let byte = u8::deserialize_reader(reader)?;
        let (flag, has_sections) = (borsh::from_slice(&[byte & !HAS_SECTIONS])?, byte & HAS_SECTIONS != 0);
        let sections = if has_sections { Sections::deserialize_reader(reader)? } else { Sections::default() };
        if has_sections && sections.0.is_empty() {
            return Err(malformed("a list of sections is empty"));
        }
        Ok(Flagged(flag, sections))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Default, PartialEq)]
    struct Room {
        beds: u8,
        view: Option<String>,
    }

    const OLD: Layout<Room> = sections! { "beds" => beds, };
    const NEW: Layout<Room> = sections! { "view" => view, "beds" => beds, };

    fn load(layout: &Layout<Room>, bytes: &[u8]) -> Result<Room> {
        let (Flagged(_, sections), mut room) = (borsh::from_slice(bytes)?, Room { beds: 9, view: None });
        (layout.load)(&mut room, sections).map(|()| room)
    }

    fn save(layout: &Layout<Room>, room: &Room) -> Vec<u8> {
        encode(&Flagged(true, (layout.save)(room)))
    }

    #[test]
    fn a_new_name_changes_no_bytes_until_it_is_used() {
        assert_eq!(save(&NEW, &Room::default()), encode(&true));
        assert_eq!(load(&NEW, &encode(&true)).unwrap(), Room::default());
        let room = Room { beds: 2, view: None };
        assert_eq!(save(&OLD, &room), *b"\x03\x01\0\0\0\x04\0\0\0beds\x01\0\0\0\x02");
        assert_eq!(save(&NEW, &room), save(&OLD, &room));
    }

    #[test]
    fn an_unknown_section_is_named_in_the_error() {
        let room = Room { beds: 2, view: Some("sea".into()) };
        assert_eq!(load(&NEW, &save(&NEW, &room)).unwrap(), room);
        assert!(load(&OLD, &save(&NEW, &room)).unwrap_err().to_string().contains("section \"view\""));
    }

    #[test]
    fn a_second_encoding_of_the_same_value_is_refused() {
        let (beds, view) = (("beds", vec![2]), ("view", encode(&Some("sea"))));
        assert!(load(&NEW, &encode(&(3u8, vec![&beds, &view]))).is_ok());
        for list in [vec![], vec![&("beds", vec![0u8])], vec![&view, &beds], vec![&beds, &beds]] {
            assert!(load(&NEW, &encode(&(3u8, &list))).is_err(), "{list:?}");
        }
        assert!(load(&NEW, &[4]).is_err());
    }
}
