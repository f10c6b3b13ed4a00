//! The routes. The OpenAPI document is generated from them.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use chimera_ops::limits::READ_BYTES_MAX;
use chimera_ops::{ErrorCode, OpError, Outcome, Request};
use futures_util::{StreamExt, TryStreamExt};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use serde::{Deserialize, Serialize};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::caller::{Caller, Failure, JSON, error_json, identify, respond};
use super::metrics::exposition;
use super::render::Renderer;
use super::session::Session;
use super::{console, sets, status, stream};
use crate::budget::Holder;
use crate::reply::Class;
use crate::status::Status;

const BODY_WAIT_MAX: Duration = Duration::from_secs(30);
/// A stream's request that states a length up to this is received before any of it is answered.
const WHOLE_STREAM_BYTES_MAX: usize = 16 << 20;
const JSON_LINES: &str = "application/x-ndjson";
pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(OpenApi)]
#[openapi(info(title = "Chimera", description = "Books items on separate ledgers as one atomic bundle."))]
struct Document;

fn documented() -> OpenApiRouter<Arc<Api>> {
    let mut document = Document::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", bearer);
    OpenApiRouter::with_openapi(document)
        .routes(routes!(operate))
        .routes(routes!(operate_many))
        .routes(routes!(get_status))
        .routes(routes!(sets::get_sets))
        .routes(routes!(sets::get_step))
        .routes(routes!(sets::get_checkpoint))
        .routes(routes!(super::sets::get_directory))
        .routes(routes!(get_me))
        .routes(routes!(healthz))
        .routes(routes!(readyz))
        .routes(routes!(metrics))
        .routes(routes!(openapi))
}

pub fn router(api: Arc<Api>) -> Router {
    let missing = async || respond(404, error_json(OpError::new(ErrorCode::Invalid, "there is no such route")));
    Router::from(documented()).fallback(missing).with_state(api).merge(console::router())
}

/// Runs one operation.
#[utoipa::path(post, path = "/v1/ops", security(("bearer" = [])), request_body = Request, responses(
    (status = 200, description = "A write is committed, or a read is answered", body = Outcome),
    (status = 202, description = "Not known within `wait_ms`: repeat the same request", body = Outcome),
    (status = 400, description = "`invalid`", body = Outcome),
    (status = 401, description = "`unauthorized`", body = Outcome),
    (status = 403, description = "`account_full`", body = Outcome),
    (status = 409, description = "Refused, with a certificate", body = Outcome),
    (status = 410, description = "`cursor_pruned`", body = Outcome),
    (status = 413, description = "`too_large`", body = Outcome),
    (status = 422, description = "`key_reused`", body = Outcome),
    (status = 429, description = "`overloaded`", body = Outcome, headers(("Retry-After" = u32))),
    (status = 503, description = "`partition_unavailable` or `behind`", body = Outcome, headers(("Retry-After" = u32))),
))]
async fn operate(State(api): State<Arc<Api>>, caller: Caller, body: Body) -> Response {
    let body = tokio::time::timeout(BODY_WAIT_MAX, receive(body, READ_BYTES_MAX, &caller.holder));
    let body = match api.shared.drain.receive(body).await {
        Ok(body) => body,
        Err(stopping) => return Failure::from(stopping).into_response(),
    };
    let mut session = Session::new(api.clone(), caller, Renderer::for_one(api));
    session.take(|intake, received| {
        *received = 1;
        match body {
            Ok(Ok(body)) => intake.take(0, &body),
            Ok(Err(error)) if error.is::<LengthLimitError>() => intake.refuse_too_large(0),
            Err(_) => {
                let late = OpError::new(ErrorCode::Overloaded, "the body did not arrive in time; send it again");
                intake.refuse(0, Class::Unparsed, None, late)
            }
            Ok(Err(_)) => intake.refuse(
                0,
                Class::Unparsed,
                None,
                OpError::new(ErrorCode::Invalid, "the body did not arrive whole"),
            ),
        }
    });
    loop {
        session.mailbox.arrival().await;
        if session.mailbox.is_broken() {
            let failure = futures_util::stream::iter([Err::<Vec<u8>, _>("the request was given up")]);
            return (StatusCode::INTERNAL_SERVER_ERROR, Body::from_stream(failure)).into_response();
        }
        let mut json = Vec::new();
        if let Some(status) = session.answer(&mut session.mailbox.take().into_iter(), &mut json, usize::MAX) {
            return respond(status, json);
        }
    }
}

/// Copies each part as it comes, since a short one can keep a whole buffer of the connection alive.
async fn receive(body: Body, bytes_max: usize, holder: &Arc<Holder>) -> Result<Vec<u8>, axum::BoxError> {
    let (mut parts, mut whole, mut held) =
        (Limited::new(body, bytes_max).into_data_stream(), Vec::new(), holder.hold(0));
    while let Some(part) = parts.try_next().await? {
        whole.extend_from_slice(&part);
        held.set(whole.capacity());
    }
    Ok(whole)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StreamOptions {
    /// Leaves `proof` out of a certificate when the last proof that the stream carried for its `block` serves.
    #[serde(default)]
    share_proofs: bool,
}

/// Runs one operation for each line, and sends each outcome when it is ready.
#[utoipa::path(post, path = "/v1/stream", security(("bearer" = [])), params(StreamOptions),
    request_body(content = String, content_type = "application/x-ndjson"),
    responses(
        (status = 200, description = "An outcome on each line", body = String, content_type = "application/x-ndjson"),
        (status = 400, description = "`invalid`", body = Outcome),
        (status = 401, description = "`unauthorized`", body = Outcome),
        (status = 429, description = "`overloaded`", body = Outcome, headers(("Retry-After" = u32))),
        (status = 503, description = "`partition_unavailable`", body = Outcome, headers(("Retry-After" = u32))),
))]
async fn operate_many(
    State(api): State<Arc<Api>>,
    caller: Caller,
    options: Result<Query<StreamOptions>, QueryRejection>,
    asked: HeaderMap,
    mut body: Body,
) -> Result<impl IntoResponse, Failure> {
    let Query(StreamOptions { share_proofs }) = options?;
    let length = body.size_hint().exact();
    if length.is_some_and(|length| length <= WHOLE_STREAM_BYTES_MAX as u64) {
        // A proxy such as nginx sends no more of a request once it has the response's head.
        let whole = api.shared.drain.receive(receive(body, WHOLE_STREAM_BYTES_MAX, &caller.holder)).await?;
        body = Body::from_stream(futures_util::stream::iter([whole]));
    } else if asked.contains_key(header::EXPECT) {
        // `100 Continue` goes out when the body is first read, and only before the response.
        let (first, rest) = api.shared.drain.receive(body.into_data_stream().into_future()).await?;
        body = Body::from_stream(futures_util::stream::iter(first).chain(rest));
    }
    // Without the second, nginx holds answers back until it has a buffer full.
    let headers = [(header::CONTENT_TYPE, JSON_LINES), (HeaderName::from_static("x-accel-buffering"), "no")];
    Ok((headers, stream::open(api, caller, body, share_proofs, length.is_none())))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StatusOptions {
    /// Asks the validators of every partition, and not of a few dozen. With thousands, that can delay bookings.
    #[serde(default)]
    thorough: bool,
}

/// The partitions and ledgers, as this node sees them.
#[utoipa::path(get, path = "/v1/status", params(StatusOptions), security(("bearer" = [])), responses(
    (status = 200, description = "The status", body = Status),
    (status = 400, description = "`invalid`", body = Outcome),
    (status = 401, description = "`unauthorized`", body = Outcome),
))]
async fn get_status(
    State(api): State<Arc<Api>>,
    _: Caller,
    options: Result<Query<StatusOptions>, QueryRejection>,
) -> Result<impl IntoResponse, Failure> {
    let thorough = options?.thorough;
    let gather = async |api: Arc<Api>, thorough| {
        serde_json::to_vec(&status::gather(&api.router, thorough).await).expect("a status has a JSON form").into()
    };
    let status = api.surveys.status[usize::from(thorough)].get(|| gather(api.clone(), thorough)).await;
    Ok(([(header::CONTENT_TYPE, JSON)], status))
}

#[derive(Serialize, ToSchema)]
struct Me {
    /// The account that this node acts for, if any.
    account: Option<String>,
    /// Whether the token acts for that account.
    books: bool,
    /// The ledgers for whose operators it acts.
    operates: Vec<String>,
    /// The only writes that it may send, if it is limited to some.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    writes: Option<Vec<chimera_ops::OpKind>>,
    /// What the pools of all its operations must begin with, if it is limited to some.
    #[serde(skip_serializing_if = "Option::is_none")]
    prefix: Option<String>,
}

/// What the caller's token may do here.
#[utoipa::path(get, path = "/v1/me", security(("bearer" = [])), responses(
    (status = 200, description = "The token's roles", body = Me),
    (status = 401, description = "`unauthorized`", body = Outcome),
))]
async fn get_me(State(api): State<Arc<Api>>, Caller { roles, .. }: Caller) -> Json<Me> {
    let operates = roles.operator_of.iter().map(|&ledger| api.shared.network().ledger(ledger).name.clone());
    let (writes, prefix) = roles.limits.as_ref().map(|to| (to.writes.clone(), to.prefix.clone())).unwrap_or_default();
    Json(Me {
        account: api.shared.authority.account.clone(),
        books: roles.account,
        operates: operates.collect(),
        writes,
        prefix,
    })
}

/// Whether the process is alive.
#[utoipa::path(get, path = "/healthz", responses((status = 200, description = "Alive", body = String)))]
async fn healthz() -> &'static str {
    "ok\n"
}

/// Whether the node has caught up once, and should be sent requests.
#[utoipa::path(get, path = "/readyz", responses(
    (status = 200, description = "Ready", body = String),
    (status = 503, description = "Why it is not", body = String),
))]
async fn readyz(State(api): State<Arc<Api>>) -> (StatusCode, String) {
    let judge = async |api: Arc<Api>| api.router.readiness();
    match api.surveys.readiness.get(|| judge(api.clone())).await {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
    }
}

/// Metrics for Prometheus. Over HTTPS they need a token, since they count bookings.
#[utoipa::path(get, path = "/metrics", security((), ("bearer" = [])), responses(
    (status = 401, description = "`unauthorized`", body = Outcome),
    (status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text"),
))]
async fn metrics(State(api): State<Arc<Api>>, headers: HeaderMap) -> Result<impl IntoResponse, Failure> {
    if api.is_public {
        identify(&headers, &api)?;
    }
    let text = api.surveys.metrics.get(|| scrape(api.clone())).await;
    Ok(text.map(|text| ([(header::CONTENT_TYPE, OPEN_METRICS)], text)).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR))
}

async fn scrape(api: Arc<Api>) -> Result<Bytes, std::fmt::Error> {
    // If every validator called the roll at every scrape, each would have to connect to all the others.
    let is_gateway = api.shared.authority.is_gateway();
    let status = status::gather_calling(&api.router, |partition| is_gateway && !partition.is_opened()).await;
    api.metrics.note_uptime();
    exposition(&api.registry, &status, &api.shared).map(Bytes::from)
}

/// This document.
#[utoipa::path(get, path = "/openapi.json", responses((status = 200, description = "The document", body = Object)))]
async fn openapi() -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], openapi_document())
}

/// The JSON that `/openapi.json` serves.
pub fn openapi_document() -> &'static str {
    // Anybody may ask, and making it holds a worker up for milliseconds.
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        let mut document = serde_json::json!(documented().into_openapi());
        chimera_ops::constrain(&mut document["components"]["schemas"]);
        document.to_string()
    });
    &TEXT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_document_is_made_only_once() {
        let fetch = async || openapi().await.into_response().into_body().collect().await.unwrap().to_bytes();
        let (first, second) = (fetch().await, fetch().await);
        assert_eq!(first.as_ptr(), second.as_ptr());
    }
}
