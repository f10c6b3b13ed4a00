//! Reads a request in one pass over its text, without a tree. That takes `op` to be the first field.

use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{DeserializeSeed, Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::Operation;
use crate::request::Options;

/// `None` leaves it to the slower parser to accept the text, or to say what is wrong with it.
pub(crate) fn scan(json: &[u8]) -> Option<(Operation, Options)> {
    let mut text = serde_json::Deserializer::from_str(std::str::from_utf8(json).ok()?);
    let parts = text.deserialize_map(Parts).ok()?;
    text.end().is_ok().then_some(parts)
}

/// The operation of this name, if there is one. Serde's own handling of the tag would buffer the body, and lose the
/// path of an error.
pub(crate) fn operation<'de, D: Deserializer<'de>>(name: &str, body: D) -> Result<Option<Operation>, D::Error> {
    Ok(Some(match name {
        "book" => Operation::Book(Deserialize::deserialize(body)?),
        "cancel" => Operation::Cancel(Deserialize::deserialize(body)?),
        "confirm" => Operation::Confirm(Deserialize::deserialize(body)?),
        "stock" => Operation::Stock(Deserialize::deserialize(body)?),
        "move" => Operation::Move(Deserialize::deserialize(body)?),
        "withdraw" => Operation::Withdraw(Deserialize::deserialize(body)?),
        "retire" => Operation::Retire(Deserialize::deserialize(body)?),
        "admit_account" => Operation::AdmitAccount(Deserialize::deserialize(body)?),
        "limit_account" => Operation::LimitAccount(Deserialize::deserialize(body)?),
        "suspend_account" => Operation::SuspendAccount(Deserialize::deserialize(body)?),
        "rotate_operator" => Operation::RotateOperator(Deserialize::deserialize(body)?),
        "set_validators" => Operation::SetValidators(Deserialize::deserialize(body)?),
        "upgrade" => Operation::Upgrade(Deserialize::deserialize(body)?),
        "approve" => Operation::Approve(Deserialize::deserialize(body)?),
        "close" => Operation::Close(Deserialize::deserialize(body)?),
        "reopen" => Operation::Reopen(Deserialize::deserialize(body)?),
        "set_rules" => Operation::SetRules(Deserialize::deserialize(body)?),
        "revoke" => Operation::Revoke(Deserialize::deserialize(body)?),
        "read_pool" => Operation::ReadPool(Deserialize::deserialize(body)?),
        "read_booking" => Operation::ReadBooking(Deserialize::deserialize(body)?),
        "list_bookings" => Operation::ListBookings(Deserialize::deserialize(body)?),
        "read_account" => Operation::ReadAccount(Deserialize::deserialize(body)?),
        "search" => Operation::Search(Deserialize::deserialize(body)?),
        "feed" => Operation::Feed(Deserialize::deserialize(body)?),
        _ => return Ok(None),
    }))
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
        let op = operation(name, MapAccessDeserializer::new(Body { fields, options: &mut options }))?;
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
