//! Parses a client's JSON, so that every error names its field.

use std::borrow::Cow;

use chimera_types::Network;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use crate::limits::*;
use crate::scan::scan;
use crate::validate::within;
use crate::{Certificate, ErrorCode, OpError, Operation, Place, Places, Token};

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

/// A request's fields besides its operation, as they were given.
#[derive(Default)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub(crate) struct Options {
    /// How long to wait for the answer, before it is `pending` or `behind`.
    pub wait_ms: Option<u64>,
    pub assurance: Option<Assurance>,
    /// For reads only.
    pub consistency: Option<Consistency>,
    /// For reads only.
    pub after: Option<Vec<After>>,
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
        if json.len() <= OPERATION_BYTES_MAX {
            return Request::parse_any(json);
        }
        let parsed = (json.len() <= READ_BYTES_MAX).then(|| Request::parse_any(json));
        parsed.and_then(Result::ok).filter(|request| request.op.is_read()).ok_or_else(Request::too_large)
    }

    pub fn too_large() -> OpError {
        let message =
            format!("an operation takes at most {OPERATION_BYTES_MAX} bytes, and a valid read {READ_BYTES_MAX}");
        OpError::new(ErrorCode::TooLarge, message)
    }

    fn parse_any(json: &[u8]) -> Result<Request, OpError> {
        if let Some((op, options)) = scan(json) {
            return Request::checked(op, options);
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
        let (consistency, after) = (take(&mut fields, "consistency")?, take(&mut fields, "after")?);
        Request::checked(body(&name, &Value::Object(fields))?, Options { wait_ms, assurance, consistency, after })
    }

    fn checked(
        mut op: Operation,
        Options { wait_ms, assurance, consistency, after }: Options,
    ) -> Result<Request, OpError> {
        op.for_each_pool_name(|name| {
            if let Cow::Owned(normal) = nfc(name) {
                *name = normal;
            }
        });
        op.validate()?;

        if !op.is_read() && (consistency.is_some() || after.is_some()) {
            return Err(OpError::invalid(if after.is_some() { "after" } else { "consistency" }, "is for reads only"));
        }
        within("wait_ms", wait_ms.unwrap_or(0) as usize, WAIT)?;
        let after = after.unwrap_or_default();
        within("after", after.len(), AFTER)?;
        Ok(Request { op, wait_ms, assurance, consistency, after })
    }

    pub fn wait_ms(&self) -> u64 {
        self.wait_ms.unwrap_or(WAIT_MS_DEFAULT)
    }

    /// The places, in any partition, that `after` names.
    pub fn places(&self, network: &Network) -> Result<Places, OpError> {
        let mut places = Places::new();
        for (index, after) in self.after.iter().enumerate() {
            let invalid = |problem| OpError::invalid(format_args!("after[{index}]"), problem);
            match after {
                After::Token(token) => places.extend(token.places_that(Place::may_fit, network).map_err(invalid)?),
                After::Certificate(certificate) => places.push(certificate.place(network).map_err(invalid)?),
            }
        }
        Ok(places)
    }
}

/// A pool name in Unicode's composed form.
pub fn nfc(name: &str) -> Cow<'_, str> {
    // Nothing composes or decomposes below U+0300, whose first byte this is.
    const FIRST_COMBINING: u8 = 0xcc;
    if name.bytes().fold(0, u8::max) < FIRST_COMBINING || is_nfc(name) {
        Cow::Borrowed(name)
    } else {
        Cow::Owned(name.nfc().collect())
    }
}

fn take<T: DeserializeOwned>(fields: &mut Map<String, Value>, name: &str) -> Result<Option<T>, OpError> {
    let value = fields.remove(name).unwrap_or(Value::Null);
    serde_json::from_value(value).map_err(|error| OpError::invalid(name, error))
}

fn body(name: &str, fields: &Value) -> Result<Operation, OpError> {
    let explain = |_| {
        // Tracking the path allocates for every field, so only a failed parse pays for it.
        let mut track = serde_path_to_error::Track::new();
        let tracked = Operation::named(name, serde_path_to_error::Deserializer::new(fields, &mut track));
        tracked.map_err(|error| fault(&track.path().to_string(), &error.to_string()))
    };
    let op = Operation::named(name, fields).or_else(explain)?;
    op.ok_or_else(|| OpError::invalid("op", format_args!("{name:.64} is no operation")))
}

fn fault(path: &str, problem: &str) -> OpError {
    match problem.strip_prefix("missing field `").and_then(|rest| rest.strip_suffix('`')) {
        Some(field) if path == "." => OpError::invalid(field, "is missing"),
        Some(field) => OpError::invalid(field, "is missing").within(path),
        None => OpError::invalid(format_args!("{path:.200}"), format_args!("{problem:.300}")),
    }
}
