//! HTTP and HTTPS requests to one gateway, with limits on size and time.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use chimera_ops::Outcome;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Method, Request, Response, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};

use crate::names::Resolver;
use crate::trust::tls_config;
use crate::{Config, Error, lock};

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(3);
/// Less than a load balancer's usual 60 s, so that no request meets a connection just as that is closed.
const IDLE_MAX: Duration = Duration::from_secs(50);
/// A closed connection keeps its port for a minute. At this pace a client's 500 take about half of Linux's 28,000.
const RECONNECT_GAP_MIN: Duration = Duration::from_secs(2);
/// Leaves room for a whole answer of `/v1/sets`.
const RESPONSE_BYTES_MAX: usize = 256 << 20;
/// The largest outcome, a move that lists four million units, takes about 25 MB.
const LINE_BYTES_MAX: usize = 64 << 20;

pub(crate) const STREAM_PATH: &str = "/v1/stream?share_proofs=true";
pub(crate) const STREAM_TYPE: &str = "application/jsonl";

pub(crate) type Body = UnsyncBoxBody<Bytes, Infallible>;

type Pool = hyper_util::client::legacy::Client<HttpsConnector<HttpConnector<Resolver>>, Body>;

/// Makes single requests that nothing verifies or repeats, for tools that judge the answers themselves.
#[derive(Clone)]
pub struct Connections {
    connector: HttpsConnector<HttpConnector<Resolver>>,
    pool: Pool,
    /// When it took another's place, if it did.
    renewed_at: Option<Instant>,
}

impl Connections {
    /// Without `ca_pem`, the system's certificate authorities are loaded if some URL `is_secure`.
    pub fn new(ca_pem: Option<&[u8]>, is_secure: bool) -> Result<Connections, Error> {
        let mut tcp = HttpConnector::new_with_resolver(Resolver);
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_WAIT_MAX));
        let tls = tls_config(ca_pem, is_secure)?;
        let builder = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1();
        Ok(Connections::over(builder.wrap_connector(tcp)))
    }

    fn over(connector: HttpsConnector<HttpConnector<Resolver>>) -> Connections {
        let pool = hyper_util::client::legacy::Client::builder(TokioExecutor::new())
            .pool_idle_timeout(IDLE_MAX)
            .pool_timer(TokioTimer::new())
            .build(connector.clone());
        Connections { connector, pool, renewed_at: None }
    }

    /// Posts `json`, and returns the answer's body whatever its status.
    pub async fn post(&self, url: &str, path: &str, token: &str, json: Bytes, wait: Duration) -> Result<Bytes, Error> {
        Ok(self.at(url, token)?.call(0, path, Some(json), wait).await?.body)
    }

    /// Fails unless the status is one of success.
    pub async fn get(&self, url: &str, path: &str, token: &str, wait: Duration) -> Result<Bytes, Error> {
        let Reply { status, body, .. } = self.at(url, token)?.call(0, path, None, wait).await?;
        match status.is_success() {
            true => Ok(body),
            false => Err(Error::Rejected { status: status.as_u16(), message: String::from_utf8_lossy(&body).into() }),
        }
    }

    fn at(&self, url: &str, token: &str) -> Result<Http, Error> {
        Ok(Http {
            connections: [Mutex::new(self.clone())].into(),
            urls: [base_url(url)?].into(),
            authorization: bearer(token)?,
        })
    }
}

/// The gateways of a client, by number, and its credentials for them.
#[derive(Clone)]
pub(crate) struct Http {
    connections: Arc<[Mutex<Connections>]>,
    urls: Arc<[String]>,
    authorization: HeaderValue,
}

pub(crate) struct Reply {
    pub status: StatusCode,
    pub retry_after: Option<Duration>,
    pub body: Bytes,
}

impl Http {
    pub fn new(config: &Config) -> Result<Http, Error> {
        let urls = config.gateways.iter().map(|url| base_url(url)).collect::<Result<Arc<[_]>, _>>()?;
        if urls.is_empty() {
            return Err(Error::Config("no gateway is given".into()));
        }
        let is_secure = urls.iter().any(|url| url.starts_with("https:"));
        let Connections { connector, .. } = Connections::new(config.ca_pem.as_deref(), is_secure)?;
        let connections = urls.iter().map(|_| Mutex::new(Connections::over(connector.clone()))).collect();
        Ok(Http { connections, urls, authorization: bearer(&config.token)? })
    }

    pub fn with_token(&self, token: &str) -> Result<Http, Error> {
        Ok(Http { authorization: bearer(token)?, ..self.clone() })
    }

    pub fn gateway_count(&self) -> usize {
        self.urls.len()
    }

    /// Gives later requests new connections, which a load balancer may lead to another process. Open requests go on.
    pub fn reconnect(&self, gateway: usize) {
        let mut connections = lock(&self.connections[gateway]);
        if connections.renewed_at.is_none_or(|at| at.elapsed() >= RECONNECT_GAP_MIN) {
            *connections =
                Connections { renewed_at: Some(Instant::now()), ..Connections::over(connections.connector.clone()) };
        }
    }

    pub fn has_reconnected_since(&self, gateway: usize, then: Instant) -> bool {
        lock(&self.connections[gateway]).renewed_at > Some(then)
    }

    pub fn unreachable(&self, gateway: usize, cause: impl std::fmt::Display) -> Error {
        Error::Unreachable { url: self.urls[gateway].clone(), cause: cause.to_string() }
    }

    pub fn silent(&self, gateway: usize, wait: Duration) -> Error {
        self.unreachable(gateway, format!("silent for {wait:?}"))
    }

    pub fn stray(&self, gateway: usize, line: &[u8]) -> Error {
        self.unreachable(gateway, format_args!("it answered no request: {:.200}", String::from_utf8_lossy(line)))
    }

    pub fn outcome_in(&self, gateway: usize, reply: &Reply) -> Result<Outcome, Error> {
        let garbled = |error| self.unreachable(gateway, format!("HTTP {} without an outcome: {error}", reply.status));
        serde_json::from_slice(&reply.body).map_err(garbled)
    }

    /// One line of a stream, and the number of its request.
    pub fn outcome_in_line(&self, gateway: usize, line: &[u8]) -> Result<(u64, Outcome), Error> {
        let text = std::str::from_utf8(line).map_err(|error| self.unreachable(gateway, error))?;
        let mut outcome: Outcome = serde_json::from_str(text).map_err(|error| self.unreachable(gateway, error))?;
        Ok((outcome.line.take().ok_or_else(|| self.stray(gateway, line))?, outcome))
    }

    /// A failure with all of its causes, since hyper's outermost says little.
    pub fn broken(&self, gateway: usize, error: &dyn std::error::Error) -> Error {
        let causes = std::iter::successors(Some(error), |error| error.source()).map(ToString::to_string);
        self.unreachable(gateway, causes.collect::<Vec<_>>().join(": "))
    }

    /// Starts a request, and returns once the response's headers are in.
    pub async fn open(
        &self,
        gateway: usize,
        path: &str,
        content: Option<(&'static str, Body)>,
    ) -> Result<Response<Incoming>, Error> {
        let request =
            Request::builder().uri(format!("{}{path}", self.urls[gateway])).header(AUTHORIZATION, &self.authorization);
        let request = match content {
            Some((media_type, body)) => request.method(Method::POST).header(CONTENT_TYPE, media_type).body(body),
            None => request.body(Body::default()),
        };
        let request = request.map_err(|error| Error::Config(format!("cannot request {path:?}: {error}")))?;
        let response = lock(&self.connections[gateway]).pool.request(request);
        response.await.map_err(|error| self.broken(gateway, &error))
    }

    pub async fn collect(&self, gateway: usize, response: Response<Incoming>) -> Result<Reply, Error> {
        let (head, body) = response.into_parts();
        let body = Limited::new(body, RESPONSE_BYTES_MAX).collect().await;
        let seconds = head.headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        Ok(Reply {
            status: head.status,
            retry_after: seconds.map(|seconds| Duration::from_secs(seconds.into())),
            body: body.map_err(|error| self.broken(gateway, &*error))?.to_bytes(),
        })
    }

    /// A POST of `json`, or else a GET.
    pub async fn call(&self, gateway: usize, path: &str, json: Option<Bytes>, wait: Duration) -> Result<Reply, Error> {
        let content = json.map(|json| ("application/json", Full::new(json).boxed_unsync()));
        let exchange = async { self.collect(gateway, self.open(gateway, path, content).await?).await };
        tokio::time::timeout(wait, exchange).await.map_err(|_| self.silent(gateway, wait))?
    }
}

/// The response of a stream.
pub(crate) struct Lines<'a> {
    http: &'a Http,
    gateway: usize,
    body: Incoming,
    partial: BytesMut,
}

impl<'a> Lines<'a> {
    pub fn new(http: &'a Http, gateway: usize, response: Response<Incoming>) -> Lines<'a> {
        Lines { http, gateway, body: response.into_body(), partial: BytesMut::new() }
    }

    /// One or more complete lines. The end of the response is an error, for whoever still waits.
    pub async fn next(&mut self) -> Result<Bytes, Error> {
        while let Some(frame) = self.body.frame().await {
            let frame = frame.map_err(|error| self.http.broken(self.gateway, &error))?;
            let Ok(data) = frame.into_data() else { continue };
            match memchr::memrchr(b'\n', &data) {
                Some(end) if self.partial.is_empty() => {
                    self.partial.extend_from_slice(&data[end + 1..]);
                    return Ok(data.slice(..end));
                }
                Some(end) => {
                    let length = self.partial.len() + end + 1;
                    self.partial.extend_from_slice(&data);
                    return Ok(self.partial.split_to(length).freeze());
                }
                None if self.partial.len() > LINE_BYTES_MAX => {
                    return Err(self.http.unreachable(self.gateway, "it sent an endless line"));
                }
                None => self.partial.extend_from_slice(&data),
            }
        }
        Err(self.http.unreachable(self.gateway, "it ended the stream"))
    }

    /// Each line that isn't blank.
    pub fn split(lines: &[u8]) -> impl Iterator<Item = &[u8]> {
        let (mut start, ends) = (0, memchr::memchr_iter(b'\n', lines).chain([lines.len()]));
        let all = ends.map(move |end| &lines[std::mem::replace(&mut start, end + 1)..end]);
        all.filter(|line| !line.trim_ascii().is_empty())
    }
}

fn base_url(url: &str) -> Result<String, Error> {
    let usable = |uri: Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none();
    match url.parse().is_ok_and(usable) {
        true => Ok(url.trim_end_matches('/').into()),
        false => Err(Error::Config(format!("{url:?} is not an http:// or https:// URL"))),
    }
}

fn bearer(token: &str) -> Result<HeaderValue, Error> {
    let mut value = HeaderValue::try_from(format!("Bearer {token}"))
        .map_err(|_| Error::Config("the token holds a character that a header cannot".into()))?;
    value.set_sensitive(true);
    Ok(value)
}
