//! Parses a client's JSON, so that every error names its field.

use std::borrow::Cow;

use chimera_types::Network;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use crate::limits::*;
use crate::{Certificate, ErrorCode, OpError, Operation, Place, Token};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Assurance {
    /// Every ledger concerned has decided the block.
    #[default]
    Full,
    /// One ledger has, and its overlap with the others binds them.
    Overlap,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// Linearizable.
    #[default]
    Latest,
    /// Whatever this replica has decided.
    Local,
}

/// Something that a read must include.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged, expecting = "expected a token or a certificate")]
pub enum After {
    Token(Token),
    Certificate(Box<Certificate>),
}

/// An operation, and how its sender wants to be answered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Request {
    #[serde(flatten)]
    pub op: Operation,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assurance: Option<Assurance>,
    /// For reads only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub consistency: Option<Consistency>,
    /// For reads only.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub after: Vec<After>,
}

impl From<Operation> for Request {
    fn from(op: Operation) -> Request {
        Request { op, wait_ms: None, assurance: None, consistency: None, after: Vec::new() }
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Request, D::Error> {
        Request::from_value(Value::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl Request {
    /// Parses one operation, normalizes its pool names and checks it against the limits.
    pub fn parse(json: &[u8]) -> Result<Request, OpError> {
        if json.len() > OPERATION_BYTES_MAX {
            let message = format!("an operation takes at most {OPERATION_BYTES_MAX} bytes");
            return Err(OpError::new(ErrorCode::TooLarge, message));
        }
        let not_json = |error| OpError::new(ErrorCode::Invalid, format!("the operation is not JSON: {error}"));
        Request::from_value(serde_json::from_slice(json).map_err(not_json)?)
    }

    /// Like [`Request::parse`], from JSON that is already in memory.
    pub fn from_value(value: Value) -> Result<Request, OpError> {
        let Value::Object(mut fields) = value else {
            return Err(OpError::new(ErrorCode::Invalid, "an operation is a JSON object"));
        };
        let name: String = take(&mut fields, "op")?.ok_or_else(|| OpError::invalid("op", "is missing"))?;
        let (wait_ms, assurance) = (take(&mut fields, "wait_ms")?, take(&mut fields, "assurance")?);
        let (consistency, after) = (take(&mut fields, "consistency")?, take::<Vec<After>>(&mut fields, "after")?);
        let mut op = operation(&name, Value::Object(fields))?;
        for name in op.pool_names_mut() {
            if let Cow::Owned(normal) = nfc(name) {
                *name = normal;
            }
        }
        op.validate()?;

        if !op.is_read() && (consistency.is_some() || after.is_some()) {
            return Err(OpError::invalid(if after.is_some() { "after" } else { "consistency" }, "is for reads only"));
        }
        if wait_ms.is_some_and(|wait_ms| wait_ms > WAIT_MS_MAX) {
            return Err(OpError::invalid("wait_ms", format_args!("must be at most {WAIT_MS_MAX}")));
        }
        let after = after.unwrap_or_default();
        if after.len() > AFTER_MAX {
            return Err(OpError::invalid("after", format_args!("takes at most {AFTER_MAX} tokens or certificates")));
        }
        Ok(Request { op, wait_ms, assurance, consistency, after })
    }

    pub fn wait_ms(&self) -> u64 {
        self.wait_ms.unwrap_or(WAIT_MS_DEFAULT)
    }

    /// The places, in any partition, that `after` names.
    pub fn places(&self, network: &Network) -> Result<Vec<Place>, OpError> {
        let mut places = Vec::new();
        for (index, after) in self.after.iter().enumerate() {
            let named = match after {
                After::Token(token) => token.places(network),
                After::Certificate(certificate) => certificate.place(network).map(|place| vec![place]),
            };
            places.extend(named.map_err(|problem| OpError::invalid(format_args!("after[{index}]"), problem))?);
        }
        Ok(places)
    }
}

/// A pool name in Unicode's composed form.
pub fn nfc(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc(name) { Cow::Borrowed(name) } else { Cow::Owned(name.nfc().collect()) }
}

fn take<T: DeserializeOwned>(fields: &mut Map<String, Value>, name: &str) -> Result<Option<T>, OpError> {
    let value = fields.remove(name).unwrap_or(Value::Null);
    serde_json::from_value(value).map_err(|error| OpError::invalid(name, error))
}

// Serde's own handling of the tag would buffer the body and lose the path of an error.
fn operation(name: &str, fields: Value) -> Result<Operation, OpError> {
    Ok(match name {
        "book" => Operation::Book(body(&fields)?),
        "cancel" => Operation::Cancel(body(&fields)?),
        "confirm" => Operation::Confirm(body(&fields)?),
        "stock" => Operation::Stock(body(&fields)?),
        "move" => Operation::Move(body(&fields)?),
        "withdraw" => Operation::Withdraw(body(&fields)?),
        "retire" => Operation::Retire(body(&fields)?),
        "admit_account" => Operation::AdmitAccount(body(&fields)?),
        "limit_account" => Operation::LimitAccount(body(&fields)?),
        "suspend_account" => Operation::SuspendAccount(body(&fields)?),
        "rotate_operator" => Operation::RotateOperator(body(&fields)?),
        "set_validators" => Operation::SetValidators(body(&fields)?),
        "read_pool" => Operation::ReadPool(body(&fields)?),
        "read_booking" => Operation::ReadBooking(body(&fields)?),
        "search" => Operation::Search(body(&fields)?),
        "feed" => Operation::Feed(body(&fields)?),
        _ => return Err(OpError::invalid("op", format_args!("{name:.64} is no operation"))),
    })
}

fn body<T: DeserializeOwned>(fields: &Value) -> Result<T, OpError> {
    // Tracking the path allocates for every field, so only a failed parse pays for it.
    T::deserialize(fields).or_else(|_| serde_path_to_error::deserialize(fields)).map_err(|error| {
        let (path, problem) = (error.path().to_string(), error.inner().to_string());
        match problem.strip_prefix("missing field `").and_then(|rest| rest.strip_suffix('`')) {
            Some(field) if path == "." => OpError::invalid(field, "is missing"),
            Some(field) => OpError::invalid(field, "is missing").within(path),
            None => OpError::invalid(format_args!("{path:.200}"), format_args!("{problem:.300}")),
        }
    })
}
