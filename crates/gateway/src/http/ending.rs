//! How a client's connection ends, which tells the client whether its answers are whole.
//!
//! Closing a socket that has unread input resets it, and the client loses the answers that it hasn't read, such as an early
//! refusal of a large request. So hyper only borrows the socket, and the rest of the input is read afterwards.
//!
//! HTTP/1.0, which nginx speaks by default, has the opposite need. It has no chunks, so an orderly end says that a
//! response is complete. The kernel is therefore told to reset such a connection, even if the process is killed, until
//! hyper has ended it in order.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

/// A socket that goes back to its [`Loan`] when it is dropped.
pub struct Lent {
    socket: Option<TcpStream>,
    lender: Option<oneshot::Sender<TcpStream>>,
    marks: Arc<Marks>,
}

pub struct Loan {
    returned: oneshot::Receiver<TcpStream>,
    pub marks: Arc<Marks>,
}

#[derive(Default)]
pub struct Marks {
    /// An answer over HTTP/1.0 is about to be written.
    pub is_unframed: AtomicBool,
    /// The client has been told that no more answers come.
    pub is_shut_down: AtomicBool,
}

pub fn lend(socket: TcpStream) -> (Lent, Loan) {
    let ((lender, returned), marks) = (oneshot::channel(), Arc::<Marks>::default());
    (Lent { socket: Some(socket), lender: Some(lender), marks: marks.clone() }, Loan { returned, marks })
}

impl Loan {
    /// Returns once the client has closed its end.
    pub async fn discard_input(self) {
        if let Ok(mut socket) = self.returned.await {
            let _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
        }
    }
}

impl Lent {
    fn socket(&mut self) -> Pin<&mut TcpStream> {
        Pin::new(self.socket.as_mut().expect("it is there until the drop"))
    }

    fn writer(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.marks.is_unframed.swap(false, Relaxed) {
            sockopt::set_socket_linger(&*self.socket(), Some(Duration::ZERO))?;
        }
        Ok(self.socket())
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some((lender, socket)) = self.lender.take().zip(self.socket.take()) {
            let _ = lender.send(socket);
        }
    }
}

impl AsyncRead for Lent {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_read(task, buffer)
    }
}

impl AsyncWrite for Lent {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.writer()?.poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.writer()?.poll_write_vectored(task, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.as_ref().is_some_and(TcpStream::is_write_vectored)
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.marks.is_shut_down.store(true, Relaxed);
        sockopt::set_socket_linger(&*self.socket(), None)?;
        self.socket().poll_shutdown(task)
    }
}
