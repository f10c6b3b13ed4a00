//! Reads a request in one pass over its text, without a tree. That takes `op` to be the first field.

use serde::Deserializer;
use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{DeserializeSeed, Error, MapAccess, Visitor};

use crate::Operation;
use crate::request::Options;

/// `None` leaves it to the slower parser to accept the text, or to say what is wrong with it.
pub(crate) fn scan(json: &[u8]) -> Option<(Operation, Options)> {
    let mut text = serde_json::Deserializer::from_str(std::str::from_utf8(json).ok()?);
    let parts = text.deserialize_map(Parts).ok()?;
    text.end().is_ok().then_some(parts)
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = (Operation, Options);

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an operation")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let Some("op") = fields.next_key()? else { return Err(Error::missing_field("op")) };
        let (name, mut options) = (fields.next_value()?, Options::default());
        let op = Operation::named(name, MapAccessDeserializer::new(Body { fields, options: &mut options }))?;
        Ok((op.ok_or_else(|| Error::missing_field("op"))?, options))
    }
}

/// A request's remaining fields, from which the options are taken out as they pass.
struct Body<'a, A> {
    fields: A,
    options: &'a mut Options,
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Body<'_, A> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, A::Error> {
        while let Some(name) = self.fields.next_key()? {
            match name {
                "wait_ms" => self.options.wait_ms = self.fields.next_value()?,
                "assurance" => self.options.assurance = self.fields.next_value()?,
                "consistency" => self.options.consistency = self.fields.next_value()?,
                "after" => self.options.after = self.fields.next_value()?,
                _ => return seed.deserialize(BorrowedStrDeserializer::new(name)).map(Some),
            }
        }
        Ok(None)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.fields.next_value_seed(seed)
    }
}
