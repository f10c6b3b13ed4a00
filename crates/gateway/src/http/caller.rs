//! Who is calling, and the answers to requests that fail before they become operations.

use std::sync::{Arc, Weak};

use axum::extract::FromRequestParts;
use axum::extract::rejection::QueryRejection;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use chimera_admission::Client;
use chimera_ops::{ErrorCode, OpError, Outcome};

use super::api::Api;
use super::seats::Seat;
use super::tokens::{Credential, Roles};
use crate::budget::Holder;
use crate::errors::unauthorized;

pub const JSON: &str = "application/json";

/// A request that failed before it became an operation.
pub struct Failure(OpError);

impl From<OpError> for Failure {
    fn from(error: OpError) -> Failure {
        Failure(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        respond(self.0.code.http_status(), error_json(self.0))
    }
}

impl From<QueryRejection> for Failure {
    fn from(rejection: QueryRejection) -> Failure {
        Failure(OpError::invalid("query", rejection.body_text()))
    }
}

pub fn error_json(error: OpError) -> Vec<u8> {
    serde_json::to_vec(&Outcome::error(None, error)).expect("an outcome has a JSON form")
}

pub fn respond(status: u16, json: Vec<u8>) -> Response {
    let status = StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let mut response = (status, [(header::CONTENT_TYPE, HeaderValue::from_static(JSON))], json).into_response();
    let (name, value) = match status {
        StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => (header::RETRY_AFTER, "1"),
        _ => return response,
    };
    response.headers_mut().insert(name, HeaderValue::from_static(value));
    response
}

/// A client whose token this process knows.
pub struct Caller {
    pub credential: Credential,
    pub roles: Roles,
    pub client: Client,
    /// What its request makes the process hold counts here.
    pub holder: Arc<Holder>,
}

pub fn identify(headers: &HeaderMap, api: &Api) -> Result<(Roles, Credential), Failure> {
    let caller = || {
        let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let credential = scheme.eq_ignore_ascii_case("bearer").then(|| Credential::of(token.trim()))?;
        Some((api.keyring.roles(&credential)?, credential))
    };
    caller().ok_or_else(|| Failure(unauthorized("send a token of this node as `Authorization: Bearer TOKEN`")))
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Caller, Failure> {
        let (roles, credential) = identify(&parts.headers, api)?;
        // Each new connection would make the process wait a little longer.
        api.shared.drain.admit().map_err(Failure)?;
        match parts.extensions.get::<Weak<Seat>>().and_then(Weak::upgrade).filter(|seat| seat.admit_client()) {
            Some(seat) => Ok(Caller { credential, roles, client: seat.client(), holder: seat.holder().clone() }),
            None => Err(Failure(OpError::new(ErrorCode::Overloaded, "this node has too many connections"))),
        }
    }
}
