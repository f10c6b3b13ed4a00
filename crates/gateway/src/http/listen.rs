//! Accepts connections, plain or TLS, and serves HTTP/1.1 and HTTP/2 on them.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::config::Tls;

/// Further connections wait in the kernel's queue.
const CONNECTIONS_MAX: usize = 8_192;
const HTTP2_STREAMS_MAX: u32 = 1_024;
/// For a handshake, for a request's headers, and between HTTP/1 requests. Any other silent client is then probed.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Accepting fails when the process has run out of descriptors, which takes a while to pass.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

pub fn acceptor(tls: &Tls) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(&tls.certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("reading the certificate {}", tls.certificate.display()))?;
    let read_key = || {
        // A group may read it, which is how certificate tools share a key with services.
        ensure!(
            std::fs::metadata(&tls.key)?.permissions().mode() & 0o007 == 0,
            "any user may read it; run chmod o= on it"
        );
        Ok(PrivateKeyDer::from_pem_file(&tls.key)?)
    };
    let key = read_key().with_context(|| format!("reading {}", tls.key.display()))?;
    let mut config =
        rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("the API's certificate and key do not fit")?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}

/// Gives each connection to the worker that has the fewest, for good: tasks that move between threads cost more in
/// wake-ups and cold caches than the balance is worth.
pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router, workers: Vec<Handle>) {
    let workers: Vec<_> = workers.into_iter().map(Arc::new).collect();
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    while let Ok(place) = places.clone().acquire_owned().await {
        let socket = match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        let Some(worker) = workers.iter().min_by_key(|worker| Arc::strong_count(worker)) else { return };
        let (tls, router, seat) = (tls.clone(), router.clone(), worker.clone());
        worker.spawn(async move {
            if let Err(error) = greet(socket, tls, router).await {
                tracing::debug!(%error, "a client's connection failed");
            }
            drop((place, seat));
        });
    }
}

async fn greet(socket: std::net::TcpStream, tls: Option<TlsAcceptor>, router: Router) -> Result<(), axum::BoxError> {
    let socket = TcpStream::from_std(socket)?;
    socket.set_nodelay(true)?;
    // An open stream has no time limit, so only the kernel can tell that its client's machine has gone.
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, SILENCE_MAX)?;
    sockopt::set_tcp_keepintvl(&socket, SILENCE_MAX / 10)?;
    match tls {
        Some(tls) => converse(timeout(SILENCE_MAX, tls.accept(socket)).await??, router).await,
        None => converse(socket, router).await,
    }
}

async fn converse(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
) -> Result<(), axum::BoxError> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new()).header_read_timeout(SILENCE_MAX);
    http.http2().timer(TokioTimer::new()).keep_alive_interval(SILENCE_MAX).max_concurrent_streams(HTTP2_STREAMS_MAX);
    http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(router)).await
}
