//! The bytes and the JSON of votes and quorums. Those without a list lie in logs, snapshots and hashed blocks of every
//! format, so a list adds nothing to them. A listed one begins with a byte that no kind of statement has.
//!
//! ```text
//! vote      Statement | Share                                  128 u8 | Statement | Share | Place
//! quorum    Statement | Signers | Aggregate | enclosed sets    128 u8 | Statement | Vec<Part> | enclosed sets
//! ```

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::Error;
use serde::ser::SerializeStruct;

use crate::list::read_at_most;
use crate::{Aggregate, Kind, LEDGERS_PER_PARTITION_MAX, Part, Quorum, Signers, Statement, ValidatorSet, Vote};

const LISTED: u8 = 128;

fn write_statement(statement: &Statement, is_listed: bool, writer: &mut impl Write) -> io::Result<()> {
    if is_listed { (LISTED, statement).serialize(writer) } else { statement.serialize(writer) }
}

/// Also returns whether it is listed.
fn read_statement(reader: &mut impl Read) -> io::Result<(Statement, bool)> {
    let first = u8::deserialize_reader(reader)?;
    let kind =
        if first == LISTED { Kind::deserialize_reader(reader) } else { Kind::deserialize_variant(reader, first) }?;
    let (ballot, height, block) = BorshDeserialize::deserialize_reader(reader)?;
    Ok((Statement { kind, ballot, height, block }, first == LISTED))
}

impl BorshSerialize for Vote {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_statement(&self.statement, self.place.is_some(), writer)?;
        self.share.serialize(writer)?;
        self.place.iter().try_for_each(|place| place.serialize(writer))
    }
}

impl BorshDeserialize for Vote {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Vote> {
        let (statement, is_listed) = read_statement(reader)?;
        let share = BorshDeserialize::deserialize_reader(reader)?;
        let place = is_listed.then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        Ok(Vote { statement, share, place })
    }
}

impl BorshSerialize for Quorum {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_statement(&self.statement, !self.parts.is_empty(), writer)?;
        match self.parts.is_empty() {
            true => (&self.signers, self.signature, &self.enclosed).serialize(writer),
            false => (&self.parts, &self.enclosed).serialize(writer),
        }
    }
}

impl BorshDeserialize for Quorum {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Quorum> {
        let quorum = match read_statement(reader)? {
            (statement, true) => match read_at_most::<LEDGERS_PER_PARTITION_MAX, Part>(reader)? {
                // It would be written back as other bytes.
                parts if parts.is_empty() => return Err(io::Error::new(io::ErrorKind::InvalidData, "no parts")),
                parts => Quorum::of_parts(statement, parts),
            },
            (statement, false) => {
                let (signers, signature) = BorshDeserialize::deserialize_reader(reader)?;
                Quorum::new(statement, signers, signature)
            }
        };
        Ok(Quorum { enclosed: BorshDeserialize::deserialize_reader(reader)?, ..quorum })
    }
}

impl serde::Serialize for Quorum {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let count = 2 + usize::from(self.parts.is_empty()) + usize::from(!self.enclosed.is_empty());
        let mut fields = serializer.serialize_struct("Quorum", count)?;
        fields.serialize_field("statement", &self.statement)?;
        if self.parts.is_empty() {
            fields.serialize_field("signers", &self.signers)?;
            fields.serialize_field("signature", &self.signature)?;
        } else {
            fields.serialize_field("parts", &self.parts)?;
        }
        if !self.enclosed.is_empty() {
            fields.serialize_field("enclosed", &self.enclosed)?;
        }
        fields.end()
    }
}

#[derive(serde::Deserialize)]
#[serde(rename = "Quorum", deny_unknown_fields)]
struct Fields {
    statement: Statement,
    #[serde(default, deserialize_with = "never_null")]
    signers: Option<Signers>,
    #[serde(default, deserialize_with = "never_null")]
    signature: Option<Aggregate>,
    #[serde(default, deserialize_with = "never_null")]
    parts: Option<Vec<Part>>,
    #[serde(default)]
    enclosed: Vec<Arc<ValidatorSet>>,
}

fn never_null<'de, D: serde::Deserializer<'de>, T: serde::Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

impl<'de> serde::Deserialize<'de> for Quorum {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Quorum, D::Error> {
        let Fields { statement, signers, signature, parts, enclosed } = serde::Deserialize::deserialize(deserializer)?;
        let quorum = match (signers, signature, parts) {
            (Some(signers), Some(signature), None) => Quorum::new(statement, signers, signature),
            (None, _, None) => return Err(Error::missing_field("signers")),
            (_, None, None) => return Err(Error::missing_field("signature")),
            (None, None, Some(parts)) if (1..=LEDGERS_PER_PARTITION_MAX).contains(&parts.len()) => {
                Quorum::of_parts(statement, parts)
            }
            (None, None, Some(_)) => {
                return Err(Error::custom(format_args!("a quorum has 1 to {LEDGERS_PER_PARTITION_MAX} parts")));
            }
            _ => return Err(Error::custom("a quorum with parts has no signers or signature of its own")),
        };
        Ok(Quorum { enclosed, ..quorum })
    }
}
