//! A gateway on loopback whose answers a test chooses.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{RawQuery, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use chimera_ops::{Directory, ErrorCode, OpError, Outcome, Request, SetHistory};
use chimera_types::Step;
use futures_util::StreamExt;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

pub const TOKEN: &str = "secret";

/// `None` leaves the request unanswered.
type Answer = dyn Fn(&Request) -> Option<Outcome> + Send + Sync;

#[derive(Clone)]
pub struct Gateway {
    pub url: String,
    answer: Arc<Answer>,
    received: Arc<Mutex<Vec<Request>>>,
    streams: Arc<AtomicUsize>,
    pub sets: Arc<Mutex<SetHistory>>,
    /// How often the sets were asked for, and how long each answer takes.
    pub fetches: Arc<Mutex<(usize, Duration)>>,
    pub steps: Arc<Mutex<Vec<Step>>>,
    pub directory: Arc<Mutex<Option<Directory>>>,
}

impl Gateway {
    pub async fn start(answer: impl Fn(&Request) -> Option<Outcome> + Send + Sync + 'static) -> Gateway {
        Gateway::serve(TcpListener::bind("127.0.0.1:0").await.unwrap(), "http", Arc::new(answer))
    }

    /// Also returns its self-signed certificate.
    pub async fn start_https(
        answer: impl Fn(&Request) -> Option<Outcome> + Send + Sync + 'static,
    ) -> (Gateway, String) {
        let issued = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let key = rustls::pki_types::PrivateKeyDer::Pkcs8(issued.signing_key.serialize_der().into());
        let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![issued.cert.der().clone()], key);
        let listener = Tls(TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(config.unwrap()).into());
        (Gateway::serve(listener, "https", Arc::new(answer)), issued.cert.pem())
    }

    /// Takes connections and closes them at once.
    pub async fn broken() -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move { while listener.accept().await.is_ok() {} });
        url
    }

    fn serve(listener: impl axum::serve::Listener<Addr = SocketAddr>, scheme: &str, answer: Arc<Answer>) -> Gateway {
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let (received, streams, sets, fetches, steps, directory) = Default::default();
        let gateway = Gateway { url, answer, received, streams, sets, fetches, steps, directory };
        let directory = |State(gateway): State<Gateway>| async move { Json(gateway.directory.lock().unwrap().clone()) };
        let routes = Router::new().route("/v1/ops", post(one)).route("/v1/stream", post(many));
        let routes = routes.route("/v1/sets", get(history)).route("/v1/sets/step", get(step));
        let routes = routes.route("/v1/directory", get(directory));
        tokio::spawn(axum::serve(listener, routes.with_state(gateway.clone())).into_future());
        gateway
    }

    pub fn received(&self) -> Vec<Request> {
        self.received.lock().unwrap().clone()
    }

    pub fn streams(&self) -> usize {
        self.streams.load(Relaxed)
    }

    fn answer(&self, json: &[u8]) -> Option<Outcome> {
        let request = Request::parse(json).unwrap();
        self.received.lock().unwrap().push(request.clone());
        (self.answer)(&request)
    }
}

pub fn error(code: ErrorCode) -> Outcome {
    Outcome::error(None, OpError::new(code, "no"))
}

fn respond(outcome: Outcome) -> Response {
    (StatusCode::from_u16(outcome.http_status()).unwrap(), Json(outcome)).into_response()
}

fn lacks_token(headers: &HeaderMap) -> bool {
    headers["authorization"] != format!("Bearer {TOKEN}")
}

async fn history(State(gateway): State<Gateway>) -> Json<SetHistory> {
    gateway.fetches.lock().unwrap().0 += 1;
    let delay = gateway.fetches.lock().unwrap().1;
    tokio::time::sleep(delay).await;
    Json(gateway.sets.lock().unwrap().clone())
}

async fn step(State(gateway): State<Gateway>, RawQuery(query): RawQuery) -> Json<Option<Step>> {
    let is_asked = |step: &&Step| query.as_ref().unwrap().ends_with(&format!("epoch={}", step.id().epoch));
    Json(gateway.steps.lock().unwrap().iter().find(is_asked).cloned())
}

async fn one(State(gateway): State<Gateway>, headers: HeaderMap, json: Bytes) -> Response {
    match if lacks_token(&headers) { Some(error(ErrorCode::Unauthorized)) } else { gateway.answer(&json) } {
        Some(outcome) => respond(outcome),
        None => std::future::pending().await,
    }
}

/// Sends each proof once, and cuts its answers into pieces that ignore the ends of lines.
async fn many(State(gateway): State<Gateway>, headers: HeaderMap, body: Body) -> Response {
    if lacks_token(&headers) {
        return respond(error(ErrorCode::Unauthorized));
    }
    gateway.streams.fetch_add(1, Relaxed);
    let (mut unread, mut line, mut proven) = (Vec::new(), 0, HashSet::new());
    let pieces = body.into_data_stream().flat_map(move |chunk| {
        let mut text = Vec::new();
        unread.extend_from_slice(&chunk.unwrap_or_default());
        while let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
            if let Some(mut outcome) = gateway.answer(unread.drain(..=end).as_slice()) {
                if let Some(certificate) = &mut outcome.certificate {
                    certificate.proof.take_if(|_| !proven.insert(certificate.block));
                }
                serde_json::to_writer(&mut text, &Outcome { line: Some(line), ..outcome }).unwrap();
                text.push(b'\n');
            }
            line += 1;
        }
        futures_util::stream::iter(text.chunks(777).map(<[u8]>::to_vec).map(Ok::<_, axum::Error>).collect::<Vec<_>>())
    });
    Body::from_stream(pieces).into_response()
}

struct Tls(TcpListener, TlsAcceptor);

impl axum::serve::Listener for Tls {
    type Io = tokio_rustls::server::TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            let (tcp, address) = self.0.accept().await.unwrap();
            if let Ok(tls) = self.1.accept(tcp).await {
                return (tls, address);
            }
        }
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
