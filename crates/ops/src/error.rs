use std::fmt::Display;

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    Invalid,
    TooLarge,
    Unauthorized,
    KeyReused,
    Overloaded,
    PartitionUnavailable,
    Behind,
    CursorPruned,
    AccountFull,
}

impl ErrorCode {
    pub fn http_status(self) -> u16 {
        match self {
            ErrorCode::Invalid => 400,
            ErrorCode::Unauthorized => 401,
            ErrorCode::AccountFull => 403,
            ErrorCode::CursorPruned => 410,
            ErrorCode::TooLarge => 413,
            ErrorCode::KeyReused => 422,
            ErrorCode::Overloaded => 429,
            ErrorCode::PartitionUnavailable | ErrorCode::Behind => 503,
        }
    }

    /// Whether the same request may succeed later, so that the answer carries `Retry-After`.
    pub fn is_transient(self) -> bool {
        matches!(self, ErrorCode::Overloaded | ErrorCode::PartitionUnavailable | ErrorCode::Behind)
    }
}

/// Why an attempt changed nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[error("{message}")]
pub struct OpError {
    pub code: ErrorCode,
    pub message: String,
    /// The path of the field at fault, such as `legs[1].count`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
}

impl OpError {
    pub fn key_reused() -> OpError {
        OpError::new(ErrorCode::KeyReused, "this key was first used for another operation")
    }

    pub fn new(code: ErrorCode, message: impl Into<String>) -> OpError {
        OpError { code, message: message.into(), field: None }
    }

    pub fn invalid(field: impl Display, problem: impl Display) -> OpError {
        OpError { code: ErrorCode::Invalid, message: format!("{field}: {problem}"), field: Some(field.to_string()) }
    }

    /// Moves the error's field inside `parent`.
    pub(crate) fn within(self, parent: impl Display) -> OpError {
        let field = self.field.map(|field| format!("{parent}.{field}"));
        OpError { code: self.code, message: format!("{parent}.{}", self.message), field }
    }
}
