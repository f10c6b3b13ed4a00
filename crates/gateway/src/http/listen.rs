//! Accepts connections, plain or TLS, and serves HTTP/1.1 and HTTP/2 on them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use futures_util::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper::Version;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::ending::{Loan, lend};
use super::seats::{Seat, Seats};
use crate::shared::Drain;

const HTTP2_STREAMS_MAX: u32 = 1_024;
/// A connection's window is that of all its streams, so that one which isn't being read holds up no other.
const HTTP2_STREAM_WINDOW: u32 = 1 << 20;
/// The longest head of a request, and so the most that is buffered for an HTTP/1 connection each way.
const HEAD_BYTES_MAX: usize = 64 << 10;
/// What a request takes besides its headers' text and its body: its task and state, and for each header an entry.
const REQUEST_BYTES: usize = 4 << 10;
const HEADER_BYTES: usize = 128;
/// For a handshake. Any other client that is silent for this long is probed.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Between HTTP/1 requests. A load balancer must be the one to close an idle connection, or a request could be lost on
/// its way, and common ones keep theirs for 60 to 600 s.
const IDLE_MAX: Duration = Duration::from_secs(620);
/// How long the rest of a request is still read after its answer. nginx waits as long.
const LINGER_MAX: Duration = Duration::from_secs(30);
/// The same, once the connection has to make room or the process stops.
const LEAVING_MAX: Duration = Duration::from_millis(500);
/// Accepting fails when the process has run out of descriptors, which takes a while to pass.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

pub struct Listener {
    pub tls: Option<TlsAcceptor>,
    pub router: Router,
    pub seats: Arc<Seats>,
    pub drain: Arc<Drain>,
}

impl Listener {
    /// Gives each connection to the worker that has the fewest, for good: tasks that move between threads cost more in
    /// wake-ups and cold caches than the balance is worth.
    pub async fn serve(self, listener: TcpListener, workers: Vec<Handle>) {
        let (this, workers) = (Arc::new(self), workers.into_iter().map(Arc::new).collect::<Vec<_>>());
        loop {
            let socket = match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
                Ok(socket) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(ACCEPT_RETRY).await;
                    continue;
                }
            };
            let seat = this.seats.take().await;
            let Some(worker) = workers.iter().min_by_key(|worker| Arc::strong_count(worker)) else { return };
            let (this, load) = (this.clone(), worker.clone());
            worker.spawn(async move {
                tokio::select! {
                    () = seat.evicted() => {}
                    ended = this.greet(socket, &seat) => if let Err(error) = ended {
                        tracing::debug!(%error, "a client's connection failed");
                    },
                }
                drop(load);
            });
        }
    }

    async fn greet(&self, socket: std::net::TcpStream, seat: &Arc<Seat>) -> Result<(), axum::BoxError> {
        let socket = TcpStream::from_std(socket)?;
        socket.set_nodelay(true)?;
        // An open stream has no time limit, so only the kernel can tell that its client's machine has gone.
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, SILENCE_MAX)?;
        sockopt::set_tcp_keepintvl(&socket, SILENCE_MAX / 10)?;
        let (socket, loan) = lend(socket);
        match &self.tls {
            Some(tls) => self.converse(timeout(SILENCE_MAX, tls.accept(socket)).await??, loan, seat).await,
            None => self.converse(socket, loan, seat).await,
        }
    }

    async fn converse(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        loan: Loan,
        seat: &Arc<Seat>,
    ) -> Result<(), axum::BoxError> {
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HEAD_BYTES_MAX);
        http.http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(SILENCE_MAX)
            .max_header_list_size(HEAD_BYTES_MAX as u32)
            .max_concurrent_streams(HTTP2_STREAMS_MAX)
            .initial_stream_window_size(HTTP2_STREAM_WINDOW)
            .initial_connection_window_size(HTTP2_STREAM_WINDOW * HTTP2_STREAMS_MAX);
        let (router, place) = (TowerToHyperService::new(self.router.clone()), Arc::downgrade(seat));
        let (holder, marks) = (seat.holder().clone(), loan.marks.clone());
        let service = service_fn(move |mut request: hyper::Request<_>| {
            let (held, place, version) = (holder.hold(head_bytes(&request)), place.clone(), request.version());
            marks.is_unframed.fetch_or(version == Version::HTTP_10, Relaxed);
            request.extensions_mut().insert(place.clone());
            router.call(request).map_ok(move |response| {
                place.upgrade().filter(|_| version == Version::HTTP_2).inspect(|seat| seat.note_multiplexed_answer());
                response.map(|body| body.map_frame(move |frame| frame.map_data(|data| held.attach(data))))
            })
        });
        let mut connection = Box::pin(http.serve_connection(TokioIo::new(socket), service));
        // One that comes while the process drains has a moment for its request, so that `/readyz` can say why.
        let grace = if self.drain.admit().is_ok() { Duration::ZERO } else { LEAVING_MAX };
        let must_leave = async || {
            tokio::select! {
                () = self.drain.begun().then(|()| sleep(grace)) => {}
                () = seat.asked_to_leave() => {}
            }
        };
        tokio::select! {
            ended = &mut connection => {
                drop(connection);
                // One that has broken off ends at once, since its client may be waiting for more.
                if loan.marks.is_shut_down.load(Relaxed) {
                    tokio::select! {
                        _ = timeout(LINGER_MAX, loan.discard_input()) => {}
                        () = must_leave().then(|()| sleep(LEAVING_MAX)) => {}
                    }
                }
                ended
            }
            () = must_leave() => {
                connection.as_mut().graceful_shutdown();
                let ended = connection.await;
                let _ = timeout(LEAVING_MAX, loan.discard_input()).await;
                ended
            }
        }
    }
}

fn head_bytes<B>(request: &hyper::Request<B>) -> usize {
    let headers = request.headers().iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    REQUEST_BYTES + request.uri().path_and_query().map_or(0, |target| target.as_str().len()) + headers.sum::<usize>()
}
