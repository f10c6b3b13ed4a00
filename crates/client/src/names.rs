//! Looks up gateways' names, at times when the process isn't forking.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{PoisonError, RwLock, RwLockWriteGuard};
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;

static LOOKUPS: RwLock<()> = RwLock::new(());

/// Waits until no client is looking up a name, and keeps it so. A fork would otherwise inherit the C library's locks.
pub fn pause_lookups() -> RwLockWriteGuard<'static, ()> {
    LOOKUPS.write().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Clone)]
pub(crate) struct Resolver;

impl tower_service::Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let look_up = move || {
            let _looking = LOOKUPS.read().unwrap_or_else(PoisonError::into_inner);
            // A thread that has used the resolver takes its lock again when it ends, so that must happen here too.
            let thread = std::thread::Builder::new().spawn(move || (name.as_str(), 0).to_socket_addrs())?;
            thread.join().map_err(|_| io::Error::other("the resolver has failed"))?
        };
        Box::pin(async { tokio::task::spawn_blocking(look_up).await? })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::Connections;

    #[test]
    fn no_name_is_looked_up_during_a_pause() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let gateway = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://localhost:{}", gateway.local_addr().unwrap().port());
        let is_reached = |wait| runtime.block_on(async { tokio::time::timeout(wait, gateway.accept()).await.is_ok() });

        let (paused, wait) = (super::pause_lookups(), Duration::from_secs(30));
        runtime.spawn(async move { Connections::new(None, false).unwrap().get(&url, "/", "token", wait).await });
        assert!(!is_reached(Duration::from_millis(300)));
        drop(paused);
        assert!(is_reached(wait));
    }
}
